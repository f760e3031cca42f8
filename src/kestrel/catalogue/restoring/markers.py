"""A marker tells of a site as it is now, so a restore takes the newest word on it.

If the backup's cluster may still be running elsewhere, the markers are renewed once deletion is resumed here.
It then deletes nothing more.
"""

from collections.abc import Collection, Mapping
from typing import Any

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.model.settings import FORMER_API, PREDECESSOR, TOKEN_ISSUER

Known = Mapping[tuple[str, str], tuple[Any, ...]]  # By the store's name and URL.

_FIRST_TO_HEED_CLAIMS = "0452_no_marker_no_trust"
_READ = "SELECT name, url, marker, next_marker, former_markers, marked_at, unmarked FROM stores"
_TAKE_OVER = """UPDATE stores SET marker = $3, next_marker = $4, former_markers = $5, marked_at = $6, unmarked = $7
    WHERE name = $1 AND url = $2 AND ($3::text IS NOT NULL OR marker IS NULL)"""
# The old cluster may since have been shown the marker that a store awaits. So that is renewed too, once it shows here.
_RENEW = """UPDATE stores
    SET former_markers = array_remove(former_markers, coalesce(marker, next_marker)) || coalesce(marker, next_marker),
        next_marker = CASE WHEN marker IS NULL THEN next_marker ELSE new_marker() END"""


async def read(tx: Tx) -> Known:
    return {(name, url): tuple(rest) for name, url, *rest in await tx.rows(_READ)}


async def note_predecessor(tx: Tx, lacked: Collection[str]) -> None:
    """A cluster so old that its backup `lacked` that migration heeds no claim. So it must be seen to have stopped."""
    urls = {*tx.grid[PREDECESSOR].split(), tx.grid[TOKEN_ISSUER]}  # The backup may be a trial's.
    await settings.change(tx, {PREDECESSOR.key: " ".join(sorted(urls))})
    if _FIRST_TO_HEED_CLAIMS in lacked:
        await settings.change(tx, {FORMER_API.key: tx.grid[TOKEN_ISSUER]})


async def take_over(tx: Tx, newest: Known, *, renew: bool) -> None:
    for store, markers in newest.items():
        await tx.execute(_TAKE_OVER, *store, *markers)
    if renew:
        await tx.execute(_RENEW)
