"""Says that the cluster is busy, and keeps saying so from becoming the load.

A refusal costs up to half of a look-up, nearly all of it for TLS and HTTP. At ten times the limit that would be all
the time there is. So clients are asked to stay away for longer the more of them are refused, and refusals leave no
faster than a process can afford. A connection sends its next call only then.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from functools import cache

from kestrel.api import replies
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.net.server import Response

A_SECOND = 1500  # They then take about a tenth of a core.
A_TURN = 40  # Of the loop, so that a process which is short of time sends fewer, and answers look-ups first.
LONGEST_WAIT = 5.0  # Seconds. Then one leaves out of turn, since a client that hangs up costs a handshake.
LATE = 3  # A call that is refused after it was read and decoded counts as so many.
IN_LIST = 0.1  # One in a list needs no task, and a tick's worth must leave at once.
FOR_EACH_SECOND_AWAY = 100  # Refusals a second.
LONGEST_RETRY_AFTER = 10
_TICK = 0.005


def busy(cell: int = 0, why: str = "", *, begun: bool = False) -> ServiceUnavailable:
    return ServiceUnavailable(
        f"The cluster is busy{f' in cell {cell}' if cell else ''}{why}. "
        + ("It is safe to try again." if begun else "Nothing was changed; try again shortly."),
        busy=True,
    )


USUAL = busy()


@cache
def usual_reply(retry_after: int) -> Response:
    return replies.error_reply(USUAL, retry_after)


class Refusals:
    def __init__(self) -> None:
        self._waiting: deque[tuple[float, float, KestrelError, Callable[[Response], object]]] = deque()
        self._credit, self._lately, self._counted_at = float(A_TURN), 0.0, 0.0

    async def reply(self, error: KestrelError = USUAL) -> Response:
        due: asyncio.Future[Response] = asyncio.get_running_loop().create_future()
        cost = 1 if error.message == USUAL.message else LATE
        self._queue(error, cost, lambda reply: None if due.done() else due.set_result(reply))
        return await due

    def in_list(self, error: KestrelError, send: Callable[[Response], object]) -> None:
        self._queue(error, IN_LIST, send)

    def _queue(self, error: KestrelError, cost: float, send: Callable[[Response], object]) -> None:
        self._count()
        self._lately += 1
        if not self._waiting and self._credit >= 0:
            return self._send(cost, error, send)
        if not self._waiting:
            asyncio.get_running_loop().call_later(_TICK, self._release)
        self._waiting.append((self._counted_at, cost, error, send))

    def _send(self, cost: float, error: KestrelError, send: Callable[[Response], object]) -> None:
        self._credit -= cost
        retry_after = min(1 + int(self._lately / FOR_EACH_SECOND_AWAY), LONGEST_RETRY_AFTER)
        send(usual_reply(retry_after) if error.message == USUAL.message else replies.error_reply(error, retry_after))

    def _count(self) -> None:
        passed, self._counted_at = (now := time.monotonic()) - self._counted_at, now
        self._credit = min(A_TURN, self._credit + passed * A_SECOND)
        self._lately *= max(0, 1 - passed)

    def _release(self) -> None:
        self._count()
        overdue = self._counted_at - LONGEST_WAIT
        while self._waiting and self._credit >= (-3 * A_TURN if self._waiting[0][0] < overdue else 0):
            self._send(*self._waiting.popleft()[1:])
        if self._waiting:
            asyncio.get_running_loop().call_later(_TICK, self._release)
