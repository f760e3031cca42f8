"""Who pays for a file's bytes at each store.

A lock's account pays where it has a lock. The file's owner pays for whatever else stays: an upload from its start
until a lock takes it over, the last copy that no rule wants, and the copies that stay while its rules wait. Those held
copies fall to another account if only that account's dataset keeps the file, or only others' rules wait.
Nobody pays for what the reaper or a cache may drop once the file's rules are met.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Set
from typing import NamedTuple

from kestrel.decisions.deletion.sparing import staying
from kestrel.decisions.quota.budget import Budget
from kestrel.decisions.stores.store_habits import seal_of
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.files import DISCARDED, EVICTED, File, ReplicaState
from kestrel.model.names import Did
from kestrel.model.stores import Seal, Store
from kestrel.model.units import format_size


class Unlocked(NamedTuple):
    """The stores at which a file is paid for without a lock."""

    held: int | None  # Of the copy that will stay, if no rule wants any.
    fresh: set[int]  # Of its other uploads, open or finished. Repeated attempts at a store are paid for once.


def unlocked(file: File) -> Unlocked:
    locked = {lock.store for lock in file.locks if lock.store > 0}
    fresh = {replica.store for replica in file.replicas if replica.keep_until and replica.state not in DISCARDED}
    held = choice[0].store if not locked and (choice := staying(file)) else None
    return Unlocked(held, fresh - locked - {held})


def kept_waiting(file: File) -> set[int]:
    """The stores of the copies with no lock, while some rule lacks one of its own. That wait need never end.

    The reaper may have to keep any of them, as a source or in place of the missing one. A cache's are free until it
    wants their room. `policy.recounting` brings in the files that are not yet `counted`.
    """
    if not (file.locks and file.counted):
        return set()
    available = file.available
    present, locked = {one.store for one in available}, {lock.store for lock in file.locks}
    if present <= locked or all(lock.store in present or lock.at_stop for lock in file.locks):
        return set()
    return {one.store for one in available if len(available) == 1 or one.cached_at in (None, EVICTED)} - locked


def held_at(file: File, held: int | None, fresh: set[int]) -> set[int]:
    """Given what is `unlocked`: the stores at which the file's keeper or owner pays for a held copy."""
    waiting = kept_waiting(file) - fresh
    return waiting if held is None else waiting | {held}


def spare_among(file: File, fresh: set[int]) -> set[int]:
    """The finished uploads of a file that a rule keeps elsewhere. They count against further uploads, but no rule."""
    present = {replica.store for replica in file.available} if fresh else set()
    return fresh & present if present and any(lock.store in present for lock in file.locks) else set()


def unlocked_for(file: File, account: int) -> list[int]:
    """Those of the stores that count against this account's rules."""
    held, fresh = unlocked(file)
    kept = [*held_at(file, held, fresh)] if account == (file.keeper or file.owner) else []
    fresh -= spare_among(file, fresh)
    return [*kept, *fresh] if account == file.owner else kept


def is_paid_for(file: File, store: int) -> bool:
    """Whether one more attempt to upload it there would cost nothing."""
    return any(lock.store == store for lock in file.locks) or bool(file.at(store, ReplicaState.UPLOADING))


class Home(NamedTuple):
    """A dataset that holds the file."""

    id: int
    maker: int
    owners: frozenset[int]  # Its maker's account and its scope's.


def stranger_waiting(file: File) -> int | None:
    """An account whose rule keeps copies waiting, if none of the owner's does. The owner could not end that wait."""
    if not (kept := kept_waiting(file)):
        return None
    held, fresh = unlocked(file)
    present = set(file.holders)
    waiting = {lock.account for lock in file.locks if lock.store not in present and not lock.at_stop}
    return min(waiting) if kept - fresh - {held} and file.owner not in waiting else None


def keeper_of(file: File, owners: Set[int], homes: Collection[Home], *, erasure_waits: bool) -> int | None:
    """Failing a `stranger_waiting`: that of the oldest dataset that keeps the file, if its `owners` have let it go."""
    foreign = [home for home in homes if home.owners.isdisjoint(owners)]
    wanted = len(foreign) < len(homes) and not erasure_waits
    return stranger_waiting(file) or (None if wanted or not foreign else min(foreign).maker)


def may_change_keeper(before: File, file: File) -> bool:
    if file.keeper:
        moved = (before.owner, before.datasets) != (file.owner, file.datasets)
        return moved or stranger_waiting(before) != stranger_waiting(file)
    return (bool(file.datasets) and not file.datasets >= before.datasets) or bool(stranger_waiting(file))


class CacheFull(UnsupportedOperation):
    """The refusal of an upload for which room may be made. `api.routes.copies.caches` turns it into the answer."""

    def __init__(self, message: str, store: Store, size: int, did: Did) -> None:
        super().__init__(message)
        self.store, self.size, self.did = store, size, did


class Room:
    """What a batch of uploads may take: its payers' quota, and the space at those stores that have a capacity."""

    def __init__(self, budgets: Mapping[int, Budget], free: dict[int, int]) -> None:
        self.budgets, self._free = budgets, free
        self.charged: set[tuple[int, int]] = set()  # Accounts and stores.
        self._taken: Counter[int] = Counter()  # Space, by store.
        self.counted_on: dict[int, int] = {}  # The free bytes, by store, with which all this would still be allowed.

    def take(
        self, account: int, store: Store, did: Did, size: int, *, repeat: bool = False, seal: Seal | None = None
    ) -> None:
        """Raises the refusal."""
        budget = self.budgets[account]
        if budget.room(store.id) < size:
            raise budget.refusal(store, size)
        self.take_space(store, did, size, repeat=repeat, seal=seal)
        budget.charge(store.id, size)
        self.charged.add((account, store.id))

    def free_at(self, store: Store) -> int | None:
        return self._free.get(store.id)

    def take_space(
        self,
        store: Store,
        did: Did,
        size: int,
        overdraft: int | None = None,
        *,
        repeat: bool = False,
        seal: Seal | None = None,
    ) -> None:
        """With an `overdraft`, it need not fit, as long as the store is not overdrawn by more than that.

        A `repeat` needs no room for a copy: the store has the file, or another attempt has taken that.
        """
        if store.id in self._free:
            copied = (seal or seal_of(store)) is Seal.COPY and not repeat
            needed = 2 * size if copied else size
            least = needed if overdraft is None else -overdraft
            if self._free[store.id] < least:
                left = format_size(max(0, self._free[store.id]))
                why = ": an upload is copied within its store before the first copy goes" * copied
                message = f"{store.name} has {left} free, and {did} needs {format_size(needed)}{why}."
                evictable = store.cache and needed <= (store.limit or 0)
                raise (
                    CacheFull(message, store, needed, did) if evictable else UnsupportedOperation(message, no_room=True)
                )
            self._free[store.id] -= needed
            least += self._taken[store.id]
            self.counted_on[store.id] = max(least, self.counted_on.get(store.id, least))
            self._taken[store.id] += needed
