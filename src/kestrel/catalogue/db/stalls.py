"""Tells a session that is paused from one that is at work, which the time taken cannot.

One that runs obeys the server: it ends at `transaction_timeout`, and soon after its client has gone.
"""

import asyncio
import time
from contextlib import suppress

from kestrel.catalogue.db.connections import Lost, Session, for_everyone
from kestrel.catalogue.db.database import FENCE_DEADLINE

ENDS_WITHIN = 2.0  # Seconds. It is well above `client_connection_check_interval`.
_LOOKS = 10
_THERE = "SELECT true FROM pg_stat_activity WHERE pid = $1"
_OVERDUE = f"{_THERE} AND wall_now() - xact_start > current_setting('transaction_timeout')::interval + '0.5 s'"


async def is_overdue(session: Session) -> bool:
    return bool(await _holds(session, _OVERDUE))


async def was_held_up(error: BaseException | None, since: float) -> bool:
    """Whether a session that was given up with this error has failed to notice, or its cell has been away."""
    sessions = []
    while error:
        sessions += [error.session] if isinstance(error, Lost) else []
        error = error.__cause__
    return any(one.pool.silent_at > since for one in sessions) or await _linger(sessions)


async def _linger(sessions: list[Session]) -> bool:
    give_up = time.monotonic() + ENDS_WITHIN
    while sessions and time.monotonic() < give_up:
        await asyncio.sleep(ENDS_WITHIN / _LOOKS)
        sessions = [one for one in sessions if await _holds(one, _THERE) is not False]
    return bool(sessions)


async def _holds(session: Session, question: str) -> bool | None:
    """None if its cell does not say."""
    with suppress(ConnectionError), for_everyone(queue=False):
        async with session.pool.borrow(FENCE_DEADLINE) as connection:
            return bool(await connection.fetchval(question, session.pid))
    return None
