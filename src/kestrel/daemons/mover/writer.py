"""The mover's batches. One transaction begins copies, records those that have ended, and settles finished tasks."""

import asyncio
import time
from collections.abc import Callable, Sequence
from datetime import datetime
from functools import partial
from operator import attrgetter
from typing import NamedTuple, cast

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import transfers
from kestrel.catalogue.lifecycle.transfers import Answer, Capped, Ending, NoRoom, Request, Result, Transfer
from kestrel.catalogue.queues import traffic
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.decisions.scheduling.flows import OpenTask
from kestrel.decisions.scheduling.lanes import Copy
from kestrel.decisions.scheduling.scheduler import Scheduler
from kestrel.decisions.traffic.link_caps import Take
from kestrel.model.files import Replica
from kestrel.model.transfers import Reserved
from kestrel.runner.batcher import Batcher, BatchWork, on_free_files
from kestrel.runner.context import Context
from kestrel.runner.pace import IN_WAVES
from kestrel.runner.worker import remainder_of

UNSAVED_DELAY = 1.0  # After which a task whose result could not be saved is looked at again.


class _Settlement(NamedTuple):
    task: OpenTask
    remainder: Remainder


_Command = Request | Result | _Settlement


class Writer:
    def __init__(
        self,
        context: Context,
        scheduler: Scheduler,
        take_share: Take | None = None,
        reserved: Callable[[int], Reserved | None] = lambda _: None,
    ) -> None:
        self._reserved = reserved
        self._db, self._backlog, self._delay = context.db, scheduler.backlog, scheduler.commits.delay
        self._hold_back, self._has_stalled = scheduler.hold_back, scheduler.has_stalled
        self._advance: BatchWork[Request | Result, Answer] = on_free_files(
            lambda tx, steps: transfers.advance(tx, context.worker, steps, take_share), attrgetter("file")
        )
        # Heavy work has transactions of its own, so that a small rule's are short.
        self._light: Batcher[_Command, Answer] = Batcher(self._write_timed, IN_WAVES)
        self._heavy: Batcher[_Command, Answer] = Batcher(lambda batch: self._db.run(partial(self._write, batch)))

    def begin(self, copy: Copy) -> asyncio.Future[Transfer | NoRoom | Capped | None]:
        source, hold_back = copy.lane.source, partial(self._hold_back, copy, time.monotonic())
        paused = bool((rule := copy.task.flow.standing) and rule.paused)
        back_at, stalled = (
            self._backlog.back_at.get(source),
            self._has_stalled(source, copy.lane.store, time.monotonic()),
        )
        request = Request(
            copy.task.ticket, copy.file, source, back_at, hold_back, paused, stalled, self._reserved(copy.lane.store)
        )
        answer = (self._heavy if copy.heavy else self._light)(request)
        return cast("asyncio.Future[Transfer | NoRoom | Capped | None]", answer)

    def hurry(self) -> None:
        """New tasks come in rounds, and their copies should not sit out a second pause."""
        self._light.hurry()

    def record(
        self,
        copy: Copy,
        replica: Replica,
        ending: Ending,
        detail: str | None = None,
        source: Replica | None = None,
        began: datetime | None = None,
        link: traffic.Key | None = None,
    ) -> asyncio.Future[Answer]:
        """Its answer is true if the attempt was still open."""
        result = Result(copy.file, replica, ending, detail, source, began, link)
        return (self._heavy if copy.heavy else self._light)(result)

    def settle(self, task: OpenTask) -> None:
        remainder = remainder_of(task.ticket.id, task.ticket.attempts, task.left, task.ticket.failures)
        if len(remainder.files) == task.ticket.size and not remainder.failures:  # Waiting is not worth a write.
            self._settled(task, remainder)
        else:
            batcher = self._heavy if task.flow.bulk else self._light
            batcher(_Settlement(task, remainder)).add_done_callback(partial(self._settled, task, remainder))

    def _settled(self, task: OpenTask, left: Remainder, saving: asyncio.Future[Answer] | None = None) -> None:
        now = time.monotonic()
        if saving and saving.exception():
            self._backlog.settled(task, task.ticket.files or [], now, wait=UNSAVED_DELAY)
        else:
            self._backlog.settled(task, left.files, now, wait=left.delay, failures=left.failures, blamed=left.blamed)

    async def _write_timed(self, batch: list[_Command]) -> Sequence[Answer | Exception]:
        """The time that a transaction takes to open shows how busy the machines are, whatever the batch's size."""

        async def write(tx: Tx) -> Sequence[Answer | Exception]:
            self._delay.ended(began, time.monotonic())
            return await self._write(batch, tx)

        self._delay.began(began := time.monotonic())
        try:
            return await self._db.run(write)
        finally:
            self._delay.ended(began, time.monotonic())

    async def _write(self, batch: list[_Command], tx: Tx) -> list[Answer | Exception]:
        steps = [command for command in batch if not isinstance(command, _Settlement)]
        answers = iter(await self._advance(tx, steps) if steps else ())
        if settlements := [command for command in batch if isinstance(command, _Settlement)]:
            self._backlog.confirm(tx.grid)
            await transfers.settle(tx, [(left, task.ticket.portion) for task, left in settlements if task.flow.alive])
        return [None if isinstance(command, _Settlement) else next(answers) for command in batch]
