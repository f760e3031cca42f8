"""How many calls the API has answered, how, and how soon."""

from collections.abc import Mapping
from typing import NamedTuple

from kestrel.catalogue.db.transaction import Tx

_ADD = """
    INSERT INTO call_counts AS c
    SELECT * FROM unnest($1::text[], $2::smallint[], $3::boolean[], $4::float8[], $5::bigint[], $6::float8[])
    ON CONFLICT (route, status, listed, within)
    DO UPDATE SET calls = c.calls + excluded.calls, seconds = c.seconds + excluded.seconds"""
_READ = "SELECT route, status, listed, within, calls, seconds FROM call_counts ORDER BY 1, 2, 3, 4"

Kind = tuple[str, int, bool, float]  # The first four of a `Count`.


class Count(NamedTuple):
    route: str
    status: int
    listed: bool
    within: float
    calls: int
    seconds: float


async def add(tx: Tx, gathered: Mapping[Kind, list[float]]) -> None:
    """Each kind has its calls and their seconds."""
    await tx.for_all(_ADD, [(*kind, int(calls), seconds) for kind, (calls, seconds) in sorted(gathered.items())])


async def read(tx: Tx) -> list[Count]:
    return [Count(*row) for row in await tx.rows(_READ)]
