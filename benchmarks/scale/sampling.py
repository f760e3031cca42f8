"""As much of `kestrel check` as a few minutes allow. The whole takes 150 µs a file, which is an hour for a large cell.

It runs the check's statements on every file that is not the archive's, and on random ranges of the archive.
It recounts no counter, since that needs all files.
"""

import asyncio
import random
import time
from collections import Counter
from itertools import chain, takewhile

from msgspec import Struct

from benchmarks import background
from benchmarks.mix.scenario import SCOPE
from kestrel.catalogue.audit import check
from kestrel.catalogue.cells import checking, strays
from kestrel.catalogue.db.database import side_by_side
from kestrel.model.cells import ID_BITS

ENDS = """SELECT (SELECT max(id) FROM dids WHERE kind <> 'file' AND scope = $1 AND name LIKE $2),
    (SELECT last_value FROM dids_id_seq)"""


class Sample(Struct):
    ids: dict[str, int]
    breaches: list[str]


def take(cluster, cell, archive, seconds):
    return asyncio.run(background.with_catalogue(cluster.database_url, _take, cell, archive, time.time() + seconds))


async def _take(first, cell, archive, until):
    await (db := first.cell(cell)).refresh_grid()
    found, own = Sample(Counter(), []), cell << ID_BITS
    last_old, top = await db.read(lambda tx: tx.row(ENDS, SCOPE, archive.naming.replace("%08d", "%")))
    old, new = (
        background.cut(ids, check.RANGE) for ids in (range(own, last_old or own), range(last_old or own, top + 1))
    )
    random.shuffle(old)
    ranges = chain(
        [("parts", check.ALL_IDS[0], own), ("parts", top + 1, check.ALL_IDS[1])],
        (("other", ids.start, ids.stop) for ids in new),
        takewhile(lambda _: time.time() < until, (("archive", ids.start, ids.stop) for ids in old)),
    )
    await side_by_side(_examine(db, ranges, found) for _ in range(check.AT_ONCE))
    for invariant, compare in checking.BETWEEN_CELLS.items() if db.grid.cells else ():
        found.breaches += [f"{invariant}: {sample}" for sample in (await compare(db))[1]]
    return found


async def _examine(db, ranges, found):
    for what, start, end in ranges:
        async with db.snapshot() as tx:
            await tx.connection.execute(check.TUNING)
            for name, _, samples in await tx.rows(check.BREACHES, start, end):
                found.breaches += [f"{name}, in cell {db.grid.cell}: {sample}" for sample in samples]
        if what != "parts":
            found.ids[what] += end - start
            while db.grid.cells and start is not None:
                told, start = await strays.stray_names(db, start, end)
                found.breaches += told[: check.SAMPLES]


def report(samples):
    ids, breaches = sum((Counter(one.ids) for one in samples), Counter()), [*chain(*(one.breaches for one in samples))]
    yield (
        f"\nA part of kestrel check, with no recount, found {len(breaches):,} breaches among {ids['archive']:,} ids "
        f"of the archive and all {ids['other']:,} others."
    )
    yield from breaches[:20]
