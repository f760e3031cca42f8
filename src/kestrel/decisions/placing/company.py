"""Which rules may share a copy once some of them are moved, though their owners changed nothing.

Invariants:
- A drain or a rebalance sends no rule to where another keeps a copy that was separate from the one which it leaves.
  For a rule that cannot be met where it is, since that store is full, fails or has changed, this is a preference.
- A rule takes a copy at a store that its owner did not name, an heir, only if every other rule there could have
  shared the copy for which the heir stands, or was stated knowing of the heir.

The evaluator asks under each file's hold, and that decides. The planner asks beforehand, of what it can see.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from datetime import datetime
from functools import lru_cache, partial
from typing import NamedTuple, TypeVar
from weakref import WeakKeyDictionary, proxy

from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Moves, MoveState, Reason, Rule, Terms, divided, granted, sources

Ids = frozenset[int]
T = TypeVar("T")


def _per_grid(function: Callable[..., T]) -> Callable[..., T]:
    """Remembers its answers for as long as their grid is in use."""
    known: WeakKeyDictionary[Grid, Callable[..., T]] = WeakKeyDictionary()

    def remembering(grid: Grid, *arguments: Hashable) -> T:
        if grid not in known:
            known[grid] = lru_cache(10_000)(partial(function, proxy(grid)))
        return known[grid](*arguments)

    return remembering


class Words(NamedTuple):
    """What a rule's owner asked for, as far as it bears on sharing. Rules that agree in it are judged once."""

    clauses: tuple[tuple[Clause, Ids], ...]  # Each with the heirs that it has used.
    own: Ids  # The stores that they name, removed ones too.
    inherited: Ids
    stands_for: Ids  # Those of its own for which its heirs stand.
    knows: datetime | None  # The heirs that had been named by then. None for a subscription's rule, which nobody saw.


class Party(NamedTuple):
    words: Words
    moves: Moves
    sure: Ids  # Where it has or had every one of its files.


class Seat(NamedTuple):
    rule: int  # Its id. Of two that clash at a store which neither names, the lower keeps it.
    party: Party | None  # None for a rule that an erasure has ended. Its id is made up, and negative.
    stores: Ids
    had: Ids = frozenset()  # Those that it is leaving, or had before an erasure.
    chosen_at: datetime | None = None  # Where that tells more than the age of any copy.


class Hindrance(NamedTuple):
    barred: Ids = frozenset()  # The stores that it must keep off, or leave.
    taken: Ids = frozenset()  # Its own stores, of which it gets one only if no other fits.
    followed: Ids = frozenset()  # Where those have gone that shared the copy which it is leaving.
    shunned: Ids = frozenset()  # Those that it may share only since one rule knew of the heir. New data goes elsewhere.


def party(grid: Grid, terms: Terms, moves: Moves, worded_at: datetime | None, *, as_one: bool) -> Party:
    """With `as_one`, the rule has the same stores for all its files."""
    clauses = tuple((_plainest(grid, clause), granted(moves, clause)) for clause in terms.clauses)
    left = frozenset(move.source for move in moves if move.reason is Reason.DRAIN and move.source)
    words, sure = _words(grid, clauses, left if terms.copies == 1 else Ids(), grid.last_bequest(worded_at))
    return Party(words, moves, sure | left if as_one else sure)


def _plainest(grid: Grid, clause: Clause) -> Clause:
    """The first that was met of those which mean the same."""
    meaning = _named_and_excluded(grid, clause.expression), clause.copies, clause.distinct_sites, clause.apart_by
    return _met(grid).setdefault(meaning, clause)


@_per_grid
def _named_and_excluded(grid: Grid, expression: str) -> tuple[Ids, Ids]:
    return grid.named_by(expression), grid.index.excluded(expression)


@_per_grid
def _met(grid: Grid) -> dict[Hashable, Clause]:
    return {}


def party_of(rule: Rule, grid: Grid) -> Party:
    """A subscription's rule has its own date only if no store had heirs when it was made, as before version 0.4."""
    worded_at = None if rule.subscription and rule.worded_at != rule.created_at else rule.worded_at
    return party(grid, rule.terms, rule.moves, worded_at, as_one=rule.stores is not None and not divided(rule.moves))


