"""What each link has carried lately."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import timedelta

from kestrel.catalogue.db.transaction import Tx

BUCKET = timedelta(seconds=10)
KEPT = timedelta(hours=1)

ADD = """
    INSERT INTO link_totals AS t
    SELECT date_bin($7, catalogue_now(), 'epoch'), *
    FROM unnest($1::int[], $2::int[], $3::bigint[], $4::bigint[], $5::bigint[], $6::text[])
    ON CONFLICT (bucket, source, destination) DO UPDATE SET files = t.files + excluded.files,
        bytes = t.bytes + excluded.bytes, failed = t.failed + excluded.failed,
        error = coalesce(excluded.error, t.error)"""
TRIM = """
    DELETE FROM link_totals WHERE ctid = ANY(ARRAY(
        SELECT ctid FROM link_totals WHERE bucket < catalogue_now() - $1::interval ORDER BY bucket LIMIT 20000
        FOR UPDATE SKIP LOCKED))"""


@dataclass(slots=True)
class Totals:
    files: int = 0
    bytes: int = 0
    failed: int = 0
    error: str | None = None


async def add(tx: Tx, by_link: Mapping[tuple[int, int], Totals]) -> None:
    """Each link is a source and a destination."""
    rows = [(*link, totals.files, totals.bytes, totals.failed, totals.error) for link, totals in by_link.items()]
    await tx.execute(ADD, *zip(*sorted(rows), strict=True), BUCKET)
    await tx.execute(TRIM, KEPT)
