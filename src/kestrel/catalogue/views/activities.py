"""What has lately been copied for each activity."""

from collections.abc import Collection
from datetime import timedelta

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.traffic import BUCKET

COPIED = """
    SELECT activity, sum(files)::bigint, sum(bytes)::bigint FROM link_totals
    WHERE bucket > catalogue_now() - $2::interval AND destination + 0 = ANY($1::int[]) GROUP BY activity"""


async def copied(tx: Tx, stores: Collection[int], last: timedelta) -> list[tuple[str, int, int]]:
    """Each activity, with its files and bytes that went to these stores."""
    return [(name, files, size) for name, files, size in await tx.rows(COPIED, list(stores), last + BUCKET)]


async def like(tx: Tx, name: str) -> list[str]:
    """That activity, if a rule has it. Otherwise those for which it could be a slip."""
    if await tx.value("SELECT true FROM rules WHERE activity = $1 LIMIT 1", name):
        return [name]
    return await tx.column(
        "SELECT DISTINCT activity FROM rules WHERE length(activity) < 2 * length($1) LIMIT 1000", name
    )
