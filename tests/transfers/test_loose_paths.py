"""Bytes that land at a path after it was deleted and forgotten, from a writer that nobody waits for any more."""

import asyncio
from contextlib import suppress
from datetime import timedelta
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.catalogue.copies import files, loose_paths, space
from kestrel.catalogue.lifecycle import early_paths, replicas
from kestrel.daemons import mover, reaper
from kestrel.decisions.files import transitions
from kestrel.decisions.uploads import attempts
from kestrel.decisions.uploads.attempts import LEASE, CopyBegun
from kestrel.model.files import ReplicaState
from kestrel.model.names import incarnation_of
from kestrel.net.clock import clock
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav import driver, third_party
from kestrel.storage.webdav.driver import WebDav
from kestrel.storage.webdav.session import TOKEN_LIFE
from kestrel.verification.sealing import Sealer
from kestrel.verification.sweeper import sweep
from tests.support.rig import did
from tests.support.trust import Doubts


async def sweep_now(rig, *, tokens_over=False):
    statement = "UPDATE loose_paths SET due = catalogue_now(), until = CASE WHEN $1 THEN catalogue_now() ELSE until END"
    await rig.db.run(lambda tx: tx.execute(statement, tokens_over))
    await sweep(rig.context)


async def test_a_copy_that_its_store_makes_long_after_it_was_given_up_is_deleted(start, monkeypatch):
    """As when the source had hung, the network held the request, or its mover was paused and then died."""
    monkeypatch.setattr(transitions, "STRAGGLING", timedelta(0))
    rig = await start()
    await rig.upload("f", "A")
    copy, held = WebDav.copy, []

    async def first_is_held_up(self, source, source_path, store, path, *rest):
        if held:
            return await copy(self, source, source_path, store, path, *rest)
        held.append(path)
        raise StorageError("no answer", store=None, kind=Failure.TIMEOUT)

    monkeypatch.setattr(WebDav, "copy", first_is_held_up)
    async with rig.running():
        await rig.place("f", "A", "B")
        await rig.until("SELECT count(*) = 2 FROM replicas")
        await sweep_now(rig)
        late = rig.sites["B"].plant(held[0], b"")
        await rig.until_true(lambda: not late.exists())
    assert len(rig.files_at("B")) == 1


@pytest.mark.parametrize("abandoned", [False, True])
async def test_a_clients_path_is_watched_until_its_token_has_ended(start, abandoned):
    rig = await start()
    await rig.set("upload.window", "0s" if abandoned else "1h")
    file, replica = await rig.start_upload("f", "A", b"physics")
    if abandoned:
        await rig.fail_upload(file, replica, "it is missing")
        await rig.set("upload.window", "1h")
    else:
        rig.sites["A"].plant(file.path(replica), b"physics")
        await rig.checker.claimed(file, replica, None)
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = $1 FROM replicas", int(not abandoned))
        await sweep_now(rig)
        again = rig.sites["A"].plant(file.path(replica), b"sent again")
        await sweep_now(rig, tokens_over=True)
        await rig.until_true(lambda: not again.exists())
        await rig.until("SELECT count(*) = $1 FROM replicas", int(not abandoned))
    await sweep_now(rig, tokens_over=True)
    assert await rig.value("SELECT count(*) FROM loose_paths") == 0


async def found_in_full_store(rig, data):
    """Another file has taken the room of a failed upload, at whose final path the sweeper then finds this."""
    file, upload = await rig.start_upload("failed", "A", b"physics")
    await rig.fail_upload(file, upload)
    await rig.db.run(AsyncMock(side_effect=lambda tx: loose_paths.watch_copy(tx, file, file.sealed(upload))))
    await rig.upload("other", "A", b"physics")
    await rig.change("A", capacity=await used_at(rig))
    late = rig.sites["A"].plant(file.path(file.sealed(upload)), data)
    await sweep_now(rig)
    return late


async def used_at(rig):
    return (await rig.db.read(lambda tx: space.written(tx, [rig.store("A").id])))[rig.store("A").id]


async def test_a_write_that_was_only_begun_takes_no_room_and_is_deleted(start):
    """As S3 shows one whose answer was lost."""
    rig = await start()
    late = await found_in_full_store(rig, b"")
    assert await used_at(rig) == rig.store("A").capacity
    assert not await rig.breaches()
    async with rig.running(reaper):
        await rig.until_true(lambda: not late.exists())


