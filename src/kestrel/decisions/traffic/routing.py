"""Which of its sources a copy may come from now."""

from collections.abc import Collection, Mapping
from datetime import datetime
from enum import Enum, auto
from typing import NamedTuple

from kestrel.decisions.traffic import detours
from kestrel.model.grid import Grid
from kestrel.model.links import Stall
from kestrel.model.settings import RECALL_AFTER
from kestrel.model.stores import Store
from kestrel.model.transfers import Standing

MOST_SOURCES = 8  # Each costs the mover a lane, and the stores a connection. Destinations draw different ones.


class Obstacle(Enum):
    CLOSED = auto()  # The destination, or every source, is down or switched off.
    SICK = auto()  # The destination, or every source, answers but fails its copies. It gets only trials.
    EXCLUDED = auto()  # The rule's source expression allows none of the sources that can be read.
    DETOUR = auto()  # The links from all its sources fail or are off, and its files go round. They get only trials.
    OFF = auto()  # They are off, and there is no way round.
    UNKNOWN = auto()  # No sources are on record.
    PAUSED = auto()  # Its rule or activity is.
    ENDED = auto()


class Route(NamedTuple):
    sources: tuple[int, ...] = ()
    tape: bool = False  # Its files must be recalled first, from its one source.
    obstacle: Obstacle | None = None
    dearer: tuple[int, ...] = ()  # Disks that would do as well, but for their cost.
    libraries: tuple[int, ...] = ()  # Tape stores that are equally good, its source among them.


def briefly_down(grid: Grid, now: datetime) -> list[int]:
    """The disks that are still waited for, rather than have their files recalled."""
    down = (grid.stores[id_] for id_ in grid.down if id_ not in grid.dead)
    lately = now - grid[RECALL_AFTER]
    return [s.id for s in down if not s.tape and s.readable(now) and (s.sick_reading_since or now) > lately]


def route(
    grid: Grid,
    now: datetime,
    store: int,
    sources: Collection[int],
    standing: Standing | None,
    shunned: Collection[int] = (),
    library: int | None = None,
) -> Route:
    """Failing links and `shunned` sources come last. Then health counts, then disk before tape, and then cost."""
    if standing is None or standing.ended:
        return Route(obstacle=Obstacle.ENDED)
    if len(sources) > MOST_SOURCES:
        sources = _drawn(grid, now, store, sources, standing, shunned)
    known = [grid.stores[id_] for id_ in sources if id_ in grid.stores]
    if not known or store not in grid.stores:
        return Route(obstacle=Obstacle.UNKNOWN)
    destination = grid.stores[store]
    usable = (source for source in known if source.readable(now) and not source.down)
    ranks = {s.id: (s.id in shunned, *_drawbacks(grid, s, store)) for s in usable}
    if not ranks or destination.down or not destination.writable(now):
        return Route(obstacle=Obstacle.CLOSED)
    if standing.source_expression:
        allowed = grid.sources_for(standing.source_expression)
        if not (ranks := {id_: rank for id_, rank in ranks.items() if id_ in allowed}):
            return Route(obstacle=Obstacle.EXCLUDED)
    network, obstacle = grid.network, None
    if network.has_cuts:
        passable, obstacle = _passable(grid, now, store, ranks, standing.source_expression or None)
        if not (ranks := {id_: ranks[id_] for id_ in passable}):
            return Route(obstacle=obstacle)
    _, sick, _, tape, _ = best = min(ranks.values())
    chosen, dearer = tuple(id_ for id_, rank in ranks.items() if rank == best), tuple[int, ...]()
    if len(chosen) > 1:
        prices = {id_: network[id_, store].price for id_ in chosen}
        least = min(prices.values())
        chosen, dearer = (tuple(id_ for id_ in chosen if (prices[id_] == least) is cheap) for cheap in (True, False))
    obstacle = obstacle or (Obstacle.SICK if sick or destination.sick_writing_since else None)
    if not tape:
        return Route(chosen[:MOST_SOURCES], False, obstacle, dearer[:MOST_SOURCES])
    awaited = grid.sources_for(standing.source_expression or None).intersection(briefly_down(grid, now))
    if not awaited.difference(shunned).isdisjoint(sources):
        return Route(obstacle=Obstacle.CLOSED)
    return Route((library if library in chosen else chosen[0],), True, obstacle, libraries=chosen)


def _drawbacks(grid: Grid, source: Store, store: int) -> tuple[bool, bool, bool, bool]:
    """The worst first. A busy source is left for any other disk soon, and for tape when one that is down would be."""
    stall = grid.network.stall(source.id, store)
    return source.sick_reading_since is not None, stall is Stall.LONG_REFUSED, source.tape, stall is Stall.REFUSED


def _passable(
    grid: Grid, now: datetime, store: int, ranks: Mapping[int, tuple[bool, ...]], expression: str | None
) -> tuple[list[int], Obstacle | None]:
    """A link that fails is used for its trials, and when there is no other way."""
    on = {id_: grid.network.broken.get((id_, store)) for id_ in ranks if not grid.network[id_, store].off}
    tried = [id_ for id_, broken in on.items() if not broken or broken.on_trial]
    if not all(on.values()):
        return tried if any(not ranks[id_][0] for id_ in tried) else list(on), None
    if detours.is_cut_off(grid, now, store, ranks, expression) and detours.next_stop(
        grid, now, store, ranks, expression
    ):
        return tried, Obstacle.DETOUR
    return list(on), None if on else Obstacle.OFF


def shunned_after(shunned: Collection[int], failed: Collection[int]) -> tuple[int, ...]:
    """A shunned source is tried only when no other is left. So if one fails, the next round of them all begins."""
    return tuple(sorted({*failed, *shunned} if set(failed).isdisjoint(shunned) else failed))


def _drawn(
    grid: Grid, now: datetime, store: int, sources: Collection[int], standing: Standing, shunned: Collection[int]
) -> list[int]:
    """By cost, and then in this destination's own order. If enough are sound disks, only those."""
    allowed, sound = grid.sources_for(standing.source_expression or None), []
    ordered = sorted(sources, key=(hash((store,)) >> 16 & 0xFFFFFFF).__xor__)
    ordered.sort(key=lambda id_: grid.network[id_, store].cost)
    for id_ in ordered:
        source = grid.stores.get(id_)
        if not source or source.tape or source.down or source.sick_reading_since or id_ in shunned:
            continue
        if grid.network.stall(id_, store) >= Stall.REFUSED:
            continue
        if id_ in allowed and source.readable(now) and not grid.network.is_cut(id_, store):
            sound.append(id_)
            if len(sound) == MOST_SOURCES:
                return sound
    return ordered
