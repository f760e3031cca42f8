"""Which calls that lose their connection after a long time are told that they ask for too much."""

import asyncio
import os
import signal
import time
from contextlib import closing, suppress
from functools import partial
from types import SimpleNamespace

import pytest

from kestrel.api.batching import merging
from kestrel.api.gate.loans import Loans
from kestrel.catalogue.db import connections, database
from kestrel.model.errors import Overran, TookTooLong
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


@pytest.fixture
def large_call(rig):
    """Runs work with the database on behalf of a call that can ask for too much. Gives its result or its error."""
    loans = Loans(SimpleNamespace(steady_since=lambda _: True))
    call = SimpleNamespace(party="ada", route=SimpleNamespace(path="/"), require_caller=bool, light=False, slow=False)
    call.overran, call.unbounded = False, True

    def age(seconds):
        [loan] = loans._running
        loan.since -= seconds
        return loan

    async def run(work):
        token = connections.BORROWER.set(partial(loans.lend, call))
        try:
            return (await asyncio.gather(work, return_exceptions=True))[0]
        finally:
            connections.BORROWER.reset(token)

    with closing(database.Database(rig.db.url)) as db:
        yield SimpleNamespace(db=db, run=run, age=age)


def out_of_time_once(large_call, meanwhile=bool):
    tries = []

    async def work(tx):
        tries.append(tx)
        if len(tries) == 1:
            large_call.age(database.DEADLINE).recall()
            meanwhile()
        return await tx.connection.fetchval("SELECT 'done'")

    return work


@pytest.mark.parametrize("way", ["read", "run"])
async def test_it_is_refused_although_no_time_is_left_for_another_try(large_call, monkeypatch, way):
    monkeypatch.setattr(database, "PATIENCE", 0)
    assert isinstance(await large_call.run(getattr(large_call.db, way)(out_of_time_once(large_call))), TookTooLong)


async def test_one_that_may_have_committed_is_told_to_try_again(large_call):
    async def work(tx):
        loan = large_call.age(database.DEADLINE)
        tx.last_checks = lambda: loan.recall() or ""

    assert "went away while saving" in str(await large_call.run(large_call.db.run(work)))


async def test_a_pause_of_its_cell_is_not_held_against_it(large_call):
    def pause():
        large_call.db.pool.note_silence(True)
        large_call.db.pool.note_silence(False)

    assert await large_call.run(large_call.db.run(out_of_time_once(large_call, pause))) == "done"


async def test_nor_is_a_session_that_its_cell_cannot_be_asked_about(large_call, monkeypatch):
    pool = large_call.db.pool

    async def connect(real=pool.connect):
        if not isinstance(connections.BORROWER.get(), partial):  # It is not the call's own.
            raise ConnectionRefusedError
        return await real()

    monkeypatch.setattr(pool, "connect", connect)
    assert await large_call.run(large_call.db.run(out_of_time_once(large_call))) == "done"


async def test_nor_is_its_wait_for_a_cell_to_commit_again(large_call, monkeypatch):
    monkeypatch.setattr(database, "FENCE_DEADLINE", 0.2)
    with monkeypatch.context() as starting:
        starting.setattr(database, "FENCE", "SELECT pg_sleep(60)")
        assert await large_call.run(large_call.db.commits_promptly()) is False
    assert await large_call.run(large_call.db.read(lambda tx: tx.connection.fetchval("SELECT 'done'"))) == "done"


async def test_a_batch_that_the_catalogue_ends_after_its_time_is_broken_up_and_not_repeated(rig, monkeypatch):
    monkeypatch.setattr(merging, "SHARED_FOR", 0.1)
    monkeypatch.setattr(connections.Pool, "allowance", 60)  # So that our own timer comes second.
    tries = []

    async def work(tx, items):
        tries.append(items)
        if len(tries) == 1:
            await tx.connection.execute("SELECT pg_sleep(0.2); SELECT pg_terminate_backend(pg_backend_pid())")

    with closing(database.Database(rig.db.url)) as db, pytest.raises(Overran):
        await db.read(lambda tx: merging._briefly(db, work)(tx, []))
