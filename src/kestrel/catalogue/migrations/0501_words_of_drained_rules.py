"""Gives drained stores their heirs, and the rules that drains reworded their owners' words again.

Only the history has those words. A rule means what it now says if its events were trimmed, if its owner has changed it
since, or if its old words and their heirs would not allow all the stores that it allows now. No copy moves for this.
"""

import json
import re
from collections import defaultdict
from datetime import datetime
from typing import Any, NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.migrations.frozen.stores import Stores

AT_ONCE = 5000
HEIRS = """
UPDATE stores s SET heirs = destination, heirs_at = started_at
FROM drains WHERE store = s.id AND move_rules AND draining
"""
EVENTS = """
SELECT e.rule, e.detail, e.at, e.actor FROM event_batches b,
    LATERAL (SELECT * FROM events WHERE (tx, last_id) = (b.tx, b.last_id) AND kind = $1 OFFSET 0) e
WHERE b.words ? $1 AND b.words ? $2 ORDER BY e.tx, e.id
"""
EVER = """
SELECT id, name, tape, attributes, heirs, draining AS closed FROM stores
UNION ALL SELECT id, name, tape, attributes, heirs, true FROM former_stores
"""
NEW_ID = "SELECT nextval(pg_get_serial_sequence('stores', 'id'))"
RULES = "SELECT * FROM rules WHERE did IN (SELECT did FROM rules WHERE uuid = ANY($1::uuid[])) AND NOT ended"
CLAUSE = re.compile(r"\d+ of (.*?)(?: at different sites| each with a different \S+)?", re.DOTALL)

Clauses = list[dict[str, Any]]


class Rewording(NamedTuple):
    before: list[str]  # The expression of each clause.
    after: list[str]
    at: datetime


async def upgrade(connection: asyncpg.Connection) -> None:
    await connection.execute(HEIRS)
    if not (history := await _rewordings(connection)):
        return
    await _remember_removed(connection, [one for own in history.values() for one in own])
    grid = _Grid(await connection.fetch(EVER))
    uuids = list(history)
    for start in range(0, len(uuids), AT_ONCE):
        await _restore_rules(connection, grid, {uuid: history[uuid] for uuid in uuids[start : start + AT_ONCE]})
    for did, ended in await connection.fetch("SELECT did, ended FROM erasures WHERE ended <> '[]'"):
        changed = False
        for rule in ended:
            if found := grid.restored(
                rule["terms"]["clauses"], rule.get("stores"), history.get(UUID(rule["uuid"]), [])
            ):
                rule["terms"]["clauses"], rule["moves"], changed = found[0], [found[1]], True
        if changed:
            await connection.execute("UPDATE erasures SET ended = $2 WHERE did = $1", did, ended)


async def _rewordings(connection: asyncpg.Connection) -> dict[UUID, list[Rewording]]:
    """By rule, oldest first. The expirer also changes a rule when one of its clauses ends, or it is divided."""
    found = defaultdict(list)
    for rule, detail, at, actor in await connection.fetch(EVENTS, "rule.changed", "expirer"):
        if actor != "expirer" or not (detail or "").startswith("copies "):
            continue
        sides = [[CLAUSE.fullmatch(one) for one in side.split(", ")] for side in detail[len("copies ") :].split(" -> ")]
        if len(sides) == 2 and len(sides[0]) == len(sides[1]) and all(sides[0] + sides[1]):
            before, after = ([match[1] for match in side if match] for side in sides)
            found[rule].append(Rewording(before, after, at))
    return found


