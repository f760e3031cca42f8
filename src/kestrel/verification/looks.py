"""The one judge of a store's word. A look finds a replica good, wrong or missing, or else it raises.

What raises is unknown, and nothing may be listed, deleted or ended on that.
"""

from datetime import timedelta

from kestrel.catalogue.audit import probes
from kestrel.catalogue.copies import absences
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.files import DISCARDED, File, Replica, ReplicaState
from kestrel.model.settings import PATIENCE
from kestrel.model.tasks import LONGEST_RETRY, Later
from kestrel.model.units import format_duration
from kestrel.runner.batcher import batched_writes
from kestrel.runner.context import Context
from kestrel.storage.driver import Facts
from kestrel.storage.errors import Failure, OffMarker, StorageError, WithoutTls
from kestrel.verification import plain_redirects
from kestrel.verification.checks import MISSING, facts_of, fault_in, fault_of, worth_reading

MAY_BE_AWAY = "It is not found, but a data server may be away."


def _is_unanswered(replica: Replica) -> bool:
    return replica.state is ReplicaState.UPLOADING and not replica.pending


def _is_replaceable(file: File, replica: Replica) -> bool:
    return bool(file.available) and replica.state not in (ReplicaState.AVAILABLE, *DISCARDED)


class Looks:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._note_absence = batched_writes(context.db, absences.note)
        self._note_failure = batched_writes(context.db, probes.note_failures)
        self._note_wait = batched_writes(context.db, probes.note_waits)

    async def fault(self, file: File, replica: Replica) -> str | None:
        """None if it is good, `MISSING` if it is gone beyond doubt, and otherwise what is wrong with it."""
        return await self.fault_given(file, replica, await self.facts(file, replica))

    async def fault_given(self, file: File, replica: Replica, facts: Facts | None) -> str | None:
        """A disk's cached checksum convicts nothing unread. A tape system holds each recall to its checksum."""
        fault = fault_in(file, facts)
        if fault and worth_reading(file, facts) and not self._context.db.grid.stores[replica.store].tape:
            return await self.reading(file, replica)
        return fault

    async def facts(self, file: File, replica: Replica, *, patient: bool = True) -> Facts | None:
        """The store's word. None only if the replica is missing beyond doubt, or nothing rests on that attempt."""
        if facts := await facts_of(self._context, file, replica, from_disk=False):
            return facts
        store = self._context.db.grid.stores[replica.store]
        if facts := await facts_of(self._context, file, replica, from_disk=False):  # The mount may have just returned.
            return facts
        if patient and not _is_replaceable(file, replica):
            self._require_open(file, replica)
            await self._require_markers(file, replica, "It is not found")
            hidden = trust_in(store).may_hide and replica.state in DISCARDED
            unsure = hidden or not trust_in(store).knows_absence
            if unsure or await self._context.driver.dangles(store, file.path(replica)):
                await self.outlast(file, replica, MAY_BE_AWAY)
        return None

    async def reading(self, file: File, replica: Replica) -> str | None:
        """What the bytes say, of a replica that its store has just shown."""
        try:
            fault = await fault_of(self._context, file, replica, read=True)
        except StorageError as error:
            return await self.unserved(file, replica, error)
        return await self.unserved(file, replica) if fault == MISSING else fault

    async def serving(self, file: File, replica: Replica) -> str | None:
        """The same for one byte, which shows only that its disk is there."""
        try:
            served = await facts_of(self._context, file, replica, from_disk=True)
        except StorageError as error:
            return await self.unserved(file, replica, error)
        return None if served else await self.unserved(file, replica)

    async def unserved(self, file: File, replica: Replica, error: StorageError | None = None) -> str:
        """Returns only once a store that is otherwise well has failed for this replica for `verify.patience`."""
        if isinstance(error, WithoutTls):
            await plain_redirects.note(self._context, self._context.db.grid.stores[replica.store])
        if error and (error.kind is Failure.BUSY or isinstance(error, OffMarker | WithoutTls)):
            raise error
        grid, how = self._context.db.grid, error or "it is not found"
        self._require_open(file, replica)
        await self._context.driver.require_mount(grid.stores[replica.store])
        if not (_is_unanswered(replica) or _is_replaceable(file, replica)):
            await self._require_markers(file, replica, "It is not served")
        await self.outlast(file, replica, f"The store lists a replica and does not serve it: {how}")
        return f"the store did not serve it for {format_duration(grid[PATIENCE])}: {how}"

    def _require_open(self, file: File, replica: Replica) -> None:
        """A store may be closed to readers for good, and still take uploads. Those that promised nothing must end."""
        store = self._context.db.grid.stores[replica.store]
        if store.in_downtime(file.seen_at) or not (store.can_read or _is_unanswered(replica)):
            raise Later(f"{store.name} is not open for reading, so what it lacks now proves nothing.", delay=30)

    async def _require_markers(self, file: File, replica: Replica, trouble: str) -> None:
        """Any file of a cluster may lie at the data server that has lost its marker."""
        if bare := self._context.db.grid.stores[replica.store].lost_markers:
            await self._note_wait((file.id, replica.store))
            raise Later(f"{trouble}, but {min(bare)} is gone too, so a mount may be away.", delay=30)

    async def outlast(self, file: File, replica: Replica, trouble: str) -> None:
        """For a trouble that may pass. That of a listed replica is timed with its probe, and so shows as a problem."""
        if replica.state is ReplicaState.AVAILABLE:
            lasted = await self._note_failure((file.id, replica.store))
        else:
            lasted = await self._note_absence((file.id, replica))
        if (left := self._context.db.grid[PATIENCE] - lasted) > timedelta():
            raise Later(trouble, delay=min(LONGEST_RETRY, left.total_seconds(), max(1, lasted.total_seconds() / 4)))
