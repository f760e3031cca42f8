"""The way round links that fail or are switched off. It is worked out afresh from where the file is, hop by hop."""

from collections.abc import Collection, Container
from datetime import datetime

from kestrel.model.grid import Grid
from kestrel.model.stores import Store

MOST_STOPS = 3


def is_cut_off(grid: Grid, now: datetime, store: int, holders: Collection[int], expression: str | None) -> bool:
    """Whether there are sources that the rule's source expression allows, and none has a link to the store."""
    sources = _sources(grid, now, holders, expression)
    return bool(sources) and all(grid.network.is_cut(source, store) for source in sources)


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
    network, sources = grid.network, _sources(grid, now, holders, expression)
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
            (stop not in wanting, network[source, stop].cost + cost, cost, hash((stop, store)), stop)
            for stop, cost in reached.items()
            for source in sources
            if not network.is_cut(source, stop)
        ]
        if ways:
            *_, cost, _, stop = min(ways)
            return None if _is_hopeless(grid, store, set(sources).difference(origins), cost) else stop
    return None


def _is_hopeless(grid: Grid, store: int, sources: Collection[int], cost: int) -> bool:
    """If so many fail, and one as near as the next stop, the store is at fault. The file must not spread everywhere."""
    failing = [grid.network[source, store].cost for source in sources if (source, store) in grid.network.broken]
    return len(failing) > MOST_STOPS and min(failing) <= cost


def _sources(grid: Grid, now: datetime, holders: Collection[int], expression: str | None) -> list[int]:
    allowed = (grid.stores[id_] for id_ in grid.sources_for(expression).intersection(holders))
    return [source.id for source in allowed if source.readable(now) and not source.down]


def _passes_on(store: Store, now: datetime) -> bool:
    sound = not (store.tape or store.sick or store.awaits_marker or store.is_full(now))
    return sound and store.takes_rules and store.writable(now) and store.readable(now) and store.can_delete
