"""Whoever adds a table or a column says in catalogue/schema/fates.toml what a restore does with it."""

from itertools import chain

from kestrel.catalogue.restoring.fates import DECLARED
from tests.cells.test_sides import ask  # noqa: F401

COLUMNS = "SELECT attname::text FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped"


async def test_every_table_and_every_column_of_what_people_state_has_one_fate(ask):  # noqa: F811
    tables = [*chain(*DECLARED["tables"].values()), *DECLARED["columns"]]
    assert sorted(tables) == sorted(ask("SELECT tablename::text FROM pg_tables WHERE schemaname = 'public'"))
    for table, fates in DECLARED["columns"].items():
        assert fates.keys() <= {"kept", "named", "listed", "returns"}
        assert sorted(chain(*fates.values())) == sorted(ask(COLUMNS, table)), table
