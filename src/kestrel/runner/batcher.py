"""Merges concurrent calls into one, so that many files share a transaction."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from kestrel.catalogue.database import Database
from kestrel.catalogue.transaction import Tx
from kestrel.model.errors import ServiceUnavailable

Item = TypeVar("Item")
Result = TypeVar("Result")

LANES = 3
OVERTAKE_AFTER = 0.025  # A batch that waits for a held file must not hold up the calls behind it.
MOST_WAITING = 50_000


class Batcher(Generic[Item, Result]):
    """`process` returns one result, or one exception, for each item. If it raises, the items are tried apart.

    Calls that come one at a time start at once. Under load, batches start at most every `pace` seconds.
    """

    def __init__(
        self,
        process: Callable[[list[Item]], Awaitable[Sequence[Result | Exception]]],
        *,
        limit: int = 500,
        pace: float = 0.005,
    ) -> None:
        self._process, self._limit, self._pace = process, limit, pace
        self._waiting: list[tuple[Item, asyncio.Future[Result]]] = []
        self._running: set[asyncio.Task[None]] = set()
        self._last_start = 0.0
        self._crowded = False  # The last batch had company, so waiting is likely to gather more.
        self._timer: asyncio.TimerHandle | None = None

    def __call__(self, item: Item) -> asyncio.Future[Result]:
        if len(self._waiting) >= MOST_WAITING:
            raise ServiceUnavailable("This server is overloaded. Nothing was changed; try again shortly.")
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._waiting.append((item, future))
        self._crowded |= bool(self._running)
        if self._timer is None:
            self._schedule()
        return future

    def _schedule(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None
        if self._waiting and len(self._running) < LANES:
            gap = max(self._pace, OVERTAKE_AFTER) if self._running else self._pace * self._crowded
            start = self._last_start + (0 if len(self._waiting) >= self._limit else gap)
            self._timer = asyncio.get_running_loop().call_at(start, self._start)

    def _start(self) -> None:
        batch, self._waiting = self._waiting[: self._limit], self._waiting[self._limit :]
        self._last_start, self._crowded = asyncio.get_running_loop().time(), len(batch) > 1
        task = asyncio.create_task(self._answer(batch))
        self._running.add(task)
        task.add_done_callback(self._finished)
        self._schedule()

    def _finished(self, task: asyncio.Task[None]) -> None:
        self._running.discard(task)
        self._schedule()

    async def _answer(self, batch: list[tuple[Item, asyncio.Future[Result]]]) -> None:
        results: Sequence[Result | Exception]
        try:
            results = await self._process([item for item, _ in batch])
        except Exception as error:
            if len(batch) > 1 and not isinstance(error, ServiceUnavailable):
                await self._answer(batch[: len(batch) // 2])
                await self._answer(batch[len(batch) // 2 :])
                return
            results = [error] * len(batch)
        for (_, future), result in zip(batch, results, strict=True):
            if future.done():
                continue
            if isinstance(result, Exception):
                future.set_exception(result)
            else:
                future.set_result(result)


BatchWork = Callable[[Tx, list[Item]], Awaitable[Sequence[Result | Exception]]]


def batched_writes(
    db: Database, work: BatchWork[Item, Result], *, limit: int = 500, pace: float = 0.01
) -> Batcher[Item, Result]:
    return Batcher(lambda items: db.run(lambda tx: work(tx, items)), limit=limit, pace=pace)


def batched_reads(
    db: Database, work: BatchWork[Item, Result], *, limit: int = 500, pace: float = 0.004
) -> Batcher[Item, Result]:
    return Batcher(lambda items: db.read(lambda tx: work(tx, items)), limit=limit, pace=pace)
