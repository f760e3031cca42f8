"""`kestrel check`: recounts the catalogue and tests every invariant, in SQL that shares nothing with the writers.

A few connections share a snapshot, and take ranges of ids in turn. So no statement's memory grows with the catalogue.
After a round of ranges they move to a new snapshot, so that vacuum is held back only for seconds.
"""

import asyncio
import json
import sqlite3
from bisect import bisect_left
from collections.abc import Coroutine, Iterator, Sequence
from contextlib import AsyncExitStack
from itertools import pairwise
from typing import Any, NamedTuple

from kestrel.catalogue.audit import following
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

PIECES = ("cuts", "among", "in_range", "recount", "added", "surpluses")
INVARIANTS = {name: text for name, text in vars(SQL).items() if name not in PIECES}
COUNTERS = "every_counter_equals_a_recount"
SAMPLES = 5
AT_ONCE = 4
RANGE = 50_000  # Files.
ROUND = 16  # Ranges in one snapshot.
ALL_IDS = -(2**63), 2**63 - 1
FIELDS = ("kind", "subject", "part", "files_too_many", "bytes_too_many")
WRONG_COUNTERS = """SELECT kind, subject, part, sum(files), sum(bytes) FROM surpluses
    GROUP BY 1, 2, 3 HAVING sum(files) <> 0 OR sum(bytes) <> 0"""
# All in one statement, so that a range's replicas and locks are unpacked once.
BREACHES = SQL.in_range + " UNION ALL ".join(
    f"""(WITH breach AS MATERIALIZED ({statement})
    SELECT '{name}', count(*), ARRAY(SELECT to_json(breach)::text FROM breach LIMIT {SAMPLES}) FROM breach)"""
    for name, statement in INVARIANTS.items()
)
SURPLUSES = f"{SQL.in_range} SELECT * FROM ({SQL.recount} {SQL.surpluses}) s"
ADDED = f"{SQL.among} SELECT * FROM ({SQL.recount} {SQL.added}) s"
STOP_IF_DROPPED = "SET LOCAL client_connection_check_interval = '1s'"
# A range that is newer than the statistics looks empty, and a nested loop over it would be quadratic.
TUNING = """SET LOCAL work_mem = '32MB'; SET LOCAL max_parallel_workers_per_gather = 0;
    SET LOCAL enable_nestloop = off; SET LOCAL enable_seqscan = off"""


class Outcome(NamedTuple):
    invariant: str
    breaches: int
    samples: list[str]


class _Findings:
    """A counter's files may lie in many ranges, so its surpluses are summed at the end. SQLite spills them to disk."""

    def __init__(self) -> None:
        self._counts = dict.fromkeys([COUNTERS, *INVARIANTS], 0)
        self._samples: dict[str, list[str]] = {name: [] for name in self._counts}
        self._turn = asyncio.Lock()
        self._scratch = sqlite3.connect("", check_same_thread=False)
        self._scratch.execute("CREATE TABLE surpluses (kind, subject, part, files, bytes)")

    def add(self, invariant: str, count: int, samples: list[str]) -> None:
        self._counts[invariant] += count
        self._samples[invariant] = (self._samples[invariant] + samples)[:SAMPLES]

    async def add_surpluses(self, rows: Sequence[Any]) -> None:
        def insert() -> None:
            # A cursor that was freed later, in another thread, would reset the statement under the next insert.
            self._scratch.executemany("INSERT INTO surpluses VALUES (?, ?, ?, ?, ?)", rows).close()

        async with self._turn:
            await asyncio.to_thread(insert)

    def conclude(self) -> list[Outcome]:
        for row in self._scratch.execute(WRONG_COUNTERS):
            self.add(COUNTERS, 1, [json.dumps(dict(zip(FIELDS, row, strict=True)))])
        self._scratch.close()
        return [Outcome(name.replace("_", " "), count, self._samples[name]) for name, count in self._counts.items()]


async def check(db: Database) -> list[Outcome]:
    findings, start = _Findings(), ALL_IDS[0]
    async with AsyncExitStack() as opened:
        tx = await _snapshot(db, opened)
        is_long = len(await tx.column(SQL.cuts, start, RANGE, ROUND)) == ROUND
        moving, view = is_long and await following.begin(db, tx), None
        while start < ALL_IDS[1]:
            if moving:
                async with opened.pop_all():  # The old snapshot ends with this block.
                    old, tx = tx, await _snapshot(db, opened)
                    since, view = view, await following.go_on(tx)
                    if since:
                        await _carry_over(old, tx, await following.changed(tx, since), start, findings)
            start = await _round(db, tx, start, findings)
    return await asyncio.to_thread(findings.conclude)


async def _snapshot(db: Database, opened: AsyncExitStack, same_as: str | None = None) -> Tx:
    tx = await opened.enter_async_context(db.snapshot(same_as))
    await tx.connection.execute(f"{STOP_IF_DROPPED}; {TUNING}")
    return tx


async def _round(db: Database, leader: Tx, start: int, findings: _Findings) -> int:
    """Examines the next ranges, and returns where they end."""
    ends = await leader.column(SQL.cuts, start, RANGE, ROUND)
    if len(ends) < ROUND:
        ends.append(ALL_IDS[1])
    ranges, name = pairwise([start, *ends]), await leader.value("SELECT pg_export_snapshot()")

    async def assist() -> None:
        async with AsyncExitStack() as opened:
            await _examine(await _snapshot(db, opened, name), ranges, findings)

    await _together(_examine(leader, ranges, findings), *(assist() for _ in range(min(AT_ONCE, len(ends)) - 1)))
    return int(ends[-1])


async def _examine(tx: Tx, ranges: Iterator[tuple[int, int]], findings: _Findings) -> None:
    for ids in ranges:
        await findings.add_surpluses(await tx.rows(SURPLUSES, *ids))
        for name, count, samples in await tx.rows(BREACHES, *ids):
            findings.add(name, count, samples)


async def _carry_over(old: Tx, new: Tx, changed: list[int], done: int, findings: _Findings) -> None:
    """The files and the counters' subjects below `done` have been read. Brings that up to the new snapshot.

    A change moves a file and its counters alike, so it matters only where just one of the two has been read. The
    changed files are recounted in both snapshots to find by how much.
    """

    async def recount(tx: Tx, sign: int) -> None:
        cut = bisect_left(changed, done)
        for ids, counter_read, factor in ((changed[:cut], False, -sign), (changed[cut:], True, sign)):
            for first in range(0, len(ids), RANGE):
                rows = await tx.rows(ADDED, ids[first : first + RANGE], done, counter_read)
                await findings.add_surpluses([(*key, factor * files, factor * size) for *key, files, size in rows])

    await _together(recount(old, -1), recount(new, 1))


async def _together(*work: Coroutine[Any, Any, None]) -> None:
    """Unlike a task group, it raises the first failure as it is."""
    tasks = [asyncio.create_task(each) for each in work]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
