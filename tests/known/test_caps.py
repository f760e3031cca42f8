"""Open bugs of a store's caps."""

import asyncio

import pytest

from kestrel.daemons import evaluator, mover
from kestrel.runner.context import Context
from kestrel.runner.process import attend
from kestrel.verification import tape
from tests.transfers import conftest, test_read_backs
from tests.transfers.test_read_backs import ask, unread_on_tape
from tests.transfers.test_scheduling import hold_copies

pytestmark = pytest.mark.known
start, holds = conftest.start, test_read_backs.holds


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="k68-silent-movers-copies-pass-caps")
async def test_the_copies_of_a_mover_that_is_cut_off_still_count(start, monkeypatch):
    async def unreachable():
        raise ConnectionRefusedError

    rig = await start()
    await rig.fill("set", "A", 20)
    await rig.change("A", max_outbound=8)
    (seen, _), first = hold_copies(monkeypatch), Context("mover", rig.config)
    running = asyncio.create_task(attend(first, mover.main))
    try:
        async with rig.running(evaluator):
            await rig.add_rule("set", "B", source_expression="A")
            await rig.until_true(lambda: 7 in seen)
            first.db.pool.connect = unreachable
            first.db.pool._leave_old_primary()
            async with rig.running(mover):
                await rig.until_true(lambda: len(seen) > 8)
    finally:
        running.cancel()
        await asyncio.wait([running])
    if max(seen) > 8:
        pytest.fail(f"{max(seen)} copies were in flight.")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="k68-checks-and-recalls-capped-per-process")
async def test_two_processes_together_keep_to_a_tapes_number_of_open_requests(start, holds, monkeypatch):
    monkeypatch.setattr(tape, "MOST_OPEN", 2)
    rig, uploads = await unread_on_tape(start, 4, mount_delay=600)
    for some in uploads[:2], uploads[2:]:
        recalls = tape.SingleRecalls(rig.context)  # Each verifier and each reaper has one.
        for upload in some:
            await ask(recalls, upload)
    if len(holds) > 2:
        pytest.fail(f"{len(holds)} requests are open.")
