"""Asks the directory which cell has each name, and claims those that have none. `names.homes` is the usual way in."""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Any, TypeVar

from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.fences import FENCE, FENCE_IF_REPLICATED
from kestrel.catalogue.db.transaction import Away, Tx, side_by_side
from kestrel.catalogue.db.verdicts import Reach
from kestrel.model.directory import Name, holder_of, key_of
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.settings import RESTORED_AT

N = TypeVar("N", bound=Name)

A_STATEMENT = 5000  # Names.
MOST_HINTS = 100_000
DEADLINE = 2.0  # Seconds. Less than a transaction that waits for the answer may be idle.
# For hints, which need neither the fence nor the word that the directory is whole.
LIKELY = "SELECT cell FROM unnest($1::bigint[]) WITH ORDINALITY asked (key, n), claimed_cell(key) ORDER BY n"


class Unvouched(Away):
    """The directory has started, and may have gone back. It waits for that cell's word."""

    def __init__(self, directory: int, awaited: int, grid: Grid) -> None:
        super().__init__(awaited if awaited in grid.cells and awaited != directory else 0)  # Cell 0 comes first.
        self.args = (f"cell {directory} has started, and the other cells have yet to vouch for its names",)


async def require_vouched(tx: Tx) -> None:
    """In a directory cell, before work relies on a row's absence."""
    if (awaited := await tx.value("SELECT awaited FROM this_start")) is not None:
        raise Unvouched(tx.grid.cell, awaited, tx.grid)


class Answer(dict[N, int]):
    """The cells of names, as the directory has just given them. Only this counts as a claim."""

    def __init__(self, era: object, cells: Iterable[tuple[N, int]] = ()) -> None:
        super().__init__(cells)
        self.era = era  # As the asker knew it beforehand.
        self.given_by: set[tuple[int, str]] = set()  # Cells, each with its start's origin.
        self.unsure: set[N] = set()  # Left out, although they may have a cell.

    def only(self, names: Iterable[N]) -> "Answer[N]":
        some = Answer(self.era, ((name, self[name]) for name in names if name in self))
        some.given_by = self.given_by
        return some


def era_of(grid: Grid) -> object:
    """A restore may lose claims. It begins a new era in every cell before it reads their names."""
    return grid.settings.get(RESTORED_AT.key)


def in_statements(names: Iterable[N]) -> list[list[N]]:
    listed = list(names)
    return [listed[start : start + A_STATEMENT] for start in range(0, len(listed), A_STATEMENT)]


class Directory:
    """Each statement commits by itself, with the fence, whatever becomes of the transaction that asked."""

    def __init__(
        self,
        reach: Reach,
        know_of: Callable[[Iterable[int]], Awaitable[None]],
        grid: Callable[[], Grid],
        either: Callable[[int], Callable[..., Awaitable[Any]]],
    ) -> None:
        """`either` gives a cell's `Database.either`."""
        self._reach, self._know_of, self._grid, self._either = reach, know_of, grid, either
        self._cells: list[int] = []
        self._hints: OrderedDict[Name, int] = OrderedDict()  # By name: an old one may share its key with another's.

    def hints(self, names: Iterable[N]) -> dict[N, int]:
        """Where to look first. Nothing is made, or said to be missing, on a hint."""
        return {name: self._hints[name] for name in names if name in self._hints}

    def hint(self, name: Name) -> int | None:
        return self._hints.get(name)

    def forget(self, names: Iterable[Name]) -> None:
        for name in names:
            self._hints.pop(name, None)

    def note(self, homes: Mapping[N, int]) -> None:
        self._hints.update(homes.items())
        while len(self._hints) > MOST_HINTS:
            self._hints.popitem(last=False)

    def keeper_of(self, name: Name) -> int:
        """The directory cell that has its entry, as far as is known without asking."""
        cells = self._cells or [id_ for id_, cell in self._grid().cells.items() if cell.directory]
        return cells[(key_of(name) >> 32) % len(cells)] if cells and str(name).isprintable() else 0

    async def ask(self, wishes: Mapping[N, int | None], *, partly: bool = False) -> Answer[N]:
        """The cell of each name that has one, after claiming it for the cell that is wished, if any. Raises Away.

        With `partly`, the names that an unvouched directory lacks are `unsure`, and do not hold up the others.
        """
        found: Answer[N] = Answer(era_of(self._grid()))
        storable = (name for name in wishes if str(name).isprintable())
        for some in in_statements(storable):
            cells = await self.cells(claiming=any(wish is not None for wish in wishes.values()))
            shares: dict[int, list[tuple[N, int, int | None]]] = defaultdict(list)
            for name in some:
                key = key_of(name)
                shares[holder_of(key, cells)].append((name, key, wishes[name]))
            await side_by_side(self._ask_one(cell, share, found, partly) for cell, share in shares.items())
        self.forget(wishes)
        self.note(found)
        return found

    async def _ask_one(self, cell: int, share: list[tuple[N, int, int | None]], found: Answer[N], partly: bool) -> None:
        names, keys, wishes = zip(*share, strict=True)
        scopes, own = zip(*(name if isinstance(name, Did) else (None, str(name)) for name in names), strict=True)
        ask = self._looked_up if all(wish is None for wish in wishes) else self._fenced
        homes, origin, awaited = await ask(cell, "ask_directory($1, $2, $3, $4)", keys, scopes, own, wishes)
        if awaited is not None and None in homes:
            if not partly:
                raise Unvouched(cell, awaited, self._grid())
            found.unsure.update(name for name, home in zip(names, homes, strict=True) if home is None)
        found.update((name, home) for name, home in zip(names, homes, strict=True) if home is not None)
        found.given_by.add((cell, origin))

    async def cells(self, *, claiming: bool) -> list[int]:
        """Not from the grid, which may be older than the first claim. Until that, only cell 0 has names."""
        if self._cells:
            return self._cells
        fixed, _, awaited = await (self._fenced if claiming else self._looked_up)(
            0, "fix_directory_cells($1)", claiming
        )
        if fixed:
            with for_everyone(queue=False):  # The one who asks may hold the last connection.
                await self._know_of(fixed)
            self._cells = fixed
        elif claiming and awaited is not None:
            raise Unvouched(0, awaited, self._grid())
        elif claiming:
            raise ServiceUnavailable("This cell has not finished joining the catalogue. It is safe to try again.")
        return fixed or [0]

    async def _looked_up(self, cell: int, call: str, *arguments: object) -> tuple[Any, str, int | None]:
        """For a call that claims nothing."""
        statement = f"SELECT {call}, origin, awaited FROM this_start"
        found, origin, awaited = await self._either(cell)(
            lambda: self._fenced(cell, call, *arguments, fence=FENCE_IF_REPLICATED),
            lambda connection: connection.fetchrow(statement, *arguments),
        )
        return found, origin, awaited

    async def _fenced(
        self, cell: int, call: str, *arguments: object, fence: str = FENCE
    ) -> tuple[Any, str, int | None]:
        """Also gives `this_start`, as it was before the call."""
        try:
            async with asyncio.timeout(DEADLINE), self._reach(cell) as connection:
                [row] = await connection.fetch(f"SELECT {call}, origin, awaited, ({fence}) FROM this_start", *arguments)
                return row[0], row[1], row[2]
        except (ConnectionError, TimeoutError) as error:
            raise Away(cell) from error
