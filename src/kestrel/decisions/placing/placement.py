"""Chooses the stores for one unit of a rule: a dataset, a file or everything.

Luck belongs to the unit, not to the rule. So rules that ask the same of one dataset choose the same stores and share
their copies, though none can see the others' choice, and a rule gets the stores that its dry run showed.
"""

import math
import random
import sys
from bisect import bisect
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime
from functools import cached_property, partial
from hashlib import blake2b
from itertools import accumulate
from operator import itemgetter

from kestrel.decisions.placing import media, reaching
from kestrel.decisions.placing.hindrances import Hindrance
from kestrel.decisions.quota.budget import Budget, limits_named
from kestrel.model.errors import InsufficientAccountLimit, InsufficientTargetRSEs, KestrelError
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Moves, Reason, Terms, avoided, granted, sources
from kestrel.model.stores import Store

SEARCH_STEPS = 5000
FEW_FILES = 10  # Where so few of a new dataset's files lie says nothing of those to come.
HEADROOM = 0.05  # Of its capacity. A store with less is a poor home for a dataset that may grow.

Stores = tuple[int, ...]
ByMedium = tuple[int, int]  # So many disks, and so many tapes.
Cost = Callable[[int], int | None]
Fit = Callable[[list[Store], Clause, int], bool]


@dataclass(frozen=True, slots=True)
class Unit:
    """Several rules' plans may share one."""

    id: int
    files: int
    bytes: int
    present: Mapping[int, int] = field(default_factory=dict)  # Its bytes that are available at each store.
    current: Collection[int] = ()  # Where the rule has it already.
    paid: Mapping[int, int] = field(default_factory=dict)  # Its bytes that the account pays for already, by store.
    counted: str | None = None  # The catalogue's snapshot in which these totals were read.
    awaited: Collection[int] = ()  # Where other rules have chosen to keep it.
    taken: Collection[int] = ()  # Where other rules have separate copies. Such a store is a last resort.
    partial: Collection[int] = ()  # Where it lacks files, whatever the bytes in `present` say.
    shared: Collection[int] = ()  # Where a rule that asks the same has it. Any other store would cost a copy more.
    contested: Mapping[int, float] = field(default_factory=dict)  # How likely a rival is to keep it at each store.
    barred: Collection[int] = ()  # The stores that it may not have. See `decisions.company`.
    clashed: Collection[int] = ()  # Where some of its files could not stay. It leaves those stores if it can.
    placed: bool = False  # The rule has chosen for it before, if only in part.
    growing: bool = False  # It has only just got its first files.
    pieces: Collection[tuple[int, str | None, int]] = ()  # If it is spread: each cell, its `counted` and its bytes.
    kin: int = 0  # The unit whose luck it shares, if not its own.
    leaving: Collection[int] = ()  # Those of `current` that it had given up, and keeps only until it has the others.
    tapes: int | None = None  # Set by the placer for one search: just so many of its stores must be tapes.

    def cost(self, store: int) -> int | None:
        """None if it is all paid for, and then no limit is asked."""
        if store not in self.paid:
            return self.bytes
        return max(0, self.bytes - self.paid[store]) or None

    def complete_at(self, store: int) -> bool:
        return self.present.get(store, -1) >= self.bytes and store not in self.partial


def weight_of(store: Store, key: str | None) -> float | None:
    """None if the store has no number there, which keeps it out of the rule."""
    try:
        weight = 1.0 if key is None else float(store.attributes[key])
    except (KeyError, ValueError):
        return None
    return weight if 0 <= weight < math.inf else None


