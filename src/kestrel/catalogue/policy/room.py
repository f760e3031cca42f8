"""The room at stores as a plan must see it: less the copies that rules have chosen them for, and have yet to make."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning

SQL = statements_beside(__file__)

MOST_TASKS = 10_000  # At each store. It is only a preference, so a longer queue need not be read to its end.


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


async def read(tx: Tx, dids: Collection[int]) -> Room:
    """For plans of rules on these DIDs."""
    room = Room(free := await planning.free_space(tx))
    for did, store, size in await tx.rows(SQL.claims, list(free), list(dids), MOST_TASKS) if free else ():
        room.claim(did, {store: size})
    return room
