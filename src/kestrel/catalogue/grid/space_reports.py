"""Keeps what stores say of their free space, as a capacity. Between reports, room follows Kestrel's writes."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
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
    valid = [
        one._replace(store=store)
        for one in readings
        if (store := current.get(one.store.name)) and store.report_source == one.store.report_source
    ]
    portions = _portions(valid, ours)
    for store, free, problem in valid:
        capacity, at = (store.reported_capacity, store.reported_at) if free or problem else (None, None)
        stamp = store.report_stamp
        if store.id in portions:
            capacity = max(1, portions[store.id] + ours.get(store.id, 0))
        if free and _is_news(store, free):
            at, stamp = free.at, free.stamp
        if free and free.stamp and free.stamp > tx.grid.timeline.to_wall(now).timestamp() + TOLERABLY_AHEAD:
            problem = "Its space report is dated in the future. The timestamp must be in seconds since 1970, in UTC."
        if at and now - at > BELIEVED_FOR:
            capacity, problem = None, problem or "Its space report is more than a day old."
        if (capacity, at, problem) != (store.reported_capacity, store.reported_at, store.report_problem):
            await tx.execute(SQL.note, store.id, capacity, at, problem, stamp)


def _is_news(store: Store, free: FreeSpace) -> bool:
    at = store.reported_at
    return at is None or (free.at > at and (free.stamp is None or free.stamp != store.report_stamp))


def _portions(readings: Sequence[Reading], ours: Mapping[int, int]) -> dict[int, int]:
    """The free bytes of each store whose share has news. A share's stores get equal parts of it."""
    by_address = {store.space_report: free.share for store, free, _ in readings if free}
    shares: dict[object, list[Reading]] = defaultdict(list)
    for one in readings:  # One that could not be read this time goes on writing.
        share = one.free.share if one.free else one.store.reported_at and by_address.get(one.store.space_report)
        shares[share or one.store.id].append(one)
    portions: dict[int, int] = {}
    for members in shares.values():
        read = [(store, free) for store, free, _ in members if free]
        if sizes := [free.bytes for store, free in read if _is_news(store, free)]:
            # Those that have taken this report before may have used some of it.
            if earlier := [store for store, free in read if not _is_news(store, free) and store.reported_capacity]:
                sizes.append(sum(max(0, (one.reported_capacity or 0) - ours.get(one.id, 0)) for one in earlier))
            portions |= {store.id: min(sizes) // len(members) for store, _ in read}
    return portions


async def add_adopted(tx: Tx, store: Store, size: int) -> None:
    """Bytes that lay at the store already were never in its free space. A newer report has counted them by itself."""
    await tx.execute(SQL.add_adopted, store.id, store.reported_at, size)