async def test_bytes_that_land_late_take_room(start):
    rig = await start()
    await found_in_full_store(rig, b"physics")
    assert await used_at(rig) == rig.store("A").capacity + len(b"physics")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="late-bytes-pass-capacity")
async def test_bytes_that_land_late_stay_within_the_capacity(start):
    rig = await start()
    await found_in_full_store(rig, b"physics")
    assert await used_at(rig) <= rig.store("A").capacity


async def test_what_is_written_early_goes_when_its_writer_gives_it_up(start):
    rig = await start()
    store, planted, keys = rig.store("A"), [], []
    for name, beneath in (("plain", ""), ("folder", "/deep/inside")):
        path = await rig.db.run(lambda tx, name=name: early_paths.reserve(tx, did(name), store, rig.author))
        await rig.db.run(lambda tx, path=path: early_paths.vouch(tx, store, path, rig.author, writing=True))
        planted.append(rig.sites["A"].plant(path + beneath, bytes(1000)))
        keys.append(incarnation_of(path))
    await sweep_now(rig)
    assert all(path.exists() for path in planted)
    await rig.db.run(partial(early_paths.give_up, keys=keys))
    await rig.set("deletion.paused", "true")
    await sweep_now(rig, tokens_over=True)
    assert all(path.exists() for path in planted)
    await rig.set("deletion.paused", "false")
    await sweep_now(rig, tokens_over=True)
    assert rig.files_at("A") == []


async def test_a_store_without_its_mount_does_not_end_the_watch(start):
    rig = await start()
    await rig.db.run(
        lambda tx: tx.execute(
            "INSERT INTO loose_paths VALUES (1, 't/0/f.1-ab', catalogue_now(), catalogue_now(), catalogue_now())"
        )
    )
    rig.fault("A", "unmounted")
    await asyncio.sleep(1)
    await sweep_now(rig, tokens_over=True)
    assert await rig.value("SELECT count(*) FROM loose_paths") == 1


async def lose_a_servers_mount(rig, lost=True):
    await Doubts(rig).state_kind("A", "xrootd-cluster")
    change = "UPDATE stores SET marked_at = '{a/m}', unmarked = $1 WHERE name = 'A'"
    await rig.db.run(lambda tx: tx.execute(change, ["a/m"] * lost))
    await rig.db.refresh_grid()


async def test_nor_does_a_cluster_with_a_server_that_has_lost_its_mount(start):
    rig = await start()
    await rig.db.run(
        lambda tx: tx.execute(
            "INSERT INTO loose_paths VALUES (1, 't/0/f.1-ab', catalogue_now(), catalogue_now(), catalogue_now())"
        )
    )
    for lost in (True, False):
        await lose_a_servers_mount(rig, lost)
        await sweep_now(rig, tokens_over=True)
        assert await rig.value("SELECT count(*) FROM loose_paths") == lost


@pytest.mark.parametrize("listed", [True, False])
async def test_a_deletion_that_finds_nothing_is_not_done_while_a_server_has_lost_its_mount(start, listed):
    """But for that of a failed write, whose row would keep its room."""
    rig = await start()
    await rig.upload("f", "B")
    file = await rig.upload("f", "A")
    (spare,) = file.verified(rig.store("A").id)

    async def after_its_patience(tx):
        async with files.hold(tx, [file.id]) as held:
            (replica,) = (one for one in held[file.id].replicas if one.incarnation == spare.incarnation)
            replica = replica if listed else held[file.id].change(replica, verified_at=None)
            doomed = held[file.id].change(replica, state=ReplicaState.DELETING, keep_until=file.seen_at)
        await replicas.record(tx, [replicas.Observation(file.id, doomed, replicas.Verdict.NOT_FOUND)])

    for lost, kept in [(True, True)] * 3 + [(False, True), (False, False)] if listed else [(True, False)]:
        await lose_a_servers_mount(rig, lost)
        await rig.db.run(after_its_patience)
        assert await rig.value("SELECT count(*) FROM replicas WHERE state = 'deleting'") == kept


