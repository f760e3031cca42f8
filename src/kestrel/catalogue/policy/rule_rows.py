"""A rule as its row has it."""

import asyncpg
import msgspec

from kestrel.model.rules import OPTIONS, Clause, Grouping, Moves, Rule, Terms

_SAME = (
    *("id", "uuid", "did", "account", "expires_at", "created_at", "updated_at", "subscription", "shortfall"),
    *("stuck_since", "erases", "by_upload", "completed", "paused"),
)


def from_row(row: asyncpg.Record) -> Rule:
    grouping, *others = map(row.__getitem__, (*OPTIONS, "tapes"))
    terms = Terms(tuple(Clause(**clause) for clause in row["clauses"]), Grouping(grouping), *others)
    stores = None if row["stores"] is None else tuple(row["stores"])
    columns = {name: row[name] for name in _SAME}
    columns["clause_ends"] = row["clause_ends"] and tuple(row["clause_ends"])
    columns["worded_at"] = row["worded_at"] or row["created_at"]
    return Rule(terms=terms, stores=stores, moves=moves_of(row["moves"]), **columns)


def moves_of(stored: object) -> Moves:
    return msgspec.convert(stored, Moves) if stored else ()
