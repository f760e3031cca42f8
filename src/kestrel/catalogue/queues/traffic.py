"""What each link has carried for each activity: lately, and on each day."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, timedelta
from hashlib import blake2b

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

BUCKET = timedelta(seconds=10)
KEPT = timedelta(hours=1)
LONGEST_ACTIVITY = 200  # Characters. It must fit in an index.

Key = tuple[int, int, str]  # A source, a destination and an activity.


@dataclass(slots=True)
class Totals:
    files: int = 0
    bytes: int = 0
    failed: int = 0
    error: str | None = None


def label_of(activity: str) -> str:
    """A name that is too long is cut, and ends in a digest of the whole."""
    if len(activity) <= LONGEST_ACTIVITY:
        return activity
    digest = f"~{blake2b(activity.encode(errors='replace'), digest_size=8).hexdigest()}"
    return activity[: LONGEST_ACTIVITY - len(digest)] + digest


async def add(tx: Tx, carried: Mapping[Key, Totals]) -> None:
    rows = [(*key, totals.files, totals.bytes, totals.failed, totals.error) for key, totals in carried.items()]
    today = (await tx.wall()).astimezone(UTC).date()
    await tx.execute(SQL.add, *zip(*sorted(rows), strict=True), BUCKET, today)
    await tx.execute(SQL.trim, KEPT)