class Placer:
    """`free` is the space left at stores that have a capacity, and `now` tells which are in a downtime.

    A store that the `moves` avoid gets a unit that is not complete there only if no other fits that is well and has
    room for it. Clauses with too few stores get heirs, but those in `heirless` only the ones that they have used.
    With `stays`, a unit that has its stores gets those or none.
    """

    def __init__(
        self,
        terms: Terms,
        grid: Grid,
        chance: random.Random,
        now: datetime,
        free: Mapping[int, int] | None = None,
        moves: Moves = (),
        heirless: Collection[str] = (),
        worded_at: datetime | None = None,
        *,
        stays: bool = False,
        all_heirs: bool = False,
    ) -> None:
        self._now, self._moves = now, moves
        self._sources = media.being_left(moves)
        lapsed = tuple(clause for move in moves for clause in move.lapsed)
        self._lapsed = [lapsed[start:] for start in range(len(lapsed))]
        self.terms, self._grid, self._chance, self._free = terms, grid, chance, free or {}
        self.avoid, self.stays, self._heirless, self._worded_at = avoided(moves), stays, heirless, worded_at
        self.filling: Mapping[int, int] = {}  # What the plan in hand sends to each store already.
        self.evictable: Mapping[int, int] = {}  # The bytes that caches could give up, where those were counted.
        self._round, self._looseness = 0, 0.0
        self._cut_off: dict[tuple[int, int], bool] = {}
        self._find_stores(moves, anyway=False)
        # Its clauses may vie for the same stores, or some may lack a weight.
        self._all_heirs = bool(grid.heirs) and (all_heirs or not self.could_hold(self._open))
        if self._all_heirs:
            self._find_stores(moves, anyway=True)
        self._weights = {id_: weight_of(store, terms.weight) or 1e-300 for id_, store in self.stores.items()}
        self._refusing = {id_ for id_, store in self.stores.items() if store.is_full(now)}
        self.unwell = {id_ for id_, store in self.stores.items() if store.is_unwell(now)}
        self._resting = {id_ for id_ in self.unwell if self.stores[id_].in_downtime(now)}
        self._wheels = [
            (list(stores), list(accumulate(map(self._weights.__getitem__, stores)))) for stores in self.eligible
        ]

    def _find_stores(self, moves: Moves, *, anyway: bool) -> None:
        grid, clauses = self._grid, self.terms.clauses
        used = [granted(moves, clause) for clause in clauses]
        for n, clause in enumerate(clauses):
            if used[n] and (named := grid.named_by(clause.expression)):
                used[n] = grid.of_media(used[n], like=named) | used[n] & grid.tapes
        own = [grid.index.matching(clause.expression) for clause in clauses]
        self._reach = [
            grid.stores_for(clause, had, anyway=anyway, worded_at=self._worded_at)
            for clause, had in zip(clauses, used, strict=True)
        ]
        self._withheld = False
        for n, clause in enumerate(clauses):
            if grid.heirs and clause.expression in self._heirless:
                self._withheld |= not self._reach[n] <= own[n] | used[n]
                self._reach[n] &= own[n] | used[n]
        self.eligible = [
            {
                id_: store
                for id_ in sorted(reach | had)
                if (store := grid.stores.get(id_)) and self._fit(store) and clause.place_of(store) is not None
            }
            for clause, reach, had in zip(clauses, self._reach, used, strict=True)
        ]
        self.stores = {id_: store for stores in self.eligible for id_, store in stores.items()}
        self._heirs = set(self.stores).difference(*own)
        self._tapes = grid.tapes.intersection(self.stores)
        # The others only keep what they have: stores of weight 0, heirs that are none any more, and those switched out.
        reached = frozenset[int]().union(*self._reach)
        reached = reached.difference(*(grid.index.switched_out(clause.expression) for clause in clauses))
        self._open = {
            id_ for id_, store in self.stores.items() if id_ in reached and weight_of(store, self.terms.weight)
        }
        self.taking = {id_ for id_ in self._open if self.stores[id_].takes_rules}
        self._closed: set[int] = set()  # It would wait for these, so it takes them only for what no open one can have.
        if self.terms.ignore_availability and not self.could_hold(self.taking):
            self._closed = {id_ for id_ in self._open if self.stores[id_].is_only_closed}
            self.taking |= self._closed

    def place(self, unit: Unit, budget: Budget) -> Stores:
        """Returns the stores, or raises the refusal. Charges nothing.

        Invariant: it has no fewer tapes than `tapes_for` says, and more only where disks would do it harm.
        """
        if (tapes := self.tapes_for(unit)) is None or self._has_only_disks(tapes):
            return self._place_with_heirs(unit, budget)
        if self.stays and (kept := self.keeps(unit)):
            return self._place(replace(unit, tapes=self._count(kept)), budget)
        if returning := self._count(self.stores.keys() & set(unit.current).difference(unit.leaving)) > tapes:
            unit = replace(unit, taken={*unit.taken, *set(unit.present).difference(unit.current, self._sources)})
        found: list[tuple[int, Stores]] = []
        refusals: list[KestrelError] = []
        for count in self.with_heirs()._counts_from(tapes):
            try:
                chosen = self._place_with_heirs(replace(unit, tapes=count), budget)
            except (InsufficientTargetRSEs, InsufficientAccountLimit) as refusal:
                refusals.append(refusal)
                continue
            if not (harm := self.with_heirs()._harm(unit, chosen, returning=returning)):
                return chosen
            found.append((harm, chosen))
        if found:
            return min(found, key=itemgetter(0))[1]
        if unpaid := next((one for one in refusals if isinstance(one, InsufficientAccountLimit)), None):
            raise unpaid
        self._place_with_heirs(unit, budget)  # Its refusal tells more.
        waiting = self._grid.tapes.intersection(unit.present, self._sources.union(unit.current, unit.leaving))
        raise _too_few_tapes(tapes, [self._grid.stores[id_].name for id_ in sorted(waiting - self.stores.keys())])

    def tapes_for(self, unit: Unit) -> int | None:
        """The rule's number. Where it has none, each unit keeps the tapes that it has, and a new one is free."""
        if self.terms.tapes is not None or not (unit.current or unit.placed):
            return self.terms.tapes
        left = (*unit.leaving, *(self._sources.intersection(unit.present) if unit.placed else ()))
        return media.of_choice(self._grid, self.terms.copies, set(unit.current).difference(unit.leaving), left)

    def _count(self, ids: Iterable[int]) -> int:
        return len(self._grid.tapes.intersection(ids))

    def _counts_from(self, tapes: int) -> range:
        return range(tapes, min(self.terms.copies, len(self._tapes)) + 1)

    def _has_only_disks(self, tapes: int) -> bool:
        return not (tapes or (self._grid.tapes and self.with_heirs()._tapes))

    def has_extra_tape(self, chosen: Stores) -> bool:
        return self.terms.tapes is not None and self._count(chosen) > self.terms.tapes

    def _harm(self, unit: Unit, chosen: Stores, *, returning: bool) -> int:
        """How many of the stores it is to leave, or would share. A unit that is well where it is needs a welcome."""

        def harms(id_: int) -> bool:
            if id_ in unit.clashed or self._avoids(unit, self.stores[id_]):
                return True
            return id_ not in unit.current and (id_ in unit.taken or (returning and not self.welcomes(unit, id_)))

        return sum(map(harms, chosen))

    def _place_with_heirs(self, unit: Unit, budget: Budget) -> Stores:
        """If other rules' copies, its number of tapes or a drain leave it too few of its own stores, it gets heirs too.

        So it does rather than wait for an heir that is full or failing, or for such a store of a rule with tapes.
        """
        if self._all_heirs or not self._grid.heirs:
            return self._place(unit, budget)
        try:
            chosen = self._place(unit, budget)
        except (InsufficientTargetRSEs, InsufficientAccountLimit) as refusal:
            drained = self._grid.closed.intersection(unit.present, self._sources.union(unit.current), self.allowed)
            hemmed_in = unit.barred or unit.clashed or unit.tapes is not None
            if not (drained or (hemmed_in and isinstance(refusal, InsufficientTargetRSEs))):
                raise
        else:
            awaited = self._heirs.intersection(chosen) if unit.tapes is None else chosen
            if set(chosen).isdisjoint(unit.clashed) and not any(self._avoids(unit, self.stores[i]) for i in awaited):
                return chosen
        return self.with_heirs()._place(unit, budget)

    def with_heirs(self) -> "Placer":
        """The placer that knows all the stores which the rule may get if others stand in its way."""
        if self._all_heirs or not self._grid.heirs:
            return self
        wider = self._with_all_heirs
        wider.filling, wider.evictable = self.filling, self.evictable
        return wider

    @cached_property
    def _with_all_heirs(self) -> "Placer":
        past = self._moves, self._heirless, self._worded_at
        return Placer(
            self.terms, self._grid, self._chance, self._now, self._free, *past, stays=self.stays, all_heirs=True
        )

    @cached_property
    def allowed(self) -> frozenset[int]:
        """With those that are draining."""
        used = (granted(self._moves, clause) for clause in self.terms.clauses)
        return frozenset[int]().union(*self._reach, *used).intersection(self._grid.stores)

    def keeps_media(self, unit: Unit, ids: Collection[int]) -> bool:
        """For a choice that was made elsewhere: whether it has the tapes, and no heir changes a copy's medium."""
        if self._count(ids) < (self.tapes_for(unit) or 0):
            return False
        return self._heirs.isdisjoint(ids) or self.could_hold(ids, partial(self._media_fit, unit))

    def _media_fit(self, unit: Unit, stores: Sequence[Store], clause: Clause, its: int) -> bool:
        """The last few stores are for the clause.

        Invariant: an heir fills only a seat that its clause has for that medium.
        """
        tapes = [store.id for store in stores if store.tape]
        if unit.tapes is not None and not len(tapes) <= unit.tapes <= self.terms.copies - len(stores) + len(tapes):
            return False
        if not self._heirs:
            return True
        if self._heirs.intersection(tapes).difference(unit.current) and not self._has_had_tape(unit):
            return False
        for tape in False, True:
            new = any(store.tape == tape and store.id not in unit.current for store in stores)
            # A copy that is on tape already may stay there.
            if (new or not tape) and sum(s.tape == tape for s in stores[-its:]) > self._seats[clause][tape]:
                return False
        return True

    def _has_had_tape(self, unit: Unit) -> bool:
        """Or may have one. A rule that has only had disks takes no tape but those that it names."""
        heirs = (granted(self._moves, clause) for clause in self.terms.clauses)
        had = sources(self._moves, Reason.DRAIN).union(unit.current, *heirs)
        return self.tapes_for(unit) != 0 or not self._grid.ever_tapes.isdisjoint(had)

    @cached_property
    def _seats(self) -> dict[Clause, ByMedium]:
        """If all its stores of one medium were removed and left no such heir, the other medium must do."""
        grid, seats = self._grid, {}
        for clause, reach in zip(self.terms.clauses, self._reach, strict=True):
            tapes = grid.of_media(named := grid.named_by(clause.expression), like=grid.tapes)
            seats[clause] = (
                len(named - tapes) if tapes and reach & grid.tapes else clause.copies,
                sum(map(grid.leads_to_tape, named)) if reach - grid.tapes else clause.copies,
            )
        return seats

    def _place(self, unit: Unit, budget: Budget) -> Stores:
        if unit.clashed and not self.stays and (chosen := self._away_from_clashes(unit, budget)):
            return chosen
        if chosen := self._keeps(unit, budget):
            return chosen
        if self.stays and self.keeps(unit):
            raise self._refusal(unit, self._current(unit), budget)
        if chosen := self._from_shortlist(unit, budget):
            return chosen
        ranked = self._all_ranked(unit)
        if unit.taken and (chosen := self._apart_from_others(unit, ranked, budget)):
            return chosen
        if chosen := self._best(unit, ranked, budget, unit.cost):
            return chosen
        if unit.barred and not self._best(unit, ranked, budget, _gratis):
            if self._best(unit, self._all_ranked(replace(unit, barred=())), budget, _gratis):
                raise one_fewer(self._grid, self.stores.keys() & unit.barred)
            ranked = self._all_ranked(replace(unit, barred=()))
        raise self._refusal(unit, ranked, budget)

    def _all_ranked(self, unit: Unit) -> list[list[Store]]:
        return [self._ranked(unit, stores.values()) for stores in self.eligible]

    def _away_from_clashes(self, unit: Unit, budget: Budget) -> Stores | None:
        if not (leaving := set(unit.current).intersection(unit.clashed)):
            return None
        unit = replace(unit, current=set(unit.current) - leaving, taken={*unit.taken, *leaving})
        ranked = self._all_ranked(unit)
        if (chosen := self._apart_from_others(unit, ranked, budget)) or leaving.isdisjoint(self._heirs):
            return chosen
        # At an heir it would be stuck, while a store of its own it may share.
        return self._apart_from_others(replace(unit, taken=self._heirs.intersection(unit.taken)), ranked, budget)

    def _apart_from_others(self, unit: Unit, ranked: list[list[Store]], budget: Budget) -> Stores | None:
        taken = set(unit.taken).difference(unit.current)
        others = [[store for store in stores if store.id not in taken] for stores in ranked]
        chosen = self._best(unit, others, budget, unit.cost)
        return None if any(any(self._drawbacks(unit, id_)[:2]) for id_ in chosen or ()) else chosen

    def draw_again(self, looseness: float) -> None:
        """For another try at a tight fit. Every unit gets new luck, and that share of them goes by luck alone."""
        self._round, self._looseness = self._chance.getrandbits(32), looseness

    def _is_loose(self, unit: Unit) -> bool:
        return bool(self._looseness) and self._luck(unit, 0) < self._looseness

    def _luck(self, unit: Unit, lot: int) -> float:
        """Between 0 and 1. A unit with no id, which stands for an empty container, has no luck of its own."""
        id_ = unit.kin or unit.id or self._chance.getrandbits(62)
        digest = blake2b(b"%d %d %d" % (id_, lot, self._round), digest_size=6)
        return (int.from_bytes(digest.digest()) + 0.5) / 2**48

    def _from_shortlist(self, unit: Unit, budget: Budget) -> Stores | None:
        """Ranks the stores that know the unit and a few drawn at random. The result counts if no other could beat it.

        So placing one of many datasets or files costs no more among 1,000 stores than among 10.
        """
        draws = 2 * self.terms.copies + 2
        special = unit.taken or unit.contested or self._heirs or self._closed
        if len(self.stores) < 2 * draws or special or not all(self.eligible):
            return None
        holders = (id_ for id_ in (*unit.present, *unit.paid) if self._counts(unit, id_))
        known = {*holders, *unit.current, *unit.awaited, *unit.shared}
        spins = [self._luck(unit, -turn) for turn in range(1, draws + 1)]
        ranked = []
        for stores, (ids, weights) in zip(self.eligible, self._wheels, strict=True):
            picks = (ids[bisect(weights, spin * weights[-1], 0, len(ids) - 1)] for spin in spins)
            drawn = dict.fromkeys(id_ for id_ in picks if id_ not in known)
            listed = [stores[id_] for id_ in (*known, *drawn) if id_ in stores]
            ranked.append(self._ranked(unit, listed, in_order=drawn))
        chosen = self._best(unit, ranked, budget, unit.cost) or ()
        spread = len({self.stores[id_].site for id_ in chosen}) == self.terms.copies
        return chosen if spread and not any(any(self._drawbacks(unit, id_)) for id_ in chosen) else None

    def keeps(self, unit: Unit) -> Stores | None:
        """The stores, if the current ones are enough. They may have more tapes than they need."""
        if (tapes := self.tapes_for(unit)) is None or not (tapes or self._count(unit.current)):
            return self._keeps(unit)
        return next(filter(None, (self._keeps(replace(unit, tapes=count)) for count in self._counts_from(tapes))), None)

    def _keeps(self, unit: Unit, budget: Budget | None = None) -> Stores | None:
        """Without a budget, they are taken to be paid for."""
        if len(unit.current) < self.terms.copies:
            return None
        # It may have given up the stores of those that ended first.
        if self._lapsed and (lasting := next(filter(None, (self._lasting(unit, one) for one in self._lapsed)), None)):
            unit = replace(unit, current=lasting)
        current = [[s for s in stores if not self._avoids(unit, s)] for stores in self._current(unit)]
        return self._best(unit, current, budget or Budget("", []), unit.cost if budget else _gratis)

    def _lasting(self, unit: Unit, lapsed: tuple[Clause, ...]) -> list[int]:
        """Those of its stores that the ended clauses did not have. Where either could have had a tape, that stays."""
        grid = self._grid
        ranked = [sorted(stores, key=lambda store: not store.tape) for stores in self._current(unit)]
        for clause in lapsed:
            reach = grid.stores_for(clause, had := granted(self._moves, clause)) | had
            ranked.append([grid.stores[id_] for id_ in sorted(reach.intersection(unit.current, grid.stores))])
        before = Terms((*self.terms.clauses, *lapsed))
        served = _Search(before, ranked, Budget("", []), _gratis, all_sites_differ=False).by_clause()
        return [store for clause, store in served if clause < len(self.terms.clauses)]

    def salvage(self, unit: Unit) -> Stores:
        """For a unit that cannot be placed whole: those of its current stores that still serve some clause.

        No disk takes a tape's seat, so a choice with too few tapes is always short.
        """
        served = self._seated(unit, self.terms.copies - (self.tapes_for(unit) or 0))
        return tuple(store.id for stores in served for store in stores)

    def _seated(self, unit: Unit, most_disks: int) -> list[list[Store]]:
        served: list[list[Store]] = [[] for _ in self.terms.clauses]
        current = self._current(unit)
        for n in self._disks_first():
            for store in sorted(current[n], key=lambda store: not store.tape):
                if (store.tape or most_disks) and self._seat(served, n, store):
                    most_disks -= not store.tape
        return served

    def _disks_first(self) -> list[int]:
        """The clauses' numbers."""
        return sorted(range(len(self._reach)), key=lambda n: bool(self._count(self._reach[n])))

    def allows_disk_for(self, tape: int) -> bool:
        return tape in self._tapes and any(tape in stores and stores.keys() - self._tapes for stores in self.eligible)

    def stopgaps(self, unit: Unit, staying: Collection[int], lacking: int, budget: Budget) -> list[int]:
        """Up to so many disks beside the stores that are `staying`, while a tape is missing. Charges nothing."""
        served = self._seated(replace(unit, current=staying), self.terms.copies)
        ranked, left, found = self._all_ranked(unit), budget.copy(), list[int]()
        for n in self._disks_first():
            for store in ranked[n]:
                size = unit.cost(store.id)
                usable = not (store.tape or store.id in staying) and self.welcomes(unit, store.id)
                affordable = size is None or left.room(store.id) >= size
                if len(found) < lacking and usable and affordable and self._seat(served, n, store):
                    left.charge(store.id, size or 0)
                    found.append(store.id)
        return found

    def _seat(self, served: list[list[Store]], n: int, store: Store) -> bool:
        """Adds the store to those of that clause, if it is a separate place."""
        place_of = self.terms.clauses[n].place_of
        if len(served[n]) >= self.terms.clauses[n].copies or place_of(store) in map(place_of, served[n]):
            return False
        if any(store.id == other.id or store.may_overlap(other) for stores in served for other in stores):
            return False
        served[n].append(store)
        return True

    def _current(self, unit: Unit) -> list[list[Store]]:
        return [self._ranked(unit, [stores[id_] for id_ in unit.current if id_ in stores]) for stores in self.eligible]

    def _avoids(self, unit: Unit, store: Store) -> bool:
        return bool(self.avoid) and self._drawbacks(unit, store.id)[0]

    def _fit(self, store: Store) -> bool:
        return not store.draining and weight_of(store, self.terms.weight) is not None

    def _drawbacks(self, unit: Unit, id_: int) -> tuple[bool, bool, bool, bool]:
        """Whether the store is to be avoided, too full, unwell or nearly full. None matters if the unit is there."""
        if unit.complete_at(id_):
            return False, False, False, False
        store, left = self.stores[id_], self._free.get(id_, math.inf) - unit.bytes + unit.present.get(id_, 0)
        left = -1 if id_ in self._refusing else left - self.filling.get(id_, 0)
        tight = left < HEADROOM * (store.limit or 0) and not store.cache
        return bool(self.avoid) and self._is_no_refuge(unit, id_), left < 0, id_ in self.unwell, tight

    def welcomes(self, unit: Unit, id_: int) -> bool:
        """Whether a unit that need not move would do well at the store."""
        return unit.complete_at(id_) or not self._is_no_refuge(unit, id_)

    def _is_no_refuge(self, unit: Unit, id_: int) -> bool:
        """Invariant: a rule that is leaving a store moves to none that is no better, and leaves none in a downtime."""
        if id_ in (self._resting if id_ in unit.current else self.unwell):
            return id_ not in unit.current
        if id_ in self.avoid or id_ in self._refusing or self.room_for(unit, id_) < unit.bytes:
            return True
        return self._grid.network.has_cuts and id_ not in unit.current and self._is_out_of_reach(unit, id_)

    def _is_out_of_reach(self, unit: Unit, id_: int) -> bool:
        """Whether it needs a source from which no way leads to the store."""
        others = [size for holder, size in unit.present.items() if holder == id_ or not self._is_cut_off(holder, id_)]
        return len(others) < len(unit.present) and sum(others) < unit.bytes

    def _is_cut_off(self, holder: int, id_: int) -> bool:
        if (holder, id_) not in self._cut_off:
            obstacle = reaching.obstacle(self._grid, self._now, id_, [holder], self.terms.source_expression)
            self._cut_off[holder, id_] = obstacle is Hindrance.UNREACHABLE
        return self._cut_off[holder, id_]

    def room_for(self, unit: Unit, id_: int) -> float:
        """How many of its bytes the store could hold. Those that it has may be among what a cache could give up."""
        there = unit.present.get(id_, 0)
        if self.stores[id_].cache:
            there = max(there, self.evictable.get(id_, sys.maxsize))
        return self._free.get(id_, math.inf) + there - self.filling.get(id_, 0)

    def could_hold(self, ids: Collection[int], fit: Fit | None = None) -> bool:
        """Whether these stores would do for all the rule's copies of one unit."""
        if not fit and (tapes := self.terms.tapes):
            if self._count(ids) < tapes:
                return False
            fit = partial(_has_few_disks, self.terms.copies - tapes)
        among = [[store for id_, store in stores.items() if id_ in ids] for stores in self.eligible]
        search = _Search(self.terms, among, Budget("", []), _gratis, all_sites_differ=False, fit=fit or _any_fit)
        return bool(search.result())

    def would_miss(self, store: Store) -> bool:
        """Whether more of the rule's copies have a place with this store than without, be it draining or not."""
        clauses = self.terms.clauses
        without = [[one for one in stores.values() if one.id != store.id] for stores in self.eligible]
        with_it = [
            [*stores, store] if store.id in reach and clause.place_of(store) is not None else stores
            for clause, reach, stores in zip(clauses, self._reach, without, strict=True)
        ]
        met = [0] * len(clauses)

        def one_more(index: int, among: list[list[Store]]) -> bool:
            part = tuple(replace(clause, copies=met[n] + (n == index)) for n, clause in enumerate(clauses))
            search = _Search(Terms(part), among, Budget("", []), _gratis, all_sites_differ=False)
            return met[index] < clauses[index].copies and bool(search.result())

        for index in range(len(clauses)):  # As in any matching, the order does not change how many are met.
            while one_more(index, without):
                met[index] += 1
        return any(one_more(index, with_it) for index in range(len(clauses)))

    def _ranked(self, unit: Unit, stores: Iterable[Store], in_order: Collection[int] = ()) -> list[Store]:
        """Those `in_order` were drawn by weight already, so they keep their order where nothing else parts them."""
        loose = self._is_loose(unit)

        def rank(store: Store) -> tuple[object, ...]:
            id_ = store.id
            shunned, full, unwell, tight = self._drawbacks(unit, id_)
            luck = 0 if id_ in in_order else -math.log(self._luck(unit, id_)) / self._weights[id_]
            if loose:
                return shunned, id_ not in unit.current, self._waits(unit, id_), id_ in self._heirs, full, luck
            counts = self._counts(unit, id_)
            return (
                shunned,
                id_ not in unit.current,
                self._waits(unit, id_),
                id_ in self._heirs,
                id_ not in unit.shared,
                unit.contested.get(id_, 0) >= 1,
                full,
                unwell,
                unit.contested.get(id_, 0),
                -unit.paid.get(id_, 0) if counts else 0,
                -(unit.bytes if id_ in unit.awaited else unit.present.get(id_, -1) if counts else -1),
                id_ not in unit.awaited,
                tight,
                luck,
            )

        return sorted(
            [store for store in stores if store.id in unit.current or self._would_take(unit, store.id)], key=rank
        )

    def _waits(self, unit: Unit, id_: int) -> bool:
        return id_ in self._closed and not unit.complete_at(id_)

    def _would_take(self, unit: Unit, id_: int) -> bool:
        return (id_ in self.taking or (id_ in self._open and unit.complete_at(id_))) and id_ not in unit.barred

    def _counts(self, unit: Unit, id_: int) -> bool:
        """Whether what the store has of the unit comes before the draw. Against weights that takes most of it."""
        if self.terms.weight is None:
            return True
        there = max(unit.present.get(id_, 0), unit.paid.get(id_, 0))
        return 2 * there > unit.bytes and not (unit.growing and unit.files < FEW_FILES)

    def _best(self, unit: Unit, ranked: list[list[Store]], budget: Budget, cost: Cost) -> Stores | None:
        def affordable(store: Store) -> bool:
            return (size := cost(store.id)) is None or budget.room(store.id) >= size

        bound = unit.tapes is not None or self._heirs
        fit = partial(self._media_fit, unit) if bound else _any_fit
        if self.terms.copies == 1:
            return next(
                ((store.id,) for store in ranked[0] if affordable(store) and fit([store], self.terms.clauses[0], 1)),
                None,
            )
        ranked = [list(filter(affordable, stores)) for stores in ranked]
        if unit.tapes is not None:  # Or the search would use up all its steps.
            tapes = self._count(ids := {store.id for stores in ranked for store in stores})
            if not self.terms.copies - (len(ids) - tapes) <= unit.tapes <= tapes:
                return None
        wanted = [[store for store in stores if not self._avoids(unit, store)] for stores in ranked]
        # Different sites are only a preference, which is no reason to move a copy that the rule has.
        sites = [
            store.site for store in {s.id: s for stores in wanted for s in stores if s.id in unit.current}.values()
        ]
        crowded = self._closed or len(set(sites)) < min(len(sites), self.terms.copies)
        spread = not crowded and _Search(self.terms, wanted, budget, cost, all_sites_differ=True, fit=fit).result()
        if spread:
            return spread
        ranked = [self._site_by_site(unit, stores) for stores in ranked]
        return _Search(self.terms, ranked, budget, cost, all_sites_differ=False, fit=fit).result()

    def _site_by_site(self, unit: Unit, stores: list[Store]) -> list[Store]:
        """For when some copies must share a site: each site's best store comes before any site's second."""
        seen: Counter[str] = Counter()
        turns = {}
        for store in stores:
            first = self._avoids(unit, store), store.id not in unit.current, self._waits(unit, store.id)
            turns[store.id] = first, seen[store.site]
            seen[store.site] += 1
        return sorted(stores, key=lambda store: turns[store.id])

    def _refusal(self, unit: Unit, ranked: list[list[Store]], budget: Budget) -> KestrelError:
        # The stores at which the account has some quota tell it more than those at which it has none.
        covered = [[store for store in stores if budget.covering(store.id)] for stores in ranked]
        chosen = self._best(unit, covered, budget, _gratis) or self._best(unit, ranked, budget, _gratis) or ()

        def refusal_at(ids: Stores) -> KestrelError | None:
            return budget.refusal_of(
                [(self._grid.stores[id_], size) for id_ in ids if (size := unit.cost(id_)) is not None]
            )

        def limits_passed(store: Store) -> int:
            size = unit.cost(store.id)
            return 0 if size is None else sum(limit.left < size for limit in budget.covering(store.id))

        if refusal := refusal_at(chosen):
            if limits_named(refusal) > 1:  # Other stores may need fewer limits raised.
                easiest = [sorted(stores, key=limits_passed) for stores in covered]
                fit = partial(self._media_fit, unit)
                other = _Search(self.terms, easiest, budget, _gratis, all_sites_differ=False, fit=fit).result()
                return min(refusal, refusal_at(other or ()) or refusal, key=limits_named)
            return refusal
        for clause, stores in zip(self.terms.clauses, ranked, strict=True):
            places, noun = set(map(clause.place_of, stores)), clause.apart_by if clause.distinct_sites else "store"
            if len(places) < clause.copies:
                weighted = f" with the attribute {self.terms.weight} above 0" if self.terms.weight else ""
                why = "".join(_why_closed(self._grid, id_) for id_ in sorted(self._grid.named_by(clause.expression)))
                if self._withheld and self.terms.locked:
                    why += " The rule is locked, so no drain moves it."
                return InsufficientTargetRSEs(
                    f"The rule asks for {clause.copies} of {clause.expression!r}, which has "
                    f"{len(places)} writable {noun}{'' if len(places) == 1 else 's'}{weighted}.{why}"
                )
        closed = sorted(self._grid.closed & self._grid.named_by(self.terms.expression))
        why = "".join(_why_closed(self._grid, id_) for id_ in closed)
        doubts = ((one, id_) for one in self.stores.values() for id_ in one.unsearched if id_ in self.stores)
        if doubt := next(doubts, None):
            why += (
                f" {doubt[0].name} is new, and counts as one place with {self.stores[doubt[1]].name} until both have "
                "been searched. Try again later, or have their sites named. See: kestrel status"
            )
        return InsufficientTargetRSEs(f"There are too few stores for {self.terms.copies} separate copies.{why}")


