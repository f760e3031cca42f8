"""What a drain does about a file that is still at its store."""

from collections.abc import Collection, Iterable, Mapping
from datetime import datetime
from enum import StrEnum
from typing import NamedTuple

from kestrel.decisions.sparing import awaits_replacement, spare, staying
from kestrel.model.errors import InsufficientTargetRSEs
from kestrel.model.files import DISCARDED, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Rule


class Cause(StrEnum):
    RULE = "rule"  # A rule locks it there, or needs it as a source.
    LAST_COPY = "last copy"  # No rule wants it, and no store that stays has it.
    ERASING = "erasing"  # A last copy that its owner is erasing.
    DELETING = "deleting"
    WRITING = "writing"  # An upload or copy that began before the drain.
    LOST = "lost"  # Discarded bytes, kept because the file has no good copy.


class Remainder(NamedTuple):
    cause: Cause
    rule: int = 0


def pins(expression: str, store: int, grid: Grid) -> bool:
    """Whether it allows this store, and none that stays."""
    allowed = grid.index.matching(expression)
    return store in allowed and all(grid.stores[id_].draining for id_ in allowed)


class Departure(NamedTuple):
    """A rule has left a store, or is leaving it, in the drain that began then."""

    store: int
    began: datetime


def as_locks(former: Iterable[Collection[int]]) -> list[Lock]:
    """Stand-ins for the locks that an undo would give back, given each rule's stores. Their rules' ids are negative."""
    return [Lock(-n, store, 0) for n, stores in enumerate(former, 1) for store in stores]


def taken(
    found: Iterable[File],
    rule: int,
    store: int,
    departures: Mapping[int, Departure],
    former: Mapping[int, Iterable[Collection[int]]] = {},
) -> set[int]:
    """Where other rules keep copies of their own. A rule that moved there would share one, and leave a copy fewer.

    `former` is by file, as for `as_locks`.
    """
    stores: set[int] = set()
    for file in found:
        locks = [*file.locks, *as_locks(former.get(file.id, ()))]
        sharing = {rule} | {lock.rule for lock in locks if lock.store == store and not _has_more(locks, lock)}
        others = (lock for lock in locks if lock.rule not in sharing and lock.store > 0 and not lock.leaving)
        stores.update(lock.store for lock in others if not _went_ahead(lock, {store}, departures, since_when(file)))
    return stores


def since_when(file: File) -> dict[int, datetime | None]:
    return {replica.store: replica.verified_at for replica in file.available}


def _went_ahead(
    lock: Lock, left: Collection[int], departures: Mapping[int, Departure], since: Mapping[int, datetime | None]
) -> bool:
    """Whether its copy only takes the place of the one at a store in `left`, being newer than the drain."""
    if not (departure := departures.get(lock.rule)) or departure.store not in left:
        return False
    return lock.store not in since or ((made := since[lock.store]) is not None and made >= departure.began)


def _has_more(locks: Iterable[Lock], lock: Lock) -> bool:
    """Whether its rule asks for several copies of the file."""
    return sum(other.rule == lock.rule and not other.leaving for other in locks) > 1


def beside(
    locks: Collection[Lock],
    rule: int,
    left: Collection[int],
    departures: Mapping[int, Departure],
    since: Mapping[int, datetime | None],
) -> list[Lock] | None:
    """A file's locks that are no party to the copy which the rule has at a store in `left`. None if it has none."""
    if not (own := {lock.store for lock in locks if lock.rule == rule and lock.store in left}):
        return None
    sharing = {lock.rule for lock in locks if lock.store in own}
    others = (lock for lock in locks if lock.rule not in sharing and not lock.leaving)
    return [lock for lock in others if not _went_ahead(lock, own, departures, since)]


def rivals(rule: Rule, other: Rule) -> bool:
    """Whether they keep new data apart, since it may be only by a drain's words that they allow the same stores."""
    return (rule.redirected or other.redirected) and rule.terms.clauses != other.terms.clauses


class Claim(NamedTuple):
    """Another rule on data that has yet to come."""

    clauses: tuple[Clause, ...]
    redirected: bool
    chosen: tuple[int, ...]


def widened(expression: str, destination: str) -> str:
    return f"{expression}|({destination})"  # It is read from left to right, so it nests no deeper each time.


