"""catalogue/schema/ is the schema's present text. A change goes both there and into a migration."""

import re
import subprocess
from difflib import unified_diff

import psycopg
import pytest

from kestrel.catalogue.db import migrate
from kestrel.launcher.processes import binaries
from tests.support.database import fresh_database

SCHEMA = sorted((migrate.MIGRATIONS[0].parents[1] / "schema").glob("*.sql"))
# What differs by chance: a dump's own token, and the names that PostgreSQL gave to constraints that nothing names.
CHANCE = re.compile(r"^\\(un)?restrict .*|^--.*|CONSTRAINT \w+ (?=NOT NULL)", re.MULTILINE)


def dumped(url):
    argv = [binaries.program("pg_dump"), "--schema-only", "--no-owner", url]
    text = subprocess.run(argv, check=True, capture_output=True, text=True).stdout
    return [line for line in CHANCE.sub("", text).splitlines() if line]


async def test_the_migrations_add_up_to_the_schema(postgres_server):
    with fresh_database(postgres_server) as migrated, fresh_database(postgres_server) as written:
        await migrate.migrate(migrated)
        with psycopg.connect(written) as connection:
            connection.execute("SET check_function_bodies = off")
            for part in SCHEMA:
                connection.execute(part.read_text())
        differences = unified_diff(dumped(written), dumped(migrated), "schema/", "migrations/", lineterm="")
    if text := "\n".join(differences):
        pytest.fail(text, pytrace=False)
