"""A reading counts for a deletion only if it came after the copy last became spare, whichever task finds that copy."""

from contextlib import suppress

import pytest

from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import reaper, verifier
from kestrel.model.tasks import Later
from tests.audit.test_lone_witness import LARGE, rot
from tests.support.rig import did
from tests.support.trust import Doubts


async def read_and_then_spare(start):
    """Returns a task at A from before the reading of B's copy, as for what a failed copy has left there."""
    rig = await start()
    await rig.set("verify.read_directly", "1kB")
    doubts, file = Doubts(rig), await rig.upload("f", "B", LARGE)
    older = doubts.task("reap", "A", file)
    await rig.upload("f", "A", LARGE)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await verifier.Verifier(rig.context).probe(doubts.task("probe", "B", file), file.id)
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    return rig, file, older


async def test_no_copy_goes_on_a_reading_from_before_it_was_spare(start):
    rig, file, older = await read_and_then_spare(start)
    rot(rig.on_disk("f")["B"])
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(older, file.id)
    assert "A" in rig.on_disk("f")


async def test_the_older_task_deletes_it_on_a_new_reading(start):
    rig, file, older = await read_and_then_spare(start)
    with pytest.raises(Later, match="must be read first"):  # By the verifier, whose scratch copy is still there.
        await reaper.Reaper(rig.context).reap(older, file.id)
    await verifier.Verifier(rig.context).probe(Doubts(rig).task("probe", "B", file), file.id)
    await reaper.Reaper(rig.context).reap(older, file.id)
    assert "A" not in rig.on_disk("f")