@_per_grid
def _words(grid: Grid, clauses: tuple[tuple[Clause, Ids], ...], left: Ids, knows: datetime | None) -> tuple[Words, Ids]:
    named = [grid.named_by(clause.expression) for clause, _ in clauses]
    own = Ids().union(*named)
    reach = Ids().union(*(had | grid.stores_for(clause, had, anyway=True) for clause, had in clauses))
    sure = (stores for (clause, _), stores in zip(clauses, named, strict=True) if len(stores) <= clause.copies)
    return Words(clauses, own, reach - own, own & left or own & grid.closed or own, knows), Ids().union(*sure)


@_per_grid
def _stands_apart(grid: Grid, heir: Words, other: Words, even_if_known: bool) -> bool:
    """Whether the other rule could not have shared the copy for which an heir of the first one stands."""
    common = heir.stands_for & other.own
    fewer = min(sum(clause.copies for clause, _ in words.clauses) for words in (heir, other))
    if common == heir.stands_for or len(common) >= fewer:
        return False
    return even_if_known or not (_knew(grid, other, heir) or _knew(grid, heir, other))


def _clash(grid: Grid, store: int, one: Words, other: Words, *, even_if_known: bool = False) -> bool:
    pairs = (one, other), (other, one)
    return any(store in heir.inherited and _stands_apart(grid, heir, rest, even_if_known) for heir, rest in pairs)


def _knew(grid: Grid, later: Words, earlier: Words) -> bool:
    """Whether its owner named a store that was an heir for the other rule by then."""
    if later.knows is None:
        return False
    reach = Ids().union(*(grid.stores_for(clause, had, as_of=later.knows) for clause, had in earlier.clauses))
    return not later.own.isdisjoint(reach - earlier.own)


def origin(
    grid: Grid, of: Party, had: Iterable[int], clashed: Collection[int], holders: Iterable[int] = (), *, short: bool
) -> Ids:
    """Those of the stores that it `had` which it is made to leave. A `short` one may have lost all trace of them.

    The `holders` are those that have a copy.
    """
    own, inherited = of.words.own, of.words.inherited
    avoided = sources(of.moves, Reason.FULL, Reason.DRIFT)
    avoided = avoided if inherited else avoided.intersection(holders)
    found = frozenset(
        store
        for store in had
        if store in clashed
        or store in avoided
        or store not in grid.stores
        or (store in grid.closed and (store in own or store in inherited))
    )
    # A file may have reached the rule's first choice in a drain. That copy still stands for the drained one.
    second_choice = found.isdisjoint(grid.closed) and not found.isdisjoint(clashed)
    if not second_choice and (found or not short):
        return found
    under_way = (move for move in of.moves if move.reason is Reason.DRAIN and move.state is not MoveState.DONE)
    return found | grid.closed.intersection(move.source for move in under_way)


