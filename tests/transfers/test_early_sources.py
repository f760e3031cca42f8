"""What a client wrote before its registration is only ever the source of an upload."""

import hashlib
import zlib
from datetime import timedelta
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.copies import files, loose_paths, open_uploads
from kestrel.catalogue.filling import fills
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.lifecycle import early_paths, replicas, upload_steps, uploads
from kestrel.daemons import reaper, verifier
from kestrel.decisions.uploads.attempts import Promised
from kestrel.model.errors import FileConsistencyMismatch, ReplicaNotFound, UnsupportedOperation
from kestrel.model.files import DidState
from kestrel.model.names import incarnation_of, replica_path
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification import early_bytes
from kestrel.verification.checks import fault_of
from kestrel.verification.sweeper import sweep
from tests.audit.test_write_offs import rot
from tests.support.early_writes import register_early, write_early
from tests.support.old_data import migrate_again
from tests.support.rig import did, eventually, only

DATA, EDIT = b"\1\3\1" + bytes(97), b"\2\1\2" + bytes(97)  # They have one adler32.
MD5 = hashlib.md5(DATA).digest()


def lying(rig, store="A"):
    return sorted(path.read_bytes() for path in rig.files_at(store))


async def clean_up(rig, after=timedelta(days=2)):
    for _ in range(3):
        await rig.advance(after)
        await early_bytes.measure(rig.context)
        await sweep(rig.context)


async def register(rig, store="A", data=DATA, md5=MD5):
    return await rig.checker.claimed(*await register_early(rig, "f", store, data, md5), None)


@pytest.mark.parametrize("wrong", [(DATA[1:], None), (DATA[::-1], None), (EDIT, hashlib.md5(EDIT).digest())])
async def test_a_wrong_figure_that_was_pending_leaves_the_write_and_frees_its_name(start, wrong):
    """As when its store was down."""
    rig = await start()
    for store in "AB":
        await write_early(rig, "f", store, DATA)
    file, copy = await register_early(rig, "f", "A", *wrong)
    await rig.step(file, copy, Promised())

    async def has_ended():
        return not await rig.db.read(lambda tx: uploads.known_names(tx, [did("f")]))

    async with rig.running(verifier, reaper):
        await eventually(has_ended)
    await clean_up(rig)
    assert lying(rig, "A") == lying(rig, "B") == [DATA]
    for store in "BA":
        assert (await register(rig, store)).verified(rig.store(store).id)
    assert await rig.breaches() == []


async def test_a_source_that_is_not_there_ends_its_upload_at_once(start):
    rig = await start()
    await write_early(rig, "f", "A")
    with pytest.raises(ReplicaNotFound):
        await register(rig)
    assert not await rig.db.read(lambda tx: uploads.known_names(tx, [did("f")]))


async def test_only_one_try_takes_room(start):
    rig = await start()
    await rig.change("A", capacity=250)  # One write, and its copy.
    for data in None, DATA, DATA:
        await write_early(rig, "f", "A", data)
    opened = [await register_early(rig, "f", "A", DATA) for _ in range(2)]
    assert opened[0].replica == opened[1].replica
    assert (await rig.checker.claimed(*opened[0], None)).available


async def test_a_source_needs_room_for_its_copy(start):
    rig = await start()
    await rig.change("A", capacity=150, seal=None)
    await write_early(rig, "f", "A", DATA)
    with pytest.raises(UnsupportedOperation, match="needs 200 B"):
        await register(rig)


async def test_only_the_writes_that_equal_the_saved_file_go(start):
    rig = await start()
    for data in EDIT, DATA[::-1], DATA[1:], DATA, DATA:
        await write_early(rig, "f", "A", data)
    await write_early(rig, "f", "B", DATA)
    await register(rig)
    await clean_up(rig)
    assert lying(rig) == sorted([EDIT, DATA[::-1], DATA[1:], DATA]) and lying(rig, "B") == [DATA]


@pytest.mark.parametrize("doubt", ["settling", "lost", "paused"])
async def test_a_source_stays_while_its_copy_is_in_doubt(start, doubt):
    rig = await start()
    await rig.change("A", settling=timedelta(days=30 * (doubt == "settling")))
    source = rig.sites["A"].root / await write_early(rig, "f", "A", DATA)
    file = await register(rig)
    if doubt == "lost":
        (rig.sites["A"].root / file.path(file.available[0])).unlink()
    await rig.set("deletion.paused", str(doubt == "paused").lower())
    await clean_up(rig)
    assert source.exists() and await rig.db.read(lambda tx: early_paths.of_name(tx, did("f"), rig.store("A").id))


