"""Bytes that clients write, and that neither a store's books nor a quota bound. Each test shows a known issue."""

from contextlib import suppress
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.lifecycle import early_paths
from kestrel.daemons import reaper
from kestrel.model.errors import UnsupportedOperation
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import did, eventually
from tests.transfers.test_loose_paths import sweep_now
from tests.transfers.test_upload_copies import DATA, answered_pending, written


def bytes_at(rig, store):
    return sum(path.stat().st_size for path in rig.files_at(store))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KP6-store-holds-more-than-capacity")
async def test_repeats_of_an_upload_stay_within_the_stores_capacity(start):
    rig = await start()
    await rig.change("A", capacity=3 * len(DATA))
    with suppress(UnsupportedOperation):
        for _ in range(4):
            await written(rig)
    assert bytes_at(rig, "A") <= 3 * len(DATA)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="KS5-unpaid-bytes-at-signed-paths")
async def test_what_is_written_early_does_not_stay_if_it_is_beyond_the_quota(start):
    rig = await start()
    await rig.set_quota("*", 100)
    path = await rig.db.run(lambda tx: early_paths.reserve(tx, did("f"), rig.store("A"), rig.author))
    await rig.db.run(lambda tx: early_paths.vouch(tx, rig.store("A"), path, rig.author, writing=True))
    rig.sites["A"].plant(path, bytes(1000))
    await sweep_now(rig)
    assert bytes_at(rig, "A") <= 100


@pytest.mark.xfail(strict=True, raises=StorageError, reason="batch-upload-jams-nearly-full-store")
async def test_a_pending_upload_ends_although_its_store_has_no_room_for_its_copy(start, monkeypatch):
    rig = await start()
    monkeypatch.setattr(WebDav, "copy", AsyncMock(side_effect=StorageError("No space", store=1, kind=Failure.FULL)))
    file, replica, _ = await written(rig)
    await rig.checker.claimed(*await answered_pending(rig, file, replica), None)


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
