"""Keeps the record of a rule's moves."""

from collections.abc import Collection, Iterable, Mapping
from datetime import datetime

from msgspec.structs import replace

from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Move, Moves, MoveState, Reason, Rule, Terms, granted

PASSING = Reason.UNDO, Reason.REBALANCE, Reason.DRIFT, Reason.LAPSE  # Nothing of these matters once the rule is met.


def drained(
    moves: Moves, terms: Terms, grid: Grid, left: Collection[int], used: Collection[int], now: datetime
) -> Moves:
    """The record once the rule has `left` some stores and `used` others. Only closed stores and heirs leave a trace.

    A new drain's move takes over from those that are done, so the record does not grow with the rule's age.
    """
    if not grid.closed:
        return moves
    own = [move for move in moves if move.reason is Reason.DRAIN]
    to: dict[str, tuple[int, ...]] = {}
    for clause in terms.clauses:
        had = granted(moves, clause)
        heirs = grid.stores_for(clause, had, anyway=True) - grid.index.matching(clause.expression)
        if stores := had | heirs.intersection(used):
            to[clause.words] = tuple(sorted(stores))
    named = grid.named_by(terms.expression).union(*to.values()) & grid.closed
    again = [move for move in own if move.source in named.intersection(left) and _of_earlier_drain(move, grid)]
    # One that was moved back begins anew. Another had files at both, and its old time tells them apart.
    own = [move for move in own if move not in again]
    own += [replace(move, state=MoveState.MOVING, until=None) for move in again if move.to]
    new = named.intersection(left).difference(move.source for move in own)
    if to and not (own or new):  # It was stated when its stores were closed already.
        new = frozenset(sorted(named)[:1])
    if new:
        own = [move for move in own if move.state is not MoveState.DONE]
        own += [Move(Reason.DRAIN, source, since=now) for source in sorted(new)]
    after = (*(move for move in moves if move.reason is not Reason.DRAIN), *(replace(move, to=to) for move in own))
    return after if new or again or any(move.to != to for move in own) else moves


def _of_earlier_drain(move: Move, grid: Grid) -> bool:
    """Whether it was over, or taken back, when the present drain of its store began."""
    began, over = grid.drained_since.get(move.source or 0), move.until if move.to else move.since
    return bool(began and over and over < began)


def resumed(moves: Moves, terms: Terms, grid: Grid) -> Moves:
    """For a rule that is placed again. If it is still on its way to stores that are heirs no longer, it turns back."""

    def anew(move: Move) -> Move:
        if move.state is MoveState.DONE:
            return move
        if move.reason is not Reason.DRAIN or move.source not in grid.heirs:  # What has moved stays where it is.
            return replace(move, state=MoveState.MOVING)
        to = {}
        for clause in terms.clauses:
            had = granted(moves, clause)
            if stores := had & (grid.stores_for(clause, had, anyway=True) | grid.closed):
                to[clause.words] = tuple(sorted(stores))
        return replace(move, to=to, state=MoveState.MOVING)

    return tuple(map(anew, moves))


def narrowed(old: Terms, new: Terms) -> dict[Clause, Clause]:
    """The new clauses that only take some stores out of an old one, each with that."""
    return {
        after: before
        for before, after in zip(old.clauses, new.clauses, strict=False)
        if after.expression.startswith(f"{before.expression}\\(") and after.expression.endswith(")")
    }


def reworded(moves: Moves, old: Terms, new: Terms, grid: Grid) -> Moves:
    """For new terms. The drains that moved a rule are nothing to one with other words, unless those are narrower."""
    for after, before in (narrower := narrowed(old, new)).items():
        if to := tuple(sorted(granted(moves, before) - grid.index.excluded(after.expression))):
            moves = tuple(replace(move, to=move.to | {after.words: to}) if move.to else move for move in moves)
        moves = homeward(moves, {before.words} - {clause.words for clause in new.clauses})
    if new.grouping is not old.grouping:
        moves = without(moves, Reason.DIVIDED)
    if new.clauses != old.clauses:
        moves = without(moves, Reason.REBALANCE, Reason.LAPSE)
    if not {clause.expression for clause in old.clauses} <= {clause.expression for clause in new.clauses}:
        moves = without(moves, Reason.DRIFT)
    kept = narrower or {clause.words for clause in old.clauses} & {clause.words for clause in new.clauses}
    return tuple(move for move in moves if move.reason is not Reason.FULL and (kept or move.reason is not Reason.DRAIN))


def astray(rule: Rule, grid: Grid) -> set[str]:
    """The words of its clauses that stay at heirs, though they name stores enough again, as after a cancelled drain."""
    return {
        clause.words
        for clause in rule.terms.clauses
        if (used := granted(rule.moves, clause) - grid.index.matching(clause.expression))
        and (rule.stores is None or not used.isdisjoint(rule.stores))
        and len(grid.index.matching(clause.expression) - grid.closed) >= clause.copies
    }


def homeward(moves: Moves, words: Collection[str]) -> Moves:
    """Without the heirs that these clauses have used."""
    return tuple(replace(move, to={one: to for one, to in move.to.items() if one not in words}) for move in moves)


def avoiding(moves: Moves, stores: Iterable[int], now: datetime) -> Moves:
    """With these as the only stores that are left for being full or failing."""
    known = {move.source: move for move in moves if move.reason is Reason.FULL}
    full = (known.get(store) or Move(Reason.FULL, store, since=now) for store in sorted(stores))
    return (*without(moves, Reason.FULL), *full)


def dividing(moves: Moves, stores: Iterable[int]) -> Moves:
    """With these as the only chosen stores whose files may go elsewhere."""
    own = (Move(Reason.DIVIDED, store, state=MoveState.DONE) for store in sorted(stores))
    return (*own, *without(moves, Reason.DIVIDED))


def shedding(moves: Moves, shares: Mapping[int, float]) -> Moves:
    """So much of what the rule has at these full stores leaves them. Each time it is the turn of other files."""

    def anew(move: Move) -> Move:
        if not (share := shares.get(move.source or 0)):
            return replace(move, sheds=None)
        return replace(move, sheds=(sum(move.sheds or ()) % 1, share), state=MoveState.MOVING)

    return tuple(anew(move) if move.reason is Reason.FULL else move for move in moves)


def begun(moves: Moves, reason: Reason, store: int, now: datetime) -> Moves:
    others = (move for move in moves if (move.reason, move.source) != (reason, store))
    return (*others, Move(reason, store, since=now))


def without(moves: Moves, *reasons: Reason) -> Moves:
    return tuple(move for move in moves if move.reason not in reasons)


def due(moves: Moves) -> Moves:
    """For a rule that has moved, and that is to be placed again."""
    reasons = {Reason.DRAIN} if any(move.reason is Reason.DRAIN for move in moves) else {Reason.FULL, *PASSING}
    return tuple(replace(move, state=MoveState.DUE) if move.reason in reasons else move for move in moves)


def ended(moves: Moves, reasons: Collection[Reason], now: datetime | None = None) -> Moves:
    def done(move: Move) -> Move:
        dated = move.reason is Reason.DRAIN and move.state is not MoveState.DONE
        return replace(move, state=MoveState.DONE, until=move.until or (now if dated else None))

    return tuple(
        done(move) if move.reason in reasons else move
        for move in moves
        if not (move.reason in PASSING and move.reason in reasons)
    )
