"""Makes the parts of collections alike again, after some cells have gone back in time. See journal/restoring-cells.md.

The cell that has come furthest is right, even against the home, and what is erased anywhere stays so. The cells that
went back are closed meanwhile, so nothing that has a part in one of them can change.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any, NamedTuple

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasing
from kestrel.catalogue.names import claims, homes, parts
from kestrel.catalogue.parts import following, spreading
from kestrel.catalogue.parts.rows import JITTER
from kestrel.catalogue.policy import pending, revision, rules
from kestrel.catalogue.policy.pending import Walk
from kestrel.model.cells import ID_BITS, home_of
from kestrel.model.errors import Conflict
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

PAGE = 100
_PRESENT = datetime.max.replace(tzinfo=UTC)


class _Held(NamedTuple):
    cell: int
    name: str
    erased: bool


class Mender:
    def __init__(self, db: Database, reached: Mapping[int, WallTime]) -> None:
        """`reached` says how far each of the cells that went back has come."""
        self._db, self._reached = db, reached
        self._containers: set[int] = set()  # Those that are mended.

    async def mend_all(self) -> None:
        for cell in self._db.grid.cells:
            for home in self._db.grid.cells if cell in self._reached else self._reached:
                await self._mend_pages(cell, SQL.spread if home == cell else SQL.parts, home)
            if cell not in self._reached:
                await self._mend_pages(cell, SQL.spread_to, cell, list(self._reached))
        for cell in self._reached:
            await _walk_again(self._db.cell(cell))

    async def _mend_pages(self, cell: int, statement: str, home: int, *more: object) -> None:
        after, end = home << ID_BITS, home + 1 << ID_BITS
        while ids := await self._db.cell(cell).read(partial(_column, statement, (after, end, PAGE, *more))):
            await self._mend(ids)
            after = ids[-1]

    async def _mend(self, ids: Collection[int]) -> None:
        """Containers come before what is in them, so a link that is stale has gone before one comes that opposes it."""
        held = await self._holders(list(ids))
        groups: dict[tuple[int, int], list[int]] = defaultdict(list)
        for id_, holders in held.items():
            groups[home_of(id_), self._furthest(id_, holders)].append(id_)
        for (home, furthest), some in groups.items():
            above = await self._db.cell(furthest).read(partial(_column, SQL.parents, (some,)))
            for container in set(above) - self._containers:
                await self._mend([container])
                self._containers.add(container)
            await self._db.cell(home).run(partial(self._align, {id_: held[id_] for id_ in some}, furthest))

    async def _align(self, held: Mapping[int, list[_Held]], furthest: int, home: Tx) -> None:
        """Whoever trusted a backup spoke of its own orders. Files may have been saved from one that comes only now."""
        ids, every = list(held), [(id_, one) for id_ in held for one in held[id_]]
        behind = [await home.at(cell) for cell in sorted({one.cell for _, one in every} & self._reached.keys())]
        orders = {tx: set(await tx.column(SQL.orders, ids)) for tx in behind}
        elsewhere = [(id_, one) for id_, one in every if one.cell != home.grid.cell]
        await home.for_all(SQL.add_parts, ((id_, one.cell) for id_, one in elsewhere if not one.erased))
        await home.for_all(SQL.drop_parts, ((id_, one.cell) for id_, one in elsewhere if one.erased))
        listed = {cell for _, cell in await home.rows(parts.LISTED, ids)}
        await _make_alike(home, ids, furthest)
        final = await (await home.at(furthest)).column(SQL.final_orders, ids)
        for cell in sorted({home.grid.cell, *listed}):
            await (await home.at(cell)).execute(SQL.empty_erased, ids, final)
        for tx, had in orders.items():
            if not had.issuperset(await tx.column(SQL.orders, ids)):
                await tx.execute(SQL.distrust)

    async def _holders(self, ids: list[int]) -> dict[int, list[_Held]]:
        found = defaultdict(list)
        for cell, rows in (await self._db.everywhere(lambda db: db.read(lambda tx: tx.rows(SQL.held, ids)))).items():
            for id_, name, erased in rows:
                found[id_].append(_Held(cell, name, erased))
        return found

    def _furthest(self, id_: int, holders: list[_Held]) -> int:
        def rank(one: _Held) -> tuple[bool, datetime, bool]:
            reached = _PRESENT if one.erased else self._reached.get(one.cell, _PRESENT)
            return one.erased, reached, one.cell == home_of(id_)

        best = max(holders, key=rank)
        for other in holders:
            if other.name != best.name or (best.erased and not other.erased and other.cell not in self._reached):
                raise Conflict(
                    f"Cell {best.cell} has {best.name}{' erased' * best.erased} where cell {other.cell} has "
                    f"{other.name}, so they are not of one history. Restore a backup that was made after the last "
                    "restore, or restore all cells."
                )
        return best.cell


async def _walk_again(db: Database) -> None:
    """The cell has also lost walks that left no trace in a shared row, as when a store left a rule's expression."""
    after = 0
    while page := await db.run(partial(_spread_rules, after=after), long=True):
        for id_ in (id_ for id_, _, by_dataset in page if by_dataset):
            await db.run(partial(revision.replace, id_=id_), long=True)
        await db.run(partial(pending.add_walks, walks=[Walk(did, id_) for id_, did, _ in page]))
        after = page[-1][0]


