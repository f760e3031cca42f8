"""A new version of the grid reads only the stores that have changed, and is what a first reading would give."""

from contextlib import closing
from datetime import timedelta

import pytest

from kestrel.catalogue.db.database import Database
from tests.support.rule_steps import sql

ASKED = "*", "tier=1", "availability_write=1", "type=tape", "site=X"


@pytest.mark.parametrize(
    ("change", "same_index"),
    [
        ("UPDATE stores SET sickness = 'ill' WHERE name = 'A'", True),
        ("WITH closed AS (INSERT INTO write_closures VALUES (1)) UPDATE stores SET name = name WHERE id = 3", True),
        ("""UPDATE stores SET attributes = '{"tier": "1", "site": "X"}' WHERE name = 'A'""", False),
        ("UPDATE stores SET can_write = false WHERE name = 'A'", False),
        ("UPDATE stores SET tape = NOT tape WHERE name = 'A'", False),
        ("INSERT INTO stores (name, url) VALUES ('NEW', 'https://new/')", False),
        ("DELETE FROM stores WHERE name = 'A'", False),
    ],
)
async def test_only_what_has_changed_is_new(rig, change, same_index):
    def seen(grid):
        stores = [repr(store).split("timeline=")[0] for store in grid.stores.values()]
        return stores, [(grid.index.at_present(one), grid.named_by(one)) for one in ASKED]

    await rig.db.refresh_grid()
    seen(before := rig.db.grid)
    await sql(rig, change)
    with closing(Database(rig.db.url)) as fresh:
        for db in rig.db, fresh:
            await db.refresh_grid()
        assert seen(rig.db.grid) == seen(fresh.grid)
    assert rig.db.grid.version != before.version
    assert rig.store("B") is before.store_named("B")
    assert (rig.db.grid.index is before.index) == same_index


async def test_a_gap_in_the_clock_reaches_every_store(rig):
    await rig.leap(timedelta(hours=1))
    await rig.db.refresh_grid()
    assert rig.db.grid.timeline.gaps
    assert all(store.timeline.gaps == rig.db.grid.timeline.gaps for store in rig.db.grid.stores.values())
