"""What happened to a file or collection, who did it, and why."""

from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from datetime import datetime, timedelta
from functools import partial
from typing import Any

import asyncpg
import msgspec

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import homes, parts
from kestrel.model.cells import home_of
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.settings import AUDIT_GRACE
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

PAGE = 1000
EVENTS_A_PAGE = 10_000
FORGOTTEN_AT_ONCE = 20_000

Place = tuple[int, int]  # A file, and the last of its events that has been read.


class Happening(msgspec.Struct):
    """An event, with names in the place of ids."""

    id: int | str  # Text where a double could not hold the number, which is above cell 32.
    at: datetime
    kind: str
    did: str | None
    rule: str | None
    store: str | None
    actor: str
    detail: str | None
    meta: Any = None  # Of rule.complete: what the rule was given.


def _ids_from(cell: int) -> int:
    """What is added to a cell's event ids."""
    return cell and (1 << 52) + ((cell - 1) << 47)


def _shown_id(own: int, cell: int) -> int | str:
    return id_ if (id_ := own + _ids_from(cell)) < 2**53 else str(id_)


def _cell_of(event: Happening) -> int:
    return max(0, 1 + ((int(event.id) - _ids_from(1)) >> 47))


async def describe(tx: Tx, rows: Sequence[asyncpg.Record]) -> list[Happening]:
    names = dict(map(tuple, await tx.rows(SQL.names, list({row["did"] for row in rows} - {None}))))
    return [
        Happening(
            *(
                _shown_id(row["id"], tx.grid.cell),
                row["at"],
                row["kind"],
                names.get(row["did"]),
                row["rule"] and row["rule"].hex,
            ),
            *(_store_name(tx, row["store"]), row["actor"], row["detail"]),
            msgspec.json.decode(row["detail"] or "null") if row["kind"] == "rule.complete" else None,
        )
        for row in rows
    ]


def _store_name(tx: Tx, id_: int | None) -> str | None:
    if id_ is None:
        return None
    return tx.grid.stores[id_].name if id_ in tx.grid.stores else f"removed store {id_}"


async def pages(db: Database, did: Did, *, with_files: bool) -> AsyncIterator[list[Happening]]:
    """Its own events in order. For a collection, those of each collection and file now beneath it follow."""

    async def look(tx: Tx, _: list[Did]) -> dict[Did, asyncpg.Record]:
        return {did: row} if (row := await tx.row(SQL.subject, *did)) else {}

    if not (subject := (await homes.read(db, [did], look)).get(did)):
        raise DataIdentifierNotFound(f"There is no file, dataset or container {did}, and none was erased.")
    id_, kind, erased = subject
    async for page in _of_file(db, id_) if kind == DidKind.FILE else _of_collection(db, id_, erased, with_files):
        yield page


async def _of_file(db: Database, file: int) -> AsyncIterator[list[Happening]]:
    """A rule's events are at its home."""
    own = db.cell(home_of(file))
    above = await own.read(lambda tx: tx.rows(SQL.up + SQL.born_elsewhere, file)) if db.grid.cells else []
    await db.know_of(cells := {home_of(file), *(home_of(id_) for id_, _, _ in above)})

    async def rows(tx: Tx, after: int) -> list[asyncpg.Record]:
        def here(moment: datetime | None) -> datetime | None:
            return tx.grid.timeline.from_wall(clock.to_wall(moment)) if moment and moment.tzinfo else moment

        told = [(id_, here(since), here(until)) for id_, since, until in above if home_of(id_) == tx.grid.cell]
        return await tx.rows(SQL.up + SQL.of_file, file, after, PAGE, *(list(zip(*told, strict=True)) or [(), (), ()]))

    async for page in _in_order(db, cells, rows):
        yield page


async def _of_collection(db: Database, top: int, erased: bool, with_files: bool) -> AsyncIterator[list[Happening]]:
    """A collection's own events are at its home. Nobody knows any more where an erased one had parts."""
    members: dict[int, list[int]] = {top: []}  # With the cells that may have files of each.
    if with_files:
        cells = list((db.grid.cells or [0]) if erased else await parts.where(db, [top]))
        beneath = await side_by_side(db.cell(cell).read(lambda tx: tx.column(SQL.beneath, top)) for cell in cells)
        for cell, ids in zip(cells, beneath, strict=True):
            for id_ in ids:
                members.setdefault(id_, []).append(cell)

    async def rows(member: int, tx: Tx, after: int) -> list[asyncpg.Record]:
        return await tx.rows(SQL.own, member, after, PAGE)

    async def of_files(dataset: int, own: Database) -> AsyncIterator[list[Happening]]:
        place: Place | None = (0, 0)
        while place is not None:
            found, place = await own.read(partial(_page_of_files, dataset=dataset, after=place))
            yield found  # Even if it is empty, so that the reader can be told to wait.

    for member, having in members.items():
        async for page in _in_order(db, [home_of(member)], partial(rows, member)):
            yield page
        async for page in interleaved(db, partial(of_files, member), _cell_of, having):
            yield page


def _in_order(
    db: Database, cells: Collection[int], rows: Callable[[Tx, int], Awaitable[list[asyncpg.Record]]]
) -> AsyncIterator[list[Happening]]:
    """`rows` gives a cell's next events after an id."""

    async def page(tx: Tx, after: int) -> list[Happening]:
        return await describe(tx, await rows(tx, after))

    async def of_cell(own: Database) -> AsyncIterator[list[Happening]]:
        after = 0
        while found := await own.read(partial(page, after=after)):
            yield found
            after = int(found[-1].id) - _ids_from(own.grid.cell)

    return interleaved(db, of_cell, lambda one: clock.to_wall(one.at), cells)


async def _page_of_files(tx: Tx, dataset: int, after: Place) -> tuple[list[Happening], Place | None]:
    ids = await tx.column(SQL.files, dataset, after[0] - 1, PAGE)
    rows = await tx.rows(SQL.of_files, ids, *after, EVENTS_A_PAGE)
    if len(rows) == EVENTS_A_PAGE:
        return await describe(tx, rows), (rows[-1]["did"], rows[-1]["id"])
    return await describe(tx, rows), (ids[-1] + 1, 0) if len(ids) == PAGE else None


async def forget_findings(db: Database, age: timedelta) -> bool:
    """Trims the audit's settled findings, once no dump that is still to be judged is likely to be older than they.

    Memberships that have ended go too, by when the events that they lead to have gone.
    """

    async def forget(statement: str, tx: Tx) -> bool:
        return len(await tx.rows(statement, max(age, 4 * tx.grid[AUDIT_GRACE]), FORGOTTEN_AT_ONCE)) == FORGOTTEN_AT_ONCE

    statements = SQL.forget_losses, SQL.forget_dark_files, SQL.forget_parents
    return any([await db.run(partial(forget, one), long=True) for one in statements])
