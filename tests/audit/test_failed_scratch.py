"""A copy that was made to read a witness, and failed, is a leftover like any other."""

import pytest

from kestrel.daemons.reaper import Reaper
from kestrel.model.tasks import Later
from kestrel.standin.faults import set_fault
from kestrel.verification.scratch import Scratches
from tests.support.trust import Doubts


async def test_its_deletion_makes_no_other(rig, audit):
    """Each has a task of its own, so they would breed for as long as the disk is dead."""
    doubts = Doubts(rig)
    await rig.set("verify.read_directly", "1B")
    await doubts.state_kind("B", "dcache")
    file = await rig.upload("f", "B")
    await audit.sql("UPDATE replicas SET read_at = read_at - interval '1 year'")
    set_fault(rig.sites["B"].state, "dead-disks")
    assert not await Scratches(rig.context).proof_of(file, file.replicas[0])
    await audit.sql("UPDATE replicas SET keep_until = NULL WHERE state = 'leftover'")
    with pytest.raises(Later):
        await Reaper(rig.context).reap(doubts.task("reap", "B", file), file.id)
    assert [replica.state for replica in (await rig.file("f")).replicas] == ["available", "leftover"]
