"""Bytes that clients write, and that no URL can bound."""

from contextlib import nullcontext, suppress
from datetime import timedelta
from functools import partial
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.lifecycle import early_paths
from kestrel.daemons import reaper, verifier
from kestrel.decisions.uploads.attempts import Promised
from kestrel.model.errors import InsufficientAccountLimit, UnsupportedOperation
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification import early_bytes
from kestrel.verification.sweeper import sweep
from tests.support.early_writes import write_early
from tests.support.rig import did, eventually
from tests.transfers.test_upload_copies import DATA, answered_pending, written


def bytes_at(rig, store):
    return sum(path.stat().st_size for path in rig.files_at(store))


async def test_repeats_of_an_upload_stay_within_the_stores_capacity(start):
    rig = await start()
    await rig.change("A", capacity=3 * len(DATA))
    with suppress(UnsupportedOperation):
        for _ in range(4):
            await written(rig)
            await rig.step(file := await rig.file("f"), file.replicas[-1], Promised())
    assert bytes_at(rig, "A") <= 3 * len(DATA)


@pytest.mark.parametrize("sizes", [[1000], [60, 50], [60, 40], [60]])
async def test_what_is_written_early_stays_and_no_more_is_signed_beyond_the_quota(start, sizes):
    rig = await start()
    await rig.set_quota("*", 100)

    async def reserve(name):
        return await rig.db.run(lambda tx: early_paths.reserve(tx, did(name), rig.store("A"), rig.author))

    for size in sizes:
        path = await reserve(f"f{size}")
        await rig.db.run(partial(early_paths.vouch, store=rig.store("A"), path=path, author=rig.author, writing=True))
        rig.sites["A"].plant(path, bytes(size))
    await rig.advance(timedelta(seconds=11))
    await early_bytes.measure(rig.context)
    await sweep(rig.context)
    assert bytes_at(rig, "A") == sum(sizes)
    with pytest.raises(InsufficientAccountLimit) if sum(sizes) >= 100 else nullcontext():
        await reserve("g")


async def test_what_is_written_early_counts_at_every_store_under_the_same_limit_and_at_no_other(start):
    rig = await start()
    await rig.set_quota("A|B", 100)
    await rig.set_quota("C", 100)
    await write_early(rig, "f", "A", bytes(100))
    await rig.advance(timedelta(seconds=11))
    await early_bytes.measure(rig.context)
    with pytest.raises(InsufficientAccountLimit, match="counts 100 B"):
        await write_early(rig, "g", "B")
    await write_early(rig, "g", "C")


async def test_writes_that_are_never_registered_do_not_pile_up_beyond_the_quota(start):
    rig = await start()
    await rig.set_quota("*", 100)
    where = {"store": rig.store("A"), "author": rig.author}
    for day in range(3):
        with suppress(InsufficientAccountLimit):
            path = await rig.db.run(partial(early_paths.reserve, did=did(f"f{day}"), **where))
            await rig.db.run(partial(early_paths.vouch, path=path, writing=True, **where))
            rig.sites["A"].plant(path, bytes(100))
        for wait in timedelta(seconds=11), 2 * early_paths.KEPT:
            await rig.advance(wait)
            await early_bytes.measure(rig.context)
            await sweep(rig.context)
    assert bytes_at(rig, "A") <= 100


async def test_a_pending_upload_ends_although_its_store_has_no_room_for_its_copy(start, monkeypatch):
    rig, put, troubles = await start(), WebDav.put, [StorageError("It is away", store=2, kind=Failure.OTHER)]

    async def failing_once(*arguments):
        if troubles:
            raise troubles.pop()
        await put(*arguments)

    await rig.set("upload.guard_stores", "B")
    monkeypatch.setattr(WebDav, "put", failing_once)
    monkeypatch.setattr(WebDav, "seal", AsyncMock(side_effect=StorageError("No space", store=1, kind=Failure.FULL)))
    file, replica, own = await written(rig)
    await answered_pending(rig, file, replica)
    async with rig.running(verifier, reaper):
        await rig.until_true(lambda: not own.exists())
    [copy] = (await rig.file("f")).available
    assert (rig.sites["B"].root / file.path(copy)).read_bytes() == DATA


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="batch-upload-jams-nearly-full-store")
async def test_an_upload_lies_once_at_a_store_that_allows_no_deletion(start):
    rig = await start()
    await rig.change("A", can_delete=False)
    file, replica, _ = await written(rig)
    await rig.checker.claimed(file, replica, None)
    await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET due = catalogue_now()"))

    async def lies_once():
        return bytes_at(rig, "A") == len(DATA)

    async with rig.running(reaper):
        await eventually(lies_once, timeout=3)
