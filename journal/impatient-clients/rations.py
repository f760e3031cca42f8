"""Lets a client that keeps hanging up have only a few calls at work, and refuses its others at once.

Many clients count the wait for one of their own connections against a call's time. Once that queue is long, each
call runs out just after it was sent and breaks its connection, so the queue never shrinks. No line sees that queue.
Prompt refusals keep it short over connections that last, and the calls come back with their whole time ahead of them.
"""

from collections import Counter
from dataclasses import dataclass

from kestrel.api.access.authentication import token_of
from kestrel.api.gate.outages import would_rather_wait
from kestrel.net.server import Request

HANG_UPS = 5  # In each of so many seconds running. One burst of them, as after a pause, mends itself.
SECONDS = 3
FEWEST, GROWTH = 2, 1.5  # Calls at once, and by how much that grows in a second with few hang-ups.

Client = tuple[str, str | None, bytes]


def _client_of(request: Request) -> Client:
    """An account is shared by people, a token by batch jobs, and an address by all behind a proxy."""
    return token_of(request), request.remote, request.headers.get(b"user-agent", b"")[:200]


@dataclass(slots=True)
class _Ration:
    at_work: set[Request]
    calls: float = FEWEST
    unneeded_for: int = 0  # Seconds.


class Impatience:
    def __init__(self) -> None:
        self._hang_ups: Counter[Client] = Counter()  # In this second.
        self._streaks: dict[Client, int] = {}
        self.rations: dict[Client, _Ration] = {}

    def admits(self, request: Request) -> bool:
        if (ration := self.rations.get(_client_of(request))) and not would_rather_wait(request):
            if len(ration.at_work) >= ration.calls:
                ration.unneeded_for = 0
                return False
            ration.at_work.add(request)
        return True

    def leave(self, request: Request) -> None:
        if not request.wire.open and not would_rather_wait(request):
            self._hang_ups[_client_of(request)] += 1
        if self.rations and (ration := self.rations.get(_client_of(request))):
            ration.at_work.discard(request)

    async def end_second(self) -> None:
        impatient = (client for client, count in self._hang_ups.items() if count >= HANG_UPS)
        self._streaks = {client: self._streaks.get(client, 0) + 1 for client in impatient}
        self._hang_ups.clear()
        for client, ration in list(self.rations.items()):
            ration.unneeded_for += 1
            if client in self._streaks:
                ration.calls = max(FEWEST, ration.calls / 2)
            elif ration.unneeded_for > SECONDS:
                del self.rations[client]
            else:
                ration.calls *= GROWTH
        for client, streak in self._streaks.items():
            if streak >= SECONDS:
                self.rations.setdefault(client, _Ration(set()))