def claimed(rule: Rule, store: int, open_to: Collection[int], claims: Iterable[Claim], grid: Grid) -> set[int]:
    """Those stores in `open_to` that the rule must leave to other rules, or later files would get a copy fewer.

    The others stay open, since `rivals` choose different stores where there are enough.
    """
    moving = [clause for clause in rule.terms.clauses if pins(clause.expression, store, grid)]
    once_alike = tuple(f"{clause.expression}|(" for clause in moving)
    bound, wanted, needs = set[int](), set[int](), dict[tuple[Clause, ...], int]()
    for clauses, redirected, chosen in claims:
        if redirected and any(clause.expression.startswith(once_alike) for clause in clauses):
            continue  # It would have shared the copy at the store.
        need = len(its := set(chosen).intersection(open_to))
        if rule.stores is not None:  # It chooses once for all its data.
            bound |= its
        for clause in clauses:
            allowed = {id_ for id_ in grid.index.matching(clause.expression) if not grid.stores[id_].draining}
            if len(allowed) <= clause.copies:
                bound |= allowed
            elif not chosen and (lacking := clause.copies - len(allowed.difference(open_to))) > 0:
                its, need = its | allowed, need + lacking
        wanted |= its
        needs[clauses] = max(needs.get(clauses, 0), need if its - bound else 0)
    enough = len(set(open_to) - bound) >= sum(needs.values()) + sum(clause.copies for clause in moving)
    return (bound if enough else bound | wanted).intersection(open_to)


def elsewhere(destination: str, taken: Collection[int], grid: Grid) -> str:
    """The expression for the destination without the stores that are taken."""
    allowed = [grid.stores[id_] for id_ in grid.index.matching(destination) if not grid.stores[id_].draining]
    if not (names := sorted(store.name for store in allowed if store.id in taken)):
        return destination
    if len(names) == len(allowed):
        raise InsufficientTargetRSEs(
            f"Other rules already keep a copy at {' and '.join(names)}, so moving this one there would leave one "
            "fewer. Drain to other stores, or move or remove the rule if that is what you want."
        )
    return f"({destination})\\({'|'.join(names)})"


def outside_caches(destination: str, grid: Grid) -> str:
    """Where last copies go. A cache could never evict them, so it gets them only if there is nothing else."""
    open_to = [
        one for id_ in grid.index.matching(destination) if (one := grid.stores[id_]).takes_rules and not one.draining
    ]
    caches = sorted(store.name for store in open_to if store.cache)
    return f"({destination})\\({'|'.join(caches)})" if 0 < len(caches) < len(open_to) else destination


def is_at(file: File, store: int) -> bool:
    return any(replica.store == store for replica in file.replicas)


def kept_unlocked(file: File, store: int) -> list[Replica]:
    """What a cache keeps there, or is still given time to gain a lock. Without that mark it is the reaper's."""
    return [replica for replica in file.at(store, ReplicaState.AVAILABLE) if replica.cached or replica.keep_until]


def forgettable(file: File, store: int) -> list[Replica]:
    """What is unlisted there and only awaits deletion. The remains of a lost file are not, until it is written off."""
    unneeded = file.replicas if file.written_off else spare(file)
    return [replica for replica in unneeded if replica.store == store and replica.state in DISCARDED]


def unfinished(file: File, store: int) -> list[Replica]:
    """What is being written there, or waits for tape."""
    return [r for r in file.replicas if r.store == store and r.state not in (ReplicaState.AVAILABLE, *DISCARDED)]


def remainder(file: File, store: int, grid: Grid, moves: Collection[int]) -> Remainder:
    """`moves` are the drain's own rules."""
    kept = not file.lost and any(awaits_replacement(file, r) for r in file.replicas if r.store == store)
    if not (kept or file.at(store, ReplicaState.AVAILABLE)):
        if unfinished(file, store):
            return Remainder(Cause.WRITING)
        return Remainder(Cause.LOST if file.lost else Cause.DELETING)
    if here := [lock.rule for lock in file.locks if lock.store == store]:
        short = {lock.rule for lock in file.locks if lock.store < 0}
        return Remainder(Cause.RULE, min(short.intersection(here) or here))
    if all(grid.stores[replica.store].draining for replica in staying(file) or file.available):
        copying = [lock.rule for lock in file.locks if lock.store > 0 and lock.rule not in moves]
        return Remainder(Cause.RULE, min(copying)) if copying else Remainder(Cause.LAST_COPY)
    unmet = [lock.rule for lock in file.locks if lock.store not in file.holders and lock.rule not in moves]
    if unmet and not any(replica.store == store for replica in spare(file)):
        return Remainder(Cause.RULE, min(unmet))
    return Remainder(Cause.DELETING)
