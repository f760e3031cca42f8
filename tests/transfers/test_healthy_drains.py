"""A deletion that only waits is not reported as one that fails, so its drain is not called blocked."""

from datetime import timedelta

import pytest

from kestrel.catalogue.admin import drain_reports
from kestrel.catalogue.queues import tasks
from kestrel.daemons.reaper import Reaper
from kestrel.decisions.deletion import dooming
from kestrel.runner.worker import outcome_of, remainder_of
from tests.support.trust import Doubts


async def obstacle(rig):
    return await rig.db.read(lambda tx: drain_reports.failing_deletion(tx, rig.store("A").id))


async def put_off(rig, later):
    """As a worker does it."""
    queued = "SELECT id, attempts, files[1] FROM tasks WHERE job = 'reap' AND store = $1 ORDER BY id LIMIT 1"
    id_, attempts, file = await rig.db.read(lambda tx: tx.row(queued, rig.store("A").id))
    await rig.db.run(lambda tx: tasks.settle(tx, 0, [remainder_of(id_, attempts, {file: later})]))


async def test_a_witness_that_kestrel_deletes_during_its_check_is_no_failure(start, monkeypatch):
    rig = await start()
    doubts, reaper = Doubts(rig), Reaper(rig.context)
    await rig.upload("f", "B")
    file = await doubts.leave_spare("f", "A", keep="C")
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET settling = '10min' WHERE name = 'C'"))
    await rig.db.refresh_grid()
    check = reaper.proofs.readings.check

    async def overtaken(*arguments, **options):
        await rig.advance(timedelta(days=30))
        await Reaper(rig.context).reap(doubts.task("reap", "B", file), file.id)
        assert "B" not in rig.on_disk("f")
        return await check(*arguments, **options)

    monkeypatch.setattr(reaper.proofs.readings, "check", overtaken)
    await put_off(rig, await outcome_of(reaper.reap(doubts.task("reap", "A", file), file.id)))
    assert not await obstacle(rig)


async def test_a_failure_is_forgotten_once_the_deletion_only_waits_for_a_copy_to_settle(start):
    rig = await start()
    doubts = Doubts(rig)
    file = await doubts.leave_spare("f", "A", keep="B")
    path = rig.on_disk("f")["B"]
    path.unlink()
    await put_off(rig, await outcome_of(Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)))
    assert "witness at B failed" in await obstacle(rig)
    await rig.change("B", settling=timedelta(minutes=10))
    await put_off(rig, await outcome_of(Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)))
    assert not await obstacle(rig)


@pytest.mark.parametrize("failing", [False, True])
async def test_a_wait_for_the_verifiers_reading_blocks_only_if_readings_fail(start, failing):
    rig = await start()
    await (doubts := Doubts(rig)).leave_spare("f", "A", keep="B")
    await doubts.report("f", "B")
    await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET attempts = $1 WHERE job = 'probe'", int(failing)))
    await put_off(rig, dooming.Later(dooming.READ_FIRST))
    assert bool(await obstacle(rig)) == failing