def one_fewer(grid: Grid, stores: Iterable[int]) -> InsufficientTargetRSEs:
    names = " and ".join(sorted(grid.stores[id_].name for id_ in stores))
    return InsufficientTargetRSEs(
        f"Other rules already keep a copy at {names}, so moving this one there would leave one fewer. "
        "Drain to more stores with --move-rules, or move or remove the rule if that is what you want."
    )


def _too_few_tapes(tapes: int, left: Sequence[str]) -> InsufficientTargetRSEs:
    waiting = f" It has yet to leave the tape {' and '.join(left)}." if left else ""
    return InsufficientTargetRSEs(
        f"The rule keeps {tapes} on tape, and no other tape can take a copy.{waiting} Let a tape match the rule, "
        "drain to one with --move-rules, or move the rule if another medium will do."
    )


def _why_closed(grid: Grid, id_: int) -> str:
    if not (store := grid.stores.get(id_)):
        return f" {grid.former[id_].name} has been removed."
    if store.draining and store.heirs and not grid.of_media(grid.named_by(store.heirs) - {id_}, like=[id_]):
        return f" {store.name} is draining, and none of its heirs is a {'tape' if store.tape else 'disk'}."
    if store.draining:
        return f" {store.name} is draining."
    if store.redirects_plain:
        return f" {store.name} redirects to plain http."
    return f" {store.name} has failed `kestrel store test`." if store.failed_test else ""


