"""Gives the rules that an erasure ended under 0.2 the record of their stores that later erasures keep.

It is worked out from the copies that were kept for an undo. 0270 listed what lies beneath those erasures.
"""

from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from functools import cache, partial
from typing import Any

import asyncpg

from kestrel.catalogue.migrations.frozen.stores import Stores

ERASURES = """SELECT did, ended, d.kind::text FROM erasures JOIN dids d ON d.id = did
    WHERE did IN (SELECT did FROM unrecorded)"""
# A dataset's files, by the stores at which they have a copy that no live rule locks.
FILES = """SELECT dataset, after_file > 0 AS begun, unlocked, array_agg(file) AS files FROM (
    SELECT dataset, after_file, member.file, ARRAY(
        SELECT store FROM replicas WHERE file = member.file AND state = 'available'
        EXCEPT SELECT store FROM locks l JOIN rules r ON r.id = l.rule WHERE file = member.file AND ended IS NOT TRUE
        ORDER BY 1) AS unlocked
    FROM unrecorded u, LATERAL (SELECT file FROM contents WHERE dataset = u.dataset AND file > u.after_file
                                UNION ALL SELECT id FROM dids WHERE id = u.dataset AND kind = 'file') member
    WHERE did = $1) each_file GROUP BY dataset, after_file, unlocked, file / 10000"""
NOTE_LOCKS = """WITH known AS (INSERT INTO former_rules (rule, did) VALUES ($2, $1) ON CONFLICT DO NOTHING)
    INSERT INTO former_locks (file, rule, stores) SELECT unnest($3::bigint[]), $2, $4 ON CONFLICT DO NOTHING"""
NOTE_PLACEMENT = "INSERT INTO ended_placements (did, rule, dataset, stores) VALUES ($1, $2, $3, $4)"
CLEAR = """DROP TABLE unrecorded;
    DELETE FROM set_aside WHERE step = 'Finding the copies of an erased rule';
    DELETE FROM in_hand WHERE step = 'Finding the copies of an erased rule'"""

Chosen = tuple[int, ...]


async def upgrade(connection: asyncpg.Connection) -> None:
    stores = Stores(await connection.fetch("SELECT id, name, tape, attributes FROM stores"))
    for did, ended, kind in await connection.fetch(ERASURES):
        if old := [rule for rule in ended if rule.get("unrecorded", True)]:
            await _record(connection, did, kind, old, stores)
            await connection.execute("UPDATE erasures SET ended = $2 WHERE did = $1", did, ended)
    await connection.execute(CLEAR)


async def _record(connection: asyncpg.Connection, did: int, kind: str, rules: list[Any], stores: Stores) -> None:
    """A rule that is placed as one whole gets its `stores` in place."""
    share = cache(partial(_shared_out, [rule["terms"]["clauses"] for rule in rules], stores))
    usual: dict[tuple[int, int | None], Counter[Chosen]] = defaultdict(Counter)  # By rule and dataset.
    async for dataset, begun, unlocked, files in _groups(connection, did):
        for n, (rule, had) in enumerate(zip(rules, share(frozenset(unlocked)), strict=True)):
            if not had:
                continue
            await connection.execute(NOTE_LOCKS, did, rule["uuid"], files, had)
            grouping = rule["terms"].get("grouping", "DATASET")
            if kind == "file" or grouping == "ALL" or (kind, grouping) == ("dataset", "DATASET"):
                usual[n, None][had] += len(files)
            elif grouping == "DATASET" and not begun:
                usual[n, dataset][had] += len(files)
    placements = []
    for (n, dataset), counts in usual.items():
        [(mostly, _)] = counts.most_common(1)
        if dataset:
            placements.append((did, rules[n]["uuid"], dataset, mostly))
        elif not rules[n].get("stores"):
            rules[n]["stores"] = mostly
    await connection.executemany(NOTE_PLACEMENT, placements)


async def _groups(connection: asyncpg.Connection, did: int) -> AsyncIterator[asyncpg.Record]:
    await connection.execute(f"DECLARE groups CURSOR FOR {FILES}", did)
    while rows := await connection.fetch("FETCH 100 FROM groups"):
        for row in rows:
            yield row
    await connection.execute("CLOSE groups")


def _shared_out(rules: list[list[Any]], stores: Stores, unlocked: frozenset[int]) -> list[Chosen]:
    """For each rule's clauses: its stores, as far as its words and the `unlocked` copies tell.

    As many of those copies as can be get a rule of their own, tape first, so that no two are taken for one.
    """
    found: list[set[int]] = [set() for _ in rules]
    wishes: list[tuple[int, frozenset[int]]] = []  # One for each copy that had a choice.
    for n, clauses in enumerate(rules):
        for clause in clauses:
            if len(allowed := stores.matching(clause["expression"])) <= clause["copies"]:
                found[n] |= allowed
            else:
                wishes += [(n, allowed)] * clause["copies"]
    met: dict[int, int] = {}  # The store of each wish.

    def give(store: int, tried: set[int]) -> bool:
        for wish, (_, allowed) in enumerate(wishes):
            if store in allowed and wish not in tried:
                tried.add(wish)
                if wish not in met or give(met[wish], tried):
                    met[wish] = store
                    return True
        return False

    for store in sorted(unlocked.difference(*found), key=lambda id_: (id_ not in stores.matching("type=tape"), id_)):
        give(store, set())
    for wish, store in met.items():
        found[wishes[wish][0]].add(store)
    return [tuple(sorted(one)) for one in found]
