"""In which cell a new name is born. What is made together stays together, so that little has to cross."""

import math
from collections.abc import Collection, Hashable, Mapping, Sequence
from hashlib import blake2b
from random import Random
from typing import NamedTuple

from kestrel.model.cells import Cell
from kestrel.model.names import Did

COMFORTABLE = 0.7  # Of the load that a cell can bear.
LARGE_PART = 100_000  # Files.


class Birth(NamedTuple):
    did: Did
    beside: Did | None = None  # A file's dataset, or a collection's first member.
    call: Hashable = None  # Tells apart the calls of one batch.


def open_cells(cells: Collection[Cell]) -> list[int]:
    """Every call needs cell 0 and the directory, so they take births only while no other cell does."""
    willing = [cell for cell in cells if cell.births]
    return sorted([cell.id for cell in willing if cell.id and not cell.directory] or [c.id for c in willing] or [0])


def needed(open_: Sequence[int], load: Mapping[int, float]) -> list[int]:
    """As few as bear the load in comfort. At a load of 1 a cell can bear no more."""
    spare = [cell for cell in open_ if load.get(cell, 0) < 1] or list(open_)
    return spare[: max(1, math.ceil(sum(load.get(cell, 0) for cell in spare) / COMFORTABLE))]


def choose(
    births: Sequence[Birth], homes: Mapping[Did, int], cells: Collection[Cell], load: Mapping[int, float]
) -> dict[Did, int]:
    """`homes` has the cells of the names that have one. Those keep it."""
    open_ = open_cells(cells)
    few, first = needed(open_, load), {birth.did: birth for birth in reversed(births)}
    leaders: dict[Hashable, Did] = {}
    chosen: dict[Did, int] = {}
    for birth in births:
        line: dict[Did, None] = {}  # Each is born beside the next.
        did = birth.did
        while did in first and not (did in homes or did in chosen or did in line):
            line[did] = None
            did = first[did].beside or leaders.setdefault(first[did].call, did)
        cell = homes.get(did, chosen.get(did))
        chosen |= dict.fromkeys(line, cell if cell is not None and cell in open_ else _drawn_by(did, few))
    return chosen | {did: homes[did] for did in first if did in homes}


def scatter(births: Sequence[Birth], cells: Collection[Cell], chance: Random) -> dict[Did, int]:
    """For tests."""
    willing = sorted({0, *(cell.id for cell in cells if cell.births)})
    return {birth.did: chance.choice(willing) for birth in births}


def _drawn_by(did: Did, cells: Sequence[int]) -> int:
    """Every process draws the same, and one more cell changes the draw only in its own favour."""
    return max(cells, key=lambda cell: blake2b(f"{cell} {did}".encode(), digest_size=8).digest())
