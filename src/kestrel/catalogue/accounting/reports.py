"""Usage and traffic by day, summed over all cells. Each cell first names its largest, and then gives their figures."""

from collections.abc import Sequence
from datetime import UTC, date, datetime
from typing import NamedTuple, TypeVar

from kestrel.catalogue.db.database import Database, Work
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.accounting import ALL, ARROW, Carrier, Holder, Report, Series, end_of, leaders, over_cells, since
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)
T = TypeVar("T")

RUNNERS_UP = 1000  # That each cell names beyond those asked for, since the others may have more of them.


class _Counted(NamedTuple):
    from_empty: bool
    first_at: WallTime
    last_at: WallTime
    largest: dict[str, int]


class Copies(NamedTuple):
    """Which to count."""

    source: str | None = None
    destination: str | None = None
    activity: str | None = None


async def _in_each(db: Database, work: Work[T]) -> list[T]:
    return list((await db.everywhere(lambda cell: cell.read(work))).values())


async def usage(
    db: Database, kind: Holder, days: Sequence[date], most: int, name: str = ALL, store: str = ALL
) -> Report:
    """What was held at the end of each day, and now. Those that hold most now come first."""

    def ends(tx: Tx) -> list[datetime]:
        return [*(tx.grid.timeline.from_wall(end_of(day)) for day in days[:-1]), datetime.max]

    async def survey(tx: Tx) -> _Counted:
        [(from_empty, *moments)] = await tx.rows(SQL.counted, kind)
        if None in moments:
            where = f" in cell {tx.grid.cell}" if tx.grid.cells else ""
            raise ServiceUnavailable(f"The expirer has yet to count the usage by {kind}{where}. Try again later.")
        first_at, last_at = (tx.grid.timeline.to_wall(moment).astimezone(UTC) for moment in moments)
        rows = [] if name else await tx.rows(SQL.largest, kind, store, ends(tx)[0], most + RUNNERS_UP)
        return _Counted(from_empty, first_at, last_at, {row[0]: row[1] for row in rows})

    async def figures(tx: Tx) -> list[Series]:
        return [Series(*row) for row in await tx.rows(SQL.held, kind, store, [name, *names[:most]], ends(tx))]

    cells = await _in_each(db, survey)
    began = max([min(one.first_at for one in cells), *(one.first_at for one in cells if not one.from_empty)])
    days, names = since(began.date(), days), leaders(one.largest for one in cells)
    total, *series = over_cells(await _in_each(db, figures))
    series.sort(key=lambda one: -one.bytes[-1])
    return Report(days, total, [total] if name else series, len(names) > most, min(one.last_at for one in cells))


async def traffic(
    db: Database, kind: Carrier, days: Sequence[date], most: int, which: Copies, *, by_failures: bool = False
) -> Report:
    """What was copied on each day. Those with most bytes come first, or those with most failures."""

    def chosen(by_link: bool) -> tuple[str, list[object]]:
        source = which.source or (None if by_link else ALL)
        opening = SQL.from_each_source if source is None else SQL.from_one_source
        return opening, [days, source, which.destination, which.activity, ARROW if by_link else None]

    async def survey(tx: Tx) -> tuple[date, dict[str, int], dict[str, int]]:
        opening, arguments = chosen(kind == "link")
        rows = await tx.rows(opening + SQL.busiest, *arguments, by_failures, most + RUNNERS_UP)
        first = await tx.value(SQL.first_day) or days[-1]
        return first, {name: size for name, size, _ in rows}, {name: failed for name, _, failed in rows if failed}

    async def figures(tx: Tx) -> list[Series]:
        opening, arguments = chosen(False)
        rows = await tx.rows(opening + SQL.carried_in_all, *arguments)
        opening, arguments = chosen(kind == "link")
        if kind == "link":
            ends = [name.partition(ARROW) for name in names[:most]]
            sources, destinations = [one[0] for one in ends], [one[2] for one in ends]
            rows += await tx.rows(SQL.carried_on, days, sources, destinations, which.activity, ARROW)
        else:
            rows += await tx.rows(opening + SQL.carried_for, *arguments, names[:most])
        place = {day: index for index, day in enumerate(days)}
        found = {name: Series(name, *([0] * len(days) for _ in range(3))) for name in (ALL, *names[:most])}
        async for name, day, *carried in tx.paced(rows):
            one, index = found[name], place[day]
            one.files[index], one.bytes[index], one.failed[index] = carried
        return list(found.values())

    firsts, sizes, failures = zip(*await _in_each(db, survey), strict=True)
    days, names = (
        since(min(firsts), days),
        list(dict.fromkeys(leaders(failures if by_failures else ()) + leaders(sizes))),
    )
    total, *series = over_cells(await _in_each(db, figures))
    series.sort(key=lambda one: (-by_failures * sum(one.failed), -sum(one.bytes)))
    return Report(days, total, series, len(names) > most)


async def is_on_record(tx: Tx, kind: Holder, name: str) -> bool:
    removed = kind == "store" and any(store.name == name for store in tx.grid.former.values())
    return removed or bool(await tx.value(SQL.on_record, kind, name))


async def accounts_at(tx: Tx, store: int) -> list[tuple[str, int, int]]:
    """The files and bytes that each pays for there now."""
    return [(name, files, size) for name, files, size in await tx.rows(SQL.accounts_at, store)]
