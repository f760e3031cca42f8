"""A file with everything that changes under its hold: replicas, locks and membership."""

from datetime import UTC, datetime
from enum import StrEnum

from msgspec import Struct, structs

from kestrel.model.attempts import GIVEN_UP, Attempt, Stage
from kestrel.model.names import SIGNED, Did, incarnation_of, is_within_clients_path, replica_path
from kestrel.model.stores import Seal


class DidKind(StrEnum):
    FILE = "file"
    DATASET = "dataset"
    CONTAINER = "container"


class DidState(StrEnum):
    PROVISIONAL = "provisional"  # No copy has been verified yet.
    REGISTERED = "registered"
    ERASED = "erased"  # The name stays taken.
    ABANDONED = "abandoned"  # An upload that was given up.


class ReplicaState(StrEnum):
    UPLOADING = "uploading"  # A client's path. Its `attempt` says how far that has come.
    COPYING = "copying"
    ARCHIVING = "archiving"  # Verified, but not yet safe: in a tape store's buffer, or settling on disk.
    AVAILABLE = "available"
    BAD = "bad"  # Was available, and was found missing or wrong.
    LEFTOVER = "leftover"  # Of an attempt that failed or is not needed.
    DELETING = "deleting"  # Handed to deletion, so never available again.


DISCARDED = frozenset({ReplicaState.BAD, ReplicaState.LEFTOVER, ReplicaState.DELETING})
LIVE = frozenset({DidState.PROVISIONAL, DidState.REGISTERED})
NOBODY = 0  # As a lock's account.
EVICTED = datetime(1970, 1, 1, tzinfo=UTC)  # A `cached_at`: the cache has given it up. In SQL it is 'epoch'.
GAVE_WAY = datetime(1969, 1, 1, tzinfo=UTC)  # Likewise at any store that was its stop. No rule keeps it as a source.


class Replica(Struct, frozen=True, array_like=True, gc=False):
    incarnation: int  # Random. With the file's name and id it makes the path, and its sign chooses the form.
    store: int
    state: ReplicaState
    verified_at: datetime | None = None  # When it became available, or was read in a tape's buffer after settling.
    read_at: datetime | None = None  # When its bytes were last written or really read.
    keep_until: datetime | None = None  # Not deleted before this. For an open upload, when its time runs out.
    cached_at: datetime | None = None  # Set while it is in a cache without a lock: its last use, or `EVICTED`.
    path: str | None = None  # Unless it is `replica_path`: adopted, in a dataset's folder, or of a long name.

    @property
    def cached(self) -> bool:
        """A cache keeps it until its room is needed."""
        return self.cached_at is not None and self.cached_at not in (EVICTED, GAVE_WAY)

    attempt: Attempt | None = None  # Of an upload that is not yet saved, or has left this behind.

    @property
    def stage(self) -> Stage | None:
        return self.attempt.stage if self.attempt else None

    @property
    def is_open(self) -> bool:
        return self.state is ReplicaState.UPLOADING

    @property
    def is_unregistered_write(self) -> bool:
        """It has failed, and lies where Rucio's client wrote, or was moved from there. A lost file lists such paths."""
        attempt = self.attempt
        if not attempt or not attempt.by_name or attempt.source or self.verified_at:
            return False
        moved = attempt.seal is Seal.MOVE and self.incarnation == attempt.final
        return attempt.stage in (Stage.FAILED, Stage.LOST) and (moved or self.incarnation == attempt.client)

    @property
    def pending(self) -> bool:
        """It is an upload whose client has been told that Kestrel will finish it."""
        return self.stage is Stage.PENDING

    @property
    def signed(self) -> bool:
        """A client may still be able to write it. So it is never listed: its bytes are copied to another path."""
        given = is_within_clients_path(self.path) if self.path else self.incarnation & SIGNED == SIGNED
        return self.stage in GIVEN_UP or (given and not self.verified_at)


class Lock(Struct, frozen=True, array_like=True, gc=False):
    rule: int
    store: int  # Negative for a copy that could not be placed.
    account: int
    leaving: bool = False

    @property
    def at_stop(self) -> bool:
        """It keeps a copy on the way to the rule's own stores. It is `leaving`, and counts in no progress or quota."""
        return self.account == NOBODY


