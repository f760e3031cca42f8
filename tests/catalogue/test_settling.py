"""A young copy is no witness, since its store may yet lose it."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.daemons.reaper import Reaper
from kestrel.model.tasks import Later, Task


@pytest.mark.parametrize("hours", [0, -2], ids=["right clock", "clock put back since"])
async def test_a_spare_copy_goes_once_its_witness_has_settled(rig, hours):
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    await rig.evaluate()
    file = await rig.upload("f", "B")
    task = Task(1, "reap", rig.store("B").id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)
    reaper = Reaper(rig.context)

    async def settle_for(seconds):
        await rig.db.run(lambda tx: tx.execute(f"UPDATE stores SET settling = '{seconds}s'"))

    await rig.db.run(lambda tx: tx.execute("UPDATE replicas SET verified_at = catalogue_now()"))
    await rig.leap(timedelta(hours=hours))
    await settle_for(600)
    for _ in range(2):
        with pytest.raises(Later, match="still settling"):
            await reaper.reap(task, file.id)
    assert set(rig.on_disk("f")) == {"A", "B"}

    await settle_for(0.2)
    await asyncio.sleep(0.3)
    await reaper.reap(task, file.id)
    assert set(rig.on_disk("f")) == {"A"}
