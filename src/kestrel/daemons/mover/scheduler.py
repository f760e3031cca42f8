"""Decides which copy starts next. It does no I/O.

Each link has a lane for each urgency, with a fair queue of flows and a window of its own. Lanes compete for the slots
of the two stores at their ends.
"""

import asyncio
import heapq
import math
import time
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from itertools import count

from kestrel.daemons.mover.flows import Backlog, Flow
from kestrel.daemons.mover.lanes import Copy, Gate, Lane
from kestrel.decisions import balancing, pacing
from kestrel.decisions.fairness import cost_of
from kestrel.decisions.pacing import Window
from kestrel.model.settings import BULK_WINDOW
from kestrel.model.tasks import Urgency
from kestrel.runner.context import Context

TICK = 0.25
REPAIR_WEIGHT = 4
TRIAL_EVERY = 1.0  # Seconds between copies at a store whose breaker has tripped.
FORGET_AFTER = 300.0  # Seconds for which an idle lane keeps its measurements.
TAIL = 0.5  # Seconds. A link that would be done sooner keeps its file.
UNMEASURED = 1e9  # Ranks after every measured pace, but before a lane that is failing.
MOST_IDLE_LANES = 20_000


class Scheduler:
    def __init__(self, context: Context, backlog: Backlog, suspects: Container[int]) -> None:
        self._suspects = suspects  # Stores that have just missed a ping.
        self._db, self._backlog = context.db, backlog
        self.on_start: Callable[[Copy], None] = lambda copy: None
        self.movers = 1
        self.copies: dict[tuple[int, int], Copy] = {}  # By store and file.
        self.inlets: dict[int, Gate] = defaultdict(Gate)
        self.outlets: dict[int, Gate] = defaultdict(Gate)
        self.desk = Gate()  # Bulk copies that await the catalogue. Bounding them leaves time for all other work.
        self._bulk_share, self._ticked_at = 1.0, time.monotonic()
        self.busy: set[Lane] = set()
        self.short_of_slots = asyncio.Event()
        self.recovered: dict[int, float] = {}  # When each store's breaker was last reset.
        self._lanes: dict[tuple[int, int, int], Lane] = {}
        self._stirred: set[Lane] = set()
        self._resting: set[Lane] = set()
        self._resting_flows: set[Flow] = set()
        self._turns = count(1)
        self._dispatching: asyncio.Handle | None = None

    def offer(self, flow: Flow) -> None:
        """The flow has files ready."""
        path = self._backlog.path(flow)
        lanes = [self._lane(source, flow) for source in flow.route.sources]
        for lane in lanes:
            lane.queue.add(path)
        self.stir(lanes)

    def _lane(self, source: int, flow: Flow) -> Lane:
        key = source, flow.key.store, flow.key.urgency
        if key not in self._lanes:
            now = time.monotonic()
            lately_sick = any(now - self.recovered.get(end, -math.inf) < TRIAL_EVERY for end in key[:2])
            window = Window(now, pacing.GENTLE_LIMIT if lately_sick else pacing.FIRST_LIMIT)
            self._lanes[key] = Lane(*key, window, self.outlets[source], self.inlets[flow.key.store], now)
        return self._lanes[key]

    def stir(self, lanes: Iterable[Lane]) -> None:
        self._stirred.update(lanes)
        if self._stirred and not self._dispatching:
            self._dispatching = asyncio.get_running_loop().call_later(0.001, self._dispatch)

    def reopen(self, gate: Gate) -> None:
        if gate.waiting:
            self.stir(gate.waiting)
            gate.waiting.clear()

    def _dispatch(self) -> None:
        now = time.monotonic()
        lanes, self._stirred, self._dispatching = self._stirred, set(), None
        heap = [(*self._rank(lane), id(lane), lane) for lane in lanes if self._may_start(lane, now)]
        heapq.heapify(heap)
        while heap:
            lane = heapq.heappop(heap)[-1]
            if not self._may_start(lane, now):
                continue
            rank = self._rank(lane)
            if not heap or rank <= heap[0][:3]:  # Its rank may have worsened while others started.
                self._start(lane, now)
                if not self._may_start(lane, now):
                    continue
                rank = self._rank(lane)
            heapq.heappush(heap, (*rank, id(lane), lane))

    @staticmethod
    def _rank(lane: Lane) -> tuple[float, int, int]:
        """When slots are short, the next goes to the account with the fewest for its weight."""
        standing = lane.queue.head().standing
        assert standing
        weight = standing.share * (REPAIR_WEIGHT if lane.urgency == Urgency.REPAIR else 1)
        return lane.inlet.shares[lane.urgency, standing.account] / weight, lane.active, lane.turn

    def _may_start(self, lane: Lane, now: float) -> bool:
        """If not, it notes what the lane is waiting for."""
        queue = lane.queue
        while queue and not self._suits(queue.head(), lane, now):
            queue.pop()
        if not queue:
            return False
        if lane.active >= lane.window.limit:
            lane.window.pressed = True
            return False
        if gate := self._closed_gate(lane, now):
            gate.waiting.add(lane)
            if gate is lane.outlet and self.movers > 1:
                self.short_of_slots.set()
            return False
        if lane.urgency == Urgency.BULK and self.desk.active >= self._db.grid[BULK_WINDOW] * self._bulk_share:
            self.desk.waiting.add(lane)
            return False
        if now < lane.window.resumes_at:
            self._resting.add(lane)
            return False
        return True

    def _suits(self, flow: Flow, lane: Lane, now: float) -> bool:
        sources = flow.route.sources
        if not flow.ready or lane.source not in sources:
            return False
        if now < flow.resumes_at:
            self._resting_flows.add(flow)
            return False
        if len(sources) == 1 or not self._pace(lane, now):
            return True
        rivals = [self._lane(source, flow) for source in sources]
        if self._sooner(lane, rivals, flow, flow.mean_size, now):
            self._resting_flows.add(flow)
            return False
        best = min(rivals, key=lambda rival: self._pace(rival, now) or UNMEASURED)
        if pacing.worth_using(self._pace(lane, now), self._pace(best, now), flow.length / best.window.limit):
            return True
        best.queue.add(self._backlog.path(flow))
        self.stir([best])
        return False

    def _sooner(self, lane: Lane, rivals: list[Lane], flow: Flow, size: float, now: float) -> Lane | None:
        """A rival that would carry this file and all the rest before `lane` had carried it. This ends long tails."""
        if lane.urgency == Urgency.BULK and (ours := lane.meter.time_for(size)) and ours > TAIL:
            rest = size + flow.length * flow.mean_size
            for rival in rivals:
                if (rival.meter.time_for(rest) or math.inf) < ours and self._pace(rival, now) < math.inf:
                    return rival
        return None

    def _pace(self, lane: Lane, now: float) -> float:
        """Zero if it has not been measured. A lane that is failing is as slow as can be."""
        if lane.window.limit == 1 or now < lane.window.resumes_at or lane.source in self._suspects:
            return math.inf
        return lane.pace or 0.0

    def _closed_gate(self, lane: Lane, now: float) -> Gate | None:
        stores = self._db.grid.stores
        if lane.source not in stores or lane.store not in stores:
            return lane.inlet
        source, destination = stores[lane.source], stores[lane.store]
        allowance = balancing.standing_share(source.max_outbound, self.movers) + lane.outlet.borrowed
        for id_, gate, cap, sick in (
            (lane.store, lane.inlet, destination.max_inbound, destination.sick_writing_since),
            (lane.source, lane.outlet, min(allowance, source.max_outbound), source.sick_reading_since),
        ):
            held = gate.bulk if lane.urgency == Urgency.BULK else lane.active
            if gate.paused or id_ in self._suspects or not pacing.fits(held, gate.active, cap):
                return gate
            if sick and (gate.active or now < gate.next_trial):
                return gate
        return None

    def _start(self, lane: Lane, now: float) -> None:
        flow = lane.queue.head()
        assert flow.standing
        opened, file = flow.ready.popleft()
        if leader := self.copies.get((lane.store, file)):
            leader.followers.append(opened)
        else:
            lane.queue.charge(cost_of(opened.ticket.bytes / opened.ticket.size))
            copy = self.copies[lane.store, file] = Copy(opened, file, (lane.urgency, flow.standing.account))
            self._occupy(copy, lane, now)
            self.at_desk(copy, True)
            self._backlog.used_rules.add(flow.key.rule)
            self.on_start(copy)
        self._backlog.read_ahead(flow)

    def _occupy(self, copy: Copy, lane: Lane, now: float) -> None:
        if not lane.active:
            if now - lane.heard_at > pacing.EPOCH:
                lane.window.restart_epoch(now)
            lane.heard_at = now
            self.busy.add(lane)
        copy.lane, lane.turn = lane, next(self._turns)
        self._count(copy, lane, 1)
        lane.outlet.peak = max(lane.outlet.peak, lane.outlet.active)
        lane.inlet.next_trial = lane.outlet.next_trial = now + TRIAL_EVERY

    @staticmethod
    def _count(copy: Copy, lane: Lane, change: int) -> None:
        lane.active += change
        copy.opened.flow.running += change
        lane.inlet.shares[copy.share] += change
        if not lane.inlet.shares[copy.share]:
            del lane.inlet.shares[copy.share]
        for gate in (lane.inlet, lane.outlet):
            gate.active += change
            if lane.urgency == Urgency.BULK:
                gate.bulk += change

    def at_desk(self, copy: Copy, waiting: bool) -> None:
        if copy.share[0] == Urgency.BULK and copy.at_desk != waiting:
            copy.at_desk = waiting
            self.desk.active += 1 if waiting else -1
            if not waiting:
                self.reopen(self.desk)

    def free_slot(self, copy: Copy) -> None:
        if lane := copy.lane:
            lane.meter.owed -= copy.owed
            copy.lane, copy.owed = None, 0
            self._count(copy, lane, -1)
            if not lane.active:
                self.busy.discard(lane)
            self.stir([lane])
            self.reopen(lane.inlet)
            self.reopen(lane.outlet)

    def choose_source(self, copy: Copy, sources: Iterable[int], size: int) -> None:
        """Moves the copy to the fastest source that has a slot, and away from the one at which it last failed."""
        now, first, shunned = time.monotonic(), copy.lane, copy.opened.ticket.blamed
        assert first
        self.free_slot(copy)
        lanes = [self._lane(source, copy.opened.flow) for source in sources]
        copy.has_choice = len(lanes) > 1
        sooner = self._sooner(first, lanes, copy.opened.flow, size, now)
        if sooner and sooner.source != shunned and not self._closed_gate(sooner, now):
            first, lanes = sooner, [sooner]
        must_move = first.source == shunned or first.source in self._suspects
        usable = [first] + [
            lane
            for lane in lanes
            if (must_move or lane.active < lane.window.limit) and not self._closed_gate(lane, now)
        ]
        self._occupy(copy, min(usable, key=lambda lane: (lane.source == shunned, self._pace(lane, now))), now)

    def end(self, copy: Copy) -> None:
        self.free_slot(copy)
        self.at_desk(copy, False)
        del self.copies[copy.opened.flow.key.store, copy.file]

    def tick(self, now: float) -> None:
        """Wakes what waits for a time to come. Call it every TICK."""
        self._bulk_share = pacing.restraint(self._bulk_share, now - self._ticked_at - TICK)
        self._ticked_at = now
        self.stir(self._resting)
        self._resting.clear()
        for gate in (self.desk, *self.inlets.values(), *self.outlets.values()):
            self.reopen(gate)
        for flow in [flow for flow in self._resting_flows if flow.resumes_at <= now]:
            self._resting_flows.remove(flow)
            self._backlog.feed(flow)

    def resume_gently(self, stores: set[int], now: float) -> None:
        self.recovered.update(dict.fromkeys(stores, now))
        for lane in self._lanes.values():
            if lane.source in stores or lane.store in stores:
                lane.window, lane.pace = Window(now, pacing.GENTLE_LIMIT), None

    def forget_idle(self, now: float) -> None:
        idle = [lane for lane in self._lanes.values() if not lane.active and not lane.queue]
        idle.sort(key=lambda lane: -lane.heard_at)
        for position, lane in enumerate(idle):
            if position >= MOST_IDLE_LANES or now - lane.heard_at > FORGET_AFTER:
                del self._lanes[lane.source, lane.store, lane.urgency]

    def close(self) -> None:
        self.on_start = lambda copy: None
        for copy in self.copies.values():
            if copy.task:
                copy.task.cancel()
