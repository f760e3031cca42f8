"""Makes a cell's grid like cell 0's, by repeating each changed row in its order.

None is skipped, even if a later one undoes it. So the cell's own triggers see a right that was lost and given back.
"""

from collections.abc import Container, Iterable, Iterator
from datetime import datetime, timedelta
from functools import partial
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

from kestrel.catalogue.admin import draining
from kestrel.catalogue.cells import copying
from kestrel.catalogue.cells.copying import Export
from kestrel.catalogue.cells.sides import COPIED, Change
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.grid import settings, store_removal
from kestrel.catalogue.policy import limits, subscriptions
from kestrel.model.errors import Conflict

SQL = statements_beside(__file__)

ROWS_AT_ONCE = 500  # Unless one revision has more.
KEPT_FOR = timedelta(days=7)  # Even if every cell has them, for one that is joining.
_REPORT_SOURCE = ("url", "kind", "tape", "space_report")


class Place(NamedTuple):
    revision: int
    mark: int


async def place(tx: Tx) -> Place:
    return Place(*(await tx.rows(SQL.place))[0])


async def has_parted_from(tx: Tx, theirs: Place) -> bool:
    """In cell 0: whether it has made another revision of that number, as it can only after it has gone back."""
    return bool(await tx.value(SQL.parted_from, *theirs))


def _parted(cell: int) -> Conflict:
    return Conflict(
        f"Cell {cell} has a change to the grid that cell 0 has lost, and takes no other. "
        "Restore cell 0 with: kestrel restore FOLDER --cell 0"
    )


async def revision(tx: Tx) -> int:
    return int(await tx.value(SQL.revision))


async def changes(tx: Tx, start: int) -> list[Change]:
    """In cell 0: some whole revisions, from that one on."""
    return [Change.of(*row) for row in await tx.rows(SQL.changes, start, ROWS_AT_ONCE)]


async def keep_up(db: Database) -> None:
    """The steward's step."""
    if not db.grid.cell:
        return
    ours, latest = await db.peek(revision), await db.cell(0).peek(revision)
    if ours != latest:
        await catch_up(db, db.cell(0), await db.cell(0).read(revision))
    if ours > latest and ours > await db.cell(0).read(revision):
        raise Conflict(f"Cell {db.grid.cell} has a later grid than cell 0, which must have been restored.")


async def catch_up(db: Database, first: Database, wanted: int) -> None:
    """Returns once the cell has that revision for good. It holds nothing while it reads cell 0."""
    reached = await db.read(place)
    if reached.revision >= wanted and await first.read(partial(has_parted_from, theirs=reached)):
        raise _parted(db.grid.cell)
    while (ours := reached.revision) < wanted:
        page = await first.read(partial(changes, start=ours + 1))
        if page and page[0].revision == ours + 1:
            await db.run(partial(_unless_overtaken, page=page))
        elif await db.read(revision) == ours:
            async with first.snapshot() as tx:
                whole = await copying.export(tx)
            await db.run(partial(leap_to, wanted=whole), long=True)
        reached = await db.read(place)


async def leap_to(tx: Tx, wanted: Export, kept_stores: Container[int] = ()) -> None:
    """Takes another cell's grid, if that is later, where the changes in between are not known."""

    def applies(change: Change) -> bool:
        return change.table not in ("stores", "former_stores") or change.row["id"] not in kept_stores

    await tx.execute(SQL.begin)
    if (ours := await copying.export(tx)).revision < wanted.revision:
        await tx.execute(SQL.enter, wanted.revision)
        await tx.execute(SQL.mark, wanted.mark)
        for run in _runs(filter(applies, copying.changes(ours, wanted))):
            for store in (one.was["id"] for one in run if one.table == "stores" and not one.becomes):
                await store_removal.clear(tx, tx.grid.stores[store])
            await _repeat(tx, run)
        await copying.take_rights(tx, wanted)
    await tx.execute(SQL.end)


