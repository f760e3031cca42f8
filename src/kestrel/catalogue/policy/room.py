"""The room at stores as a plan must see it: less the copies that rules have chosen them for, and have yet to make."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import planning
from kestrel.decisions.placing import leaving
from kestrel.model.rules import Rule
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

MOST_TASKS = 10_000  # At each store. It is only a preference, so a longer queue need not be read to its end.
CACHED_SAMPLE = 10_000  # Files at each cache whose sizes stand for the rest.


class Room:
    def __init__(self, free: dict[int, int]) -> None:
        self._free = free
        self._claims: dict[int | None, Counter[int]] = defaultdict(Counter)  # By DID and store.

    def claim(self, did: int | None, sizes: Mapping[int, int]) -> None:
        for store in self._free.keys() & sizes.keys():
            if (more := sizes[store] - self._claims[did][store]) > 0:  # Rules on one DID share their copies.
                self._claims[did][store] += more
                self._free[store] -= more

    def left_for(self, *dids: int) -> dict[int, int]:
        own = sum((self._claims[did] for did in dids if did in self._claims), Counter[int]())
        return {store: size + own[store] for store, size in self._free.items()}


async def read(tx: Tx, dids: Collection[int], *, leaving_full: bool = False, others: Collection[Tx] = ()) -> Room:
    """For plans of rules on these DIDs. One that is leaving a store must not go back to one that was as full."""
    room = Room(free := await planning.free_space(tx, await _learned_capacities(tx, others) if leaving_full else {}))
    for did, store, size in await tx.rows(SQL.claims, list(free), list(dids), MOST_TASKS) if free else ():
        room.claim(did, {store: size})
    if free and tx.grid.cells:
        room.claim(0, dict(map(tuple, await tx.rows(SQL.awaited_elsewhere, list(free)))))
    return room


async def awaited(tx: Tx) -> dict[int, int]:
    """What this cell's rules have yet to copy to each store that has a capacity."""
    limited = [store.id for store in tx.grid.stores.values() if store.limit is not None]
    return {store: size for _, store, size in await tx.rows(SQL.claims, limited, [], MOST_TASKS)} if limited else {}


async def _learned_capacities(tx: Tx, others: Collection[Tx]) -> dict[int, int]:
    """Only the cell whose copy a store has refused knows of it."""
    refused = [
        store
        for part in {tx, *others}
        for store in part.grid.stores.values()
        if store.id in tx.grid.stores and leaving.refused_lately(store, clock.of(part.grid.cell).now())
    ]
    holdings = await space.written(tx, {store.id for store in refused})
    sizes = [(store.id, leaving.learned_capacity(store, holdings[store.id])) for store in refused]
    return dict(sorted((id_, size) for id_, size in sizes if size is not None))


async def for_rule(tx: Tx, rule: Rule) -> tuple[dict[int, int], dict[int, int]]:
    """For placing it again: the bytes that are free at each store, and those that each cache could give up."""
    others = await parts.of(tx, rule.did) if rule.avoid else ()
    free = (await read(tx, [rule.did], leaving_full=bool(rule.avoid), others=others)).left_for(rule.did)
    stores = planning.placer_for(rule, tx.grid).stores if rule.avoid else {}
    caches = [id_ for id_, store in stores.items() if store.cache]
    return free, dict(map(tuple, await tx.rows(SQL.evictable, caches, CACHED_SAMPLE))) if caches else {}
