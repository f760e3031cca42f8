"""The way round links that fail or are switched off. It is worked out afresh from where the file is, hop by hop."""

import math
from collections.abc import Collection, Container, Mapping
from datetime import datetime

from kestrel.decisions.placing.hindrances import is_sound
from kestrel.model.grid import Grid
from kestrel.model.links import NEAR, Stall
from kestrel.model.stores import Store

MOST_STOPS = 3


def is_cut_off(grid: Grid, now: datetime, store: int, holders: Collection[int], expression: str | None) -> bool:
    """Whether the source expression allows some sources that give files, and none has a link to the store."""
    sources = _giving(grid, store, usable_sources(grid, now, holders, expression))
    return bool(sources) and all(grid.network.is_cut(source, store) for source in sources)


def _giving(grid: Grid, store: int, sources: list[int]) -> list[int]:
    """Without the tapes that bring the store no file. No way round from them would help, but one from another may."""
    broken = grid.network.broken
    return [id_ for id_ in sources if not ((one := broken.get((id_, store))) and one.of_recall)] if broken else sources


def before_a_way_round(
    grid: Grid, now: datetime, store: int, holders: Collection[int], expression: str | None
) -> list[int]:
    """The sources that would have to fail before the file goes round from another, whose link is cut."""
    sources = usable_sources(grid, now, holders, expression)
    cut = {source for source in sources if grid.network.is_cut(source, store)}
    return [source for source in sources if cut - {source}]


def next_stop(
    grid: Grid,
    now: datetime,
    store: int,
    holders: Collection[int],
    expression: str | None,
    wanting: Container[int] = (),
    full: Container[int] = (),
    origins: Collection[int] = (),
) -> int | None:
    """For a store that is cut off: the first on the way with the fewest stops. One `wanting` the file is preferred.

    `origins` are the holders that are known to be no stops.
    """
    if not (goal := grid.stores.get(store)) or goal.down or not goal.writable(now):
        return None
    network, sources = grid.network, _giving(grid, store, usable_sources(grid, now, holders, expression))
    left = {id_ for id_ in grid.sources_for(expression) if id_ not in full and _passes_on(grid.stores[id_], now)}
    left -= {store, *holders}
    reached = {store: 0}  # With the cost from there.
    for _ in range(MOST_STOPS):
        onward = {
            id_: [network[id_, to].cost + reached[to] for to in reached if not network.is_cut(id_, to)] for id_ in left
        }
        reached = {id_: min(costs) for id_, costs in onward.items() if costs}
        left -= reached.keys()
        ways = [
            (stalled, stop not in wanting, network[source, stop].cost + cost, cost, hash((stop, store)), stop)
            for stop, cost in reached.items()
            for stalled in [network.is_idle(sources, stop) or network.stall(stop, store) >= Stall.REFUSED]
            for source in sources
            if not network.is_cut(source, stop)
        ]
        if ways:
            *_, cost, _, stop = min(ways)
            return None if _is_hopeless(grid, store, set(sources).difference(origins), cost) else stop
    return None


def last_full_stop(
    grid: Grid, now: datetime, store: int, holders: Collection[int], expression: str | None, full: Container[int]
) -> int | None:
    """On the way that the file would take if every store had room."""
    passed: list[int] = []
    while len(passed) < MOST_STOPS and is_cut_off(*(way := (grid, now, store, (*holders, *passed), expression))):
        if not (stop := next_stop(*way)):
            return None
        passed.append(stop)
    return next((stop for stop in reversed(passed) if stop in full), None)


def shared_stops(
    grid: Grid, now: datetime, wanting: Mapping[int, str | None], holders: Collection[int], full: Container[int]
) -> dict[int, int]:
    """By tape store: a disk through which it and others get a file more cheaply, since tape passes nothing on.

    `wanting` has each store that waits for the file, with its rule's source expression.
    """
    network, disks = grid.network, set(holders) - grid.tapes

    def cost(starts: Collection[int], store: int, expression: str | None) -> float:
        sources = (id_ for id_ in usable_sources(grid, now, starts, expression) if not network.is_cut(id_, store))
        return min((network[id_, store].cost for id_ in sources), default=math.inf)

    taking = {id_ for id_ in wanting if grid.stores[id_].writable(now) and not grid.stores[id_].sick}
    direct = {tape: cost(disks, tape, wanting[tape]) for tape in taking & grid.tapes}
    alone = {
        tape
        for tape, own in direct.items()
        if NEAR < own < math.inf and own <= cost(taking - grid.tapes, tape, wanting[tape])
    }

    def way(stop: int) -> tuple[float, int, int, set[int]]:
        inward = {tape: cost(disks, stop, wanting[tape]) for tape in alone}
        gains = {tape: direct[tape] - cost([stop], tape, wanting[tape]) for tape in alone if inward[tape] < math.inf}
        served = {tape for tape, gain in gains.items() if gain > 0}
        saving = sum(gains[tape] for tape in served) - max(inward[tape] for tape in served) if len(served) > 1 else 0
        return saving, hash((stop, min(served, default=0))), stop, served

    others = grid.stores.keys() - {*holders, *wanting} if len(alone) > 1 else ()
    stops, found = [id_ for id_ in others if id_ not in full and _passes_on(grid.stores[id_], now)], dict[int, int]()
    while stops and len(alone) > 1:
        saving, _, stop, served = max(map(way, stops))
        if saving <= 0:
            break
        found |= dict.fromkeys(served, stop)
        alone -= served
    return found


def _is_hopeless(grid: Grid, store: int, sources: Collection[int], cost: int) -> bool:
    """If so many fail, and one as near as the next stop, the store is at fault. The file must not spread everywhere."""
    failing = [grid.network[source, store].cost for source in sources if (source, store) in grid.network.broken]
    return len(failing) > MOST_STOPS and min(failing) <= cost


def usable_sources(grid: Grid, now: datetime, holders: Collection[int], expression: str | None) -> list[int]:
    allowed = (grid.stores[id_] for id_ in grid.sources_for(expression).intersection(holders))
    return [source.id for source in allowed if source.readable(now) and not source.down]


def _passes_on(store: Store, now: datetime) -> bool:
    return not store.tape and is_sound(store, now) and store.takes_rules and store.readable(now) and store.can_delete
