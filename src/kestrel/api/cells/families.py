"""Files whose names differ only in their last digits were mostly born together. So one tells where to seek the rest."""

from kestrel.model.directory import key_of
from kestrel.model.names import Did
from kestrel.runner.context import Context

MOST = 200_000


class Families:
    def __init__(self, _context: Context) -> None:
        self._cells: dict[int, int | None] = {}  # None for one that has been seen in several.

    def cell_of(self, name: Did) -> int | None:
        return self._cells.get(key_of(name) >> 32)

    def note(self, name: Did, cell: int) -> None:
        if len(self._cells) >= MOST:
            self._cells.clear()
        if self._cells.setdefault(family := key_of(name) >> 32, cell) != cell:
            self._cells[family] = None
