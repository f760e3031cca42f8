"""In which cell a new name is born. What is made together stays together, so that little has to cross."""

import math
from collections.abc import Collection, Container, Hashable, Mapping, Sequence
from functools import lru_cache, partial
from hashlib import blake2b
from random import Random
from typing import NamedTuple

from msgspec import Struct

from kestrel.model.cells import Cell
from kestrel.model.names import Did

BUSY_CELL, BUSY_PART = 200, 50  # Files a second, beyond which one more cell is used.
LARGE_CELL, LARGE_PART = 10_000_000, 100_000  # Files, after which another cell has its turn.
ROOM_A_FILE = 100  # Bytes of disk that a cell keeps for the further replicas and locks of the files that it has.


class Part(NamedTuple):
    rate: float = 0.0
    files: int = 0


class Load(Struct, frozen=True):
    rate: float = 0.0  # Names born a second, lately.
    files: int = 0
    parts: dict[str, Part] = {}  # By name, of the datasets that are busy there, or large and growing.
    silent: bool = False
    asked: float = 0.0  # Names a second that the whole catalogue is asked to make. A swamped cell bears far fewer.
    room: int | None = None  # Bytes, on the fullest of its nodes' disks, beyond what the WAL may take.

    @property
    def full(self) -> bool:
        return self.room is not None and self.room < ROOM_A_FILE * max(self.files, LARGE_CELL)


_UNKNOWN, _NO_PART = Load(), Part()


class Birth(NamedTuple):
    did: Did
    beside: Did | None = None  # A file's dataset, or a collection's first member.
    call: Hashable = None  # Tells apart the calls of one batch.
    prompt: bool = False  # It goes to a part that its busy dataset has already, rather than wait for a new one.


def open_cells(cells: Collection[Cell]) -> list[int]:
    """Every call needs cell 0 and the directory, so they take births only while no other cell does."""
    willing = [cell for cell in cells if cell.births]
    return sorted([cell.id for cell in willing if cell.id and not cell.directory] or [c.id for c in willing] or [0])


def with_room(cells: Collection[Cell], loads: Mapping[int, Load]) -> list[int]:
    """Of the open ones. If all are full, they go on until their disks refuse."""
    open_ = open_cells(cells)
    return [cell for cell in open_ if not loads.get(cell, _UNKNOWN).full] or open_


def needed(open_: Sequence[int], loads: Mapping[int, Load]) -> list[int]:
    """As few as the births need, the emptiest first."""
    heard = [cell for cell in open_ if not loads.get(cell, _UNKNOWN).silent] or list(open_)
    heard.sort(key=lambda cell: loads.get(cell, _UNKNOWN).files // LARGE_CELL)
    rates = sum(load.rate for load in loads.values() if not load.silent), *(load.asked for load in loads.values())
    return heard[: math.ceil(max(rates) / BUSY_CELL) or 1]


class Outlook:
    """What follows from one reading of the cells' loads. `given` has parts that they may not show yet."""

    def __init__(
        self, cells: Collection[Cell], loads: Mapping[int, Load], given: Container[tuple[Did, int]] = ()
    ) -> None:
        self._loads, self._given = loads, given
        self.few = few = needed(open_ := with_room(cells, loads), loads)
        self.in_use, self.open = sorted(few), open_
        self.silent = {cell for cell, load in loads.items() if load.silent}
        self.beside = lru_cache(10_000)(partial(_beside, open_=open_, few=few, loads=loads))

    def ready(self, did: Did, home: int) -> list[int]:
        """Those of the cells `beside` it that have it. Failing all, the best one."""
        if len(wanted := self.beside(did, home)) == 1:
            return wanted
        name, loads = str(did), self._loads
        have = [at for at in wanted if at == home or name in loads.get(at, _UNKNOWN).parts or (did, at) in self._given]
        return have or wanted[-1:]

    def next_part(self, did: Did, home: int) -> int | None:
        ready = self.ready(did, home)
        return next((cell for cell in reversed(self.beside(did, home)) if cell not in ready), None)


def choose(births: Sequence[Birth], homes: Mapping[Did, int], outlook: Outlook) -> dict[Did, int]:
    """`homes` has the cells of the names that have one. Those keep it."""
    first = {birth.did: birth for birth in reversed(births)}
    beside: dict[tuple[Did, Hashable], int] = {}
    leaders: dict[Hashable, Did] = {}
    chosen: dict[Did, int] = {}
    for birth in births:
        line: dict[Did, None] = {}  # Each is born beside the next.
        did = birth.did
        while did in first and not (did in homes or did in chosen or did in line):
            line[did] = None
            did = first[did].beside or leaders.setdefault(first[did].call, did)
        if line and did not in chosen and (did, birth.call) not in beside:
            among = outlook.ready if birth.prompt else outlook.beside
            some = among(did, homes[did]) if did in homes else [_drawn_by(did, outlook.few)]
            beside[did, birth.call] = _drawn_by(birth.did, some)
        if line:
            chosen |= dict.fromkeys(line, chosen[did] if did in chosen else beside[did, birth.call])
    return chosen | {did: homes[did] for did in first if did in homes}


def _beside(did: Did, home: int, open_: Sequence[int], few: Sequence[int], loads: Mapping[int, Load]) -> list[int]:
    """Its home, as a rule. A busy dataset gets more cells, and a large one gets those where its part is smallest."""
    name = str(did)
    parts = {cell: load.parts[name] for cell, load in loads.items() if name in load.parts}
    rate = sum(part.rate for cell, part in parts.items() if not loads[cell].silent)
    width = min(math.ceil(rate / BUSY_PART) or 1, len(few))
    if width == 1 and home in open_ and parts.get(home, _NO_PART).files < LARGE_PART:
        return [home]

    def rank(cell: int) -> tuple[bool, int, bool, bool, bytes]:
        heard, turns = not loads.get(cell, _UNKNOWN).silent, parts.get(cell, _NO_PART).files // LARGE_PART
        return heard, -turns, cell == home, cell in few, _lot(did, cell)

    return sorted(open_, key=rank)[-width:]


def scatter(births: Sequence[Birth], cells: Collection[Cell]) -> dict[Did, int]:
    """For tests. Each name seeds its own draw, so that a run which fails can be repeated."""
    among = willing(cells)
    return {birth.did: Random(str(birth.did)).choice(among) for birth in births}


def willing(cells: Collection[Cell]) -> list[int]:
    return sorted({0, *(cell.id for cell in cells if cell.births)})


def _drawn_by(did: Did, cells: Sequence[int]) -> int:
    """Every process draws the same, and one more cell changes the draw only in its own favour."""
    return cells[0] if len(cells) == 1 else max(cells, key=lambda cell: _lot(did, cell))


def _lot(did: Did, cell: int) -> bytes:
    return blake2b(f"{cell} {did}".encode(), digest_size=8).digest()
