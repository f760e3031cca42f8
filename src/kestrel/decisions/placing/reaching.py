"""What keeps a file from getting to a store, for all who choose or explain a destination."""

from collections.abc import Collection, Container
from datetime import datetime

from kestrel.decisions.placing import hindrances
from kestrel.decisions.placing.hindrances import Hindrance
from kestrel.decisions.traffic import detours
from kestrel.model.grid import Grid


def obstacle(
    grid: Grid,
    now: datetime,
    store: int,
    holders: Collection[int],
    expression: str | None = None,
    no_room: Container[int] = (),
) -> Hindrance | None:
    """None if it can get there from one of its `holders` that the source `expression` allows, directly or by stops."""
    if found := hindrances.at(grid.stores[store], now):
        return found
    if store in no_room:
        return Hindrance.FULL
    if not detours.usable_sources(grid, now, holders, expression or None):
        return Hindrance.NO_SOURCE
    way = grid, now, store, holders, expression or None
    return Hindrance.UNREACHABLE if detours.is_cut_off(*way) and not detours.next_stop(*way, full=no_room) else None
