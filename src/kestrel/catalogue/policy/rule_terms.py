"""What any rule's terms must satisfy."""

from datetime import timedelta

from kestrel.decisions.placing.placement import weight_of
from kestrel.model.errors import (
    InvalidObject,
)
from kestrel.model.files import DidKind
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import Terms
from kestrel.model.units import lifetime_of

MOST_COPIES = 200
LONGEST_TEXT = 4000


def check_terms(terms: Terms, grid: Grid, earlier: Terms | None = None) -> None:
    """Expressions that were accepted in `earlier` are not checked again, since their stores may have gone."""
    if not terms.clauses or any(clause.copies < 1 for clause in terms.clauses) or terms.copies > MOST_COPIES:
        raise InvalidObject(f"A rule asks for 1 to {MOST_COPIES} copies, not {terms.copies}.")
    if not 1 <= terms.priority <= 5:
        raise InvalidObject(f"A priority is from 1 to 5, not {terms.priority}.")
    for text in (terms.activity, terms.comment, terms.weight):
        if text and (len(text) > LONGEST_TEXT or "\0" in text):
            raise InvalidObject(f"A comment, activity or weight may have {LONGEST_TEXT:,} characters, and no NUL.")
    for expression in terms.expressions:
        if not earlier or expression not in earlier.expressions:
            grid.index.spelled(expression)
    if len(terms.clauses) > 1:
        grid.index.refuse_switches(terms.expression, "a rule with several clauses")
    if (key := terms.weight) is not None:
        for store in map(grid.stores.__getitem__, grid.index.matching(terms.expression)):
            if key in store.attributes and weight_of(store, key) is None:
                raise InvalidObject(f"{store.name} has {key}={store.attributes[key]}, and a weight must be a number.")


def check_lifetime(lifetime: timedelta | None) -> None:
    if lifetime is not None:
        lifetime_of(lifetime.total_seconds())


def check_has_files(did: Did, kind: DidKind) -> None:
    """For a sentence that says to delete the data."""
    if kind is DidKind.CONTAINER:
        raise InvalidObject(
            f"{did} is a container, and its erasure would leave all its data. To delete the data, say so for each "
            'dataset. To end only these copies, say "for 30 days". For the name alone, say '
            '"delete the container after".'
        )
