"""`kestrel check`: recounts the catalogue and tests every invariant, in SQL that shares nothing with the writers."""

from typing import NamedTuple

from kestrel.catalogue.database import Database
from kestrel.catalogue.statements import statements_beside

SQL = statements_beside(__file__)

SAMPLES = 5


class Outcome(NamedTuple):
    invariant: str
    breaches: int
    samples: list[str]


async def check(db: Database) -> list[Outcome]:
    """Each statement in check.sql is named for an invariant and lists its breaches. Each reads whole tables."""
    outcomes = []
    for name, statement in vars(SQL).items():
        async with db.snapshot() as tx:
            found = f"SELECT count(*) OVER (), to_json(breach)::text FROM ({statement.strip().rstrip(';')}) breach"
            rows = await tx.rows(f"{found} LIMIT {SAMPLES}")
        outcomes.append(Outcome(name.replace("_", " "), rows[0][0] if rows else 0, [row[1] for row in rows]))
    return outcomes
