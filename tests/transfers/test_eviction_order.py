"""Which datasets a cache gives up, when it has far more replicas than one eviction looks at."""

from datetime import timedelta

import pytest

from kestrel.catalogue.copies import space

EVICTED = "SELECT array_agg(d.name) FROM events e JOIN dids d ON d.id = e.did WHERE e.kind = 'replica.evicted'"


@pytest.mark.parametrize("page", [4, 500])
async def test_reading_one_file_keeps_its_dataset_and_another_goes_whole(start, monkeypatch, page):
    monkeypatch.setattr(space, "EVICTED_AT_ONCE", page)
    rig = await start()
    await rig.change("B", cache=True, capacity=1800)
    async with rig.running():
        for name in "read", "older", "newer":
            await rig.fill(name, "A", 6)
            await rig.place(name, "A")
            await rig.until_state(rule := await rig.add_rule(name, "B"))
            await rig.remove_rule(rule)
            await rig.until_idle()
    await rig.advance(timedelta(hours=1))
    read = await rig.file("read-3")
    await rig.db.run(lambda tx: space.note_uses(tx, [read.id]))
    for size in 200, 200, 400, 600, 600:
        await rig.db.run(lambda tx, size=size: space.make_room(tx, rig.store("B").id, [size]))
    assert sorted(await rig.value(EVICTED)) == [f"older-{n}" for n in range(6)]
