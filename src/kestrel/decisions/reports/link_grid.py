"""Groups stores so that a grid of sources by destinations fits on a screen, however many stores there are.

A group is written store:NAME, site:NAME or continent:NAME.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from kestrel.model.errors import InvalidObject
from kestrel.model.stores import Store

LEVELS: dict[str, Callable[[Store], str]] = {  # Finest first.
    "store": lambda store: store.name,
    "site": lambda store: store.site_name,
    "continent": lambda store: store.attributes.get("continent", "elsewhere"),
}


@dataclass(frozen=True, slots=True)
class Cell:
    source: str
    destination: str
    files: int
    bytes: int
    failed: int


def groups(stores: Iterable[Store], within: str | None, most: int) -> dict[int, str]:
    """The group of each store `within` a group, at the finest level that has at most `most` groups.

    If there is none, it is the coarsest level that still tells the stores apart, so that zooming always gets further.
    """
    if within:
        level, _, name = within.partition(":")
        if level not in LEVELS:
            raise InvalidObject(f"{within!r} is not a group of stores: write store:NAME, site:NAME or continent:NAME.")
        stores = (store for store in stores if LEVELS[level](store) == name)
    chosen = list(stores)
    best: dict[int, str] = {}
    for level, name_of in LEVELS.items():
        grouped = {store.id: f"{level}:{name_of(store)}" for store in chosen}
        count = len(set(grouped.values()))
        if count > 1 or not best:
            best = grouped
        if count <= most:
            break
    return best


def most_telling(cells: Sequence[Cell], end: Callable[[Cell], str], most: int) -> list[str]:
    """The rows or columns to show, by name. Those with the most failures are chosen first, and then the busiest."""
    failed: Counter[str] = Counter()
    files: Counter[str] = Counter()
    for cell in cells:
        failed[end(cell)] += cell.failed
        files[end(cell)] += cell.files
    return sorted(sorted(files, key=lambda group: (-failed[group], -files[group], group))[:most])
