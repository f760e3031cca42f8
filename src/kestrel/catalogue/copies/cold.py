"""Finds a cache's coldest datasets, among those of its least recently used replicas. Nothing here writes."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from datetime import timedelta
from itertools import islice
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.deletion import evicting

SQL = statements_beside(__file__)
LEAST_USED, MEMBERS = (one.format(smallest=SQL.smallest) for one in (SQL.least_used, SQL.members))

MOST_EXAMINED = 5000  # Members of datasets, on each side of their coldest files.
IN_USE = 2  # A dataset is, if its last use is so many times as recent as that of any replica of the page.


class Cold(NamedTuple):
    files: list[int]  # Of any cells, in the order in which they are to go.
    page: set[int]  # This cell's least recently used, if there are more behind them.
    in_use: dict[int, timedelta]  # Those of the page that are not to go, with the time since their datasets' last use.


async def _datasets_of(tx: Tx, store: int, page: Sequence[asyncpg.Record]) -> dict[int, dict[int, timedelta]]:
    datasets: dict[int, dict[int, timedelta]] = defaultdict(dict)
    for dataset, file, unused in page:
        datasets[dataset][file] = unused
    await _add_members(tx, store, datasets, list(datasets), MOST_EXAMINED // max(1, len(datasets)), None)
    return datasets


async def longest_unused(tx: Tx, cell: int, store: int, most: int) -> timedelta:
    """For how long that cell's coldest dataset has been unused, at most."""

    async def page_of(there: Tx) -> list[asyncpg.Record]:
        return await there.rows(LEAST_USED, store, most) if there.grid.cell == cell else []

    page = (await tx.in_each(page_of)).get(cell, [])
    behind: timedelta = page[-1]["unused"] if len(page) == most else timedelta()
    return max([behind, *(min(files.values()) for files in (await _datasets_of(tx, store, page)).values())])


async def find(tx: Tx, store: int, most: int) -> Cold:
    datasets = await _datasets_of(tx, store, page := await tx.rows(LEAST_USED, store, most))
    order, full, in_use = evicting.coldest_first(datasets), len(page) == most, {}
    if full:
        last_uses = {id_: min(files.values()) for id_, files in datasets.items()}
        in_use = {id_: unused for id_, unused in last_uses.items() if IN_USE * unused < page[-1]["unused"]}
        order = [id_ for id_ in order if id_ not in in_use]
        await _add_members(tx, store, datasets, order, MOST_EXAMINED, most)
    ids = (id_ for one in order for id_ in evicting.within(datasets[one], _coldest(datasets[one]) if full else None))
    files = dict.fromkeys(islice(ids, most)) | {file: None for dataset, file, _ in page if dataset not in in_use}
    return Cold(
        list(files),
        {file for _, file, _ in page if full},
        {file: in_use[dataset] for dataset, file, _ in page if dataset in in_use},
    )


def _coldest(files: Mapping[int, timedelta]) -> int:
    return next(iter(files))


async def _add_members(
    tx: Tx, store: int, datasets: Mapping[int, dict[int, timedelta]], ids: Sequence[int], reach: int, most: int | None
) -> None:
    arguments = store, ids, [_coldest(datasets[id_]) for id_ in ids], reach, 2 * MOST_EXAMINED, most
    for rows in (await tx.in_each(lambda there: there.rows(MEMBERS, *arguments))).values() if ids else ():
        for dataset, file, unused in rows:
            datasets[dataset].setdefault(file, unused)
