"""Linux reports a failed write-back once, and goes on serving the file from memory. Such a file is never listed."""

import asyncio
import os
from contextlib import suppress

import pytest

from kestrel.daemons import evaluator, mover, verifier
from kestrel.decisions.stores.store_habits import saves_copies
from kestrel.decisions.uploads import attempts
from kestrel.model.tasks import Later
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.root.connection import Connection, Refused
from kestrel.storage.root.protocol import Verb
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification.sealing import Sealer
from tests.support.rig import eventually
from tests.support.standins import speaking
from tests.transfers.test_saving import SETTLING, SMALL, SYNCING, claimed, cut, holders, sent
from tests.transfers.test_synced_uploads import XROOTD, grid, verbs  # noqa: F401


class FailedWriteBack:
    """At the first such request, what the store has of the file fails to reach its disk."""

    def __init__(self, rig, monkeypatch, store, verb, error):
        self.rig, self.store, self.lost, self.struck, ask = rig, store, [], asyncio.Event(), Connection.ask

        async def fail(asked):
            await asked
            self.lost = [os.open(path, os.O_RDWR) for path in rig.files_at(store) if path.read_bytes() == SMALL]
            self.struck.set()
            await (asyncio.Event().wait() if error is None else asyncio.sleep(0))
            raise error

        def asking(connection, sent, *rest):
            asked = ask(connection, sent, *rest)
            return fail(asked) if sent == verb and not self.struck.is_set() else asked

        monkeypatch.setattr(Connection, "ask", asking)

    async def listed_after_restart(self):
        assert self.lost
        for descriptor in self.lost:
            os.pwrite(descriptor, bytes(len(SMALL)), 0)
            os.close(descriptor)
        cut(self.rig, self.store, "zeros")
        file, root = await self.rig.file("f"), self.rig.sites[self.store].root
        return [(root / file.path(one)).read_bytes() for one in file.verified(self.rig.store(self.store).id)]


NO_SPACE = Refused("Unable to synchronize; no space left on device", 3009)


@pytest.mark.parametrize(
    ("way", "verb", "error"),
    [
        *(("move", verb, NO_SPACE) for verb in (Verb.TRUNCATE, Verb.SYNC, Verb.CLOSE)),
        *((way, Verb.SYNC, error) for way in ("copy", "guard") for error in (NO_SPACE, EOFError())),
        *((way, Verb.SYNC, None) for way in ("move", "copy")),  # Its process is killed.
    ],
)
async def test_a_path_whose_sync_has_failed_is_never_listed(grid, monkeypatch, way, verb, error):  # noqa: F811
    store = "C" if way == "guard" else "A"
    rig = await grid(**{store: XROOTD})
    await rig.change("A", seal="copy" if way == "copy" else None)
    fault = FailedWriteBack(rig, monkeypatch, store, verb, error)
    file, upload = await sent(rig)
    claim = asyncio.create_task(rig.checker.claimed(file, upload, None))
    if error is None:
        await fault.struck.wait()
        claim.cancel()
    with suppress(Later, asyncio.CancelledError):
        await claim
    assert not await holders(rig)
    await rig.step(file, upload, attempts.Promised())
    await rig.advance(attempts.LEASE)
    async with rig.running(verifier, mover):
        await eventually(lambda: holders(rig))
    assert await fault.listed_after_restart() == [SMALL]
    assert not await rig.value("SELECT count(*) FROM events WHERE kind = 'file.lost'")


async def test_a_copy_whose_mover_died_in_its_sync_is_not_adopted_once_the_file_is_saved(grid, monkeypatch):  # noqa: F811
    rig = await grid(C=XROOTD)
    await rig.set("upload.guard_stores", "")
    fault = FailedWriteBack(rig, monkeypatch, "C", Verb.SYNC, None)
    await claimed(rig)
    rule = await rig.add_rule("f", "C")
    async with rig.running(evaluator, mover):
        await fault.struck.wait()
    await rig.advance(2 * SETTLING)
    async with rig.running(verifier):
        await eventually(lambda: holders(rig))
    async with rig.running(evaluator, mover):
        await rig.until_state(rule)
    file = await rig.file("f")
    [copy] = file.verified(rig.store("C").id)
    assert (rig.sites["C"].root / file.path(copy)).stat().st_ino not in [os.fstat(one).st_ino for one in fault.lost]


async def test_a_copy_that_a_store_which_syncs_its_pulls_reports_as_failed_is_not_listed(grid, monkeypatch):  # noqa: F811
    rig, copy, failed = await grid(C=speaking("dcache")), WebDav.copy, []
    await rig.upload("f", "A", SMALL)
    await rig.advance(2 * SETTLING)

    async def reported(self, source, source_path, destination, path, *rest):
        synced = await copy(self, source, source_path, destination, path, *rest)
        if not failed:
            failed.append(path)
            raise StorageError("The copy has failed.", store=None, kind=Failure.OTHER)
        return synced

    monkeypatch.setattr(WebDav, "copy", reported)
    rule = await rig.add_rule("f", "C")
    async with rig.running(evaluator, verifier, mover):
        await rig.until_state(rule)
    file = await rig.file("f")
    assert failed and failed[0] not in map(file.path, file.available)


async def test_a_check_that_fails_costs_no_second_sync(grid, verbs, monkeypatch):  # noqa: F811
    rig = await grid(A=XROOTD)
    file, upload = await sent(rig)

    async def too_slow(*_, **__):
        raise StorageError("It did not answer in time.", store=None, kind=Failure.TIMEOUT)

    with monkeypatch.context() as patch, pytest.raises(StorageError):
        patch.setattr(Sealer, "_check", too_slow)
        await rig.checker.claimed(file, upload, None)
    file = await rig.file("f")
    assert (await rig.checker.claimed(file, file.still(upload), None)).available and verbs.count(Verb.SYNC) == 1


async def test_no_sync_is_believed_at_a_store_where_it_is_off(grid):  # noqa: F811
    rig = await grid(A=SYNCING)
    await rig.change("A", sync="off")
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET syncs = name = 'A'"))
    await rig.db.refresh_grid()
    assert rig.store("A").syncs and not saves_copies(rig.store("A"))
    assert not (await claimed(rig)).available


@pytest.mark.parametrize("large", [False, True])
async def test_zeros_that_a_power_cut_has_left_are_found(grid, large):  # noqa: F811
    """A small file shows them at its check after the settling. Then the store's other young files are read too."""
    rig = await grid()
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET settling = '0' WHERE name = 'A'"))
    await rig.db.refresh_grid()
    names = {"small": SMALL} | ({"large": os.urandom(2_000_000)} if large else {})
    for name, data in names.items():
        await rig.upload(name, "A", data)
    rules = [await rig.add_rule(name, "B") for name in names]
    async with rig.running(evaluator, mover):
        for rule in rules:
            await rig.until_state(rule)
    cut(rig, "B", "zeros")
    await rig.advance(2 * SETTLING)
    async with rig.running(verifier):
        await rig.until(f"SELECT count(*) = {len(names)} FROM replicas WHERE state = 'bad'")
