"""When a rule gives up on a store, and when it gives up keeping its files together."""

import math
from collections import Counter
from collections.abc import Collection, Mapping
from datetime import datetime, timedelta
from itertools import combinations

from kestrel.decisions.placing.placement import Placer, Stores, Unit
from kestrel.model.files import File
from kestrel.model.grid import Grid
from kestrel.model.rules import Move, MoveState, Rule
from kestrel.model.settings import RELOCATE_AFTER
from kestrel.model.stores import Store

REMEMBERED_FOR = timedelta(days=1)  # Only another try shows whether a disk has been enlarged.
GROWN = 1.05
GOLDEN = 0x9E3779B97F4A7C15  # Its multiples spread any run of ids evenly over 64 bits.


def out_of_patience(grid: Grid, store: Store, failing_since: datetime | None, now: datetime, times: int = 1) -> bool:
    """A downtime excuses all failures up to its end."""
    if failing_since is None or (patience := grid[RELOCATE_AFTER]) is None:
        return False
    return max(failing_since, store.last_reopened(now) or failing_since) < now - times * patience


def hopeless(grid: Grid, now: datetime) -> set[int]:
    """The stores that have been sick, or closed for writing, for too long. A drain moves rules by itself."""
    return {
        id_
        for id_, store in grid.stores.items()
        for since in (store.sick_writing_since, None if store.draining else store.closed_since)
        if out_of_patience(grid, store, since, now)
    }


class Refuges:
    """Tells when the rules that could not move deserve another try at once."""

    def __init__(self) -> None:
        self._known: set[tuple[int, int | None]] = set()

    def have_grown(self, grid: Grid, now: datetime) -> bool:
        """Whether a store has begun to take copies since the last call, or has been given another capacity."""
        taking = (s for s in grid.stores.values() if s.takes_rules and not (s.is_unwell(now) or s.is_full(now)))
        known, self._known = self._known, {(store.id, store.capacity) for store in taking}
        return not self._known <= known


def refused_lately(store: Store, now: datetime) -> bool:
    """Whether it has said that it has no room, and its capacity has not been stated, raised or lifted since."""
    if store.full_until is None or now > store.full_until + REMEMBERED_FOR:
        return False
    if store.limit is None or store.full_limit is None:
        return store.limit == store.full_limit
    return store.limit <= GROWN * store.full_limit


def learned_capacity(store: Store, holds: int) -> int | None:
    """Of a store that has refused lately: what it held then, unless it has since shown that it takes more."""
    if store.full_with is None or holds > GROWN * store.full_with:
        return None
    return store.full_with if store.limit is None else min(store.full_with, store.limit)


def fits_only_divided(placer: Placer, unit: Unit, usable: Collection[int], dead: Collection[int]) -> bool:
    """Whether the `usable` stores cannot keep the rule's copies whole, but can file by file."""
    rooms = {id_: 0 if id_ in dead else placer.room_for(unit, id_) for id_ in usable}
    shares = {id_: min(unit.bytes, max(room, unit.present.get(id_, 0))) for id_, room in rooms.items()}
    if placer.could_hold({id_ for id_, share in shares.items() if share == unit.bytes}):
        return False
    on_tape = sum(share for id_, share in shares.items() if placer.stores[id_].tape)
    return on_tape >= unit.bytes * (placer.tapes_for(unit) or 0) and _add_up(placer, shares, unit.bytes)


def _add_up(placer: Placer, shares: Mapping[int, float], size: int) -> bool:
    """Each clause needs room at its own stores, and clauses that vie for the same stores need it together."""
    wishes = [
        (clause, stores.keys() & shares.keys())
        for clause, stores in zip(placer.terms.clauses, placer.eligible, strict=True)
    ]
    for clause, ids in wishes:
        by_place: Counter[object] = Counter()
        for id_ in ids:
            by_place[clause.place_of(placer.stores[id_])] += int(shares[id_])
        if sum(min(size, room) for room in by_place.values()) < size * clause.copies:
            return False
    for rivals in (*combinations(wishes, 2), wishes):
        room = sum(shares[id_] for id_ in set[int]().union(*(ids for _, ids in rivals)))
        if room < size * sum(clause.copies for clause, _ in rivals):
            return False
    return True


def outgrows_capacities(placer: Placer, unit: Unit) -> bool:
    """Whether no room that could appear would let the rule keep it whole."""
    limits = {id_: math.inf if store.limit is None else store.limit for id_, store in placer.stores.items()}
    return not placer.could_hold({id_ for id_, limit in limits.items() if limit >= unit.bytes})


def shares_to_shed(placer: Placer, unit: Unit, lacking: Mapping[int, int], free: Mapping[int, int]) -> dict[int, float]:
    """How much of the unit must leave each store that is `lacking` room for so many of its bytes.

    If too few stores have room for all the copies of one file, the last files fit only once finished ones make way.
    """
    open_ = placer.taking - placer.unwell - set(placer.avoid)
    roomy = {id_ for id_ in open_ if free.get(id_, math.inf) >= unit.bytes / max(1, unit.files)}
    spare = sum(free.get(id_, math.inf) for id_ in roomy)
    if placer.could_hold(roomy) or not unit.bytes or spare < sum(lacking.values()):
        return {}
    disks = (placer.stores[id_] for id_ in lacking.keys() & placer.stores.keys())
    return {one.id: min(1, lacking[one.id] / unit.bytes) for one in disks if one.can_delete and not one.tape}


def not_shed(rule: Rule, file: File, holders: Stores) -> Stores:
    """Those at which the file need not make way. That would gain nothing where another rule keeps it."""
    if not (shed := {move.source for move in rule.moves if _is_its_turn(move, file.id)}):
        return holders
    shed -= {lock.store for lock in file.locks if lock.rule != rule.id}
    return tuple(store for store in holders if store not in shed)


def _is_its_turn(move: Move, file: int) -> bool:
    """Each file has its place on a circle, and the move names an arc."""
    if not (move.sheds and move.source) or move.state is MoveState.DONE:
        return False
    start, share = move.sheds
    return ((file + move.source) * GOLDEN % 2**64 / 2**64 - start) % 1 < share
