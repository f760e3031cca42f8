"""Looks after what is not moving: silent links, copies that must stop, and flows that cannot run."""

import time

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import tasks, transfers
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.daemons.mover.flows import Backlog, Flow
from kestrel.daemons.mover.lanes import Copy
from kestrel.daemons.mover.scheduler import Scheduler
from kestrel.decisions.closures import Closures, closures
from kestrel.decisions.routing import Obstacle
from kestrel.model.grid import Grid
from kestrel.model.tasks import STUCK_AFTER
from kestrel.model.transfers import Ticket
from kestrel.net.clock import clock
from kestrel.runner.breakers import Breakers
from kestrel.runner.context import Context

SILENCE = 0.5  # Seconds without a sign of life on a link, after which both its ends are pinged.
MARKER_GAP = 7.0  # Stores report a copy's progress every five seconds.
REVIEWED_AT_ONCE = 500  # Files.
OPENED_AT_ONCE = 20  # Tasks.
DROPPED_AT_ONCE = 2000  # Tasks.
LONGEST_REVIEW_GAP = 60.0
FORGET_EVERY = 30.0
EXCLUDED = "The rule's source expression matches no usable store that has these files."


class Upkeep:
    def __init__(self, context: Context, backlog: Backlog, scheduler: Scheduler, breakers: Breakers) -> None:
        self._db, self._backlog, self._scheduler, self._breakers = context.db, backlog, scheduler, breakers
        self._grid, self._closures = Grid(), Closures({}, {})
        self._forgot_at = time.monotonic()

    async def watch(self) -> None:
        now = time.monotonic()
        self._follow_grid(now)
        self._backlog.release_due(now)
        self._scheduler.tick(now)
        self._breakers.watch(self._backlog.stores)
        for lane in self._scheduler.busy:
            if now - lane.heard_at > SILENCE:
                self._breakers.doubt(lane.source)
                self._breakers.doubt(lane.store)
        for copy in self._scheduler.copies.values():
            self._backlog.used_rules.add(copy.opened.flow.key.rule)
            if copy.deadline and not copy.deadline.expired() and self._must_stop(copy, now):
                copy.deadline.reschedule(0)
        if now - self._forgot_at > FORGET_EVERY:
            self._forgot_at = now
            self._scheduler.forget_idle(now)

    def _follow_grid(self, now: float) -> None:
        grid = self._db.grid
        closed = closures(grid, clock.now())  # Downtime begins and ends with no change to the grid.
        if grid is self._grid and closed == self._closures:
            return
        reopened = {id_ for old, new in zip(self._closures, closed, strict=True) for id_ in old.keys() - new.keys()}
        self._grid, self._closures = grid, closed
        if reopened:
            self._scheduler.resume_gently(reopened, now)
            self._backlog.hasten(reopened)
        for flow in list(self._backlog.flows.values()):
            self._backlog.reroute(flow)

    def _must_stop(self, copy: Copy, now: float) -> bool:
        flow, lane = copy.opened.flow, copy.lane
        if copy.outpaced or not flow.alive or (flow.route.obstacle is Obstacle.ENDED and not copy.followers):
            return True
        if not lane or now - copy.heard_at < MARKER_GAP:
            return False
        if copy.unchecked:  # The source has done its part.
            return lane.store in self._grid.down
        if lane.source in self._grid.down or lane.store in self._grid.down:
            return True
        may_switch = bool(copy.other_sources) and now - lane.heard_at > SILENCE
        return may_switch and lane.source in self._breakers.suspects and lane.store not in self._breakers.suspects

    async def review(self) -> bool:
        """A waiting flow's files may have gained a source or lost their locks. One task is tried, then more if so."""
        backlog, now = self._backlog, time.monotonic()
        if rules := list(backlog.changed_rules):
            backlog.changed_rules.clear()
            try:
                await self._db.run(lambda tx: _stir(tx, rules))
            except Exception:
                backlog.changed_rules.update(rules)
                raise
        for flow in [f for f in backlog.hindered if f.review_at <= now and f.route.obstacle is Obstacle.CLOSED]:
            backlog.reroute(flow)  # It may have met a downtime that `watch` did not see.
        due = sorted((flow for flow in backlog.hindered if flow.review_at <= now), key=lambda flow: flow.review_at)
        await self._review_opened([flow for flow in due if flow.ready][:OPENED_AT_ONCE], now)
        taken: list[tuple[Flow, Ticket]] = []
        dropped: list[tuple[Flow, Ticket]] = []
        room = REVIEWED_AT_ONCE
        for flow in (flow for flow in due if flow.waiting):
            backlog.used_rules.add(flow.key.rule)
            if flow.gone:
                while flow.waiting and len(dropped) < DROPPED_AT_ONCE:
                    dropped.append((flow, flow.waiting.popleft()))
            elif room > 0 and not (flow.standing and flow.standing.ended):
                taken.append((flow, flow.waiting.popleft()))
                room -= taken[-1][1].size
        if not taken and not dropped:
            return False
        try:
            left = await self._db.run(lambda tx: self._review(tx, taken, dropped))
        except Exception:
            for flow, ticket in taken + dropped:
                flow.waiting.append(ticket)
                backlog.feed(flow)
            raise
        changed = [self._reviewed(flow, ticket, left.get(ticket.id, []), now) for flow, ticket in taken + dropped]
        return any(changed)

    async def _review(
        self, tx: Tx, taken: list[tuple[Flow, Ticket]], dropped: list[tuple[Flow, Ticket]]
    ) -> dict[int, list[int]]:
        self._backlog.confirm(tx, (flow for flow, _ in dropped))
        left = await self._backlog.review(tx, taken)
        excluded = [
            Remainder(ticket.id, left[ticket.id], failures=STUCK_AFTER, error=EXCLUDED)
            for flow, ticket in taken
            if flow.route.obstacle is Obstacle.EXCLUDED and left[ticket.id]
        ]
        await tasks.settle(tx, 0, excluded)
        await transfers.drop(tx, [ticket.id for _, ticket in dropped])
        return left

    async def _review_opened(self, flows: list[Flow], now: float) -> None:
        """The same for files that stand ready for a trial at a sick store."""
        if opened := [flow.ready[0][0] for flow in flows]:
            left = await self._db.run(
                lambda tx: self._backlog.review(tx, [(each.flow, each.ticket) for each in opened])
            )
            for each in opened:
                done = [entry for entry in each.flow.ready if entry[0] is each and entry[1] not in left[each.ticket.id]]
                for entry in done:
                    each.flow.ready.remove(entry)
                    self._backlog.finish(*entry, None)
                if not done:
                    _put_off(each.flow, now)
                self._backlog.feed(each.flow)

    def _reviewed(self, flow: Flow, ticket: Ticket, left: list[int], now: float) -> bool:
        if changed := len(left) < ticket.size:
            ticket.keep(left)
        else:
            _put_off(flow, now)
        if left:
            flow.waiting.append(ticket)
            self._backlog.feed(flow)
        else:
            self._backlog.retire(flow, ticket)
        return changed


def _put_off(flow: Flow, now: float) -> None:
    flow.review_every = min(LONGEST_REVIEW_GAP, 2 * flow.review_every)
    flow.review_at = now + flow.review_every


async def _stir(tx: Tx, rules: list[int]) -> None:
    tx.stirred.update(rules)
