"""Reads a grid's stores again at the cost of those that have changed."""

import asyncpg

from kestrel.model.grid import Grid
from kestrel.model.stores import Store, own_columns
from kestrel.model.timeline import Timeline

_ROWS = "SELECT s.*, c.since AS closed_since FROM stores s LEFT JOIN write_closures c ON c.store = s.id"
_DIGEST = "hashtextextended(s::text, 0)"
_DIGESTS = f"SELECT id, {_DIGEST} FROM ({_ROWS}) s"
_CHANGED = f"SELECT *, {_DIGEST} AS digest FROM ({_ROWS}) s WHERE id = ANY($1::int[])"


async def read(connection: asyncpg.Connection, last: Grid, timeline: Timeline) -> dict[int, Store]:
    """By their rows' digests, in the order of their ids."""
    same_clock = last.version and last.timeline.gaps == timeline.gaps  # One with no version is another cell's.
    known = last.by_digest if same_clock else {}
    digests = dict(map(tuple, await connection.fetch(_DIGESTS)))
    found = {digest: known[digest] for digest in digests.values() if digest in known}
    for row in await connection.fetch(_CHANGED, [id_ for id_, digest in digests.items() if digest not in found]):
        found[row["digest"]] = Store(**own_columns(row.items()), timeline=timeline)
    return dict(sorted(found.items(), key=lambda pair: pair[1].id))
