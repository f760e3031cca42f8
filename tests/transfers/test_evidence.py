"""Only a reading of settled bytes lists a sole copy, clears a doubt, or lets bytes go that were ever good."""

from contextlib import suppress
from datetime import timedelta

import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import replicas, uploads
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.daemons import mover, reaper, verifier
from kestrel.daemons.mover.writer import Writer
from kestrel.decisions.files import transitions
from kestrel.decisions.uploads import saving
from kestrel.model.files import ReplicaState
from kestrel.model.tasks import Later
from kestrel.standin.power import LOSSES
from kestrel.standin.spec import TapeSpec
from kestrel.verification import proofs
from tests.audit.test_lone_witness import rot
from tests.support.rig import eventually
from tests.support.trust import Doubts
from tests.transfers.test_saving import LARGE, SETTLING, SYNCING, claimed, cut, holders, settle

TAPE = {"tape": TapeSpec(archive_delay=0, mount_delay=0.01)}
JUDGED = "SELECT count(*) FROM events WHERE kind IN ('replica.bad', 'replica.deleted')"


@pytest.fixture
def grid(start):
    """With the default settings. The stores that are named settle for ten minutes."""

    async def grid(settling="", **options):
        rig = await start(**options)
        await rig.db.run(lambda tx: tx.execute("UPDATE stores SET moves_safely = true, syncs = kind = 'xrootd'"))
        for name in settling:
            await rig.change(name, settling=SETTLING)
        await rig.db.refresh_grid()
        return rig

    return grid


def with_good_bytes(rig):
    return {name for name in rig.sites.sites for path in rig.files_at(name) if path.read_bytes() == LARGE}


async def listed(rig, store="A"):
    await claimed(rig, LARGE, store)
    async with rig.running(verifier, mover):
        return await eventually(lambda: holders(rig))


@pytest.mark.parametrize("loss", LOSSES)
async def test_a_guard_goes_to_a_store_that_syncs_and_outlives_power_cuts_everywhere(grid, loss):
    rig = await grid("ABC", C=SYNCING)
    for name, continent in {"A": "europe", "B": "europe", "C": "asia"}.items():
        await rig.change(name, attributes={"continent": continent})
    await listed(rig)
    for store in "ABC":
        cut(rig, store, loss)
    assert "C" in with_good_bytes(rig) and await holders(rig) == {"A", "C"}


@pytest.mark.parametrize("said_to_sync", [False, True])
async def test_two_copies_that_are_neither_synced_nor_settled_confirm_nothing(grid, said_to_sync):
    rig = await grid("ABC")
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET syncs = $1 WHERE name = 'B'", said_to_sync))
    await claimed(rig, LARGE)
    async with rig.running(verifier, mover):
        await rig.until("SELECT count(*) = 2 FROM replicas WHERE state IN ('archiving', 'available')")
    file = await rig.file("f")
    assert not file.available
    assert not any(
        ask(file, one, rig.db.grid) for one in file.settling for ask in (saving.in_reach, saving.lacks_guard)
    )
    assert cut(rig, "A", "zeros")  # The second copy still shelters it.
    await settle(rig)
    async with rig.running(verifier):
        assert await eventually(lambda: holders(rig)) == with_good_bytes(rig)


