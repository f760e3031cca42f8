"""How many of a rule's copies are on tape. See journal/number-of-tapes.md."""

from collections import Counter
from collections.abc import Collection, Iterable

from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Moves, MoveState, Terms


def of_choice(grid: Grid, copies: int, chosen: Collection[int], left: Iterable[int] = ()) -> int:
    """The tapes among the chosen stores. Each store that is missing counts too, while a tape was `left` for it."""
    waiting = len(grid.ever_tapes.intersection(left).difference(chosen))
    return min(copies, len(grid.ever_tapes.intersection(chosen)) + min(waiting, max(0, copies - len(chosen))))


def being_left(moves: Moves) -> frozenset[int]:
    return frozenset(move.source for move in moves if move.source and move.state is not MoveState.DONE)


def _named(grid: Grid, expression: str) -> tuple[int, int]:
    """So many disks, and so many tapes. A removed store counts for its heirs."""
    named = [id_ for id_ in grid.named_by(expression) if id_ in grid.stores or id_ in grid.heirs]
    tapes = sum(map(grid.leads_to_tape, named))
    return len(named) - tapes, tapes


def _bounds(grid: Grid, expression: str, copies: int) -> tuple[int, int]:
    """The fewest and the most tapes that these words stand for."""
    disks, tapes = _named(grid, expression)
    most = min(copies, tapes) if disks or not tapes else copies
    return min(most, max(0, copies - disks)), most


def fewest(grid: Grid, clauses: Iterable[Clause]) -> int:
    return sum(_bounds(grid, clause.expression, clause.copies)[0] for clause in clauses)


def most(grid: Grid, terms: Terms) -> int:
    each = sum(_bounds(grid, clause.expression, clause.copies)[1] for clause in terms.clauses)
    return min(each, _bounds(grid, terms.expression, terms.copies)[1])


def _copies_by_words(terms: Terms) -> Counter[str]:
    return sum((Counter({clause.words: clause.copies}) for clause in terms.clauses), Counter[str]())


def given_up(old: Terms, new: Terms) -> Counter[str]:
    """The copies that the new terms no longer ask for, by the words of their clauses."""
    return _copies_by_words(old) - _copies_by_words(new)


def replaces_words(old: Terms, new: Terms) -> bool:
    """Whether its owner has put some stores in the place of others, and so may mean another medium."""
    before, after = _copies_by_words(old).keys(), _copies_by_words(new).keys()
    return not (before <= after or after <= before)


def carried_over(grid: Grid, tapes: int, old: Terms, new: Terms) -> int:
    """The number for new terms. It falls only by the copies that are given up and cannot have been on disk."""
    if replaces_words(old, new):
        return min(tapes, most(grid, new))
    unnamed = max(0, tapes - most(grid, old))  # They wait at tapes that have stopped matching.
    gone = sum(_bounds(grid, words, copies)[0] for words, copies in given_up(old, new).items())
    return max(0, min(tapes - gone, most(grid, new) + unnamed, new.copies))


def for_added(grid: Grid, old: Terms, new: Terms) -> int:
    """Of the copies that the new terms add, those that cannot be on disk."""
    return sum(_bounds(grid, words, copies)[0] for words, copies in given_up(new, old).items())


def least(grid: Grid, old: Terms, new: Terms) -> int | None:
    """How far the new terms' number may fall if no stores can meet it. None if it may not."""
    if replaces_words(old, new):
        return 0
    if old.tapes is None or not for_added(grid, old, new):
        return None
    return carried_over(grid, old.tapes, old, new)  # A tape that it has may serve the added copy.


def beside_added(grid: Grid, tapes: int, old: Terms, new: Terms, choices: Iterable[Collection[int]]) -> int:
    """The number with which copies that are added on tape take no tape from a clause that stays."""
    if not (added := for_added(grid, old, new)):
        return 0
    gone = given_up(old, new)
    named = grid.tapes & frozenset[int]().union(*map(grid.named_by, gone))
    by_words = tapes - sum(_bounds(grid, words, copies)[1] for words, copies in gone.items())
    by_stores = min((len(grid.tapes.intersection(stores) - named) for stores in choices), default=0)
    kept = sum(_bounds(grid, *one)[1] for one in (_copies_by_words(old) & _copies_by_words(new)).items())
    return min(min(tapes, kept, max(by_words, by_stores)) + added, most(grid, new))
