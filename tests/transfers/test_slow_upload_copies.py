"""What goes on around an upload while its copy within the store takes long."""

import asyncio
from datetime import timedelta

import pytest
from msgspec.structs import replace

from kestrel.api.uploads import claims
from kestrel.catalogue.copies import files
from kestrel.decisions.files import transitions
from kestrel.decisions.uploads import attempts
from kestrel.model.errors import FileConsistencyMismatch
from kestrel.model.files import DidState, ReplicaState
from kestrel.model.tasks import Later
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification import sealing as copying
from tests.transfers.test_upload_copies import answered_pending, kinds, written
from tests.transfers.test_upload_troubles import unclaimed


async def begin_copy(rig, file, replica):
    return await rig.step(file, replica, attempts.CopyBegun(transitions.new_incarnation(file)))


async def make_erased(rig, file):
    async def change(tx):
        async with files.hold(tx, [file.id]) as held:
            held[file.id].state = DidState.ERASED
            return held[file.id]

    return await rig.db.run(change)


@pytest.mark.parametrize("where", ["here", "in another process"])
async def test_a_repeated_claim_is_not_held_as_long_as_the_first(start, monkeypatch, where):
    """Its client may have given the first up just before the answer, and would never get one."""
    rig = await start()
    monkeypatch.setattr(claims, "PATIENCE", 600)
    checks, over = claims.Claims(rig.context), asyncio.Event()
    checks._checker.claimed = lambda *_: over.wait()
    file, replica, _ = await written(rig)
    if where == "here":
        first = checks.check(file, replica, "ada")
    else:
        await begin_copy(rig, file, replica)
    try:
        assert await asyncio.wait_for(checks.check(await rig.file("f"), replica, "ada"), 20) is None
        assert where != "here" or not first.done()
    finally:
        over.set()


async def test_a_file_is_not_called_lost_while_a_later_upload_of_it_is_being_copied(start, monkeypatch):
    rig = await start()
    monkeypatch.setattr(copying, "LOOKS", 1)
    await rig.set("upload.window", "1s")
    file, earlier, own = await written(rig)
    own.unlink()
    await answered_pending(rig, file, earlier)
    await asyncio.sleep(1.1)
    file, later, _ = await written(rig)
    await begin_copy(rig, file, later)
    with pytest.raises(Later):
        await unclaimed(rig, file)
    assert (await rig.file("f")).still(earlier) and not await kinds(rig)
    with monkeypatch.context() as patch:
        patch.setattr(attempts, "LEASE", timedelta())  # Its maker has died.
        await rig.step(file, later, attempts.CopyGoesOn(later.attempt.final))
    await unclaimed(rig, file)
    after = await rig.file("f")
    assert after.available and not after.at(later.store, ReplicaState.UPLOADING)
    assert await kinds(rig) == ["replica.uploaded"]


@pytest.mark.parametrize("when", ["before", "meanwhile"])
async def test_an_erased_files_upload_is_neither_copied_nor_announced(start, monkeypatch, when):
    rig = await start()
    file, replica, _ = await written(rig)
    copy, copies = WebDav.copy, []

    async def erasing(*arguments, **options):
        copies.append(await copy(*arguments, **options))
        await make_erased(rig, file)
        return copies[-1]

    monkeypatch.setattr(WebDav, "copy", erasing)
    if when == "before":
        file = await make_erased(rig, file)
    with pytest.raises(FileConsistencyMismatch):
        await rig.checker.claimed(file, replica, None)
    assert len(copies) == (when == "meanwhile") and not await kinds(rig)
    assert not await rig.value("SELECT count(*) FROM replicas WHERE state = 'uploading'")


async def test_one_accounts_backlog_of_claims_is_not_ahead_of_anothers_claim(start, monkeypatch):
    rig = await start()
    monkeypatch.setattr(claims, "CHECKS_AT_ONCE", 2)
    checks, store, checked = claims.Claims(rig.context), asyncio.Lock(), []

    async def one_at_a_time(file, *_):
        async with store:
            await asyncio.sleep(0)
            checked.append(file.owner)

    checks._checker.claimed = one_at_a_time
    file, replica, _ = await written(rig)
    owners = enumerate([1] * 20 + [2])
    await asyncio.gather(*(checks.check(replace(file, id=n, owner=owner), replica, "ada") for n, owner in owners))
    assert len(checked) == 21 and checked.index(2) == 2
