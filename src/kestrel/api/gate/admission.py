"""The one gate that every call passes. It decides whether a call is let in, and when its turn has come.

A call is refused at once if the catalogue is away, or its party has used up its room or its rate. The `intake` then
holds it back while too many of its kind are at work. Once inside, it waits in a fair queue for each scarce thing that
it needs. What it needs follows from its size, its route's declaration and what it does.
"""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Hashable
from contextlib import AbstractAsyncContextManager

from kestrel.api.access.allowance import Allowance
from kestrel.api.call import Call
from kestrel.api.gate.impatience import Impatience
from kestrel.api.gate.intake import Intake
from kestrel.api.gate.loans import Loans
from kestrel.api.gate.outages import BEAT, Outages, from_stock_client, would_rather_wait
from kestrel.api.gate.refusals import busy
from kestrel.api.gate.turns import Turn, Turns
from kestrel.api.table import Who
from kestrel.catalogue.db.connections import Loan
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.people import passwords
from kestrel.decisions.quota.throttle import STEP, Throttles
from kestrel.model.errors import KestrelError, ServiceUnavailable, TooManyRequests
from kestrel.model.grid import Grid
from kestrel.model.settings import API_CALLS_AT_ONCE, API_RATE
from kestrel.net.wire import MOST_BUFFERED
from kestrel.runner.context import Context
from kestrel.runner.process import together

BURST = 10  # Seconds' worth of calls.
# Room is counted in calls. These count as several, so that the limit on calls bounds memory and waiting too.
BODY_A_CALL = 100_000  # Bytes.
SIGN_IN = 10
# Bodies are weighed by their JSON values, before they are decoded. A party gets a third of each queue.
FEW_VALUES, MANY_VALUES = 24, 1000  # Rucio's client needs about twenty to ask for one file.
MEDIUM_VALUES_AT_ONCE, LARGE_VALUES_AT_ONCE = 15_000, 60_000
LISTINGS_AT_ONCE = 192  # Each keeps a few megabytes for as long as its reader takes.
LONGEST_WAIT_TO_LIST = 30.0
LONGEST_HOLD = 300.0  # For a call that adds work while the daemons are behind.
HELD_SHARE = 0.1  # Of the room, so that held calls never crowd out look-ups.


