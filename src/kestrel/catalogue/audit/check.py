"""`kestrel check`: recounts the catalogue and tests every invariant, in SQL that shares nothing with the writers."""

import asyncio
from typing import NamedTuple

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside

SQL = statements_beside(__file__)

SAMPLES = 5
AT_ONCE = 3


class Outcome(NamedTuple):
    invariant: str
    breaches: int
    samples: list[str]


async def check(db: Database) -> list[Outcome]:
    """Each statement in check.sql is named for an invariant and lists its breaches. Each reads whole tables."""
    turns = asyncio.Semaphore(AT_ONCE)

    async def outcome(name: str, statement: str) -> Outcome:
        async with turns, db.snapshot() as tx:
            await tx.execute("SET LOCAL work_mem = '256MB'")
            found = f"WITH breach AS MATERIALIZED ({statement.strip().rstrip(';')})"
            rows = await tx.rows(f"{found} SELECT count(*) OVER (), to_json(breach)::text FROM breach LIMIT {SAMPLES}")
        return Outcome(name.replace("_", " "), rows[0][0] if rows else 0, [row[1] for row in rows])

    return await asyncio.gather(*(outcome(name, statement) for name, statement in vars(SQL).items()))
