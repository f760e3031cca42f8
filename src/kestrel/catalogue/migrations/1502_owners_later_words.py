"""Undoes migration 0501 for the rules whose owners had chosen their stores after a drain, in the drain's own words.

Such a rule is placed again, since its data may have followed the wrong words meanwhile.
"""

from collections import defaultdict
from datetime import datetime
from importlib import import_module
from typing import Any, NamedTuple
from uuid import UUID

import asyncpg

first = import_module("kestrel.catalogue.migrations.0501_words_of_drained_rules")

DRAINED = """
SELECT * FROM rules WHERE moves IS NOT NULL AND moves @> '[{"reason": "drain"}]' AND NOT ended
    AND id >> 48 = (SELECT id FROM this_cell)
"""
CHANGES = """
SELECT rule, detail, at, actor FROM unnest($1::bigint[]) d (target), events_of(target)
WHERE kind = 'rule.changed' AND detail LIKE 'copies %' ORDER BY tx, id
"""
TWIN = "SELECT FROM rules WHERE did = $1 AND account = $2 AND clauses = $3 AND NOT ended"

Rows = list[dict[str, Any]]


class Change(NamedTuple):
    before: list[str]  # The expression of each clause.
    after: list[str]
    at: datetime
    by_owner: bool


async def upgrade(connection: asyncpg.Connection) -> None:
    rules = await connection.fetch(DRAINED)
    erasures = await connection.fetch(
        "SELECT did, ended FROM erasures WHERE ended @> $1", [{"moves": [{"reason": "drain"}]}]
    )
    history = defaultdict[UUID, list[Change]](list)
    for uuid, detail, at, actor in await connection.fetch(CHANGES, {row["did"] for row in (*rules, *erasures)}):
        before, _, after = detail.removeprefix("copies ").partition(" -> ")
        history[uuid].append(Change(_words(before), _words(after), at, actor != "expirer"))
    for rule in rules:
        if found := _mended(rule["clauses"], rule["moves"], history[rule["uuid"]]):
            clauses, moves = found
            while await connection.fetch(TWIN, rule["did"], rule["account"], clauses):
                clauses[0]["expression"] += "&*"
            moves = [move for move in moves if move["reason"] != "review"] + [{"reason": "review", "state": "due"}]
            change = "UPDATE rules SET clauses = $2, moves = $3 WHERE id = $1"
            await connection.execute(change, rule["id"], clauses, moves)
    for did, ended in erasures:
        for one in ended:
            if found := _mended(one["terms"]["clauses"], one.get("moves") or [], history[UUID(one["uuid"])]):
                one["terms"]["clauses"], one["moves"] = found
                await connection.execute("UPDATE erasures SET ended = $2 WHERE did = $1", did, ended)


def _words(wish: str) -> list[str]:
    return [first._plain(match[1]) for match in map(first.CLAUSE.fullmatch, wish.split(", ")) if match]


def _mended(clauses: Rows, moves: Rows, history: list[Change]) -> tuple[Rows, Rows] | None:
    """If it says what it said before a drain that came before its owner's last choice."""
    now = [first._plain(clause["expression"]) for clause in clauses]
    last = max((n for n, one in enumerate(history) if one.by_owner and one.before != one.after), default=0)
    if not any(one.before == now and not one.by_owner for one in history[:last]):
        return None
    if (chosen := history[last]).after == now or len(chosen.after) != len(now):
        return None
    words = dict(zip(now, chosen.after, strict=True))

    def is_outdated(move: dict[str, Any]) -> bool:
        since = move.get("since")
        return move["reason"] == "drain" and not (since and datetime.fromisoformat(since) > chosen.at)

    return [clause | {"expression": new} for clause, new in zip(clauses, chosen.after, strict=True)], [
        move | {"to": {words.get(old, old): ids for old, ids in move.get("to", {}).items()}}
        for move in moves
        if not is_outdated(move)
    ]