class Admission:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._outages, self.intake, self._throttles = Outages(context.db), Intake(context), Throttles()
        self._rates, self.impatience = Allowance(BURST), Impatience()
        self._limits: tuple[Grid | None, int, int] = None, 0, 0  # The room and the rate, as of that grid.
        self._room_used: dict[Hashable, int] = {}  # By party.
        self._unread: Counter[Hashable] = Counter()  # The room of answers that are yet to be read.
        self._all_room_used = self._public_room_used = self._held = 0
        self._medium, self._large = Turns(MEDIUM_VALUES_AT_ONCE), Turns(LARGE_VALUES_AT_ONCE)
        self._hashing, self._listings = Turns(3 * passwords.THREADS), Turns(LISTINGS_AT_ONCE)
        self._loans: dict[int, Loans] = defaultdict(
            lambda: Loans(self._outages, lambda: context.db.pool.round_trip)
        )  # By cell.

    def lend(self, call: Call, deadline: float, cell: int) -> AbstractAsyncContextManager[Loan]:
        return self._loans[cell].lend(call, deadline, cell)

    async def _review_loans(self) -> None:
        await side_by_side(loans.review() for loans in self._loans.values())

    async def keep_watch(self) -> None:
        repeat = self._context.repeat
        await together(
            repeat(self._outages.watch, every=BEAT),
            repeat(self._review_loans, every=BEAT),
            repeat(self.impatience.end_second, every=1),
            repeat(self.intake.review, every=60, woken_by=self.intake.someone_waits),
        )

    def arrive(self, call: Call) -> None:
        """For a call that needs the catalogue, before its token or password is looked at."""
        self._outages.enter(call.request, call.read_at, looks_up=call.route.looks_up)

    def enter(self, call: Call) -> None:
        grid, size = self._context.db.grid, call.request.length
        if grid is not self._limits[0]:
            if grid[API_RATE] != self._limits[2]:
                self._rates = Allowance(BURST)  # It holds seconds, which were reckoned at the old rate.
            self._limits = grid, grid[API_CALLS_AT_ONCE], grid[API_RATE]
        self._require_room(call)
        rate = self._limits[2]
        if call.signed_in and not call.caller.admin and not self._rates.spend(call.party, 1 / rate, call.read_at):
            raise _too_many(call, f"may make {rate:,} calls a second. Slow down.", rate=rate)
        # While its token is being checked, nobody reads its body and counts that.
        unread = (
            0
            if call.signed_in or call.route.who is Who.PUBLIC
            else min(MOST_BUFFERED if size is None else size, MOST_BUFFERED)
        )
        self._take_room(call, 1 + unread // BODY_A_CALL)

    def received(self, call: Call, before: int, size: int) -> None:
        """Its body has grown. A body takes room as it arrives, so that announcing one costs others nothing."""
        if more := size // BODY_A_CALL - before // BODY_A_CALL:
            self._require_room(call)
            self._take_room(call, more)

    def _require_room(self, call: Call) -> None:
        """A party gets more while it has less than is free, so that runaway scripts leave some for everyone else.

        Callers with no token share one half of the room in that way.
        """
        room, used = self._limits[1], self._room_used.get(call.party, 0) - call.room
        free = room - self._all_room_used + call.room
        if call.route.who is Who.PUBLIC:
            free = min(free, (room + 1) // 2 - self._public_room_used + call.room)
        if free <= 0:
            raise busy()
        if used + self._unread[call.party] >= free:
            raise _too_many(call, "has too many calls waiting. Let them finish first.")

    def _take_room(self, call: Call, room: int) -> None:
        call.room += room
        self._all_room_used += room
        self._public_room_used += room * (call.route.who is Who.PUBLIC)
        if used := self._room_used.pop(call.party, 0) + room:
            self._room_used[call.party] = used

    async def await_turn(self, call: Call, values: int) -> None:
        """For a call that hashes a password or has more than a few values."""
        if call.route.hashes:
            self._require_room(call)
            self._take_room(call, SIGN_IN - 1)
            await _take(call, self._hashing, Turn(call.party))
        elif values > MANY_VALUES:
            await _take(call, self._large, Turn(call.party, weight=min(values, LARGE_VALUES_AT_ONCE // 3)))
        else:
            await _take(call, self._medium, Turn(call.party, call.route.path, values))

    def may_add(self, call: Call, files: int) -> bool:
        """Work is added more slowly while the daemons fall behind."""
        return self._throttles.admits(call.caller.id, files, self._context.worst_arrears, time.monotonic())

    async def hold(self, call: Call, files: int) -> None:
        """Until it may add that much. Only Rucio's client is held, since it would give up if it were refused."""
        had = _give_back(call)
        call.stand_aside(timed=False)
        while True:
            waits = from_stock_client(call.request) and time.monotonic() < call.read_at + LONGEST_HOLD
            if not (waits and call.request.awaited and self._held < HELD_SHARE * call.grid[API_CALLS_AT_ONCE]):
                raise slowed(call)
            self._held += 1
            try:
                await asyncio.sleep(STEP / 2)
            finally:
                self._held -= 1
            await call.confirm_access()
            if self.may_add(call, files):
                break
        if had:
            await _take(call, *had)
        await call.confirm_access()

    def may_list(self, call: Call) -> bool:
        """For a call whose answer has turned out too long to be sent at once."""
        _give_back(call)
        if granted := self._listings.take_if_free(turn := _listing(call)):
            call.turn = self._listings, turn
        return granted

    async def await_listing(self, call: Call) -> None:
        call.stand_aside()
        try:
            await asyncio.wait_for(_take(call, self._listings, _listing(call)), LONGEST_WAIT_TO_LIST)
        except TimeoutError:
            raise _too_many(call, "has too many long listings open. Read or close them first.") from None
        await call.confirm_access()

    def answered(self, call: Call, size: int) -> None:
        """Its answer has begun, or will never come. Its work is over, but `size` bytes stay until they are read."""
        if call.turn and call.turn[0] is not self._listings:
            _give_back(call)
        if call.room and size > BODY_A_CALL:  # It cannot be refused any more, so it counts against its party alone.
            call.unread = size // BODY_A_CALL
            self._unread[call.party] += call.unread
        self._outages.leave(call.request)
        if not call.request.wire.open and call.room and not would_rather_wait(call.request):
            self.impatience.note_hang_up(call.request)
        call.leave_line()

    def hand_over(self, call: Call) -> None:
        """To a sibling. It keeps only its place in line, so that a flood is refused before it is decoded."""
        self._outages.leave(call.request)
        self.leave(call)

    def leave(self, call: Call) -> None:
        if call.turn:
            _give_back(call)
        if call.room:
            self._take_room(call, -call.room)
        if call.unread:
            self._unread -= Counter({call.party: call.unread})
            call.unread = 0


def slowed(call: Call) -> ServiceUnavailable:
    return busy(why=f", so {call.caller.account} must add work more slowly")


def _listing(call: Call) -> Turn:
    """One that was asked for by many names keeps them all."""
    return Turn(call.party, weight=min(1 + (call.request.length or 0) // BODY_A_CALL, LISTINGS_AT_ONCE // 3 + 1))


async def _take(call: Call, queue: Turns, turn: Turn) -> None:
    await queue.take(turn)
    call.turn = queue, turn
    call.require_caller()


def _give_back(call: Call) -> tuple[Turns, Turn] | None:
    had, call.turn = call.turn, None
    if had:
        had[0].give_back(had[1])
    return had


def _too_many(call: Call, what: str, **details: object) -> KestrelError:
    """Rucio's client repeats a 503. After a 429, a recursive upload goes on without the container or the link."""
    kind = ServiceUnavailable if from_stock_client(call.request) else TooManyRequests
    return kind(f"Account {call.caller.account} {what}" if call.signed_in else f"{call.party} {what}", **details)
