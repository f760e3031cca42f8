"""Which rules wait for approval, and who gives it. The stores' attributes are those that Rucio's users know."""

from collections.abc import Mapping
from weakref import WeakKeyDictionary

from kestrel.model.errors import AccessDenied, KestrelError
from kestrel.model.grid import Grid
from kestrel.model.rules import RuleRequest, Terms

MARK, APPROVERS = "requires_approval", "rule_approvers"
_MARKED: WeakKeyDictionary[Grid, frozenset[int]] = WeakKeyDictionary()


def _marked_for(grid: Grid, terms: Terms) -> frozenset[int]:
    """All that the rule may use, since later datasets and moves go to any of them."""
    if (marked := _MARKED.get(grid)) is None:
        on = (id_ for id_, store in grid.stores.items() if is_marked(store.attributes))
        marked = _MARKED[grid] = frozenset(on)
    try:
        return marked and marked.intersection(grid.index.matching(terms.expression))
    except KestrelError:  # Such a rule is refused when it is judged.
        return frozenset()


def _most_at_marked(grid: Grid, terms: Terms) -> int:
    each = sum(min(clause.copies, len(_marked_for(grid, Terms((clause,))))) for clause in terms.clauses)
    return min(each, len(_marked_for(grid, terms)))


def is_marked(attributes: Mapping[str, str]) -> bool:
    return attributes.get(MARK, "").lower() in ("true", "1")


def named_in(attributes: Mapping[str, str]) -> set[str]:
    return set(attributes.get(APPROVERS, "").replace(",", " ").split())


def approvers(grid: Grid, terms: Terms) -> list[str]:
    """The accounts that each of its marked stores names, or each of its stores if none is marked."""
    ids = _marked_for(grid, terms) or grid.stores.keys() & grid.index.matching(terms.expression)
    return sorted(set.intersection(*[named_in(grid.stores[id_].attributes) for id_ in ids])) if ids else []


def in_words(names: list[str]) -> str:
    return " or ".join(filter(None, [", ".join(names), "an administrator"]))


def must_wait(grid: Grid, request: RuleRequest) -> bool:
    if request.ask_approval or request.asker is None:
        return request.ask_approval
    return bool(_marked_for(grid, request.terms)) and request.asker not in approvers(grid, request.terms)


def check_change(grid: Grid, old: Terms, new: Terms, asker: str | None) -> None:
    """A change must not get what a new rule would have to wait for."""
    if asker is None or new.clauses == old.clauses or not (marked := _marked_for(grid, new)):
        return
    more = new.copies > old.copies or _most_at_marked(grid, new) > _most_at_marked(grid, old)
    gained = marked if more else marked - _marked_for(grid, old)
    if unapproved := sorted(
        grid.stores[id_].name for id_ in gained if asker not in named_in(grid.stores[id_].attributes)
    ):
        raise AccessDenied(f"Rules at {unapproved[0]} need approval. State a new rule there, which will wait for it.")


def check_at_once(grid: Grid, terms: Terms, asker: str | None) -> None:
    """For a carousel, whose rules cannot wait."""
    if asker is not None and _marked_for(grid, terms) and asker not in (names := approvers(grid, terms)):
        raise AccessDenied(f"Rules at {terms.expression} need approval, so only {in_words(names)} may start this.")
