"""Calls about one file or rule share a statement or a transaction with the others that arrive at the same time."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import chain
from typing import Generic, TypeVar
from weakref import WeakKeyDictionary

from kestrel.api.batching import pooling
from kestrel.api.batching.sheaves import Body, Sheaf
from kestrel.api.call import HUNG_UP, Call, require_awaited
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.connections import is_lost
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.transaction import Away, Retry, Tx
from kestrel.catalogue.names import homes
from kestrel.model.errors import Conflict, KestrelError, Lengthy, Overran, ServiceUnavailable, TookTooLong
from kestrel.net.pacing import paced
from kestrel.runner.batcher import Batcher, BatchWork, batched_reads, batched_writes
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT, Patience, pressure

Item = TypeVar("Item")
Result = TypeVar("Result")
CellOf = Callable[[Item], int]

MOST_MERGED = 100  # A larger call goes by itself, so that it does not hold up the small ones.
A_TURN = 500  # Items of a large call in one transaction.
REPEATS = 3  # Of a whole batch, without the callers that have hung up during it.
SHARED_FOR = 2.0  # Seconds. A batch that works or waits for locks for longer is broken up.


class Merged(Generic[Item, Result]):
    """Work on a list of items that gives a result or a refusal for each. `weigh` counts the names in an item.

    An item that the work turns down as Lengthy is written `at_length`, in a transaction of its own. Of a batch that
    overruns, each call is done in its own account's turn, and that account stays out of the batches until it is done.

    Each cell has its own batches. `cell_of`, given here or with the items, says where each belongs: by default, in 0.
    A read that need not `queue` is a look-up, which a standby may answer.
    A frequent read is `pooled_as` some name, and then shares its batches with the machine's other processes.
    """

    def __init__(
        self,
        work: BatchWork[Item, Result],
        *,
        writes: bool,
        weigh: Callable[[Item], int] | None = None,
        at_length: BatchWork[Item, Result] | None = None,
        reading: Patience | None = PROMPT,  # None for a read that is part of a write.
        queue: bool = True,
        cell_of: CellOf[Item] | None = None,
        pooled_as: str = "",
        wide: bool = False,
    ) -> None:
        self._read = pooling.pooled(pooled_as, self._reader, wide=wide) if pooled_as else self._read_here
        self._work, self._writes, self._weigh, self._reading = work, writes, weigh, reading
        self._at_length, self._queue, self._cell_of = at_length, queue, cell_of
        self._apart_for: Counter[Hashable] = Counter()  # By party, the items from batches that overran.

    def _reader(self, context: Context) -> Batcher[Item, Result]:
        work = _briefly(context.db, self._work) if self._queue else self._work
        return batched_reads(
            context.db, work, self._reading or context.patience, queue=self._queue, look_up=not self._queue
        )

    def _read_here(self, call: Call, at: int, item: Item) -> Awaitable[Result]:
        return call.shared(self._reader, at)(item)

    def _writer(self, context: Context) -> Batcher[tuple[Item, Call, tries.Try | None], Result]:
        repeats: WeakKeyDictionary[object, int] = WeakKeyDictionary()

        async def work(tx: Tx, tried: list[tuple[Item, Call, tries.Try | None]]) -> Sequence[Result | Exception]:
            # Those that are gone already are left out, since a refusal at the end has the whole batch tried apart.
            awaited = {call: this for _, call, this in tried if call.request.awaited}
            if not awaited:
                return [Conflict(HUNG_UP)] * len(tried)
            async with tries.merged(tx, {this for this in awaited.values() if this}):
                results = iter(await self._work(tx, [item for item, call, _ in tried if call in awaited]))
            outcomes = [next(results) if call in awaited else Conflict(HUNG_UP) for _, call, _ in tried]
            pairs = zip(tried, outcomes, strict=True)
            tries.finish(tx, {this for (_, _, this), outcome in pairs if this and not isinstance(outcome, Exception)})
            try:
                await require_awaited(tx, awaited)
            except Conflict:
                # Trying it in halves takes so long that more callers would go.
                batch = asyncio.current_task()
                repeats[batch] = repeats.get(batch, 0) + 1
                if repeats[batch] <= REPEATS and not all(call.request.awaited for call in awaited):
                    raise Retry("a caller has gone") from None
                raise
            return outcomes

        return batched_writes(context.db, _briefly(context.db, work), context.patience)

    def one(self, call: Call, item: Item, at: int | None = None) -> Awaitable[Result]:
        if call.begun and self in call.begun:
            return self._unless_overrun(call, *call.begun.pop(self))
        if at is None:
            at = self._cell_of(item) if self._cell_of else 0
        if self._weigh and self._weigh(item) > MOST_MERGED:
            return self._apart(call, item, at)
        if call.party in self._apart_for:
            return self._unmerged(call, item, at)
        if self._queue or (at and not call.reaches(at)):
            return self._unless_overrun(call, item, at)
        return self._read(call, at, item)

    def for_list(self, call: Call, item: Item, at: int) -> Awaitable[Result]:
        """A read whose one item stands for a whole list of calls. A tick has given it all the company that it needs."""
        reading = self._read(call, at, item)
        if pressure.tick() and not call.grid.cells:
            call.shared(self._reader).hurry()
        return reading

    def begin(
        self, sheaf: Sheaf[Body], call: Call, item: Item, at: int, step: Callable[[Call, Body, Result], None]
    ) -> None:
        """Like `one`, for a call in a list. If that is handed back, its next `one` gets this outcome."""
        if call.party in self._apart_for or not call.reaches(at):
            return

        def succeeded(call: Call, body: Body, result: Result) -> None:
            if self._writes:
                call.note_commit(at)
            step(call, body, result)

        call.begun[self] = item, at, (future := asyncio.ensure_future(self._join(call, item, at)))
        sheaf.then(call, future, succeeded)

    def _join(self, call: Call, item: Item, at: int) -> Awaitable[Result]:
        if not self._writes:
            return self._read(call, at, item)
        assert not call.route.whole or call.route.reply is type(None), "a merged write keeps no answer"
        call.tried_to_write |= {at}
        return call.shared(self._writer, at)((item, call, call.numbered_try))

    async def _unless_overrun(self, call: Call, item: Item, at: int, begun: Awaitable[Result] | None = None) -> Result:
        try:
            return await self._merged(call, item, at, begun)
        except Overran:
            with self._out_of_batches(call):
                return await self._unmerged(call, item, at)

    async def _merged(self, call: Call, item: Item, at: int, begun: Awaitable[Result] | None = None) -> Result:
        if at and not begun:
            at = await call.reach(at)
        try:
            result = await (begun or self._join(call, item, at))
            if self._writes:
                call.note_commit(at)
            return result
        except Lengthy:
            call.unbounded = True
        except TookTooLong as error:  # Long work overruns instead, so this one only waited.
            raise error.__cause__ if isinstance(error.__cause__, ServiceUnavailable) else error from None
        except ServiceUnavailable as error:
            if not isinstance(error.__cause__, Away):  # That cell may be needed only by another item of the batch.
                raise
        return await self._unmerged(call, item, at)

    @contextmanager
    def _out_of_batches(self, call: Call) -> Iterator[None]:
        self._apart_for[call.party] += 1
        try:
            yield
        finally:
            self._apart_for -= Counter([call.party])

    async def _unmerged(self, call: Call, item: Item, at: int) -> Result:
        """At length it enters its try last, or the call's next try would make a merged transaction wait for it."""
        return (await self._as_one(call, [item], {at: [0]}, try_last=bool(self._at_length)))[0]

    async def _apart(self, call: Call, item: Item, at: int) -> Result:
        return (await self._as_one(call, [item], {at: [0]}))[0]

    async def _run(self, call: Call, items: list[Item], at: int) -> Sequence[Result | Exception]:
        return await (call.write if self._writes else call.read)(lambda tx: self._work(tx, items), at=at)

    def _by_cell(self, items: Sequence[Item], cell_of: CellOf[Item] | None) -> Mapping[int, Sequence[int]]:
        """The places of each cell's items."""
        if not (items and (cell_of := cell_of or self._cell_of)):
            return {0: range(len(items))}
        return homes.by_cell(dict(enumerate(map(cell_of, items))))

    async def each(
        self, call: Call, items: Iterable[Item | KestrelError], cell_of: CellOf[Item] | None = None
    ) -> list[Result | KestrelError]:
        """Each item succeeds or is refused by itself. An item that is a refusal already stays one."""
        given = items if isinstance(items, list) else [item async for item in paced(items)]
        if len(given) == 1 and not isinstance(given[0], KestrelError):
            try:
                return [await self.one(call, given[0], cell_of(given[0]) if cell_of else None)]
            except KestrelError as refusal:
                return [refusal_or_result(refusal)]
        sound = [item for item in given if not isinstance(item, KestrelError)]
        call.refused_early |= len(sound) < len(given)
        groups = self._by_cell(sound, cell_of)
        found = await side_by_side(self._each_at(call, [sound[i] for i in groups[at]], at) for at in groups)
        outcomes = iter(_in_order(groups, found))
        return [item if isinstance(item, KestrelError) else refusal_or_result(next(outcomes)) for item in given]

    async def _each_at(self, call: Call, items: list[Item], at: int) -> list[Result | BaseException]:
        if len(items) > MOST_MERGED or call.party in self._apart_for:
            return await self._in_turns(call, items, at)
        found = await asyncio.gather(*(self._merged(call, item, at) for item in items), return_exceptions=True)
        if overran := [index for index, outcome in enumerate(found) if isinstance(outcome, Overran)]:
            with self._out_of_batches(call):
                again = await self._in_turns(call, [items[index] for index in overran], at)
            for index, outcome in zip(overran, again, strict=True):
                found[index] = outcome
        return found

    async def _in_turns(self, call: Call, items: list[Item], at: int) -> list[Result | BaseException]:
        found: list[Result | BaseException] = []
        for start in range(0, len(items), A_TURN):
            turn = items[start : start + A_TURN]
            for item, outcome in zip(turn, await self._run(call, turn, at), strict=True):
                if isinstance(outcome, Lengthy):
                    call.unbounded = True
                    found += await asyncio.gather(self._unmerged(call, item, at), return_exceptions=True)
                else:
                    found.append(outcome)
        return found

    async def together(self, call: Call, items: Sequence[Item], cell_of: CellOf[Item] | None = None) -> list[Result]:
        """All succeed, or the first refusal is raised and nothing is changed."""
        if len(items) == 1:
            return [await self.one(call, items[0], cell_of(items[0]) if cell_of else None)]
        return await self._as_one(call, items, self._by_cell(items, cell_of))

    async def _as_one(
        self, call: Call, items: Sequence[Item], groups: Mapping[int, Sequence[int]], *, try_last: bool = False
    ) -> list[Result]:
        """The first item's cell leads a write."""
        cells = [at and await call.reach(at) for at in groups]

        async def some(tx: Tx, places: Sequence[int]) -> Sequence[Result | Exception]:
            return await (self._at_length or self._work)(tx, [items[place] for place in places])

        async def work(tx: Tx) -> list[Result]:
            found = [await some(await tx.at(at), places) for at, places in zip(cells, groups.values(), strict=True)]
            return without_refusals(_in_order(groups, found))

        if self._writes:
            return await call.write(work, at=cells[0], try_last=try_last)
        pairs = zip(cells, groups.values(), strict=True)
        read = await side_by_side(call.read(partial(some, places=places), at=at) for at, places in pairs)
        return without_refusals(_in_order(groups, read))