class Company:
    """Where the rules on one file or dataset keep it. `made` says when the copies that exist were made, if known."""

    def __init__(self, grid: Grid, seats: Iterable[Seat] = (), made: Mapping[int, datetime | None] = {}) -> None:
        self._grid, self.made = grid, made
        self.seats: dict[int, Seat] = {}
        self.being_vacated = Ids()  # See `making_way`.
        self._at: dict[int, dict[Words, set[int]]] = defaultdict(lambda: defaultdict(set))
        self._separate: dict[Ids, Counter[int]] = {}  # By origin, so that many rules which leave one store cost little.
        self._all = Counter[int]()
        for seat in seats:
            self.seat(seat)

    def seat(self, seat: Seat) -> None:
        self.unseat(seat.rule)
        self.seats[seat.rule] = seat
        self._count(seat, 1)
        if seat.party:
            for store in seat.stores:
                self._at[store][seat.party.words].add(seat.rule)

    def unseat(self, rule: int) -> None:
        if seat := self.seats.pop(rule, None):
            self._count(seat, -1)
            if seat.party:
                for store in seat.stores:
                    self._at[store][seat.party.words].discard(rule)

    def _count(self, seat: Seat, step: int) -> None:
        for store in seat.stores:
            self._all[store] += step
        for left, counts in self._separate.items():
            counts.update(dict.fromkeys(self._apart_from(seat, left), step))

    def hindrance(self, rule: int, of: Party, current: Collection[int], left: Ids) -> Hindrance:
        """For a rule that has the `current` stores, and is made to leave those in `left`."""
        inherited = of.words.inherited
        separate = self._separate_from(left).difference(current) if left else set[int]()
        barred = separate if left & self._grid.closed else separate & inherited
        if left & self._grid.closed or (left and any(move.reason is Reason.DRAIN for move in of.moves)):
            barred |= self.being_vacated.difference(current)
        barred |= self._older_than_rebalance(rule, of, current)
        taken = separate - barred - sources(of.moves, Reason.REBALANCE)  # A rebalance can go back.
        shunned = set()
        for store, groups in self._at.items():
            for words, rules in groups.items():
                if not (rules and _clash(self._grid, store, of.words, words, even_if_known=True)):
                    continue
                if not _clash(self._grid, store, of.words, words):
                    shunned.add(store)
                elif store not in inherited:
                    taken.update({store}.difference(current))  # The other would have to leave.
                elif store not in current or store not in words.inherited or min(rules) < rule:
                    barred.add(store)
        followed = (+self._all).keys() - barred - taken if left else ()
        return Hindrance(
            frozenset(barred), frozenset(taken), frozenset(followed), frozenset(shunned).difference(followed)
        )

    def _older_than_rebalance(self, rule: int, of: Party, current: Collection[int]) -> set[int]:
        """Where other rules had copies already when it was sent away from one of the `current` stores."""
        under_way = (move for move in of.moves if move.reason is Reason.REBALANCE and move.source in current)
        if not (began := max((move.since for move in under_way if move.since), default=None)):
            return set()
        theirs = {store for id_, seat in self.seats.items() if id_ != rule for store in seat.stores}
        return {
            store for store in (theirs & self.made.keys()).difference(current) if (self.made[store] or began) <= began
        }

    def _separate_from(self, left: Ids) -> set[int]:
        if left not in self._separate:
            self._separate[left] = Counter(s for seat in self.seats.values() for s in self._apart_from(seat, left))
        return set(+self._separate[left])

    def _apart_from(self, seat: Seat, left: Ids) -> Iterable[int]:
        """Its stores, unless it shared a copy at one of those."""
        if not (left.isdisjoint(seat.stores) and left.isdisjoint(seat.had)):
            return ()
        if not seat.party or self._had_gone(seat.party, seat.stores, left):
            return seat.stores
        if not left.isdisjoint(seat.party.sure):
            return ()
        return [store for store in seat.stores if not self._went_ahead(seat.party, left, store, seat.chosen_at)]

    def _had_gone(self, other: Party, stores: Ids, left: Ids) -> bool:
        """Whether an earlier drain had brought it to its `stores` by the time that the drains of those `left` began."""
        drains = [move for move in other.moves if move.reason is Reason.DRAIN]
        if not (drains and left <= self._grid.drained_since.keys()):
            return False
        began = min(self._grid.drained_since[store] for store in left)

        def earlier(moments: Iterable[datetime | None]) -> bool:
            return all(moment and moment < began for moment in moments)

        if earlier(move.until for move in drains):
            return True
        return earlier(move.since for move in drains) and earlier(map(self.made.get, stores))

    def _went_ahead(self, other: Party, left: Ids, store: int, chosen_at: datetime | None) -> bool:
        """Whether its copy at the store only takes the place of one in `left`, being newer than its move from there.

        Of a rule that left two stores at once, nobody can tell for which of them a new copy stands.
        """
        drains = [move for move in other.moves if move.reason is Reason.DRAIN]
        if left & self._grid.closed:
            moves = drains if all(move.source in left for move in drains) else []
        else:  # Both may have gone on from an heir, or from a full store.
            full = [one for one in other.moves if one.reason in (Reason.FULL, Reason.DRIFT) and one.source in left]
            moves = full or [move for move in drains if any(not left.isdisjoint(to) for to in move.to.values())]
        if not (chosen_at or store in self.made):
            return bool(moves)
        made = chosen_at or self.made[store]
        return any(made and move.since and made >= move.since for move in moves)


def odds(grid: Grid, of: Party, undecided: Iterable[tuple[Party, Collection[int], int]]) -> dict[int, float]:
    """How likely each store is to be needed by a rule that has yet to choose, and that may not share it with this one.

    Each comes with the stores that are open to it, and its copies.
    """
    found: dict[int, float] = defaultdict(float)
    for other, stores, copies in undecided:
        for store in stores:
            if _clash(grid, store, of.words, other.words, even_if_known=True):
                found[store] += copies / len(stores)
    return found
