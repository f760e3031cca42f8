"""Runs the daemons' steps so that no item can stop the others.

If a try fails, overruns or ends its process, its items are set aside. The step goes on without them, and each is tried
alone: at once, and then at growing intervals, for as long as it fails. An outage is held against nothing,
and an item that needs an absent cell is tried again when that is back.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager, suppress
from contextvars import Context, ContextVar
from dataclasses import dataclass
from functools import partial
from weakref import WeakKeyDictionary

from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import aside
from kestrel.catalogue.queues.aside import Item, Kind, Share
from kestrel.model.errors import KestrelError, ServiceUnavailable, TookTooLong

log = logging.getLogger(__name__)

OVERRUN = 22.0  # Seconds. Just over the catalogue's own limit for a transaction.
SHORTEST_LIMIT = 3.0  # Of the catalogue's. If it gives up on work sooner, the work was not too long.
LOOK_EVERY = 1.0  # Seconds between looks at the catalogue while a try lasts.
WARY_FOR = 60.0  # Seconds.
INQUEST_EVERY = 2.0  # Seconds.
TOO_LONG = "It took too long."


@dataclass(frozen=True, slots=True)
class Step:
    """`work` does one try on its share, and returns something true if there may be more."""

    name: str  # As the status shows it. The catalogue knows the step by it.
    kind: Kind
    work: Callable[[Database, Share], Awaitable[object]]
    limit: float | None = OVERRUN


def in_transaction(name: str, kind: Kind, work: Callable[[Tx, Share], Awaitable[object]]) -> Step:
    return Step(name, kind, lambda db, share: db.run(lambda tx: work(tx, share)))


class Hands:
    """Records what a process is about to work on, while it is young.

    Work that ends a process is still at the head of its queue when the next one starts. So older ones need not.
    """

    def __init__(self, worker: int) -> None:
        self.worker = worker
        self.wary_until = time.monotonic() + WARY_FOR
        self.held: set[int] = set()  # The records of the tries that are under way.
        self.done: set[int] = set()  # Records that are yet to be removed.
        self._next_inquest = 0.0

    async def tidy(self, db: Database) -> None:
        """Removes its own records that are done with, and has those of dead processes judged.

        A failover can bring back a record that was removed, which would keep its item from ever being tried again.
        """
        dropped = False
        if time.monotonic() >= self._next_inquest:
            self._next_inquest = time.monotonic() + INQUEST_EVERY
            own, dropped = await db.peek(partial(aside.look_at_hands, worker=self.worker))
            self.done |= own - self.held
        if ids := set(self.done):
            await db.peek(partial(aside.put_down, ids=ids))
            self.done -= ids
        if dropped:  # Last, since after a pause this process may seem dead itself.
            await db.peek(aside.blame_deaths)


HANDS: ContextVar[Hands | None] = ContextVar("hands", default=None)


class _Lookout:
    """Looks at the catalogue while any try is slow. There is one for all, since looks must not add to an overload."""

    def __init__(self) -> None:
        self.outages = 0
        self._slow: set[object] = set()
        self._task: asyncio.Task[None] | None = None

    def begin(self, db: Database, try_: object) -> None:
        self._slow.add(try_)
        self._task = self._task or asyncio.create_task(self._look(db), context=Context())

    def end(self, try_: object) -> None:
        self._slow.discard(try_)

    async def _look(self, db: Database) -> None:
        try:
            with suppress(ServiceUnavailable):  # This process is stopping.
                while self._slow:
                    if not await db.commits_promptly():
                        self.outages += 1
                    await asyncio.sleep(LOOK_EVERY)
        finally:
            self._task = None


_LOOKOUTS: WeakKeyDictionary[Database, _Lookout] = WeakKeyDictionary()


@asynccontextmanager
async def watched(db: Database, limit: float | None = None) -> AsyncIterator[None]:
    """Tells work that is too long from an outage, which look alike to the work. Raises TookTooLong for the first."""
    lookout, try_ = _LOOKOUTS.setdefault(db, _Lookout()), object()
    began, outages = time.monotonic(), lookout.outages
    timer = asyncio.get_running_loop().call_later(LOOK_EVERY, lookout.begin, db, try_)
    try:
        async with asyncio.timeout(limit) as deadline:
            yield
    except (TimeoutError, ServiceUnavailable) as error:
        if _needs_another_cell(error):
            raise
        if not deadline.expired() and (isinstance(error, TimeoutError) or time.monotonic() - began < SHORTEST_LIMIT):
            raise
        if await db.commits_promptly() and lookout.outages == outages:
            raise TookTooLong(TOO_LONG) from error
        if deadline.expired():
            raise ServiceUnavailable("The catalogue is away or too busy. It is safe to try again.") from error
        raise
    finally:
        timer.cancel()
        lookout.end(try_)


def _needs_another_cell(error: Exception) -> bool:
    """One that is away. The items that do not need it must go on."""
    return isinstance(error, ServiceUnavailable) and "cell" in error.details


def reason_for(error: Exception) -> str:
    return error.message[:500] if isinstance(error, KestrelError) else f"Internal error: {type(error).__name__}."


async def attempt(db: Database, step: Step, share: Share | None = None) -> object:
    """One try. It returns True if it has set items aside, and raises a failure that it can put down to none."""
    share = share or Share(step.name, step.kind)
    hands, record, taken = HANDS.get(), 0, list[Item]()

    async def on_taking(items: list[Item]) -> None:
        nonlocal record
        if share.alone and record:
            return
        taken[:] = [share.alone] if share.alone else items
        if taken and hands and (share.asked is not None or time.monotonic() < hands.wary_until):
            hands.held.add(record := record or secrets.randbits(63))
            with for_everyone(queue=False):  # The step is holding a connection.
                await db.peek(lambda tx: aside.take_in_hand(tx, record, hands.worker, share, taken))

    share.on_taking = on_taking
    try:
        await on_taking([])
        async with watched(db, step.limit):
            more = await step.work(db, share)
        if share.asked is not None:
            await db.run(share.finish)
        return more
    except Exception as error:
        if (isinstance(error, ServiceUnavailable) and not _needs_another_cell(error)) or not taken:
            raise
        level = logging.WARNING if isinstance(error, KestrelError) else logging.ERROR
        reason, trace = reason_for(error), level == logging.ERROR
        log.log(level, "%s: %d set aside, from %s. %s", step.name, len(taken), taken[0], reason, exc_info=trace)
        cell = error.details.get("cell") if isinstance(error, ServiceUnavailable) else None
        if len(taken) == 1 and isinstance(cell, int) and cell != db.grid.cell:
            await db.run(lambda tx: aside.park(tx, step.name, step.kind, taken[0], reason, cell))
        elif len(taken) == 1:
            await db.run(lambda tx: aside.fail(tx, step.name, step.kind, taken[0], reason))
        else:
            await db.run(lambda tx: aside.add(tx, step.name, step.kind, taken, reason))
        return True
    finally:
        if hands and record:
            hands.held.discard(record)
            hands.done.add(record)


async def each(db: Database, step: Step, items: Collection[Item], *, at_once: int = 1) -> bool:
    """For a step that works on one item at a time. Afterwards each is done, or set aside and sure of another try."""
    if not items:
        return False
    if await db.peek(partial(aside.waiting, steps=[step.name])):
        items = await db.run(lambda tx: aside.others(tx, step.name, items))
    left, more = iter(items), False

    async def lane() -> None:
        nonlocal more
        for item in left:
            more = bool(await attempt(db, step, Share(step.name, step.kind, item))) or more

    await asyncio.gather(*(lane() for _ in range(at_once)))
    return more


async def retry(db: Database, step: Step) -> None:
    """Tries alone each of the step's items whose rest is over."""

    def claim(tx: Tx) -> Awaitable[Share | None]:
        return aside.claim(tx, step.name, step.kind, [cell for cell in db.grid.cells if db.cell(cell).silent])

    while share := await db.peek(claim):
        await attempt(db, step, share)
