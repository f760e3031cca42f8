"""A client's path is neither listed nor forgotten while its URL can write it."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.daemons import reaper
from kestrel.model.errors import UnsupportedOperation
from kestrel.verification.sweeper import sweep
from tests.support.audit import Audit
from tests.support.standins import speaking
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


async def test_what_is_written_there_is_not_deleted_from_under_a_registered_link(grid):
    rig = await grid()
    late = rig.sites["A"].plant(await path_of_a_finished_upload(rig), b"other")
    (link := rig.sites["A"].root / "link").symlink_to(late)
    await Audit(rig).register("g", "A", "link", b"other")
    await rig.advance(timedelta(minutes=61))
    await sweep(rig.context)
    assert len((await rig.file("f")).replicas) == 2
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 0 FROM replicas WHERE state = 'deleting'")
    assert link.read_bytes() == b"other"


@pytest.mark.parametrize("kind", ["xrootd", "other"])
async def test_a_held_write_cannot_change_a_file_at_a_store_that_has_changed_since_its_trial(grid, kind):
    rig = await grid(A=speaking("xrootd-5.9", open_files="served") | {"kind": kind})
    await rig.change("A", seal="move")
    (file, upload), closing = await rig.start_upload("f", "A", SMALL), asyncio.Event()

    async def chunks():
        yield SMALL
        await closing.wait()
        yield b"more"

    writing = asyncio.create_task(rig.context.driver.put(rig.store("A"), file.path(upload), len(SMALL) + 4, chunks))
    await rig.until_true(lambda: [path.stat().st_size for path in rig.files_at("A")] == [len(SMALL)])
    await asyncio.gather(rig.checker.claimed(file, upload, None), return_exceptions=True)
    closing.set()
    await asyncio.gather(writing, return_exceptions=True)
    assert all((rig.sites["A"].root / file.path(one)).read_bytes() == SMALL for one in (await rig.file("f")).available)
