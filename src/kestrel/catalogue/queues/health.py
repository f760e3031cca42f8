"""The stores' breakers. A change makes every process load the grid again, so only transitions are written."""

from datetime import timedelta
from enum import Flag, auto

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.events import Event
from kestrel.model.stores import Store

SET_BREAKERS = """
    UPDATE stores SET
        sick_reading_since = CASE WHEN $2 THEN coalesce(sick_reading_since, catalogue_now()) END,
        sick_writing_since = CASE WHEN $3 THEN coalesce(sick_writing_since, catalogue_now()) END,
        sickness = CASE WHEN $2 OR $3 THEN coalesce($4, sickness) END
    WHERE id = $1 AND (sick_reading_since IS NOT NULL, sick_writing_since IS NOT NULL) = ($5, $6) RETURNING name"""
MARK_FULL = (
    "UPDATE stores SET full_until = catalogue_now() + $2::interval, full_with = $3, full_limit = $4 WHERE id = $1"
)
HOLDS_MORE = "UPDATE stores SET full_with = $2 WHERE id = $1 AND full_with < $2"
FULL_FOR = timedelta(minutes=10)
CRAWLING = "it has slowed to under a tenth of its usual rate, and is slow to answer a ping."


class Direction(Flag):
    NEITHER = 0
    READING = auto()
    WRITING = auto()
    BOTH = READING | WRITING


def tripped(store: Store) -> Direction:
    reading = Direction.READING if store.sick_reading_since else Direction.NEITHER
    return reading | Direction.WRITING if store.sick_writing_since else reading


def crawls(store: Store) -> bool:
    return store.sickness == CRAWLING and not store.down


async def trip(tx: Tx, id_: int, direction: Direction, sickness: str) -> None:
    if store := tx.grid.stores.get(id_):
        await _set(tx, store, tripped(store) | direction, sickness)


async def trip_alone(tx: Tx, id_: int, direction: Direction, sickness: str) -> None:
    """Unless either of its breakers has tripped already."""
    if (store := tx.grid.stores.get(id_)) and not tripped(store):
        await _set(tx, store, direction, sickness)


async def reset(tx: Tx, id_: int, direction: Direction) -> None:
    if store := tx.grid.stores.get(id_):
        await _set(tx, store, tripped(store) & ~direction, None)


async def mark_full(tx: Tx, id_: int, held: int) -> None:
    """Rules then leave it or pass it over, where they can."""
    if store := tx.grid.stores.get(id_):
        await tx.execute(MARK_FULL, id_, FULL_FOR, held, store.limit)


async def raise_full_mark(tx: Tx, id_: int, held: int) -> None:
    await tx.execute(HOLDS_MORE, id_, held)


async def _set(tx: Tx, store: Store, new: Direction, sickness: str | None) -> None:
    old = tripped(store)
    flags = [direction in state for state in (new, old) for direction in (Direction.READING, Direction.WRITING)]
    if new != old and await tx.value(SET_BREAKERS, store.id, *flags[:2], sickness, *flags[2:]):
        tx.events.append(Event("store.sick" if sickness else "store.recovered", store=store.id, detail=sickness))
