"""An upload that is pending ends in time and no sooner, and the status tells of it truly meanwhile."""

import asyncio
from contextlib import suppress
from datetime import timedelta
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.views import measures
from kestrel.daemons import verifier
from kestrel.daemons.reaper import Reaper
from kestrel.decisions.files.transitions import is_safe
from kestrel.decisions.reports import problems
from kestrel.model.tasks import Later
from kestrel.standin.spec import TapeSpec
from kestrel.storage.tape import Locality
from kestrel.verification.tape import Localities
from tests.support.rig import did, eventually
from tests.support.trust import Doubts
from tests.transfers.test_upload_copies import DATA, answered_pending, rot, written

SETTLING = timedelta(minutes=10)


@pytest.mark.parametrize("store", ["A", "T"])
@pytest.mark.parametrize("hours", [2, -2])
@pytest.mark.parametrize(
    ("before", "since", "settled"), [(0, 0, False), (9.5, 0, False), (11, 0, True), (0, 9, False), (0, 11, True)]
)
async def test_a_leap_of_the_clock_neither_shortens_nor_stops_a_settling(start, store, hours, before, since, settled):
    rig = await start(T={"tape": TapeSpec(archive_delay=600)})
    await rig.change(store, settling=SETTLING)
    file = await rig.upload("f", store, DATA)
    await rig.advance(timedelta(minutes=before))
    await rig.leap(timedelta(hours=hours))
    await rig.advance(timedelta(minutes=since))
    task = Mock(store=rig.store(store).id, since=file.seen_at)
    await asyncio.gather(verifier.Verifier(rig.context).confirm_on_tape(task, file.id), return_exceptions=True)
    assert is_safe(await rig.file("f"), rig.store(store)) == settled


async def test_a_leap_of_the_clock_makes_no_witness_of_a_young_copy(start):
    rig = await start()
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    await rig.evaluate()
    file = await rig.upload("f", "B")
    await rig.change("A", settling=SETTLING)
    await rig.leap(timedelta(hours=2))
    with pytest.raises(Later, match="still settling"):
        await Reaper(rig.context).reap(Mock(store=rig.store("B").id, since=file.seen_at, attempts=0), file.id)


@pytest.mark.parametrize("power_cut", [False, True])
async def test_a_dataset_that_is_closed_while_an_upload_settles_keeps_the_file(start, power_cut):
    rig = await start()
    await rig.change("A", settling=SETTLING)
    await rig.create("set")
    await rig.upload("f", "A", DATA, "set")
    await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, open=False))
    for path in rig.files_at("A") if power_cut else ():
        rot(path)
    await rig.change("A", settling=timedelta())
    async with rig.running(verifier):
        await rig.until("SELECT count(*) FROM replicas WHERE state IN ('available', 'bad')")
    file = await rig.file("f")
    assert file.datasets and file.lost == power_cut


async def measured(rig):
    async def take(tx):
        return await measures.take(tx, await measures.survey(tx))

    return await rig.db.read(take)


async def failing(rig):
    return list(problems.work_failing(await measured(rig)))


async def only_on_tape(rig, copied):
    """An upload to T that has left the buffer: before Kestrel could copy it, or before its copy was read."""
    if copied:
        await rig.change("T", settling=timedelta(seconds=0.1))
        file = await rig.upload("f", "T", DATA)
        [replica] = file.replicas
    else:
        file, replica, _ = await written(rig, "T")
        file, replica = await answered_pending(rig, file, replica)

    async def has_left():
        return await Localities(rig.context)(file, replica) is Locality.TAPE

    await eventually(has_left)


@pytest.mark.parametrize("copied", [False, True])
async def test_an_upload_that_cannot_be_recalled_shows_as_failing_and_then_as_lost(start, copied):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.2, mount_delay=0.05, buffer=len(DATA) - 1)})
    await rig.set("upload.window", "1s")
    await only_on_tape(rig, copied)

    async def is_lost():
        await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET due = catalogue_now() WHERE holder IS NULL"))
        return (await rig.file("f")).lost

    async def shows():
        assert not await is_lost()
        return await failing(rig)

    async with rig.running(verifier):
        [case] = await eventually(shows)
        assert (case.store, case.count) == ("T", 1) and "larger than the buffer" in case.detail
        await rig.set("verify.patience", "1s")
        await eventually(is_lost)
    assert [path.read_bytes() for path in rig.files_at("T")] == [DATA]


