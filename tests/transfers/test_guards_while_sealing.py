"""Where an upload is sealed by a copy, the copy that is to save it is made meanwhile, from the client's path."""

import asyncio

import pytest

from kestrel.daemons import mover, reaper, verifier
from kestrel.model.errors import FileConsistencyMismatch
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import eventually
from tests.transfers import test_synced_uploads
from tests.transfers.test_saving import LARGE, holders, sent
from tests.transfers.test_synced_uploads import XROOTD

grid = test_synced_uploads.grid


class Gate:
    """Holds each call of one of the driver's methods until it is opened, before or after the store has done it."""

    def __init__(self, monkeypatch, method, *, after=False):
        self.reached, self.open, self.error = asyncio.Event(), asyncio.Event(), None
        real = getattr(WebDav, method)

        async def held(*arguments, **options):
            if method == "copy" and arguments[1].id == arguments[3].id:  # That is the seal's.
                return await real(*arguments, **options)
            result = await real(*arguments, **options) if after else None
            self.reached.set()
            await self.open.wait()
            if self.error:
                raise self.error
            return result if after else await real(*arguments, **options)

        monkeypatch.setattr(WebDav, method, held)


@pytest.fixture
async def sealing(grid, monkeypatch):
    """An upload whose sealing copy at A has begun, and hangs. B can sync."""
    rig = await grid(B=XROOTD)
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET seal = 'copy' WHERE name = 'A'"))
    await rig.set("upload.guard_stores", "B")
    file, upload = await sent(rig, LARGE)
    seal = Gate(monkeypatch, "seal")
    claim = asyncio.create_task(rig.checker.claimed(file, upload, None))
    await seal.reached.wait()
    yield rig, seal, claim
    claim.cancel()


async def test_the_guard_copy_does_not_wait_for_the_seal(sealing):
    rig, seal, claim = sealing
    async with rig.running(mover):
        assert await eventually(lambda: holders(rig)) == {"B"}
    seal.open.set()
    assert len((await claim).available) == 2
    assert not any(replica.signed for replica in (await rig.file("f")).available)


async def test_a_seal_that_ends_first_is_listed_with_the_guard_copy(sealing, monkeypatch):
    rig, seal, claim = sealing
    copy = Gate(monkeypatch, "copy")
    async with rig.running(mover, reaper):
        await copy.reached.wait()
        seal.open.set()
        assert not (await claim).available
        assert len(rig.files_at("A")) == 2  # The client's path stays while it is read.
        copy.open.set()
        assert await eventually(lambda: holders(rig)) == {"A", "B"}
    assert len(rig.events("B", "copy")) == 1


async def test_a_copy_of_bytes_that_the_client_has_changed_is_not_listed(sealing, monkeypatch):
    rig, seal, claim = sealing
    copy = Gate(monkeypatch, "copy")
    [written] = rig.files_at("A")
    async with rig.running(mover):
        await copy.reached.wait()
        seal.open.set()
        await claim
        written.write_bytes(LARGE[::-1])
        copy.open.set()
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'leftover' AND store = $1", rig.store("B").id)
        assert await eventually(lambda: holders(rig)) == {"A", "B"}  # By a copy of the sealed one.
    file = await rig.file("f")
    for replica in file.available:
        assert (rig.sites[rig.db.grid.stores[replica.store].name].root / file.path(replica)).read_bytes() == LARGE


async def test_an_upload_that_fails_takes_its_guard_copy_with_it(sealing, monkeypatch):
    rig, seal, claim = sealing
    copy = Gate(monkeypatch, "copy", after=True)
    async with rig.running(mover, verifier, reaper):
        await copy.reached.wait()
        seal.error = StorageError("No space left", store=rig.store("A").id, kind=Failure.FULL)
        seal.open.set()
        with pytest.raises(FileConsistencyMismatch):
            await claim
        copy.open.set()
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'leftover' AND store = $1", rig.store("B").id)
    assert await rig.value("SELECT state::text FROM dids WHERE name = 'f'") == "abandoned"
