"""Leaves a source or a destination that answers promptly, and moves a copy so slowly that it outlasts all patience."""

import logging
import time
from functools import partial

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import moves, revision
from kestrel.daemons.mover.source_readings import SourceReadings
from kestrel.decisions.scheduling.lanes import Copy
from kestrel.decisions.scheduling.scheduler import Scheduler
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.files import File
from kestrel.runner.context import Context

log = logging.getLogger(__name__)


class Trickles:
    def __init__(self, context: Context, scheduler: Scheduler) -> None:
        self._db, self._scheduler = context.db, scheduler
        self.readings = SourceReadings(context)
        self._tried: set[tuple[int | None, int]] = set()  # Rules and stores.

    async def leave(self) -> None:
        overdue = self._scheduler.overdue(time.monotonic())
        self._tried &= {(copy.task.ticket.rule, copy.lane.store) for copy in overdue}
        found = await self._db.read(partial(files.look, ids=[copy.file for copy in overdue])) if overdue else {}
        doubted: dict[tuple[int | None, int], tuple[Copy, File]] = {}
        for copy, file in ((copy, found[copy.file]) for copy in overdue if copy.file in found):
            wish = copy.task.ticket.rule, copy.lane.store
            if wish not in self._tried:
                if not self._scheduler.change_source(copy, file.sources):
                    doubted.setdefault(wish, (copy, file))
            elif not any(lock.store == copy.lane.store and not lock.leaving for lock in file.locks):
                self._scheduler.call_off(copy)
        for copy, file in doubted.values():
            await self._leave_destination(copy, file)

    async def _leave_destination(self, copy: Copy, file: File) -> None:
        """Only if the source sends us the whole file while the copy is still under way."""
        rule, store, sources = copy.task.ticket.rule, copy.lane.store, file.verified(copy.lane.source)
        if not (rule and sources and any((lock.rule, lock.store) == (rule, store) for lock in file.locks)):
            return
        if await self.readings.is_sound(copy.task.ticket.id, file, sources[0]) and copy.done < copy.owed:
            try:
                await self._db.run(partial(_move, id_=rule, store=store))
            except ServiceUnavailable:
                raise
            except KestrelError as refusal:
                log.warning("a rule's copies could not be moved from store %d: %s", store, refusal.message)
            self._tried.add((rule, store))


async def _move(tx: Tx, id_: int, store: int) -> None:
    """It does not go back to a store that it has left."""
    if rule := (await moves.by_id(tx, [id_])).get(id_):
        await revision.replace(tx, id_, {store, *rule.avoid})
