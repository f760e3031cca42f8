"""Keeps what stores say of their free space, as a capacity. Between reports, room follows Kestrel's writes."""

from collections import Counter
from collections.abc import Iterable, Mapping
from datetime import timedelta
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.model.counts import Occupancy
from kestrel.model.stores import FreeSpace, Store

SQL = statements_beside(__file__)

BELIEVED_FOR = timedelta(days=1)
TOLERABLY_AHEAD = 600  # Seconds.
_ON_DISK = [Occupancy.AVAILABLE, Occupancy.LEAVING]  # What is arriving has yet to take its part of the free space.


class Reading(NamedTuple):
    store: Store  # As it was when it was asked.
    free: FreeSpace | None
    problem: str | None = None


async def on_disk(tx: Tx, ids: list[int]) -> dict[int, int]:
    """The bytes that Kestrel has at each of these stores, in all cells."""

    async def read(there: Tx) -> Counter[int]:
        return Counter({row[0]: row[1] for row in await there.rows(SQL.on_disk, ids, _ON_DISK)})

    return sum((await tx.elsewhere(read)).values(), await read(tx))


async def note(tx: Tx, readings: Iterable[Reading], ours: Mapping[int, int]) -> None:
    """A report is taken only once, since what was written after it would else count as free again."""
    current, now = await stores.hold(tx), await tx.now()
    for asked, free, problem in readings:
        if not (store := current.get(asked.name)) or store.report_source != asked.report_source:
            continue
        capacity, at = (store.reported_capacity, store.reported_at) if free or problem else (None, None)
        stamp = store.report_stamp
        if free and (at is None or (free.at > at and (free.stamp is None or free.stamp != stamp))):
            capacity, at, stamp = max(1, free.bytes + ours.get(store.id, 0)), free.at, free.stamp
        if free and free.stamp and free.stamp > tx.grid.timeline.to_wall(now).timestamp() + TOLERABLY_AHEAD:
            problem = "Its space report is dated in the future. The timestamp must be in seconds since 1970, in UTC."
        if at and now - at > BELIEVED_FOR:
            capacity, problem = None, problem or "Its space report is more than a day old."
        if (capacity, at, problem) != (store.reported_capacity, store.reported_at, store.report_problem):
            await tx.execute(SQL.note, store.id, capacity, at, problem, stamp)


async def add_adopted(tx: Tx, store: Store, size: int) -> None:
    """Bytes that lay at the store already were never in its free space. A newer report has counted them by itself."""
    await tx.execute(SQL.add_adopted, store.id, store.reported_at, size)
