"""A claimed task while it is being worked on. Its files go through each step together, and fail one by one."""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import TypeVar

from kestrel.model.errors import ServiceUnavailable
from kestrel.model.tasks import Later, Task
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

Item = TypeVar("Item")
Result = TypeVar("Result")

# A few files at a time cost least, and suit a store that is near. Where that is slow, their number keeps doubling.
FIRST_WIDTH = 8
WIDEN_AFTER = 0.1
STRAGGLING = 0.5  # Seconds after which the files that are ready go on without the others.


class Errand:
    """`on_end` is told the number of files for which nothing more will be done."""

    def __init__(self, context: Context, task: Task, on_end: Callable[[int], None]) -> None:
        self.task = task
        self.left: dict[int, Later] = {}
        self._in_hand = set(task.files)
        self._breakers, self._on_end = context.breakers, on_end

    def end(self, ids: Iterable[int]) -> None:
        if ended := self._in_hand.intersection(ids):
            self._in_hand -= ended
            self._on_end(len(ended))

    def put_off(self, id_: int, error: Exception) -> None:
        self.left[id_] = later = as_later(error)
        if later.blamed and later.delay is None:
            self._breakers.doubt(later.blamed)
        self.end([id_])

    async def each(
        self,
        items: Mapping[int, Item],
        step: Callable[[Item], Awaitable[Result | None]],
        then: Callable[[dict[int, Result]], Awaitable[object]],
    ) -> None:
        """Takes the step for each file's item, side by side, and gives `then` the results, mostly all at once.

        A file whose step raises is put off, and one whose step gives None is ended.
        """
        queue, results = deque(items.items()), dict[int, Result]()

        async def work() -> None:
            while queue:
                id_, item = queue.popleft()
                try:
                    if (result := await step(item)) is None:
                        self.end([id_])
                    else:
                        results[id_] = result
                except Exception as error:
                    self.put_off(id_, error)

        running: set[asyncio.Task[None]] = set()
        try:
            while queue:
                running |= {asyncio.create_task(work()) for _ in range(min(len(queue), max(FIRST_WIDTH, len(running))))}
                _, running = await asyncio.wait(running, timeout=WIDEN_AFTER)
            while running or results:
                if running:
                    _, running = await asyncio.wait(running, timeout=STRAGGLING)
                if ready := results.copy():
                    results.clear()
                    await then(ready)
        finally:
            for one in running:
                one.cancel()

    async def batched(self, futures: Mapping[int, asyncio.Future[Result]]) -> dict[int, Result]:
        """The results of each file's call to a batcher. Leaves out the files that are put off."""
        results = {}
        try:
            for id_, future in futures.items():
                try:
                    results[id_] = await future
                except Exception as error:
                    self.put_off(id_, error)
        except asyncio.CancelledError:
            for future in futures.values():
                future.cancel()
            raise
        return results


def as_later(error: Exception) -> Later:
    if isinstance(error, Later):
        return error
    if isinstance(error, StorageError):
        return Later(str(error), blamed=error.store)
    if isinstance(error, ServiceUnavailable):
        return Later(error.message, delay=1)
    log.error("a file's work failed and will be tried again", exc_info=error)
    return Later(f"Internal error: {type(error).__name__}.")
