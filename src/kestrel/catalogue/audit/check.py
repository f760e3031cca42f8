"""`kestrel check`: recounts the catalogue and tests every invariant, in SQL that shares nothing with the writers.

A few connections share one snapshot, and take ranges of ids in turn. So no statement's memory grows with the catalogue.
"""

import asyncio
import json
import sqlite3
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

INVARIANTS = {name: text for name, text in vars(SQL).items() if name not in ("cuts", "in_range", "surpluses")}
COUNTERS = "every_counter_equals_a_recount"
SAMPLES = 5
AT_ONCE = 4
RANGE = 50_000  # Files.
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

    async def add_surpluses(self, rows: list[asyncpg.Record]) -> None:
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
    findings = _Findings()
    async with db.snapshot() as leader:
        snapshot = await leader.value("SELECT pg_export_snapshot()")
        await leader.connection.execute(STOP_IF_DROPPED)
        cuts = [ALL_IDS[0], *await leader.column(SQL.cuts, RANGE), ALL_IDS[1]]
        ranges = pairwise(cuts)

        async def assist() -> None:
            async with db.snapshot(same_as=snapshot) as tx:
                await _examine(tx, ranges, findings)

        work = [_examine(leader, ranges, findings), *(assist() for _ in range(min(AT_ONCE, len(cuts) - 1) - 1))]
        tasks = [asyncio.create_task(each) for each in work]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
    return await asyncio.to_thread(findings.conclude)


async def _examine(tx: Tx, ranges: Iterator[tuple[int, int]], findings: _Findings) -> None:
    await tx.connection.execute(f"{STOP_IF_DROPPED}; {TUNING}")
    for ids in ranges:
        await findings.add_surpluses(await tx.rows(f"{SQL.in_range} SELECT * FROM ({SQL.surpluses}) s", *ids))
        for name, count, samples in await tx.rows(BREACHES, *ids):
            findings.add(name, count, samples)
