"""The stores that copies cannot use now, and why."""

from datetime import UTC, datetime
from functools import lru_cache
from typing import NamedTuple

from kestrel.model.grid import Grid
from kestrel.model.stores import Store


class Closures(NamedTuple):
    """A sentence for each store's id."""

    unwritable: dict[int, str]
    unreadable: dict[int, str]

    def cause(self, store: int, sources: list[int] | tuple[int, ...]) -> str | None:
        """Why nothing can be copied to the store from any of these sources."""
        if store in self.unwritable:
            return self.unwritable[store]
        if sources and all(source in self.unreadable for source in sources):
            return f"No source can be read. {self.unreadable[sources[0]]}"
        return None


def closures(grid: Grid, now: datetime) -> Closures:
    return _closures(grid, now.replace(microsecond=0))


@lru_cache(maxsize=2)
def _closures(grid: Grid, now: datetime) -> Closures:
    stores = grid.stores.values()
    return Closures(
        {s.id: _why(s, now, "writing", s.can_write) for s in stores if s.sick_writing_since or not s.writable(now)},
        {s.id: _why(s, now, "reading", s.can_read) for s in stores if s.sick_reading_since or not s.readable(now)},
    )


def _why(store: Store, now: datetime, direction: str, switched_on: bool) -> str:
    if not switched_on:
        return f"An operator has switched {direction} off at {store.name}."
    if store.in_downtime(now):
        until = f" until {end.astimezone(UTC):%Y-%m-%d %H:%M} UTC" if (end := store.down_until(now)) else ""
        return f"{store.name} is in scheduled downtime{until}."
    if store.redirects_plain and direction == "writing":
        return f"{store.name} redirects to plain http."
    if store.draining and direction == "writing":
        return f"{store.name} is being drained."
    sickness = str(store.sickness).removeprefix(f"{store.name}: ")
    return f"{store.name} is {'down' if store.down else f'failing at {direction}'}: {sickness}"
