"""Finds the ranges of ids in which a restored catalogue and a replaced one may differ, with a plain pass over each.

Things are compared by name. Where an id has the same name in both, rows that are equal by id are so by name too.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from functools import partial

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.restoring.replaced import Replaced

SQL = statements_beside(__file__)

BITS = 12  # As in differences.sql, and no fewer than those of a block of metadata.

Sums = dict[int, object]


class Ranges:
    def __init__(self, numbers: Iterable[int]) -> None:
        self._numbers = frozenset(numbers)
        self._sorted = sorted(self._numbers)

    def __contains__(self, id_: int) -> bool:
        return id_ >> BITS in self._numbers

    def starts(self, step: int) -> Iterator[int]:
        return (start for number in self._sorted for start in range(number << BITS, number + 1 << BITS, step))

    def next_after(self, id_: int) -> int | None:
        """Where the first begins that lies wholly after it."""
        place = bisect_right(self._sorted, id_ >> BITS)
        return self._sorted[place] << BITS if place < len(self._sorted) else None


class Digests:
    def __init__(self, db: Database, replaced: Replaced) -> None:
        self._db, self._replaced = db, replaced
        self._renamed: set[int] | None = None  # The ranges whose ids have not all the same names.
        self._reused = False  # Some id has one name here and another there.

    async def differing(self, statement: str) -> Ranges:
        """Ranges that have no such rows are left out."""
        if self._renamed is None:
            ours, theirs = await self._sums(SQL.names)
            self._renamed = {number for number in ours.keys() | theirs.keys() if ours.get(number) != theirs.get(number)}
            for number in self._renamed & ours.keys() & theirs.keys():
                self._reused = self._reused or await self._is_reused(number)
        ours, theirs = await self._sums(statement)
        numbers = ours.keys() | theirs.keys()
        doubtful = numbers if self._reused else self._renamed
        return Ranges(number for number in numbers if number in doubtful or ours.get(number) != theirs.get(number))

    async def having(self, statement: str) -> Ranges:
        """Those in which the restored one has any such row."""
        return Ranges(await self._ours(statement))

    async def _sums(self, statement: str) -> list[Sums]:
        return await side_by_side([self._ours(statement), self._replaced.scan(partial(_summed, statement=statement))])

    async def _ours(self, statement: str) -> Sums:
        async with self._db.snapshot() as tx:
            return await _summed(tx, statement)

    async def _is_reused(self, number: int) -> bool:
        read = partial(_names_in, first=number << BITS, last=(number + 1 << BITS) - 1)
        ours, theirs = await side_by_side([self._db.read(read), self._replaced.read(read)])
        return any(theirs.get(id_, name) != name for id_, name in ours.items())


async def _summed(tx: Tx, statement: str) -> Sums:
    return dict(map(tuple, await tx.rows(statement, BITS)))


async def _names_in(tx: Tx, first: int, last: int) -> dict[int, int]:
    return dict(map(tuple, await tx.rows(SQL.names_in, first, last)))