async def _unless_overtaken(tx: Tx, page: list[Change]) -> None:
    if tx.grid.revision + 1 == page[0].revision:
        await apply(tx, page)


async def apply(tx: Tx, page: list[Change]) -> None:
    """The whole revisions that come next after the transaction's grid."""
    async with tx.impatient():
        await tx.execute(SQL.begin)
        ours = await place(tx)
        if not ours.revision == tx.grid.revision == page[0].revision - 1:
            raise Retry("the grid has changed meanwhile")
        if ours.mark != page[0].follows:
            raise _parted(tx.grid.cell)
        await tx.execute(SQL.mark, page[-1].mark)
        for number, together in groupby(page, attrgetter("revision")):
            await tx.execute(SQL.enter, number)
            for run in _runs(together):
                await _repeat(tx, run)
        await tx.execute(SQL.end)


async def _repeat(tx: Tx, run: list[Change]) -> None:
    await _before(tx, run)
    await write(tx, run)
    await _after(tx, run)


def _runs(ordered: Iterable[Change]) -> Iterator[list[Change]]:
    """Neighbours that one statement can make: of one kind, and each to another row."""
    for (table, _, _), alike in groupby(ordered, lambda one: (one.table, bool(one.was), bool(one.becomes))):
        run: dict[tuple[object, ...], Change] = {}
        for change in alike:
            if (key := tuple(change.row[column] for column in COPIED[table].key)) in run:
                yield list(run.values())
                run = {}
            run[key] = change
        yield list(run.values())


async def write(tx: Tx, run: list[Change]) -> None:
    table = COPIED[run[0].table]
    statement = table.insert if not run[0].was else table.update if run[0].becomes else table.delete
    await tx.execute(statement, f"[{','.join(change.text for change in run)}]")


async def _before(tx: Tx, run: list[Change]) -> None:
    """With `_after`: what the functions that changed these rows in cell 0 did to that cell's own."""
    match run[0].table:
        case "limits":
            tightened = [one.row["account"] for one in run if not one.becomes or one.becomes["bytes"] is not None]
            await limits.await_charges(tx, [one.row["account"] for one in run], tightened)
        case "settings":
            await settings.note_lowered(tx, {one.row["key"]: one.row["value"] for one in run if one.becomes})
        case "subscriptions":
            for one in run:
                await tx.execute(subscriptions.SQL.pass_over, one.row["id"])


async def _after(tx: Tx, run: list[Change]) -> None:
    match run[0].table:
        case "stores":
            if moved := [one.row["id"] for one in run if one.alters(*_REPORT_SOURCE)]:
                await tx.execute(SQL.forget_reports, moved)
            named = (one.row for one in run if one.alters("heirs") and one.row["heirs_at"])
            for row in sorted(named, key=lambda row: datetime.fromisoformat(row["heirs_at"])):
                await tx.execute(SQL.date_heirs, row["id"])
        case "former_stores":
            for one in run:
                if (store := tx.grid.stores.get(one.row["id"])) and store.heirs == one.row["heirs"]:
                    await tx.execute(SQL.keep_date_of_heirs, store.id, store.heirs_at)
        case "drains" if run[0].becomes:
            for one in run:
                if one.was:
                    await tx.execute(SQL.begin_pass, one.row["store"])
                await tx.execute(draining.SQL.hasten_rescues, one.row["store"])
        case "subscriptions":
            for one in run:
                if one.becomes and one.becomes["walks"] != one.was.get("walks", 0):  # A leap inserts it whole.
                    await tx.execute(SQL.begin_walk, one.row["id"])


async def trim(db: Database) -> None:
    """In cell 0: forgets the old changes that every cell has."""
    if db.grid.cells and not db.grid.cell:
        least = min([await db.cell(cell).read(revision) for cell in db.grid.cells])
        await db.run(lambda tx: tx.execute(SQL.trim, least, KEPT_FOR))
