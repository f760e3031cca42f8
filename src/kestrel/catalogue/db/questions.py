"""Queries that do not depend on each other's answers, and so can share a round trip."""

from collections.abc import Callable, Generator, Sequence
from functools import cache
from typing import Any, Generic, TypeVar

from kestrel.catalogue.db.statements import renumbered
from kestrel.catalogue.db.transaction import Tx

T = TypeVar("T")


class Question(Generic[T]):
    """Await it for what `answer` makes of its rows, whose columns have no names.

    Its first argument lists what is asked about. If that is empty, there are no rows and nothing is sent.
    """

    def __init__(self, tx: Tx, answer: Callable[[Sequence[Any]], T], statement: str, *arguments: object) -> None:
        self.tx, self._answer, self.statement, self.arguments = tx, answer, statement, arguments
        self.rows: Sequence[Any] | None = None if arguments and arguments[0] else ()

    def __await__(self) -> Generator[Any, None, T]:
        if self.rows is None:
            self.rows = yield from self.tx.rows(self.statement, *self.arguments).__await__()
        return self._answer(self.rows)


async def ask_together(*questions: Question[Any]) -> None:
    """In one statement. Awaiting each of them afterwards sends nothing."""
    if len(unanswered := [one for one in questions if one.rows is None]) > 1:
        statement = _as_columns(tuple([one.statement for one in unanswered]))
        [columns] = await questions[0].tx.rows(statement, *[value for one in unanswered for value in one.arguments])
        for question, rows in zip(unanswered, columns, strict=True):
            question.rows = rows


@cache
def _as_columns(queries: tuple[str, ...]) -> str:
    return "SELECT " + ", ".join(f"ARRAY(SELECT answer FROM (\n{query}\n) answer)" for query in renumbered(queries))
