"""A client's path is neither listed nor forgotten while its URL can write it."""

from datetime import timedelta

import pytest

from kestrel.daemons import reaper
from kestrel.model.errors import UnsupportedOperation
from kestrel.verification.sweeper import sweep
from tests.support.audit import Audit
from tests.transfers import test_evidence
from tests.transfers.test_saving import SMALL, sent

grid = test_evidence.grid


async def path_of_a_finished_upload(rig):
    file, upload = await sent(rig)
    assert (await rig.checker.claimed(file, upload, None)).available
    return file.path(upload)


@pytest.mark.parametrize("beneath", ["", "/below"])
async def test_it_cannot_be_registered(grid, beneath):
    rig = await grid()
    rig.sites["A"].plant(path := await path_of_a_finished_upload(rig) + beneath, b"other")
    with pytest.raises(UnsupportedOperation, match="upload's path"):
        await Audit(rig).register("g", "A", path, b"other")


async def test_what_is_written_there_after_the_move_is_deleted(grid):
    rig = await grid()
    late = rig.sites["A"].plant(await path_of_a_finished_upload(rig), b"unpaid")
    await rig.advance(timedelta(minutes=61))
    await sweep(rig.context)
    assert len((await rig.file("f")).replicas) == 2
    async with rig.running(reaper):
        await rig.until_true(lambda: not late.exists())
    assert [path.read_bytes() for path in rig.files_at("A")] == [SMALL]
