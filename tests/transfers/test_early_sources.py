"""What a client wrote before its registration is only ever the source of an upload."""

import hashlib
import zlib
from datetime import timedelta

import pytest

from kestrel.catalogue.copies import files, loose_paths
from kestrel.catalogue.lifecycle import early_paths, uploads
from kestrel.daemons import reaper, verifier
from kestrel.decisions.attempts import Promised
from kestrel.model.errors import FileConsistencyMismatch, ReplicaNotFound, UnsupportedOperation
from kestrel.model.files import DidState
from kestrel.verification import early_bytes
from kestrel.verification.sweeper import sweep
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
    await migrate_again(rig, "lasting_early_paths")
    await clean_up(rig)
    assert lying(rig) == [DATA]
    assert (await register(rig)).available
