"""A spread dataset's totals are those of one instant."""

import asyncio

from kestrel.catalogue.names import listings
from kestrel.model.cells import home_of


async def length_during_a_change(spread, monkeypatch, name):
    """Two files join `d` in one call, after cell 1 has been read. Cell 2 is read once they have, or have to wait."""
    describe, id_, begun, changes = listings.describe, spread.ids[name], asyncio.Event(), []

    async def slowly(tx, ids):
        if tx.grid.cell == 2:
            await begun.wait()
            await asyncio.wait(changes, timeout=3)
        found = await describe(tx, ids)
        if tx.grid.cell == 1 and not changes:
            changes.append(asyncio.create_task(spread.attach("d", "g1", "g2")))
            begun.set()
        return found

    for cell in 1, 2:
        await spread.upload(f"g{cell}", "A", cell=cell)
    at_home = await spread.rig(home_of(id_)).db.read(lambda tx: listings.describe_at_home(tx, [id_]))
    monkeypatch.setattr(listings, "describe", slowly)
    whole = await listings.summed(spread.db, at_home.values())
    await changes[0]
    return whole[id_].length


async def test_a_spread_datasets_totals_have_all_of_a_change_or_none(spread, monkeypatch):
    assert await length_during_a_change(spread, monkeypatch, "d") in (3, 5)
