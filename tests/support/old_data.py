"""Runs single migrations on a rig whose rows a test has made to look old."""

import json
from runpy import run_path

import asyncpg

from kestrel.catalogue.db.migrate import MIGRATIONS


async def migrate_again(rig, *names):
    connection = await asyncpg.connect(rig.db.pool._url)
    try:
        await connection.set_type_codec("jsonb", schema="pg_catalog", encoder=json.dumps, decoder=json.loads)
        await connection.execute("BEGIN")
        for name in names:
            [path] = (one for one in MIGRATIONS if one.stem.partition("_")[2] == name)
            if path.suffix == ".sql":
                await connection.execute(path.read_text())
            else:
                await run_path(str(path))["upgrade"](connection)
        await connection.execute("COMMIT")
    finally:
        await connection.close()