@pytest.mark.parametrize("pending", [False, True])
@pytest.mark.parametrize("seal", ["move", "copy"])
async def test_other_bytes_under_a_known_name_outlast_their_upload_and_can_be_registered(start, seal, pending):
    rig = await start()
    await rig.change("A", seal=seal)
    known = uploads.Upload(did("f"), 100, zlib.adler32(EDIT), "A", rig.author, md5=bytes(16), by_name=True)
    file, upload = only(await rig.db.run(lambda tx: uploads.start(tx, [known])))
    rig.sites["A"].plant(file.path(upload), DATA)
    if pending:
        [upload] = (file := await rig.step(file, upload, Promised(written=True, stated=True))).replicas
    with pytest.raises(FileConsistencyMismatch):
        await rig.checker.claimed(file, upload, None)
    await clean_up(rig)
    assert lying(rig) == [DATA]
    assert (await register(rig)).available


async def test_what_is_written_beneath_a_path_goes_at_the_first_look(start):
    rig = await start()
    rig.sites["A"].plant(await write_early(rig, "f", "A") + "/more", DATA)
    await clean_up(rig, after=timedelta(seconds=11))
    assert lying(rig) == []


async def test_a_source_goes_with_its_erased_file(start):
    rig = await start()
    source = rig.sites["A"].root / await write_early(rig, "f", "A", DATA)
    file = await register(rig)

    async def erase(tx):
        async with files.hold(tx, [file.id]) as held:
            held[file.id].state, held[file.id].replicas = DidState.ERASED, ()

    await rig.db.run(erase)
    await clean_up(rig)
    assert not source.exists()


async def test_an_upgrade_spares_a_write_whose_registration_the_last_release_had_refused(start):
    rig = await start()
    refused, unwanted = await write_early(rig, "f", "A", DATA), "t/0/g.5-0123456789afffff"
    rig.sites["A"].plant(unwanted, EDIT)

    async def as_released(tx):
        for path in refused, unwanted:
            loose_paths.watch(tx, rig.store("A").id, path, await tx.now() + early_paths.KEPT)
        await tx.execute("ALTER TABLE early_paths DROP path, DROP compared, DROP equal")
        await tx.execute("CREATE INDEX ON early_paths (expires_at)")

    await rig.db.run(as_released)
    await migrate_again(rig, "lasting_early_paths", "early_paths_of_0_5")
    await rig.db.refresh_grid()
    await clean_up(rig)
    assert DATA in lying(rig)
    await fills.finish(rig.db)
    await rig.db.refresh_grid()
    await clean_up(rig)
    assert lying(rig) == [DATA]
    assert (await register(rig)).available


async def test_an_upgrade_reads_only_the_loose_paths_of_early_writes_and_finds_those_of_long_names(start):
    """A store has a loose path for each upload of the last hour, and all that wait while deletion is paused."""
    rig = await start()
    store, name = rig.store("A").id, "n" * 210
    path = await write_early(rig, name, "A", DATA)
    rows_read = "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relname = 'loose_paths'"

    async def as_released(tx):
        up_to_0_4 = replica_path(*did(name), *incarnation_of(path))
        now = await tx.now()
        for one in path, up_to_0_4, *(f"t/0/g.{number:x}-0123456789afffff" for number in range(10_000, 15_000)):
            loose_paths.watch(tx, store, one, now + early_paths.KEPT)

    async def first_batch(tx):
        before = await tx.value(rows_read)
        await fills._batch(tx, (await tx.row(fills.SQL.first))["id"])
        await tx.flush()
        return await tx.value(rows_read) - before, await tx.value("SELECT count(*) FROM loose_paths")

    await rig.db.run(as_released)
    await migrate_again(rig, "early_paths_of_0_5")
    read, left = await rig.db.run(first_batch)
    assert read < 100 and left == 5000


async def test_a_source_stays_if_its_copy_is_lost_after_a_deletion_that_failed(start, monkeypatch):
    rig = await start()
    source = rig.sites["A"].root / await write_early(rig, "f", "A", DATA)
    file = await register(rig)
    with monkeypatch.context() as patch:
        patch.setattr(
            WebDav, "delete", refused := AsyncMock(side_effect=StorageError("No", store=1, kind=Failure.DENIED))
        )
        await clean_up(rig, after=timedelta(seconds=11))
    assert refused.called
    (rig.sites["A"].root / file.path(file.available[0])).unlink()
    await clean_up(rig)
    assert source.exists() and await rig.db.read(lambda tx: early_paths.of_name(tx, did("f"), rig.store("A").id))


