"""Open bugs of an API whose catalogue stalls."""

import asyncio
import os
import signal

import pytest

from kestrel.catalogue.db import connections, database
from tests.api import test_stalled_sessions

pytestmark = pytest.mark.known
rig, large_call = test_stalled_sessions.rig, test_stalled_sessions.large_call


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="short-pause-counts-against-call")
async def test_a_short_pause_of_its_session_is_not_held_against_a_call(large_call, monkeypatch):
    monkeypatch.setitem(connections.SESSION, "transaction_timeout", "2s")
    tries = []

    async def work(tx):
        tries.append(pid := tx.connection.get_server_pid())
        if len(tries) == 1:
            large_call.age(database.DEADLINE)
            os.kill(pid, signal.SIGSTOP)
            await asyncio.sleep(1.5)
            os.kill(pid, signal.SIGCONT)
        return await tx.connection.fetchval("SELECT 'done' FROM pg_sleep(1)")

    assert await large_call.run(large_call.db.run(work)) == "done"
