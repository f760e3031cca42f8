"""With several cells, a mover has only its share of slots, recalls and links' caps. One cell's movers use leases."""

import asyncio
import math
import time
from collections.abc import Collection, Iterator

from kestrel.daemons.mover.recalls import Recalls
from kestrel.decisions.scheduling.lanes import Port
from kestrel.decisions.scheduling.scheduler import LONGEST_CAPPED, Scheduler
from kestrel.decisions.traffic.dividing import Need
from kestrel.decisions.traffic.link_caps import Debts
from kestrel.model.links import LinkTerms
from kestrel.model.settings import RECALLS_AT_ONCE
from kestrel.runner.context import Context
from kestrel.runner.shares import LOOK_EVERY, Shares


class CellShares:
    def __init__(self, context: Context, scheduler: Scheduler, recalls: Recalls) -> None:
        self._db, self._scheduler, self._recalls = context.db, scheduler, recalls
        self._context, self._shares = context, Shares(context.db)
        self._several = asyncio.Event()
        self._caps: dict[LinkTerms, float] = {}  # Until when each is wanted.
        self._debts = Debts(lambda cap: self._shares[f"cap {cap.cap}"], time.monotonic())

    def take(self, caps: Collection[LinkTerms], size: int) -> float:
        """Like `Credit.take`. A lane that waits for its cap asks again before the wish runs out."""
        self._debts.pay(now := time.monotonic())
        self._caps |= dict.fromkeys(caps, now + LONGEST_CAPPED + 2)
        return self._debts.take(caps, size)

    def _ports(self) -> Iterator[tuple[str, int, Port, int]]:
        """Each one's key, its store, itself, and its slots for all."""
        links = self._scheduler.links
        for id_, inlet in links.inlets.items():
            if store := self._db.grid.stores.get(id_):
                yield f"in {id_}", id_, inlet, store.max_inbound
                yield f"out {id_}", id_, links.outlets[id_], store.max_outbound

    async def keep(self) -> None:
        await self._several.wait()
        await self._context.repeat(self.renew, every=LOOK_EVERY)

    async def renew(self) -> None:
        needs = {}
        for key, _, port, whole in self._ports():
            running, short = math.ceil(port.running.total), bool(port.waiting or port.parked)
            if (busy := max(math.ceil(port.booked.total), running)) or short:
                needs[key] = Need(whole, 2 * busy + 4 if short else math.ceil(1.25 * busy), running)
        most = self._db.grid[RECALLS_AT_ONCE]
        for store, (files, short) in self._recalls.needs().items():
            needs[f"recalls {store}"] = Need(most, most if short else files, files)
        self._caps = {cap: until for cap, until in self._caps.items() if until > time.monotonic()}
        self._debts.pay(time.monotonic())
        needs |= {
            f"cap {cap.cap}": Need(cap.rate, cap.rate, 0) for cap in (*self._caps, *self._debts.bytes) if cap.rate
        }
        await self._shares.renew(needs)
        self.obey()

    def obey(self) -> None:
        """Also at each tick, since shares lapse while `renew` waits."""
        if not self._db.grid.cells:
            return
        self._several.set()
        for key, store, port, _ in self._ports():
            if (slots := self._shares[key]) != port.shared:
                self._scheduler.share(store, port, slots)
        self._recalls.share({store: self._shares[f"recalls {store}"] for store in self._recalls.needs()})