@pytest.mark.parametrize("meanwhile", ["paused", "declared bad"])
async def test_a_source_stays_if_a_doubt_arises_while_its_witness_is_checked(start, monkeypatch, meanwhile):
    rig = await start()
    source = rig.sites["A"].root / await write_early(rig, "f", "A", DATA)
    file = await register(rig)

    async def passes(*_, **__):
        if meanwhile == "paused":
            return await rig.set("deletion.paused", "true")
        await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store("A").id)], "a test", None))

    monkeypatch.setattr(early_bytes, "fault_of", passes)
    await clean_up(rig)
    assert source.exists() and await rig.db.read(lambda tx: early_paths.of_name(tx, did("f"), rig.store("A").id))


async def test_no_write_goes_in_a_cell_that_may_have_missed_a_pause(start, monkeypatch):
    rig = await start()
    unwanted = await write_early(rig, "g", "A", EDIT)
    await write_early(rig, "f", "A", DATA)
    await register(rig)
    await rig.db.run(lambda tx: early_paths.give_up(tx, [incarnation_of(unwanted)]))
    with monkeypatch.context() as patch:
        patch.setattr(hearing, "is_current", AsyncMock(return_value=False))
        await clean_up(rig)
    assert lying(rig) == [DATA, DATA, EDIT]
    await clean_up(rig)
    assert lying(rig) == [DATA]


@pytest.mark.parametrize("read_directly", ["10B", "1MB"])
async def test_a_source_stays_if_its_copy_has_rotted_behind_a_cached_checksum(start, read_directly):
    rig = await start()
    await rig.set("verify.read_directly", read_directly)
    source = rig.sites["A"].root / await write_early(rig, "f", "A", DATA)
    file = await register(rig)
    rot(rig.sites["A"].root / file.path(file.available[0]))
    assert not await fault_of(rig.context, file, file.available[0])
    await clean_up(rig)
    assert source.exists()


async def restored_with_other_bytes(rig):
    known = uploads.Upload(did("f"), 100, zlib.adler32(DATA[::-1]), "A", rig.author, by_name=True)
    file, upload = only(await rig.db.run(lambda tx: uploads.start(tx, [known])))
    rig.sites["A"].plant(file.path(upload), DATA)
    await rig.db.run(open_uploads.note_restore)
    return await rig.file("f")


@pytest.mark.parametrize("seal", ["move", "copy"])
async def test_other_bytes_under_a_known_name_outlast_a_restore_and_the_mending_of_that_file(start, seal):
    rig = await start()
    await rig.change("A", seal=seal)
    file = await restored_with_other_bytes(rig)
    with pytest.raises(FileConsistencyMismatch):
        await rig.checker.claimed(file, *file.replicas, None)
    assert (await rig.file("f")).lost
    await rig.upload("f", "B", DATA[::-1])

    async def is_tidy():
        return len((await rig.file("f")).replicas) == 1

    await rig.advance(timedelta(hours=3))
    async with rig.running(reaper):
        await eventually(is_tidy)
    await clean_up(rig)
    assert lying(rig) == [DATA] and await is_tidy()
    [kept] = await rig.db.read(lambda tx: early_paths.page(tx, rig.author.account, (0, 0), 10))
    await rig.db.run(lambda tx: early_paths.give_up(tx, [kept.key]))
    await clean_up(rig)
    async with rig.running(reaper):
        await eventually(is_tidy)
    assert lying(rig) == [] and await rig.breaches() == []


@pytest.mark.parametrize("checked", [False, True])
async def test_other_bytes_under_a_known_name_outlast_a_restore_and_the_freeing_of_that_name(start, checked):
    rig = await start()
    file = await restored_with_other_bytes(rig)
    if checked:
        with pytest.raises(FileConsistencyMismatch):
            await rig.checker.claimed(file, *file.replicas, None)
    assert await rig.db.run(lambda tx: upload_steps.disown(tx, file.id, None, proven=True))
    await rig.advance(timedelta(hours=3))
    async with rig.running(reaper):
        await rig.until("SELECT NOT EXISTS (TABLE replicas)")
    await clean_up(rig)
    assert lying(rig) == [DATA]
    assert (await register(rig)).available


async def test_a_source_is_listed_again_once_the_file_that_was_copied_from_it_is_given_up(start):
    rig = await start()
    path = await write_early(rig, "f", "A", DATA)

    async def as_copied(tx):
        early_paths.note_compared(tx, path, 10**6, equal=True)

    await rig.db.run(as_copied)
    await clean_up(rig)
    assert await rig.db.read(lambda tx: early_paths.page(tx, rig.author.account, (0, 0), 10))