@pytest.mark.parametrize("whose", ["a replica", "a client's path"])
async def test_bytes_that_a_deletion_never_found_are_not_called_deleted_and_go_when_they_show(start, whose):
    rig = await start()
    await rig.set("verify.patience", "1s")
    await rig.upload("f", "B")
    if whose == "a replica":
        file = await rig.upload("f", "A")
    else:
        file, upload = await rig.start_upload("f", "A", b"physics")
        rig.sites["A"].plant(file.path(upload), b"physics")
    path, store = rig.on_disk("f")["A"], rig.store("A").id

    async def not_found(tx):
        async with files.hold(tx, [file.id]) as held:
            there = [one for one in held[file.id].replicas if one.store == store]
            doomed = [held[file.id].change(one, state=ReplicaState.DELETING, keep_until=None) for one in there]
        await replicas.record(tx, [replicas.Observation(file.id, one, replicas.Verdict.NOT_FOUND) for one in doomed])

    for _ in range(2):
        await rig.db.run(not_found)
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'replica.deleted'") == 0
    assert await rig.value("SELECT count(*) FROM loose_paths WHERE until > catalogue_now() + '300d'") == 1
    await sweep_now(rig)
    async with rig.running(reaper):
        await rig.until_true(lambda: not path.exists())


async def test_a_mover_sends_no_copy_whose_token_would_outlast_the_record_of_its_path(start, monkeypatch):
    """It is paused once it has its path, which is then given up and watched to the end. It dies after the request."""
    rig = await start()
    await rig.upload("f", "A")
    await rig.add_rule("f", "B")
    await rig.evaluate()
    copy, done = WebDav.copy, asyncio.Event()

    async def paused(*arguments):
        await rig.db.run(give_up)
        pause = (
            (await rig.value("SELECT max(until) - catalogue_now() FROM loose_paths")).total_seconds() - TOKEN_LIFE + 30
        )
        await sweep_now(rig, tokens_over=True)
        monkeypatch.setattr(third_party, "clock", Mock(seconds=lambda: clock.seconds() + pause))
        with suppress(StorageError):
            await copy(*arguments)
        done.set()
        await asyncio.Event().wait()

    async def give_up(tx):
        async with files.hold(tx, await tx.column("SELECT file FROM replicas")) as held:
            [file] = held.values()
            [attempt] = file.at(rig.store("B").id, ReplicaState.COPYING)
            loose_paths.watch_copy(tx, file, attempt)
            file.forget(attempt)

    monkeypatch.setattr(WebDav, "copy", paused)
    async with rig.running(mover):
        await rig.until_true(done.is_set)
    await sweep_now(rig)
    assert not rig.files_at("B")


@pytest.mark.parametrize("relay", [False, True])
async def test_no_copy_of_an_upload_is_sent_whose_token_would_outlast_the_record_of_its_path(start, monkeypatch, relay):
    """Its maker is paused once it has the path, which is then deleted and watched to the end."""
    rig = await start()
    file, upload = await rig.start_upload("f", "A", b"physics")
    own = rig.sites["A"].plant(file.path(upload), b"physics")
    sealer = Sealer(rig.context)
    upload = (await rig.step(file, upload, CopyBegun(1))).still(upload)
    asked, copy = clock.seconds(), file.sealed(upload)

    async def forget(tx):
        loose_paths.watch_forgotten(tx, await rig.file("f"), copy, timedelta())

    await rig.db.run(forget)
    pause = (
        (await rig.value("SELECT max(until) - catalogue_now() FROM loose_paths") + LEASE).total_seconds()
        - TOKEN_LIFE
        + 1
    )
    for module in (third_party, driver):
        monkeypatch.setattr(module, "clock", Mock(seconds=lambda: clock.seconds() + pause), raising=False)
    with pytest.raises(StorageError, match="held up"):
        await sealer._while_leased(file, upload, relay, asked)
    assert rig.files_at("A") == [own]


async def test_an_uploads_copy_that_waits_long_for_its_turn_is_sent_if_its_lease_is_kept(start, monkeypatch):
    rig = await start()
    file, upload = await rig.start_upload("f", "A", b"physics")
    rig.sites["A"].plant(file.path(upload), b"physics")
    monkeypatch.setattr(attempts, "LEASE", timedelta(seconds=3))
    upload = (await rig.step(file, upload, CopyBegun(1))).still(upload)
    sealer, advance, renewals = Sealer(rig.context), Sealer(rig.context).advance, []
    slot = sealer._slots[upload.store] = asyncio.Semaphore(0)

    async def renew(step):
        renewals.append(step)
        if len(renewals) == 2:
            slot.release()
        return await advance(step)

    sealer.advance = renew
    assert await sealer._while_leased(file, upload, False, clock.seconds() - 7200)
