"""Reads what keeps data at a store, in all cells. Each read is short and holds nothing, so any may be outdated."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from datetime import datetime
from functools import partial
from operator import itemgetter
from typing import NamedTuple, TypeVar

import asyncpg

from kestrel.catalogue.copies import packing
from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import moves, planning, progress
from kestrel.decisions.placing.rebalancing import Bundle, Choice, Stays, hindrance
from kestrel.model.cells import home_of
from kestrel.model.files import Lock
from kestrel.model.rules import Progress, Rule, RuleState
from kestrel.model.stores import Store

SQL = statements_beside(__file__)

MOST_CHOSEN = 50_000  # Collections in each cell, among which a rebalance chooses.
MOST_TOGETHER = 1000  # Choices. They change in one transaction.
IDS_A_READ, FILES_A_READ = 1000, 20_000

K = TypeVar("K")
T = TypeVar("T")


class Lot(NamedTuple):
    """Files that are alike. Each file is in one lot, however many datasets have it."""

    cell: int
    locks: frozenset[Lock]
    datasets: frozenset[int]
    holders: frozenset[int]
    there: bool  # They have copies at the store, from before the rebalance if one has begun.
    adopted: bool  # Those lie at paths of the site's, which Kestrel may not delete there.


class Size(NamedTuple):
    files: int = 0
    bytes: int = 0

    def plus(self, files: int, size: int) -> "Size":
        return Size(self.files + files, self.bytes + size)


class Survey:
    def __init__(self, db: Database, store: Store, began: datetime | None = None) -> None:
        self._db, self._store, self._began = db, store, began
        self.sizes: dict[int, Size] = {}  # By collection. A file counts once for each of its datasets.
        self.datasets: dict[int, set[int]] = defaultdict(set)  # Beneath each collection.
        self.rules: dict[int, Rule] = {}
        self.progress: dict[int, Progress] = {}
        self._lots: dict[int, dict[Lot, Size]] = {}  # By dataset.
        self._placed: dict[tuple[int, int], list[int]] = {}  # By rule and dataset.

    async def _everywhere(self, work: Work[T]) -> Iterable[T]:
        return (await self._db.everywhere(lambda db: db.read(work))).values()

    async def staying(self) -> int:
        """The store's bytes, but for those that have been handed to deletion."""
        return sum(await self._everywhere(lambda tx: tx.value(SQL.staying, self._store.id)))

    async def candidates(self) -> list[int]:
        """The collections for which rules have chosen the store, the largest first."""
        found = await self._everywhere(
            lambda tx: tx.column(SQL.chosen_for, self._store.id, self._store.name, MOST_CHOSEN)
        )
        await self._read_sizes(ids := set[int]().union(*found))
        return sorted((id_ for id_ in ids if self.sizes[id_].bytes), key=lambda id_: (-self.sizes[id_].bytes, id_))

    async def _read_sizes(self, dids: Collection[int]) -> None:
        for page in _pages({id_ for id_ in dids if id_ not in self.sizes}):
            self.sizes |= dict.fromkeys(page, Size())
            for rows in await self._everywhere(partial(_datasets_beneath, dids=page)):
                for top, dataset, files, size in rows:
                    self.sizes[top] = self.sizes[top].plus(files, size)
                    self.datasets[top].add(dataset)

    async def read_rules(self, ids: Collection[int]) -> None:
        self.rules |= (new := await self._at_homes({id_ for id_ in ids if id_ not in self.rules}, int, moves.by_id))
        for page in _pages(new):
            each = list(await self._everywhere(partial(progress.here, rules=page, deep=False)))
            for id_ in page:
                self.progress[id_] = progress.summed(*[own[id_] for own in each if id_ in own] or [progress.NOT_THERE])

    async def _at_homes(
        self, keys: Iterable[K], id_of: Callable[[K], int], read: Callable[[Tx, list[K]], Awaitable[Mapping[K, T]]]
    ) -> dict[K, T]:
        async def ask(cell: int, page: list[K]) -> Mapping[K, T]:
            return await self._db.cell(cell).read(lambda tx: read(tx, page))

        cells, found = defaultdict(list), dict[K, T]()
        for key in keys:
            cells[home_of(id_of(key))].append(key)
        for cell, own in cells.items():
            for page in _pages(own):
                found |= await ask(cell, page)
        return found

    async def lots(self, dids: Collection[int]) -> dict[Lot, Size]:
        await self._read_sizes(dids)
        datasets = set[int]().union(*(self.datasets[id_] for id_ in dids))
        for page in _pages(sorted(id_ for id_ in datasets if id_ not in self._lots)):
            self._lots |= {id_: {} for id_ in page}
            await self._db.everywhere(partial(self._count, page))
        return {lot: size for dataset in datasets for lot, size in self._lots[dataset].items()}

    async def _count(self, datasets: list[int], db: Database) -> None:
        after, more, shared = [0, 0], True, not self._store.exclusive
        date = self._began and self._db.grid.timeline.to_wall(self._began)  # Each cell's clock has its own gaps.

        async def page(tx: Tx) -> list[asyncpg.Record]:
            began = date and tx.grid.timeline.from_wall(date)
            return await tx.rows(SQL.lots, datasets, self._store.id, *after, FILES_A_READ, began, shared)

        while more:
            rows = await db.read(page)
            for dataset, locks, members_of, holders, there, adopted, files, size, last in rows:
                alike = packing.unpack_locks(locks), packing.unpack_ids(members_of), frozenset(holders)
                lot, own = Lot(db.grid.cell, *alike, there, adopted), self._lots[dataset]
                own[lot], after[:] = own.get(lot, Size()).plus(files, size), max(after, [dataset, last])
            more = sum(row["files"] for row in rows) == FILES_A_READ

    async def read_ahead(self, dids: Collection[int]) -> dict[Lot, Size]:
        """Those of their lots that are locked at the store. All their rules are then known, with their choices."""
        lots = {lot: size for lot, size in (await self.lots(dids)).items() if self._keepers(lot)}
        pairs = _claims(lots)
        await self.read_rules({rule for rule, _ in pairs})
        new = [
            one
            for one in pairs
            if one not in self._placed and one[0] in self.rules and self.rules[one[0]].stores is None
        ]
        self._placed |= {pair: [] for pair in new} | await self._at_homes(new, itemgetter(1), _placements)
        return lots

    def _keepers(self, lot: Lot) -> list[int]:
        return [lock.rule for lock in lot.locks if lock.store == self._store.id]

    async def bundle(self, did: int) -> Bundle | Stays:
        """All that must move if the collection is to."""
        choices: dict[tuple[int, int], tuple[int, ...]] = {}
        lots, reached, newest = dict[Lot, Size](), {did}, {did}
        while newest:
            lots |= (found := await self.read_ahead(newest))
            if any(lot.adopted for lot in found):
                return Stays.ADOPTED
            for id_, datasets in {(id_, lot.datasets) for lot in found for id_ in self._keepers(lot)}:
                if isinstance(own := self._choices(id_, datasets), Stays):
                    return own
                choices |= own
            if len(choices) > MOST_TOGETHER:
                return Stays.ENTANGLED
            reached |= (newest := {id_ for _, id_ in choices} - reached)
        if not all(self.datasets[id_] for id_ in reached):
            return Stays.FILE_BY_FILE
        claims = _claims(lots)
        chosen = (
            self.rules[id_].stores or self._placed.get((id_, did), ()) for id_, did in claims if id_ in self.rules
        )
        return Bundle(
            [Choice(self.rules[rule], id_, self.sizes[id_].bytes, stores) for (rule, id_), stores in choices.items()],
            set[int]().union(*(self.datasets[id_] for _, id_ in choices)),
            sum(size.files for size in lots.values()),
            sum(size.bytes for size in lots.values()),
            {lock.store for lot in lots for lock in lot.locks}.union(*chosen),
            claims,
            {(lot.cell, lot.holders) for lot in lots},
        )

    def _choices(self, id_: int, datasets: Iterable[int]) -> dict[tuple[int, int], tuple[int, ...]] | Stays:
        if not (rule := self.rules.get(id_)):
            return Stays.UNMET
        if why := hindrance(rule, self._db.grid, met=self.progress[id_].state is RuleState.OK):
            return why
        chosen = {rule.did: rule.stores} if rule.stores else {one: self._placed.get((id_, one), ()) for one in datasets}
        return {(id_, did): tuple(own) for did, own in chosen.items() if self._store.id in own} or Stays.UNMET


def _claims(lots: Iterable[Lot]) -> set[tuple[int, int]]:
    return {(lock.rule, dataset) for lot in lots for lock in lot.locks for dataset in lot.datasets}


def _pages(keys: Collection[K]) -> list[list[K]]:
    listed = list(keys)
    return [listed[start : start + IDS_A_READ] for start in range(0, len(listed), IDS_A_READ)]


async def _datasets_beneath(tx: Tx, dids: list[int]) -> list[tuple[int, int, int, int]]:
    rows = await tx.rows(planning.SQL.units, dids)
    return [(top, id_, files, size) for top, id_, files, size, _, of_dataset in rows if of_dataset]


async def _placements(tx: Tx, pairs: list[tuple[int, int]]) -> dict[tuple[int, int], list[int]]:
    return {(rule, dataset): stores for rule, dataset, stores in await tx.for_all(planning.SQL.placed, pairs)}