async def with_failing_recalls(start, patience):
    """Returns the rig, and one try of the verifier at an upload that is only on tape."""
    rig = await start(T={"tape": TapeSpec(archive_delay=0.2, mount_delay=0.05)})
    await rig.set("verify.patience", patience)
    await only_on_tape(rig, copied=True)
    checker, file = verifier.Verifier(rig.context), await rig.file("f")
    checker.recalls.require_on_disk = AsyncMock(side_effect=Later("The drive gave up.", blamed=rig.store("T").id))
    return rig, partial(checker.confirm_on_tape, Mock(store=rig.store("T").id, since=file.seen_at), file.id)


async def an_hour_passes(tx):
    await tx.execute("UPDATE replicas SET read_at = read_at - interval '1 hour'")
    await tx.execute("UPDATE absences SET since = since - interval '1 hour', seen_at = seen_at - interval '1 hour'")


@pytest.mark.parametrize("fails_again", [True, False])
async def test_recalls_that_take_long_to_fail_add_up_to_the_patience(start, fails_again):
    """Each takes an hour, in which the verifier looks at it again and again. A long queue alone loses no file."""
    rig = await start(T={"tape": TapeSpec(archive_delay=0.2, mount_delay=0.05)})
    await rig.set("verify.patience", "150min")
    await only_on_tape(rig, copied=True)
    checker, file, recall = verifier.Verifier(rig.context), await rig.file("f"), Mock(on_disk=False)
    rig.context.tape.poll = AsyncMock(return_value={file.path(file.replicas[0]): recall})
    checker.recalls.stagings.make = AsyncMock(return_value=Mock(store=rig.store("T").id))
    checker.recalls.stagings.end = AsyncMock()

    async def look(error=None):
        recall.error = error
        for wanted in checker.recalls._wanted.values():
            wanted.polled_at = 0
        with suppress(Later):
            await checker.confirm_on_tape(Mock(store=rig.store("T").id, since=file.seen_at), file.id)

    for hour in range(4):
        assert not (await rig.file("f")).lost
        for _ in range(15):
            await rig.advance(timedelta(minutes=4))
            await look()
        await look("the drive gave up" if fails_again or not hour else None)
    assert (await rig.file("f")).lost == fails_again and [path.read_bytes() for path in rig.files_at("T")] == [DATA]


async def test_a_downtime_is_no_time_in_which_recalls_failed(start):
    rig, confirm = await with_failing_recalls(start, "30min")
    await rig.db.run(an_hour_passes)
    with pytest.raises(Later, match="gave up"):
        await confirm()
    await rig.db.run(an_hour_passes)
    now = await rig.db.read(lambda tx: tx.now())
    await Doubts(rig).change("T", downtimes=[(now - timedelta(hours=1), now - timedelta(minutes=1))])
    with pytest.raises(Later, match="gave up"):
        await confirm()
    assert not (await rig.file("f")).lost


@pytest.mark.parametrize("copied", [False, True])
async def test_an_upload_to_a_tape_that_is_closed_for_reading_is_finished(start, copied):
    rig = await start(T={"tape": TapeSpec(archive_delay=0.3, mount_delay=0.05)})
    await rig.change("T", can_read=False)
    await only_on_tape(rig, copied)
    async with rig.running(verifier):
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'available'")


async def test_a_sole_upload_that_never_reaches_tape_is_a_problem(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=600)})
    await rig.upload("f", "T", DATA)
    await rig.set("verify.archive_deadline", "1s")
    async with rig.running(verifier):
        await rig.until("SELECT count(*) > 1 FROM events WHERE kind = 'replica.rewritten'")
        await rig.set("verify.archive_deadline", "1h")  # It is still one while the third writing has its chance.
        [case] = await eventually(lambda: failing(rig))
    assert (case.store, case.count) == ("T", 1)


@pytest.mark.parametrize("finished", [False, True])
async def test_the_queue_of_uploads_counts_each_that_is_open_once(start, finished):
    rig = await start()
    await rig.start_upload("f", "A", DATA)
    file, replica, _ = await written(rig)
    file, replica = await answered_pending(rig, file, replica)
    await rig.upload("g", "A", DATA) if finished else None
    await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET due = catalogue_now()"))
    [queue] = (one for one in (await measured(rig)).queues if one.job == "upload")
    assert (queue.files, queue.bytes) == (1, len(DATA))
