"""Which files are being recalled, and for which stores. It only saves recalls: no promise rests on it."""

from collections import Counter
from collections.abc import Collection, Mapping

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.queues.workers import SILENCE
from kestrel.decisions.traffic.closures import closures
from kestrel.decisions.traffic.spreading import LEAST_RATE, PATIENCE
from kestrel.model.links import Ends
from kestrel.model.measures import Recalling

SQL = statements_beside(__file__)

TURN = 820  # Among the singletons.


async def claim(tx: Tx, worker: int, link: Ends, sizes: Mapping[int, int], peers: Collection[int]) -> set[int]:
    """Returns the files that the caller is to recall. The others are on their way to one of the `peers`."""
    closed = closures(tx.grid, await tx.now())
    await tx.lock(Gate.SINGLETON, [TURN])
    waits = list(peers), list(closed.unreadable), SILENCE, PATIENCE, LEAST_RATE
    return set(await tx.column(SQL.claim, worker, *link, list(sizes), list(sizes.values()), *waits))


async def note(tx: Tx, worker: int, link: Ends, sizes: Mapping[int, int]) -> None:
    """For files that are recalled whoever else does so."""
    await tx.for_all(SQL.note, [(file, link[1], link[0], worker, size) for file, size in sorted(sizes.items())])


async def update(tx: Tx, worker: int, staged: Collection[tuple[int, int]], ended: Collection[tuple[int, int]]) -> None:
    """Each is a file and a store."""
    await tx.for_all(SQL.staged, [(*pair, worker) for pair in sorted(staged)])
    await tx.for_all(SQL.ended, [(*pair, worker) for pair in sorted(ended)])


async def sweep(tx: Tx, worker: int) -> set[tuple[int, int]]:
    """Forgets those of workers that are gone, and returns this one's, by file and store."""
    await tx.execute(SQL.forget_orphans)
    return {(file, store) for file, store in await tx.rows(SQL.of_worker, worker)}


async def awaited(tx: Tx, tapes: Collection[int]) -> Counter[Ends]:
    """By link: the files that these tape stores have yet to bring, for any cell."""

    async def ask(one: Tx) -> Counter[Ends]:
        return Counter({(tape, store): files for tape, store, files in await one.rows(SQL.awaited, list(tapes))})

    return sum((await tx.elsewhere(ask, leaving_out_silent=True)).values(), await ask(tx))


async def totals(tx: Tx) -> dict[int, Recalling]:
    return {tape: Recalling(*figures) for tape, *figures in await tx.rows(SQL.totals)}
