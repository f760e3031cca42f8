"""Every table, and every column of a copied one, is declared in catalogue/schema/sides.toml."""

import psycopg
import pytest

from kestrel.catalogue.cells.sides import COPIED, DECLARED
from tests.support.database import fresh_database, migrate_quickly


@pytest.fixture
async def ask(postgres_server):
    with fresh_database(postgres_server) as url:
        await migrate_quickly(url)
        with psycopg.connect(url) as connection:
            yield lambda statement, *arguments: [row[0] for row in connection.execute(statement, arguments)]


async def test_every_table_is_declared_once(ask):
    declared = [table for side in ("first", "shared", "own", "copied") for table in DECLARED[side]]
    assert sorted(declared) == sorted(ask("SELECT tablename::text FROM pg_tables WHERE schemaname = 'public'"))


async def test_every_column_of_a_copied_table_is_declared_once_and_its_trigger_agrees(ask):
    columns = "SELECT attname::text FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped"
    triggers = "FROM pg_trigger WHERE tgfoid = 'note_grid_change'::regproc"
    assert sorted(ask(f"SELECT tgrelid::regclass::text {triggers}")) == sorted(COPIED)
    for name, table in COPIED.items():
        assert sorted([*table.key, *table.copied, *table.moments, *table.local]) == sorted(ask(columns, name))
        [arguments] = ask(f"SELECT tgargs {triggers} AND tgrelid = %s::regclass", name)
        assert arguments.decode().split("\0")[:-1] == list(table.local)
        times = set(ask(f"{columns} AND atttypid = 'timestamptz'::regtype", name))
        assert times - {*table.moments, *table.local} <= {"signs_from"}, "only the time of day is copied as it is"
