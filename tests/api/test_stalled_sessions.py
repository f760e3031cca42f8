"""Which calls that lose their connection after a long time are told that they ask for too much."""

import asyncio
import os
import signal
import time
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import pytest

from kestrel.api.loans import Loans
from kestrel.catalogue.db import connections, database
from kestrel.model.errors import TookTooLong
from tests.catalogue import conftest

rig = conftest.rig

DEADLINE = 25_000.0  # So long that the test's own time is nothing beside it.
LATE = pytest.mark.parametrize("lost_after", [DEADLINE, 0.8 * DEADLINE], ids=["by us", "by the catalogue"])


def borrower(unbounded):
    """One call's next try, which loses its connection after so many seconds."""
    loans = Loans(SimpleNamespace(steady_since=lambda _: True))
    route = SimpleNamespace(path="/")
    call = SimpleNamespace(
        party="ada", route=route, require_caller=bool, light=False, slow=False, overran=False, unbounded=unbounded
    )

    async def attempt(lost_after=None):
        with suppress(ConnectionError):
            async with loans.lend(call, DEADLINE) as loan:
                if lost_after is None:
                    return "done"
                loan.since = time.monotonic() - lost_after
                raise ConnectionError
        return "lost"

    return attempt


@LATE
async def test_a_small_call_whose_session_was_paused_is_tried_again_however_often(lost_after):
    borrow = borrower(unbounded=False)
    assert [await borrow(lost_after), await borrow(lost_after), await borrow()] == ["lost", "lost", "done"]


@LATE
async def test_one_that_can_ask_for_too_much_is_refused_once_it_has_run_out_of_time(lost_after):
    borrow = borrower(unbounded=True)
    assert [await borrow(1), await borrow(lost_after)] == ["lost", "lost"]
    with pytest.raises(TookTooLong):
        await borrow()


@pytest.mark.parametrize("session", ["paused", "paused for a while", "at work"])
async def test_unless_its_session_was_only_paused(rig, monkeypatch, session):
    loans, tries = Loans(SimpleNamespace(steady_since=lambda _: True)), []
    call = SimpleNamespace(party="ada", route=SimpleNamespace(path="/"), require_caller=bool, light=False, slow=False)
    call.overran, call.unbounded, call.request = False, True, SimpleNamespace(wire=SimpleNamespace(open=True))
    monkeypatch.setitem(connections.SESSION, "transaction_timeout", "2s")
    db = database.Database(rig.db.url)

    async def work(tx):
        tries.append(pid := tx.connection.get_server_pid())
        if len(tries) > 1:
            return "done"
        [loan] = loans._running
        loan.since -= database.DEADLINE
        if session != "at work":
            os.kill(pid, signal.SIGSTOP)
        if session == "paused for a while":
            await asyncio.sleep(2.6)
            await loans.review()
            os.kill(pid, signal.SIGCONT)
        elif session == "paused":
            loan.recall()
        return await tx.execute("SELECT pg_sleep(60)")

    token = connections.BORROWER.set(partial(loans.lend, call))
    try:
        [outcome] = await asyncio.gather(db.run(work), return_exceptions=True)
    finally:
        connections.BORROWER.reset(token)
        if session == "paused":
            os.kill(tries[0], signal.SIGCONT)
        db.close()
    assert isinstance(outcome, TookTooLong) if session == "at work" else outcome == "done"