def _in_order(groups: Mapping[int, Sequence[int]], found: Sequence[Sequence[Result]]) -> Sequence[Result]:
    if len(found) == 1:
        return found[0]
    placed = dict(zip(chain(*groups.values()), chain(*found), strict=True))
    return [placed[place] for place in range(len(placed))]


def _briefly(db: Database, work: BatchWork[Item, Result]) -> BatchWork[Item, Result]:
    """The limit never covers a commit of changes. Overran drops the connection, and so whatever was done on it."""

    async def limited(tx: Tx, items: list[Item]) -> Sequence[Result | Exception]:
        began = time.monotonic()
        try:
            async with asyncio.timeout(SHARED_FOR + db.pool.allowance):
                return await work(tx, items)
        except TimeoutError:
            raise Overran from None
        except Exception as error:
            if time.monotonic() - began >= SHARED_FOR and is_lost(tx.connection, error):
                raise Overran from None  # The catalogue has ended it first. It must not be repeated as a whole.
            raise

    return limited


async def for_each(call: Call, work: Callable[[Item], Awaitable[Result]], items: Sequence[Item]) -> list[Result]:
    """Like `gather`, with only so many under way at once. No more are begun after a failure, or if the caller goes."""
    if len(items) == 1:
        return [await work(items[0])]
    waiting, results = deque(enumerate(items)), {}

    async def take_turns() -> None:
        try:
            while waiting:
                call.require_caller()
                index, item = waiting.popleft()
                results[index] = await work(item)
        finally:
            waiting.clear()

    await asyncio.gather(*(take_turns() for _ in range(min(len(items), A_TURN))))
    return [results[index] for index in range(len(items))]


def refusal_or_result(outcome: Result | BaseException) -> Result | KestrelError:
    """A failure that is not the item's own fault fails the whole call, so that the client repeats it."""
    if isinstance(outcome, KestrelError) and not isinstance(outcome, ServiceUnavailable):
        return outcome
    if isinstance(outcome, BaseException):
        raise outcome
    return outcome


def without_refusals(outcomes: Iterable[Result | Exception]) -> list[Result]:
    results = []
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome
        results.append(outcome)
    return results


def attempt(function: Callable[[Item], Result], item: Item) -> Result | KestrelError:
    try:
        return function(item)
    except KestrelError as refusal:
        return refusal
