"""Which mover writes to which store, and who may read how much. These only divide work: no promise rests on them."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.queues.workers import SILENCE
from kestrel.decisions.traffic import balancing
from kestrel.model.transfers import Lease, Loan, Portion, Wish

SQL = statements_beside(__file__)

QUEUE = "leases"


class Roll(NamedTuple):
    movers: list[int]  # Those that are alive.
    ours: dict[int, Portion]  # By store.
    leased: int  # How many stores have only live movers.
    lent: dict[int, int]  # By source, the slots that the others have beyond their standing shares.


async def roll(tx: Tx, mover: int) -> Roll:
    row = await tx.row(SQL.roll, mover, SILENCE)
    assert row
    return Roll(row["movers"], _portions(row["ours"]), row["leased"], dict(row["lent"]))


def _portions(rows: Iterable[Iterable[int]]) -> dict[int, Portion]:
    return {store: Portion(number, of) for store, number, of in rows}


async def everything(tx: Tx) -> list[Lease]:
    return [Lease(store, mover, load, tuple(helpers)) for store, mover, load, helpers in await tx.rows(SQL.everything)]


async def hand_over(tx: Tx, changes: Iterable[tuple[int, int | None, int]]) -> None:
    """For each store, its holder and its next one. A change is skipped if the holder is no longer that one."""
    if rows := sorted(changes):
        await tx.for_all(SQL.hand_over, rows)
        tx.wakes.add(QUEUE)


async def set_helpers(tx: Tx, mover: int, helpers: Mapping[int, Collection[int]]) -> None:
    """By store. Only its holder changes them."""
    for store in sorted(helpers):
        await tx.execute(SQL.set_helpers, store, mover, list(helpers[store]))
    tx.wakes.add(QUEUE)


async def publish_loads(tx: Tx, mover: int, loads: Mapping[int, float]) -> None:
    await tx.for_all(SQL.publish_loads, [(mover, *pair) for pair in sorted(loads.items())])


async def held(tx: Tx, mover: int, stores: Collection[int]) -> dict[int, Portion]:
    return _portions(await tx.rows(SQL.held, mover, list(stores)))


async def borrow(tx: Tx, mover: int, movers: Collection[int], wishes: Mapping[int, Wish]) -> dict[int, int]:
    """Replaces the mover's loans, and returns the slots that it may use at each source."""
    await tx.lock(Gate.LOANS, [0])
    repaid = await tx.rows(SQL.repay, mover, list(movers))
    earlier = {store: Loan(*loan) for store, borrower, *loan in repaid if borrower == mover}
    others: dict[int, list[Loan]] = defaultdict(list)
    for store, _, *loan in await tx.rows(SQL.loans, list(wishes)):
        others[store].append(Loan(*loan))
    granted, rows = {}, []
    for store, wish in wishes.items():
        cap = tx.grid.stores[store].max_outbound if store in tx.grid.stores else 0
        pool = balancing.loan_pool(cap, len(movers))
        granted[store], record = balancing.renew_loan(pool, wish, earlier.get(store), others[store])
        rows.append((store, mover, *record))
    await tx.for_all(SQL.lend, rows)
    return granted