def _has_few_disks(most: int, stores: list[Store], *_: object) -> bool:
    return sum(not store.tape for store in stores) <= most


def _any_fit(*_: object) -> bool:
    return True


def _gratis(_store: int) -> None:
    return None


class _Search:
    """Backtracks over the ranked stores, since clauses compete for stores and stores share limits."""

    def __init__(
        self,
        terms: Terms,
        ranked: list[list[Store]],
        budget: Budget,
        cost: Cost,
        *,
        all_sites_differ: bool,
        fit: Fit = _any_fit,
    ) -> None:
        self._fit = fit  # Whether these stores may be part of a result.
        self._order = sorted(range(len(ranked)), key=lambda n: len(ranked[n]) - terms.clauses[n].copies)
        self._clauses = [(terms.clauses[n], ranked[n]) for n in self._order]
        self._budget, self._cost, self._all_sites_differ = budget, cost, all_sites_differ
        self._chosen: list[Store] = []
        self._steps = SEARCH_STEPS
        self._copies = terms.copies

    def result(self) -> Stores | None:
        if self._all_sites_differ and len({s.site for _, stores in self._clauses for s in stores}) < self._copies:
            return None
        return tuple(store.id for store in self._chosen) if self._extend(0, 0, 0) else None

    def by_clause(self) -> list[tuple[int, int]]:
        """Each store of the result, after the number of the clause that it serves."""
        numbers = (n for n, (clause, _) in zip(self._order, self._clauses, strict=True) for _ in range(clause.copies))
        return list(zip(numbers, self.result() or (), strict=False))

    def _extend(self, index: int, taken: int, start: int) -> bool:
        if index == len(self._clauses):
            return True
        clause, stores = self._clauses[index]
        if taken == clause.copies:
            return self._extend(index + 1, 0, 0)
        places = set(map(clause.place_of, self._chosen[len(self._chosen) - taken :]))
        sites = {store.site for store in self._chosen if self._all_sites_differ}
        ids, showing = {store.id for store in self._chosen}, [store for store in self._chosen if store.entangled]
        for position in range(start, len(stores) - (clause.copies - taken) + 1):
            store, size = stores[position], self._cost(stores[position].id)
            if store.id in ids or store.site in sites or clause.place_of(store) in places:
                continue
            if any(map(store.may_overlap, self._chosen if store.entangled else showing)):
                continue
            if size is not None and self._budget.room(store.id) < size:
                continue
            if not self._fit([*self._chosen, store], clause, taken + 1):
                continue
            if not self._steps:
                return False
            self._steps -= 1
            self._chosen.append(store)
            self._budget.charge(store.id, size or 0)
            found = self._extend(index, taken + 1, position + 1)
            self._budget.charge(store.id, -(size or 0))
            if found:
                return True
            self._chosen.pop()
        return False
