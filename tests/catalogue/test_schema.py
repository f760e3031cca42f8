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


# These lack the packed files, or read every pack. A new row of `dids` is guarded by a trigger.
BEHIND_DOORS = re.compile(
    r"\b(?:FROM|JOIN|UPDATE|USING|(?<!INSERT )INTO)\s+"
    r"(?:dids|file_states|contents|directory|claimed_paths|names|replicas|locks)\b(?!\()"
    r"|\b(?:FROM|JOIN)\s[^()\n]*,\s*(?:dids|file_states|contents)\b(?![,(]|\s+(?:AS|FROM)\b)"
)
# Files, and things in schema/.
MAY_PASS = {
    "catalogue/schema/doors.sql": "the doors",
    "catalogue/schema/4_packs.sql": "the packed form",
    "catalogue/schema/4_paths.sql": "the packed form of claims, and their doors",
    "catalogue/migrations/5500_packed_paths.expand.sql": "the same",
    "catalogue/migrations/4900_erased_in_packs.expand.sql": "the doors",
    "catalogue/migrations/9000_new_packs.final.sql": "the packer",
    "catalogue/schema/packer.sql": "it moves files between the two",
    "catalogue/copies/files.sql": "the one entrance, which writes what it holds",
    "daemons/auditor/comparing.py": "its `replicas` is not the catalogue's",
    "look_at": "it turns to the doors if it misses a file",
    **dict.fromkeys(["claimed_cell", "drop_second_claims", "pack_claims", "all_claims"], "the directory's doors"),
    "guard_shared_row": "it asks for erased collections",
}
DOORS = """Read files through a door of catalogue/schema/doors.sql, or the packed ones are overlooked:
  dids, names: did(id), dids_of(ids), did_named(scope, name), live_did, live_named, page_of_ids, collection_dids
  file_states, replicas, locks: state_of(file), states_of(files), states_between, replicas_of, replicas_of_all, locks_of
  contents: members(dataset), page_of_members(dataset, first, most), datasets_of(file), membership(file, dataset)
  directory: claimed_cell(key)
  claimed_paths: claims_on(keys), and the others of catalogue/schema/4_paths.sql
  to read everything on purpose: the views all_dids, all_states, all_contents
Write `FROM x, did(x.id) d` for `FROM x JOIN dids d ON d.id = x.id`. These go round:
"""


def going_round(text):
    """A statement's own `replicas AS (...)` is not the view."""
    own = set(re.findall(r"\b(\w+) AS (?:(?:NOT )?MATERIALIZED )?\(", text))
    return [found[0] for found in BEHIND_DOORS.finditer(text) if re.search(r"\w+$", found[0])[0] not in own]


def is_older(path):
    """A migration that no packed file can meet."""
    return "migrations" in path.parts and (path.name < "4402" or not path.name[0].isdigit())


def texts():
    source = migrate.MIGRATIONS[0].parents[2]
    for path in sorted([*source.rglob("*.sql"), *source.rglob("*.py")]):
        if (name := str(path.relative_to(source))) in MAY_PASS or is_older(path):
            continue
        first, *rest = re.split(
            r"^CREATE (?:OR REPLACE )?(?:FUNCTION|VIEW) (\w+)", path.read_text(), flags=re.MULTILINE
        )
        yield name, first
        yield from (pair for pair in zip(rest[::2], rest[1::2], strict=True) if pair[0] not in MAY_PASS)


def test_no_statement_goes_round_the_doors():
    found = [f"{name}: {' '.join(words.split())}" for name, text in texts() for words in going_round(text)]
    if found:
        pytest.fail(DOORS + "\n".join(found), pytrace=False)


@pytest.mark.parametrize(
    "statement",
    ["SELECT 1 FROM dids", "FROM x JOIN\n names d", "FROM rules r, contents c", "UPDATE dids SET", "FROM replicas"],
)
def test_a_way_round_is_seen(statement):
    assert going_round(statement)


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