async def _spread_rules(tx: Tx, after: int) -> list[tuple[int, int, bool]]:
    return list(map(tuple, await tx.rows(SQL.rules, after, PAGE, tx.grid.cell)))


async def _column(statement: str, arguments: tuple[object, ...], tx: Tx) -> list[int]:
    return await tx.column(statement, *arguments)


async def _leave_out_outages(home: Tx, source: Tx, ids: list[int]) -> None:
    """The deadlines have come from a part, whose clock ran on while the home's stood still."""
    ours, theirs, timeline = await home.now(), await source.now(), source.grid.timeline

    async def lost(statement: str) -> dict[Any, timedelta]:
        found = {}
        for key, did, timed_at in await source.rows(statement, ids):
            since = home.grid.timeline.before(ours, timeline.age(timed_at, theirs))
            uncounted = max(timedelta(), (theirs - timed_at) - (ours - since))
            found[key] = uncounted + await home.value(SQL.time_lost, did, since)
        return found

    await rules.put_off(home, await lost(SQL.timed_rules))
    await erasing.put_off(home, await lost(SQL.timed_orders))


async def _untouched(home: Tx, source: Tx, ids: list[int]) -> list[tuple[object, ...]]:
    """The home's deadlines of the orders and rules that the part has no later word on."""
    theirs = {row[:3]: row["changed_at"] for row in await source.rows(SQL.deadlines, ids)}

    def is_same(ours: datetime | None, other: datetime) -> bool:
        return not ours or abs(home.grid.timeline.to_wall(ours) - source.grid.timeline.to_wall(other)) <= JITTER

    rows = await home.rows(SQL.deadlines, ids)
    return [row[:5] for row in rows if row[:3] in theirs and is_same(row["changed_at"], theirs[row[:3]])]


async def _make_alike(home: Tx, ids: list[int], furthest: int) -> None:
    if (source := await home.at(furthest)) is not home:
        await claims.permit(home, await source.column(SQL.names, ids))
        repaired, untouched = await home.rows(SQL.repaired, ids), await _untouched(home, source, ids)
        await following.take_own(source, home, ids)
        await home.for_all(SQL.repair_again, map(tuple, repaired))
        await home.execute(SQL.note_stated, ids)
        await spreading.spread(home, await source.column(SQL.parents, ids), home.grid.cell)
        await following.take_upward(source, home, ids)
        await _leave_out_outages(home, source, ids)
        await home.for_all(SQL.keep_deadlines, untouched)
    listed = await home.rows(parts.LISTED, ids)
    for cell, some in homes.by_cell({(id_, cell): cell for id_, cell in listed}).items():
        await spreading.spread(home, await home.column(SQL.parents, [id_ for id_, _ in some]), cell)
    await following.follow(home, ids)
