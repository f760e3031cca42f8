"""Links' breakers, and what their caps have let through."""

from collections.abc import Collection, Iterable, Mapping

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.traffic.link_caps import Credit
from kestrel.model.events import Event
from kestrel.model.links import Ends, Stall

SQL = statements_beside(__file__)


async def trip(tx: Tx, ends: Ends, error: str, *, of_recall: bool = False) -> None:
    if tx.grid.stores.keys() >= set(ends):
        await tx.execute(SQL.trip, *ends, error, of_recall)
        if ends not in tx.grid.network.broken:
            tx.events.append(Event("link.broken", store=ends[1], detail=f"from {tx.grid.stores[ends[0]].name}"))


async def put_on_trial(tx: Tx, links: Collection[Ends]) -> None:
    await tx.for_all(SQL.put_on_trial, sorted(links))


async def reset(tx: Tx, links: Collection[Ends]) -> None:
    for source, store in await tx.for_all(SQL.reset, sorted(links)):
        if tx.grid.stores.keys() >= {source, store}:
            tx.events.append(Event("link.reset", store=store, detail=f"from {tx.grid.stores[source].name}"))


async def note_stalls(tx: Tx, stalls: Mapping[Ends, Stall]) -> None:
    await tx.for_all(SQL.stall, [(*ends, stall) for ends, stall in stalls.items() if stall])
    await tx.for_all(SQL.end_stall, [ends for ends, stall in stalls.items() if not stall])


async def hold_credit(tx: Tx, links: Iterable[Ends]) -> Credit:
    """The movers of a sole cell draw on one credit, and take turns. With several cells each has `Debts`."""
    caps = {one.cap: one for ends in set(links) for one in tx.grid.network[ends].caps}
    if not caps:
        return Credit({}, {})
    rates = {cap: one.rate or 0 for cap, one in caps.items()}
    return Credit(rates, dict(map(tuple, await tx.rows(SQL.hold_caps, sorted(caps)))))


async def save_credit(tx: Tx, credit: Credit) -> None:
    if credit.owed:
        await tx.execute(SQL.save_caps, list(credit.owed), list(credit.owed.values()))
