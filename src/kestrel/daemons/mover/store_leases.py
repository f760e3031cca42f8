"""A mover's leases on destinations, and its loans of slots at sources."""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager

from kestrel.catalogue.queues import leases
from kestrel.catalogue.queues.leases import Roll
from kestrel.daemons.mover.intake import Intake
from kestrel.daemons.mover.outcomes import Outcomes
from kestrel.decisions.scheduling.scheduler import Scheduler
from kestrel.decisions.traffic import balancing
from kestrel.decisions.traffic.closures import closures
from kestrel.model.transfers import Lease
from kestrel.net.clock import clock
from kestrel.runner.context import Context

log = logging.getLogger(__name__)

BALANCE_EVERY = 2.0
LOAD_IN_FLIGHT = 0.1  # A long copy's progress reports cost about as much as this many copies a second.
ABSENCE = 2.0  # After we were out of touch for so long, the other movers may have been too.
GRACE = 1.5
DRAIN_TIME = 1.5  # In which a tenth of the copies in hand must end, or they count as long ones.
LONGEST_DRAIN = 8.0  # A swamped mover, which most needs to hand over, has thousands of them.
RETRY_HANDOVER = 30.0
SETTLING = 5.0  # Seconds after a change of helpers, in which the store's load says little.


class StoreLeases:
    def __init__(self, context: Context, scheduler: Scheduler, intake: Intake, outcomes: Outcomes) -> None:
        self._db, self._me, self._sightings = context.db, context.worker, context.sightings
        self._scheduler, self._backlog, self._links = scheduler, scheduler.backlog, scheduler.links
        self._intake, self._outcomes = intake, outcomes
        self.short_of_slots = asyncio.Event()
        self.held: set[int] = set()  # Not the stores where we only help, since their holders look after their health.
        self._movers: list[int] = []
        self._resizing: Collection[int] = ()  # Stores for which the last round called for more or fewer helpers.
        self._loads: dict[int, float] = {}
        self._comebacks = balancing.Comebacks()
        self._kept_until: dict[int, float] = {}
        self._surplus: set[int] = set()
        self._lenders: set[int] = set()
        self._cut_recalls: set[tuple[int, int]] = set()  # Tape stores that we cannot reach, and their destinations.
        self._renewed_at = self._balanced_at = time.monotonic()
        self._trusted_from = 0.0

    async def renew(self) -> bool:
        roll = await self._db.peek(lambda tx: leases.roll(tx, self._me))
        now = time.monotonic()
        if now - self._renewed_at > ABSENCE:
            self._trusted_from = now + GRACE
        self._renewed_at = now
        self._scheduler.note_lent(roll.lent)
        self._follow(roll)
        self._note_cut_recalls()
        if self._me not in roll.movers or now < self._trusted_from:
            return False
        self._movers = roll.movers
        self._links.share_among(1 if self._db.grid.cells else len(roll.movers))  # See `cell_shares`.
        due = now - self._balanced_at > BALANCE_EVERY
        if due:
            await self._publish_loads(now)
        out_of_sight = not self._sightings.blind.get(self._me, set()).isdisjoint(self.held)
        if out_of_sight or roll.leased < len(self._db.grid.stores) or (due and len(roll.movers) > 1):
            rows = await self._db.peek(leases.everything)
            return await self._review_helpers(rows, due) or await self._balance(rows)
        return False

    def _follow(self, roll: Roll) -> None:
        self.held = {store for store, portion in roll.ours.items() if not portion.number}
        self._backlog.forget_if_restored(self._db.grid)
        if lost := {store for store, portion in self._backlog.stores.items() if roll.ours.get(store) != portion}:
            self._backlog.give_up(lost)
            log.info("gave up %d stores", len(lost))
        if gained := {store: portion for store, portion in roll.ours.items() if store not in self._backlog.stores}:
            self._intake.take_on(gained)
            log.info("took on %d stores", len(gained))

    def _note_cut_recalls(self) -> None:
        """A destination's mover calls the tape API itself. So we leave it to the others for as long as we cannot."""
        blind = self._sightings.blind.get(self._me, set()) & self._sightings.missed
        flows = self._backlog.flows.values() if blind else ()
        self._cut_recalls |= {(flow.route.sources[0], flow.key.store) for flow in flows if flow.route.tape}
        self._cut_recalls = {(tape, store) for tape, store in self._cut_recalls if tape in blind}
        self._sightings.unfit = {store for _, store in self._cut_recalls}

    async def _publish_loads(self, now: float) -> None:
        elapsed, self._balanced_at = now - self._balanced_at, now
        copied, waiting, changed = self._outcomes.copied, self._scheduler.waiting(), {}
        flying = {store: port.booked.total for store, port in self._links.inlets.items() if port.booked.total}
        for store in (copied.keys() | flying.keys() | self._loads.keys()) & self.held:
            rate = copied[store] / elapsed + flying.get(store, 0) * LOAD_IN_FLIGHT
            changed[store] = round(balancing.load_of(self._loads.get(store), rate, waiting[store]), 2)
        copied.clear()
        self._loads = {store: load for store, load in changed.items() if load > 0.1}
        if changed and len(self._movers) > 1:
            await self._db.run(lambda tx: leases.publish_loads(tx, self._me, changed))

    async def _balance(self, rows: list[Lease]) -> bool:
        """Gives stores whose mover is dead, or cannot reach them, to others, and some of ours to the less busy."""
        movers, holders = self._movers, {lease.store: lease.mover for lease in rows}
        grid, now = self._db.grid, time.monotonic()
        out = closures(grid, clock.now()).unwritable
        back_for = {store: now - at for store, at in self._links.recovered.items()}
        blind = self._sightings.blind
        plan = balancing.assign(grid.stores, self._comebacks.weigh(rows, out, back_for), movers, blind)
        moving = {store: holders.get(store) for store in plan if holders.get(store) != plan[store]}
        orphans = [s for s, holder in moving.items() if holder not in movers or s in blind.get(holder or 0, ())]
        # Movers publish at different moments, so when a burst begins some seem idle for a round.
        earlier, self._surplus = self._surplus, {s for s in moving.keys() - orphans if moving[s] == self._me}
        gifts = [s for s in self._surplus & earlier if now > self._kept_until.get(s, 0)]
        async with self._drained(gifts) as quiet:
            if changes := [(store, holders.get(store), plan[store]) for store in orphans + quiet]:
                await self._db.run(lambda tx: leases.hand_over(tx, changes))
                self._backlog.give_up({store for store, holder, _ in changes if holder == self._me})
        return bool(changes)

    async def _review_helpers(self, rows: list[Lease], due: bool) -> bool:
        """Helpers that are dead, blind or have no slot go at once. Other changes must be called for in two rounds.

        A store that would fill its mover gets its first helper after one.
        """
        changes, wanted, now, stores = {}, {}, time.monotonic(), self._db.grid.stores
        for lease in (lease for lease in rows if lease.store in stores):
            if lease.mover == self._me and (lease.helpers or lease.load > balancing.HELP_ABOVE):
                able = {mover for mover in self._movers if lease.store not in self._sightings.blind.get(mover, ())}
                slots = stores[lease.store].max_inbound
                helpers = balancing.helpers_for(lease, rows, able, slots)
                if lease.helpers and (len(lease.helpers) >= slots or not able.issuperset(lease.helpers)):
                    changes[lease.store] = helpers
                elif helpers != lease.helpers and due and now > self._kept_until.get(lease.store, 0):
                    wanted[lease.store] = helpers
        earlier, self._resizing = self._resizing, wanted if due else self._resizing
        pressing = {lease.store for lease in rows if lease.load > 2 * balancing.HELP_ABOVE and not lease.helpers}
        async with self._drained([store for store in wanted if store in earlier or store in pressing]) as quiet:
            if changes := changes | {store: wanted[store] for store in quiet}:
                await self._db.run(lambda tx: leases.set_helpers(tx, self._me, changes))
                self._backlog.give_up(set(changes))
        for store, helpers in changes.items():
            log.info("%s now has %d helpers", self._db.grid.stores[store].name, len(helpers))
            self._kept_until[store] = now + SETTLING
            self._loads.pop(store, None)
        return bool(changes)

    @asynccontextmanager
    async def _drained(self, stores: list[int]) -> AsyncIterator[list[int]]:
        """Pauses the stores, and gives those whose copies end, but for what each makes in a second.

        Long copies are not thrown away for balance. But a busy store nearly always has a few that wait for a source.
        """
        began, fewest = time.monotonic(), math.inf
        give_up = began + DRAIN_TIME
        for store in stores:
            self._scheduler.pause(store, True)
        try:
            while left := Counter(store for store, _ in self._scheduler.copies if store in stores) if stores else {}:
                now, few = time.monotonic(), all(copies <= self._loads.get(s, 0) for s, copies in left.items())
                if sum(left.values()) < 0.9 * fewest and not few:
                    fewest, give_up = sum(left.values()), min(now + DRAIN_TIME, began + LONGEST_DRAIN)
                if now > give_up or (few and now > began + DRAIN_TIME):
                    break
                await asyncio.sleep(0.05)
            busy = [store for store, copies in left.items() if copies > self._loads.get(store, 0)]
            self._kept_until.update(dict.fromkeys(busy, give_up + RETRY_HANDOVER))
            yield [store for store in stores if store not in busy]
        finally:
            for store in stores:
                self._scheduler.pause(store, False)

    async def borrow(self) -> None:
        """Asks for slots at the sources where our standing share is too small, and returns those we no longer use."""
        if (wishes := self._links.take_wishes()) or self._lenders:
            granted = await self._db.run(lambda tx: leases.borrow(tx, self._me, self._movers, wishes))
            self._scheduler.lend(dict.fromkeys(self._lenders, 0) | granted)
            self._lenders = set(wishes)
