"""Which of its sources a copy may come from now."""

from collections.abc import Collection
from datetime import datetime
from enum import Enum, auto
from typing import NamedTuple

from kestrel.model.grid import Grid
from kestrel.model.transfers import Standing

MOST_SOURCES = 8  # Each costs the mover a lane, and the stores a connection. Destinations draw different ones.


class Obstacle(Enum):
    CLOSED = auto()  # The destination, or every source, is down or switched off.
    SICK = auto()  # The destination, or every source, answers but fails its copies. It gets only trials.
    EXCLUDED = auto()  # The rule's source expression allows none of the sources that can be read.
    UNKNOWN = auto()  # No sources are on record.
    ENDED = auto()


class Route(NamedTuple):
    sources: tuple[int, ...] = ()
    tape: bool = False  # Its files must be recalled first, from its one source.
    obstacle: Obstacle | None = None


def route(
    grid: Grid,
    now: datetime,
    store: int,
    sources: Collection[int],
    standing: Standing | None,
    shunned: Collection[int] = (),
) -> Route:
    """Those that are `shunned` come last. Then healthy stores come before sick ones, and then disk before tape."""
    if standing is None or standing.ended:
        return Route(obstacle=Obstacle.ENDED)
    if len(sources) > MOST_SOURCES:
        sources = _drawn(grid, now, store, sources, standing, shunned)
    known = [grid.stores[id_] for id_ in sources if id_ in grid.stores]
    if not known or store not in grid.stores:
        return Route(obstacle=Obstacle.UNKNOWN)
    destination = grid.stores[store]
    usable = (source for source in known if source.readable(now) and not source.down)
    ranks = {s.id: (s.id in shunned, s.sick_reading_since is not None, s.tape) for s in usable}
    if not ranks or destination.down or not destination.writable(now):
        return Route(obstacle=Obstacle.CLOSED)
    if standing.source_expression:
        allowed = grid.sources_for(standing.source_expression)
        if not (ranks := {id_: rank for id_, rank in ranks.items() if id_ in allowed}):
            return Route(obstacle=Obstacle.EXCLUDED)
    _, sick, tape = best = min(ranks.values())
    chosen = tuple(id_ for id_, rank in ranks.items() if rank == best)
    return Route(
        chosen[: 1 if tape else MOST_SOURCES], tape, Obstacle.SICK if sick or destination.sick_writing_since else None
    )


def shunned_after(shunned: Collection[int], failed: Collection[int]) -> tuple[int, ...]:
    """A shunned source is tried only when no other is left. So if one fails, the next round of them all begins."""
    return tuple(sorted({*failed, *shunned} if set(failed).isdisjoint(shunned) else failed))


def _drawn(
    grid: Grid, now: datetime, store: int, sources: Collection[int], standing: Standing, shunned: Collection[int]
) -> list[int]:
    """In this destination's own order, which new sources do not upset. If enough are sound disks, only those."""
    allowed, sound = grid.sources_for(standing.source_expression or None), []
    for id_ in (ordered := sorted(sources, key=(hash((store,)) >> 16 & 0xFFFFFFF).__xor__)):
        source = grid.stores.get(id_)
        if not source or source.tape or source.down or source.sick_reading_since or id_ in shunned:
            continue
        if id_ in allowed and source.readable(now):
            sound.append(id_)
            if len(sound) == MOST_SOURCES:
                return sound
    return ordered
