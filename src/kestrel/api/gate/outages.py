"""While the catalogue is away, calls are held for as long as a failover takes, and after that refused.

A client whose call is held hangs up in the end, and needs a new connection for its next try. When all do so at once,
their handshakes leave no time for answers. While the catalogue is there, the clients of slow calls are told to wait.
"""

import math
import re
import time

from kestrel.api import replies
from kestrel.catalogue.db.database import Database, not_answering
from kestrel.model.errors import ServiceUnavailable
from kestrel.net.server import Request

BEAT = 0.25
LONG_CALL = 5.0  # One that has run for so long has a patient client, and work that is worth keeping.
REASSURE_EVERY = 2.0
UNSTEADY_GAP = 2.5  # Between two looks. The catalogue ends a transaction that is left alone for a little longer.
RUCIOS_PATIENCE = 560.0  # Seconds. That client waits 600 for an answer, and asks twice more after a 503.
AWAY = "The catalogue is not answering. It is safe to try again."
_NO_WAIT = re.compile(rb"\bwait *= *0+\b")


class Outages:
    def __init__(self, db: Database) -> None:
        self._db = db
        self._away, self._holding = False, (False, False)
        self._calls: dict[Request, tuple[float, bool]] = {}  # When each began, oldest first, and if it looks up.
        self._reassured_at = self._watched_at = self._unsteady_at = 0.0

    def enter(self, request: Request, now: float, *, looks_up: bool = False) -> None:
        if self._away and not self._keeps(request, looks_up):
            raise away(self._db)
        self._calls[request] = now, looks_up

    def leave(self, request: Request) -> None:
        self._calls.pop(request, None)

    def steady_since(self, moment: float) -> bool:
        """Whether the catalogue has answered, and this process has run, ever since."""
        return self._unsteady_at < moment and time.monotonic() - self._watched_at < UNSTEADY_GAP

    async def watch(self) -> None:
        """A slow call proves nothing, since it may be waiting for a lock. A second in which nothing commits does."""
        if not self.steady_since(math.inf):
            self._unsteady_at = time.monotonic()
        self._watched_at = time.monotonic()
        if not self._calls or time.monotonic() - next(iter(self._calls.values()))[0] < BEAT:
            return
        try:
            await self._db.watch(self._note_silence)
        finally:  # While calls are refused, none is there to bring on another look.
            self._away, self._db.silent_since = False, math.inf
        if (now := time.monotonic()) - self._reassured_at > REASSURE_EVERY:
            self._reassured_at = now
            for request, (began, _) in self._calls.items():
                if now - began > REASSURE_EVERY:
                    request.reassure()

    def _keeps(self, request: Request, looks_up: bool) -> bool:
        return is_held(request, self._db) or (looks_up and self._db.takes_look_ups)

    def _note_silence(self, silent: bool) -> None:
        holding = self._db.may_be_failing_over, self._db.takes_look_ups
        if silent and (not self._away or holding != self._holding):
            self._turn_away()
        self._away, self._holding = silent, holding

    def _turn_away(self) -> None:
        refusal = replies.error_reply(away(self._db))
        for request, (began, looks_up) in self._calls.items():
            if began > self._db.silent_since - LONG_CALL and not self._keeps(request, looks_up):
                request.dismiss(refusal)


def away(db: Database) -> ServiceUnavailable:
    return not_answering(db.grid.cell) if db.grid.cells else ServiceUnavailable(AWAY)


def from_stock_client(request: Request) -> bool:
    """Rucio's client waits ten minutes for an answer, but gives up within two seconds if it is refused."""
    return b"x-rucio-script" in request.headers


def would_rather_wait(request: Request) -> bool:
    return from_stock_client(request) or (b"wait" in request.headers.get(b"prefer", b"") and not _is_hasty(request))


def is_held(request: Request, db: Database) -> bool:
    """While that cell is silent."""
    return would_rather_wait(request) or (db.may_be_failing_over and not _is_hasty(request))


def may_try_standby(request: Request, db: Database) -> bool:
    """For a look-up in a cell that is silent."""
    return db.takes_look_ups or (db.is_replicated and db.may_be_failing_over and not _is_hasty(request))


def _is_hasty(request: Request) -> bool:
    """It has other servers to try, and this one may be the only one that is cut off."""
    return bool(_NO_WAIT.search(request.headers.get(b"prefer", b"")))