async def _remember_removed(connection: asyncpg.Connection, rewordings: list[Rewording]) -> None:
    """Of a removed store the history has only the name. Its heirs are the stores that its rules were pointed at."""
    rows = [dict(row) for row in await connection.fetch(EVER)]
    events = await connection.fetch(EVENTS, "store.removed", "store.removed")
    names = {event["detail"].partition(" at ")[0] for event in events} - {row["name"] for row in rows}
    removed = {}
    for name in sorted(names):
        id_ = await connection.fetchval(NEW_ID)
        removed[id_] = {"id": id_, "name": name, "tape": False, "attributes": {}, "closed": True}
    ever = {row["id"]: row for row in rows} | removed
    index, heirs, named_at = Stores(ever.values()), defaultdict[int, set[int]](set), dict[int, datetime]()
    for before, after, at in rewordings:
        for old, new in zip(before, after, strict=True):
            left = index.matching(old) if old != new and new != f"{old}&*" else frozenset()
            for id_ in removed.keys() & left if all(ever[one]["closed"] for one in left) else ():
                heirs[id_] |= index.matching(new) - left
                named_at[id_] = min(at, named_at.get(id_, at))
    for id_, ids in heirs.items():
        if ids:
            tape, words = all(ever[one]["tape"] for one in ids), "|".join(sorted(ever[one]["name"] for one in ids))
            await connection.execute(
                "INSERT INTO former_stores VALUES ($1, $2, $3, '{}', $4, $5)",
                *(id_, removed[id_]["name"], tape, words, named_at[id_]),
            )


def _plain(expression: str) -> str:
    return re.sub(r"(&\*)+$", "", expression)


class _Grid:
    def __init__(self, rows: list[asyncpg.Record]) -> None:
        self._matching = Stores(rows).matching
        self._open = {row["id"] for row in rows if not row["closed"]}
        self._heirs = {row["id"]: self._matching(row["heirs"]) for row in rows if row["closed"] and row["heirs"]}

    def _reaches(self, old: str, new: str) -> bool:
        if not (found := self._matching(old)) or found & self._open:
            return False
        while (more := found.union(*(self._heirs.get(id_, ()) for id_ in found))) != found:
            found = more
        return self._matching(new) & self._open <= found

    def restored(
        self, clauses: Clauses, stores: list[int] | None, history: list[Rewording]
    ) -> tuple[Clauses, dict[str, Any]] | None:
        """The old clauses, and the move that lets the rule keep the stores that it has."""
        now = words = [clause["expression"] for clause in clauses]
        last = None
        for one in reversed(history):
            changed = ((old, new) for old, new in zip(one.before, now, strict=False) if _plain(old) != _plain(new))
            if one.after != words or not all(self._reaches(old, new) for old, new in changed):
                break
            words, last = one.before, last or one
        if not last:
            return None
        to = {
            _plain(old): sorted(
                id_ for id_ in self._matching(new) - self._matching(old) if stores is None or id_ in stores
            )
            for old, new in zip(words, now, strict=True)
            if _plain(old) != _plain(new)
        }
        left = (self._matching(old) for old, new in zip(last.before, now, strict=True) if _plain(old) != _plain(new))
        source = min(frozenset[int]().union(*left), default=None)
        move = {"reason": "drain", "source": source, "to": {old: ids for old, ids in to.items() if ids}}
        old_clauses = [clause | {"expression": old} for clause, old in zip(clauses, words, strict=True)]
        return old_clauses, move | {"since": last.at.isoformat()}


async def _restore_rules(connection: asyncpg.Connection, grid: _Grid, history: dict[UUID, list[Rewording]]) -> None:
    def key(rule: asyncpg.Record, clauses: Clauses) -> object:
        return rule["did"], rule["account"], json.dumps(clauses, sort_keys=True)

    rules, changes = await connection.fetch(RULES, list(history)), []
    stated = {key(rule, rule["clauses"]) for rule in rules}
    for rule in rules:
        if not (found := grid.restored(rule["clauses"], rule["stores"], history.get(rule["uuid"], []))):
            continue
        clauses, move = found
        while key(rule, clauses) in stated:  # Duplicates are told by their text.
            clauses[0]["expression"] += "&*"
        stated.add(key(rule, clauses))
        moves = rule["moves"] or []
        drains = [one | {"to": move["to"]} for one in moves if one["reason"] == "drain"]
        drains = drains or [move | {"state": "done" if rule["announced"] == "OK" else "moving"}]
        changes.append((rule["id"], clauses, [one for one in moves if one["reason"] != "drain"] + drains))
    await connection.executemany("UPDATE rules SET clauses = $2, moves = $3 WHERE id = $1", changes)
