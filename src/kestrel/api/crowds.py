"""Bounds the wait of a call that arrives behind a crowd of its own kind.

The room at the gate bounds memory, and holds minutes of work. Without this, an account that sends more than can be done
has every call answered only after its client has gone, and needs a new connection for each.
"""

import asyncio
from collections import Counter
from collections.abc import Hashable

from kestrel.api.call import Call
from kestrel.api.outages import would_rather_wait
from kestrel.api.turns import Turn, Turns
from kestrel.model.errors import ServiceUnavailable

CROWD = 50  # Unfinished calls of one account on one route.
LONGEST_WAIT = 3.0  # Seconds. Less than an impatient client gives a try.


class Crowds:
    def __init__(self) -> None:
        self._calls: Counter[tuple[Hashable, str]] = Counter()

    def join(self, call: Call) -> None:
        kind = call.party, call.route.path
        call.crowded = self._calls[kind] >= CROWD and bool(call.signed_in) and not would_rather_wait(call.request)
        self._calls[kind] += 1

    def leave(self, call: Call) -> None:
        kind = call.party, call.route.path
        self._calls[kind] -= 1
        if not self._calls[kind]:
            del self._calls[kind]


async def take_turn(call: Call, queue: Turns, turn: Turn) -> bool:
    """Returns whether it had to wait. A call that has begun its work waits to the end, or that would be wasted."""
    if queue.take_if_free(turn):
        return False
    try:
        async with asyncio.timeout(LONGEST_WAIT if call.crowded and not call.committed else None):
            await queue.take(turn)
    except TimeoutError:
        raise ServiceUnavailable(
            f"Account {call.caller.account} sends more such calls than Kestrel can answer. "
            "It is safe to try again, with fewer at once."
        ) from None
    return True