class File(Struct, array_like=True, gc=False):
    """Every field holds an immutable value, so a shallow copy remembers a whole state."""

    id: int
    scope: str
    name: str
    bytes: int
    adler32: int
    owner: int
    state: DidState
    seen_at: datetime  # The catalogue's clock when this was read.
    replicas: tuple[Replica, ...] = ()
    locks: frozenset[Lock] = frozenset()
    datasets: frozenset[int] = frozenset()
    keeper: int | None = None  # Pays for a held copy in the owner's place. See `decisions.payers.keeper_of`.
    written_off: bool = False  # Until it has a copy again and is back in its datasets, or is erased.
    counted: bool = True  # False if it has not changed since 0.5. See `decisions.payers.kept_waiting`.
    packed: bool = False  # Only `files.hold` cares: it may have no row yet that could be changed in part.
    mixed: bool = False  # As the grid is. Its new paths then have the form that the release before knows.

    @property
    def did(self) -> Did:
        return Did(self.scope, self.name)

    @property
    def available(self) -> list[Replica]:
        return [replica for replica in self.replicas if replica.state is ReplicaState.AVAILABLE]

    @property
    def holders(self) -> tuple[int, ...]:
        """The stores at which it is available, in order."""
        available = ReplicaState.AVAILABLE
        return tuple(sorted([replica.store for replica in self.replicas if replica.state is available]))

    @property
    def settling(self) -> list[Replica]:
        return [replica for replica in self.replicas if replica.attempt and replica.attempt.stage is Stage.SETTLING]

    @property
    def unsaved(self) -> list[Replica]:
        """What has shown the right bytes, and may be saved by a copy: it settles, or is being sealed by a copy."""
        return [one for one in self.replicas if one.attempt and (one.attempt.lends or one.stage is Stage.SETTLING)]

    @property
    def sources(self) -> tuple[int, ...]:
        """The stores from which it may be copied, in order."""
        return self.holders or tuple(sorted({replica.store for replica in self.unsaved}))

    def source_at(self, store: int) -> Replica | None:
        return next(iter(self.verified(store) or [one for one in self.unsaved if one.store == store]), None)

    @property
    def lost(self) -> bool:
        return self.state is DidState.REGISTERED and not self.available

    @property
    def forsaken(self) -> bool:
        """It is written off, and no dataset or rule has wanted it since. So it does not count among the lost files."""
        return self.written_off and not self.datasets and not self.locks

    def path(self, replica: Replica) -> str:
        """An upload with a source lies there only while it is open. So whatever ends it cannot delete the source."""
        attempt = replica.attempt
        if attempt and attempt.source and replica.incarnation == attempt.client and replica.is_open:
            return attempt.source
        return replica.path or replica_path(self.scope, self.name, self.id, replica.incarnation)

    def beside(self, replica: Replica, incarnation: int) -> Replica:
        """Its like at another path of the same folder."""
        last = replica_path(self.scope, self.name, self.id, incarnation).rpartition("/")[2]
        path = replica.path and f"{replica.path.rpartition('/')[0]}/{last}"
        return structs.replace(replica, incarnation=incarnation, path=path)

    def sealed(self, upload: Replica) -> Replica:
        """An open upload as it would lie at its final path."""
        assert upload.attempt
        return self.beside(upload, upload.attempt.final)

    def bound_for(self, path: str) -> Replica | None:
        """The open upload whose final path that is."""
        uploads = (replica for replica in self.replicas if replica.state is ReplicaState.UPLOADING)
        return next((upload for upload in uploads if self.path(self.sealed(upload)) == path), None)

    def paths_in_use(self, store: int) -> set[str]:
        """Those of its replicas there, and the final paths of its open uploads."""
        sealed = map(self.sealed, self.at(store, ReplicaState.UPLOADING))
        return {self.path(replica) for replica in (*self.replicas, *sealed) if replica.store == store}

    def was_adopted(self, replica: Replica) -> bool:
        """It lies at a path that Kestrel did not make for it."""
        return replica.path is not None and incarnation_of(replica.path) != (self.id, replica.incarnation)

    def folder_of(self, replica: Replica) -> str | None:
        """The dataset's folder that Kestrel put it in, if any."""
        return replica.path.split("/")[1] if replica.path and not self.was_adopted(replica) else None

    def at(self, store: int, state: ReplicaState) -> list[Replica]:
        return [replica for replica in self.replicas if replica.store == store and replica.state is state]

    def verified(self, store: int) -> list[Replica]:
        """What is available there, or else settling or on its way to tape."""
        return self.at(store, ReplicaState.AVAILABLE) or self.at(store, ReplicaState.ARCHIVING)

    def still(self, earlier: Replica) -> Replica | None:
        """The replica as it is now, if it is still that incarnation in that state."""
        for replica in self.replicas:
            if replica.incarnation == earlier.incarnation and replica.state is earlier.state:
                return replica
        return None

    def change(self, replica: Replica, **fields: object) -> Replica:
        if replica.attempt and "state" in fields:  # A record is of one state, and ends with it.
            lasts = (
                replica.is_unregistered_write and fields["state"] in DISCARDED
            )  # It keeps those bytes from deletion.
            fields.setdefault("attempt", replica.attempt if lasts else None)
        changed = structs.replace(replica, **fields)
        self.replicas = tuple([changed if r.incarnation == replica.incarnation else r for r in self.replicas])
        return changed

    def forget(self, replica: Replica) -> None:
        self.replicas = tuple([r for r in self.replicas if r.incarnation != replica.incarnation])
