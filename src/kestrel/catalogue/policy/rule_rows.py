"""A rule as its row has it."""

from collections.abc import Collection
from uuid import UUID

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.rules import FIXED, OPTIONS, Clause, Grouping, Moves, Rule, Terms

SQL = statements_beside(__file__)

_SAME = (
    *("id", "uuid", "did", "account", "expires_at", "created_at", "updated_at", "subscription", "shortfall"),
    *("stuck_since", "erases", "by_upload", "completed", "paused"),
)


def from_row(row: asyncpg.Record) -> Rule:
    grouping, *others = map(row.__getitem__, (*OPTIONS, *FIXED))
    terms = Terms(tuple(Clause(**clause) for clause in row["clauses"]), Grouping(grouping), *others)
    stores = None if row["stores"] is None else tuple(row["stores"])
    columns = {name: row[name] for name in _SAME}
    columns["clause_ends"] = row["clause_ends"] and tuple(row["clause_ends"])
    columns["worded_at"] = row["worded_at"] or row["created_at"]
    return Rule(terms=terms, stores=stores, moves=moves_of(row["moves"]), **columns)


def moves_of(stored: object) -> Moves:
    return msgspec.convert(stored, Moves) if stored else ()


def columns_of(terms: Terms) -> tuple[object, ...]:
    """The values of the columns from `clauses` to `meta`."""
    clauses = msgspec.to_builtins(terms.clauses)
    for clause in clauses:
        if clause["apart_by"] == "site":  # Duplicates are told by this text, and older rules do not have the key.
            del clause["apart_by"]
    return (
        msgspec.json.encode(clauses).decode(), terms.grouping, terms.weight, terms.source_expression,
        terms.activity, terms.priority, terms.locked, terms.purge, terms.comment, terms.notify, terms.meta,
    )  # fmt: skip


async def get(tx: Tx, uuids: Collection[UUID]) -> dict[UUID, Rule]:
    return {row["uuid"]: from_row(row) for row in await tx.rows(SQL.get, list(uuids))}
