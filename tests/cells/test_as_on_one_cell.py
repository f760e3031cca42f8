"""Plain calls that once went wrong only with several cells."""

from functools import partial

from kestrel.catalogue.admin import draining
from kestrel.catalogue.grid import space_reports
from kestrel.model.stores import FreeSpace
from tests.cells.audits import DATA, CellsAudit
from tests.support.cells import change_grid


async def report(world, free, *names):
    """Each cell reads it for itself."""
    for rig in world.rigs:
        await rig.db.refresh_grid()
        now = await rig.db.read(lambda tx: tx.now())
        readings = [space_reports.Reading(rig.store(name), FreeSpace(free, now)) for name in names]
        ours = await rig.db.read(partial(space_reports.on_disk, ids=[one.store.id for one in readings]))
        await rig.db.run(partial(space_reports.note, readings=readings, ours=ours))
    await world.db.everywhere(lambda db: db.refresh_grid())


async def test_registered_bytes_are_added_to_a_reported_capacity_once(world):
    await report(world, 100, "A")
    (audit := CellsAudit(world)).sites["A"].plant("old", DATA)
    await audit.adopt("f", "old", 1)
    assert await world.sql("SELECT reported_capacity FROM stores WHERE name = 'A'") == [[100 + len(DATA)]] * 3


async def test_rules_that_stayed_at_an_heir_make_way_in_each_part(spread):
    wordings = ["B" + "|B" * count for count in range(6)]  # The order of a part's rows once hung on their words.
    for words in wordings:
        await spread.add_rule("d", words)
    await spread.evaluate()
    await change_grid(spread.rigs, lambda tx: draining.start(tx, "B", "C", move_rules=True, dead=False))
    await spread.evaluate()
    await change_grid(spread.rigs, lambda tx: draining.cancel(tx, "B"))
    for words in wordings:
        await spread.add_rule("d", words)
    assert await spread.sql("SELECT count(*) FROM rules WHERE NOT ended") == [[12]] * 3
