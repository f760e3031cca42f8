"""While a client keeps hanging up, the first calls on each of its new connections are refused at once.

Many clients count the wait for one of their own connections against a call's time. Once that queue is long, each
call runs out just after it was sent and breaks its connection, so the queue never shrinks. No line sees that queue.
The refusals take the stale calls off its head, and those behind them have time enough to be answered.
"""

from collections import Counter

from kestrel.api.access.authentication import token_of
from kestrel.api.gate.outages import would_rather_wait
from kestrel.net.server import Request
from kestrel.runner.pace import pressure

HANG_UPS = 5  # In each of so many seconds running. One burst of them, as after a pause, mends itself.
SECONDS = 3
REFUSED_FOR = 5  # Seconds after the last of them.
STALE_CALLS = 50

Client = tuple[str, str | None, str]


def _client_of(request: Request) -> Client:
    """An account is shared by people, a token by batch jobs, and an address by all behind a proxy."""
    return token_of(request), request.remote, request.header("user-agent")[:200]


class Impatience:
    def __init__(self) -> None:
        self._hang_ups: Counter[Client] = Counter()  # In this second.
        self._streaks: dict[Client, int] = {}
        self._refused: dict[Client, int] = {}  # Seconds left.

    def note_hang_up(self, request: Request) -> None:
        self._hang_ups[_client_of(request)] += 1

    @property
    def refuses_some(self) -> bool:
        return bool(self._refused)

    def turns_away(self, request: Request) -> bool:
        if not self._refused or not 0 < request.number <= STALE_CALLS:  # One that was relayed has no number.
            return False
        return _client_of(request) in self._refused and not would_rather_wait(request)

    async def end_second(self) -> None:
        impatient = (client for client, count in self._hang_ups.items() if count >= HANG_UPS)
        self._streaks = {client: self._streaks.get(client, 0) + 1 for client in impatient}
        self._hang_ups.clear()
        again = {client for client, streak in self._streaks.items() if streak >= SECONDS or client in self._refused}
        self._refused = {client: left - 1 for client, left in self._refused.items() if left > 1}
        self._refused |= dict.fromkeys(again, REFUSED_FOR)
        if again:
            pressure.hurry()
