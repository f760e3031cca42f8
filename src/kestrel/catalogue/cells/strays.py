"""Finds a cell's names and claimed paths to which the directory does not lead. See journal/checking-cells.md.

PostgreSQL cannot compute a name's key, so the cell's auditor does. A search moves by pages, and anyone may do the next.
"""

import asyncio
import time
from collections import defaultdict
from functools import partial
from typing import NamedTuple
from uuid import uuid4

import asyncpg
import msgspec

from kestrel.catalogue.audit.check import SAMPLES, Outcome
from kestrel.catalogue.copies import path_cells
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.cells import ID_BITS
from kestrel.model.directory import holder_of, key_of_text
from kestrel.model.names import Did

SQL = statements_beside(__file__)

QUEUE = "strays"
NAMES_A_PAGE = 5000
OWN_PAGES = 4  # A small cell is done before its auditor would have heard.
PATIENCE, LOOK_EVERY = 3.0, 0.5  # Seconds.


class Search(NamedTuple):
    pages: int = 0
    next_id: int | None = 0
    last_path: path_cells.Key | None = path_cells.BEFORE_ALL
    names: Outcome = Outcome("the directory leads to every name", 0, [])
    paths: Outcome = Outcome("the directory leads to every claimed path", 0, [])

    @property
    def done(self) -> bool:
        return self.next_id is None and self.last_path is None


_SEARCH = msgspec.json.Decoder(Search)


async def find(db: Database, turns: asyncio.Semaphore) -> list[Outcome]:
    """While no auditor gets on with it, this process does, in its `turns`."""
    id_, search, idle_until = uuid4(), Search(), None

    async def exchange(tx: Tx) -> Search:
        tx.wakes.add(QUEUE)
        return _SEARCH.decode(await tx.value(SQL.want, id_, search.pages, msgspec.json.encode(search)))

    while not search.done:
        if idle_until and time.monotonic() < idle_until:
            await asyncio.sleep(LOOK_EVERY)
        else:
            async with turns:
                search = await _one_page(db, search)
        if search.pages >= OWN_PAGES and not search.done:
            before, search = search, await db.run(exchange)
            if search.pages > before.pages or not idle_until:
                idle_until = time.monotonic() + PATIENCE
    if idle_until:
        await db.run(lambda tx: tx.execute(SQL.drop, id_))
    return [search.names, search.paths]


async def assist(db: Database) -> bool:
    """Does a page of each search that someone still waits for. Returns whether there was any."""
    rows = await db.peek(lambda tx: tx.rows(SQL.wanted)) if db.grid.cells else []
    wanted = {id_: search for id_, text in rows if not (search := _SEARCH.decode(text)).done}

    async def note(tx: Tx, id_: object, search: Search) -> None:
        await tx.execute(SQL.advance, id_, search.pages, msgspec.json.encode(search))

    for id_, search in wanted.items():
        await db.peek(partial(note, id_=id_, search=await _one_page(db, search)))
    return bool(wanted)


async def _one_page(db: Database, search: Search) -> Search:
    search, cell = search._replace(pages=search.pages + 1), db.grid.cell
    if search.next_id is not None:
        ids = max(search.next_id, cell << ID_BITS), (cell + 1) << ID_BITS
        told, next_id = await stray_names(db, *ids)
        return search._replace(next_id=next_id, names=_with(search.names, told))
    assert search.last_path
    keys, last = await path_cells.astray(db, search.last_path)
    told = [f"cell {cell} has the path with the MD5 {key.path.hex} at store {key.store}" for key in keys]
    return search._replace(last_path=last, paths=_with(search.paths, told))


def _with(outcome: Outcome, told: list[str]) -> Outcome:
    return Outcome(outcome.invariant, outcome.breaches + len(told), (outcome.samples + told)[:SAMPLES])


async def stray_names(db: Database, start: int, end: int) -> tuple[list[str], int | None]:
    """A claim comes before its name and never changes, so no snapshot is needed. Also gives the next page's start."""
    cell, born = db.grid.cell, await db.read(lambda tx: tx.rows(SQL.born, start, end, NAMES_A_PAGE))
    holders = await db.insist(partial(db.directory.cells, claiming=False))
    if not born or (cell == 0 and holders == [0]):  # There, its own rows are its claims.
        return [], None
    shares: dict[int, list[tuple[int, asyncpg.Record]]] = defaultdict(list)
    suspects = set()
    for row in born:
        key = key_of_text(text := f"{row[1]}:{row[2]}")
        shares[holder_of(key, holders)].append((key, row))
        if not text.isprintable():
            suspects.add(Did(*row[1:]))
    asked = (db.cell(holder).read(partial(_suspects, cell=cell, share=share)) for holder, share in shares.items())
    names = sorted(suspects.union(*await side_by_side(asked)))
    homes = await db.insist(partial(db.directory.ask, dict.fromkeys(names)))
    wrong = (name for name in names if homes.get(name) != cell)
    told = [f"{name} was born in cell {cell}, and the directory says {homes.get(name, 'nothing')}" for name in wrong]
    return told, born[-1]["id"] + 1 if len(born) == NAMES_A_PAGE else None


async def _suspects(tx: Tx, cell: int, share: list[tuple[int, asyncpg.Record]]) -> set[Did]:
    """All but those for which this directory cell would surely name that cell."""
    unled = set(await tx.column(SQL.not_led_to, sorted(key for key, _ in share), cell))
    found = {Did(*row[1:]) for key, row in share if key in unled}
    if await tx.value(SQL.has_rows_of_cell_0):
        rivals = await tx.rows(SQL.of_cell_0, [row[1] for _, row in share], [row[2] for _, row in share])
        found.update(Did(*row) for row in rivals)
    return found