@pytest.mark.parametrize("reader", ["verifier", "mover", "reaper"])
async def test_a_reading_that_is_recorded_late_lets_no_good_copy_go(grid, monkeypatch, reader):
    rig = await grid("A")
    await rig.set("upload.guard_stores", "B")
    await listed(rig)
    await rig.add_rule("f", "A")
    await rig.evaluate()
    file = await rig.file("f")
    witness = rig.sites["A"].root / file.path(*file.verified(rig.store("A").id))

    def late(record):
        async def recording(*arguments):
            rot(witness)
            await rig.advance(SETTLING + timedelta(seconds=1))
            return await record(*arguments)

        return recording

    if reader == "verifier":
        probing = verifier.Verifier(rig.context)
        probing._record = late(probing._record)
        await probing.probe(Doubts(rig).task("probe", "A", file), file.id)
    elif reader == "mover":
        monkeypatch.setattr(Writer, "record", late(Writer.record))
        await rig.add_rule("f", "C", source_expression="A")
        await rig.evaluate()
        async with rig.running(mover):
            await rig.until("SELECT count(*) = 3 FROM replicas WHERE state = 'available'")
        await rig.change("C", can_read=False)
    reaping = reaper.Reaper(rig.context)
    if reader == "reaper":
        await rig.advance(SETTLING)
        monkeypatch.setattr(proofs, "LARGEST_UPLOAD_READ", 0)
        commit = reaping._commit
        reaping._commit = lambda intent: (late(commit) if intent.scratch else commit)(intent)
    with suppress(Later):
        await reaping.reap(Doubts(rig).task("reap", "B", file), file.id)
    assert witness.read_bytes() != LARGE and "B" in with_good_bytes(rig)


@pytest.mark.parametrize("passed", [True, False], ids=["verified in a buffer", "never checked"])
async def test_a_copy_that_was_given_up_does_not_go_on_the_writing_of_its_witness(grid, passed):
    rig = await grid(T=TAPE)
    file = await claimed(rig, LARGE)
    await rig.change("A", settling=SETTLING)

    async def copied(tx):
        async with files.hold(tx, [file.id]) as held:
            copy = transitions.begin(held[file.id], rig.store("T").id, ReplicaState.COPYING)
            return transitions.admit(held[file.id], copy, rig.store("T")) if passed else copy

    rig.sites["T"].plant(file.path(copy := await rig.db.run(copied)), LARGE)
    await rig.db.run(lambda tx: replicas.record(tx, [Observation(file.id, copy, Verdict.FAULTY)]))
    assert cut(rig, "A", "zeros")
    await settle(rig)
    async with rig.running(verifier, reaper):
        await rig.until(JUDGED)
    assert "T" in with_good_bytes(rig)


async def test_bytes_that_were_sent_again_mend_a_tape_copy_that_has_rotted(grid):
    rig = await grid(T=TAPE)
    await listed(rig, "T")
    rot(*rig.files_at("T"))
    file = await rig.file("f")
    file, again = await rig.db.run(lambda tx: uploads.redo(tx, file.id, rig.store("T").id))
    url = rig.context.driver.sign(rig.store("T"), "create", file.path(again), 2e9)
    await rig.context.driver.webdav.session.call(rig.store("T"), "PUT", url, {}, LARGE)

    async def is_judged():
        return await rig.value(JUDGED) or len(rig.files_at("T")) == 1

    async with rig.running(verifier, reaper):
        await eventually(is_judged)
        assert len(rig.files_at("T")) > 1 or with_good_bytes(rig)
        await eventually(lambda: holders(rig))
    file = await rig.file("f")
    assert (rig.sites["T"].root / file.path(*file.available)).read_bytes() == LARGE


@pytest.mark.parametrize("rotten", [False, True])
@pytest.mark.parametrize("doubt", ["declared bad", "reported"])
async def test_only_a_reading_clears_a_doubt_about_a_tape_copy(grid, doubt, rotten):
    rig = await grid(T=TAPE)
    await listed(rig, "T")
    if rotten:
        rot(*rig.files_at("T"))
    pair = (await rig.file("f")).id, rig.store("T").id
    if doubt == "reported":
        await Doubts(rig).report("f", "T")
    else:
        await rig.db.run(lambda tx: replicas.declare_bad(tx, [pair], "it is damaged", None))
    async with rig.running(verifier):
        await rig.until(
            "SELECT count(*) = 0 FROM tasks WHERE job IN ('probe', 'rescue') AND coalesce(error, '') !~ 'No good bytes'"
        )
    assert (await rig.file("f")).lost == rotten
