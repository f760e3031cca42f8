"""No new code needs the hub's tables and a shard's at once. `catalogue/sides.toml` says which are which."""

import asyncio
import tomllib
from pathlib import Path

import psycopg
import pytest

import kestrel
from kestrel.catalogue.db.migrate import migrate
from tests.seam.code import Code
from tests.seam.crossings import crossings
from tests.seam.tables import Schema
from tests.support.database import fresh_database

SOURCE = Path(kestrel.__file__).parent
DECLARED = tomllib.loads((SOURCE / "catalogue/sides.toml").read_text())
SIDES = {side: set(tables) for side, tables in DECLARED["tables"].items()}
REFERENCES = "SELECT conrelid::regclass::text, confrelid::regclass::text FROM pg_constraint WHERE contype = 'f'"


@pytest.fixture(scope="module")
def connection(postgres_server):
    with fresh_database(postgres_server) as url:
        asyncio.run(migrate(url))
        with psycopg.connect(url) as opened:
            yield opened


def test_each_table_has_one_side(connection):
    declared = sorted(table for tables in DECLARED["tables"].values() for table in tables)
    assert declared == sorted(Schema(connection).tables), "Give each table a side in catalogue/sides.toml."


def test_a_foreign_key_points_at_a_table_that_is_at_hand(connection):
    side_of = {table: side for side, tables in SIDES.items() for table in tables}
    apart = {
        (table, target)
        for table, target in connection.execute(REFERENCES)
        if side_of[target] not in (side_of[table], "mirrored")
    }
    assert apart == {("tokens", "memberships")}  # The mirror needs no constraint, since the hub has checked it.


def test_only_the_known_crossings_exist(connection):
    known = {name: set(tables) for part in DECLARED["crossings"].values() for name, tables in part.items()}
    found = crossings(Code(SOURCE), Schema(connection), SIDES)
    new = [
        f"{name} needs {sorted(hub)} at the hub, and {sorted(shard)} at a shard"
        for name, (hub, shard) in found.items()
        if hub != known.get(name)
    ]
    assert not new, "Divide these, or else list them in catalogue/sides.toml:\n" + "\n".join(new)
    assert not known.keys() - found.keys(), "These no longer cross. Take them out of catalogue/sides.toml."


STATEMENTS = {
    "joined": "SELECT FROM tasks JOIN leases USING (store)",
    "through_a_view": "SELECT FROM replicas, dumps",
    "through_a_function": "SELECT files_at_like_paths(name) FROM identities",
    "through_a_trigger": "UPDATE scopes SET account = $1",
    "a_piece": "AND EXISTS (SELECT FROM probes JOIN dumps USING (store))",
    "mirror_locked": "SELECT FROM tasks JOIN stores s ON s.id = store FOR UPDATE OF s",
    "mirror_read": "UPDATE tasks SET due = now() FROM stores s WHERE s.id = store",
    "namesake": "WITH leases AS (SELECT 1) SELECT FROM tasks, leases",
    "at_hub": "DELETE FROM leases",
    "at_shard": "DELETE FROM tasks",
    "ask_hub": "SELECT FROM leases",
    "ask_shard": "SELECT FROM tasks",
}
LOWER = """
SQL = statements_beside(__file__)
async def at_hub(tx): await tx.execute(SQL.at_hub)
class Writer:
    async def write(self): await self._tx.execute(SQL.at_shard)
"""
UPPER = """
from kestrel.catalogue import lower
from kestrel.catalogue.lower import SQL, Writer
async def both(tx): await lower.at_hub(tx); await Writer(tx).write()
async def caller(tx): await both(tx)
async def counting(tx): await lower.at_hub(tx); tx.counts[key][0] += 1
async def inline(tx): await tx.execute("DELETE FROM dumps"); await tx.rows(SQL.ask_shard)
async def nested(db):
    async def work(tx): await tx.rows(SQL.ask_hub); await tx.execute(SQL.at_shard)
async def in_turn(db): await db.run(lower.at_hub); await db.run(lambda tx: tx.execute(SQL.at_shard))
async def asking(tx): await tx.rows(SQL.ask_hub); await tx.rows(SQL.ask_shard)
"""


def test_planted_crossings_are_found(connection, tmp_path):
    (folder := tmp_path / "catalogue/db").mkdir(parents=True)
    for name in ("transaction.py", "transaction.sql"):
        (folder / name).write_text((SOURCE / "catalogue/db" / name).read_text())
    (folder.parent / "lower.sql").write_text("".join(f"-- name: {name}\n{sql};\n" for name, sql in STATEMENTS.items()))
    (folder.parent / "lower.py").write_text(LOWER)
    (folder.parent / "upper.py").write_text(UPPER)
    statements = ("joined", "through_a_view", "through_a_function", "through_a_trigger", "a_piece", "mirror_locked")
    assert set(crossings(Code(tmp_path), Schema(connection), SIDES)) == {
        *(f"lower.SQL.{name}" for name in statements),
        *(f"upper.{name}" for name in ("both", "counting", "inline", "nested.work")),
    }
