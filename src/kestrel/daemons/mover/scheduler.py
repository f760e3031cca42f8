"""Decides which copy starts next. It does no I/O.

Each link has a lane for each urgency, with a fair queue of flows and a window of its own. Lanes compete for the slots
of the two stores at their ends, and for places at the desks: one for all bulk work, and one for each account's other
work.
"""

import asyncio
import heapq
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Sequence
from functools import partial
from itertools import count

from kestrel.daemons.mover.flows import Backlog, Flow
from kestrel.daemons.mover.lanes import Barrier, Copy, Desk, Gate, Lane, Share
from kestrel.decisions import balancing, pacing
from kestrel.decisions.fairness import cost_of
from kestrel.decisions.pacing import Delay, Ramp, Window
from kestrel.model.settings import BULK_WINDOW
from kestrel.model.tasks import Urgency
from kestrel.runner.context import Context

TICK = 0.25
REPAIR_WEIGHT = 4
TRIAL_EVERY = 1.0  # Seconds between copies at a store whose breaker has tripped.
FORGET_AFTER = 300.0  # Seconds for which an idle lane keeps its measurements.
TAIL = 0.5  # Seconds. A link that would be done sooner keeps its file.
FIRST_JUDGED = 4.0  # Seconds after which a copy may leave a slow source. Stores report progress every five.
MOST_FORFEITED = 0.25  # Of its bytes, by doing so. The destination may be what is slow, and then nothing is gained.
UNMEASURED = 1e9  # Ranks after every measured pace, but before a lane that is failing.
MOST_IDLE_LANES = 20_000
WOKEN = 2  # Lanes of each share for each free place, as the first may have nothing to start.
WOKEN_BY_TICK = 1000  # Of each share at each barrier, in turn. A flood from many sources has tens of thousands.
ALL_BULK = (Urgency.BULK, 0)
LEAST_BULK_WINDOW = 32
ACCOUNT_WINDOWS = 96, 256  # The least and the most.
BULK_YIELDS_AT, FLOOD_YIELDS_AT = 0.01, 0.05  # Seconds added to each transaction of ordinary copies.
TOLERABLE_LAG = 0.15  # Of the event loop. With much more the mover's heartbeat would be late.
FLOOD_LASTS = 1.0  # Seconds after an account's desk was last full.


class Scheduler:
    def __init__(self, context: Context, backlog: Backlog, suspects: Container[int]) -> None:
        self._suspects = suspects  # Stores that have just missed a ping.
        self._db, self._backlog = context.db, backlog
        self.on_start: Callable[[Copy], None] = lambda copy: None
        self.movers = 1
        self.copies: dict[tuple[int, int], Copy] = {}  # By store and file.
        self.inlets: dict[int, Gate] = defaultdict(Gate)
        self.outlets: dict[int, Gate] = defaultdict(Gate)
        self.delay = Delay()
        self._desks: dict[Share, Desk] = defaultdict(Desk)
        self._bulk_window: float = LEAST_BULK_WINDOW
        self._account_window: float = ACCOUNT_WINDOWS[0]
        self._barred: set[Barrier] = set()  # Lanes may be waiting there.
        self._ticked_at = time.monotonic()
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

    def reopen(self, barrier: Barrier, most: int | None = None) -> None:
        if barrier.waiting:
            self.stir(barrier.release(most))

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
        inlet, outlet = lane.inlet, lane.outlet
        fuller = inlet if inlet.active * outlet.cap >= outlet.active * inlet.cap else outlet
        return fuller.shares[lane.urgency, standing.account] / weight, lane.active, lane.turn

    def _may_start(self, lane: Lane, now: float) -> bool:
        """If not, it notes what the lane is waiting for."""
        queue = lane.queue
        while queue:
            if not self._suits(flow := queue.head(), lane, now):
                queue.pop()
            elif lane.active >= lane.window.limit:
                lane.window.pressed = True
                return False
            elif gate := self._closed_gate(lane, now):
                self._hold_up(lane, flow, gate)
                return False
            elif now < lane.window.resumes_at:
                self._resting.add(lane)
                return False
            elif self._within_share(lane, now, flow):
                return True
            elif lane.urgency == Urgency.BULK or not queue.bring_forward(partial(self._within_share, lane, now)):
                return False
        return False

    def _within_share(self, lane: Lane, now: float, flow: Flow) -> bool:
        """An account with many small rules has many lanes, and must leave room for others as one large rule does."""
        assert flow.standing
        share, bulk = flow.share, lane.urgency == Urgency.BULK
        desk = self._desks[ALL_BULK if bulk else share]
        if desk.active >= (self._bulk_window if bulk else self._account_window):
            desk.full_at = now
            self._hold_up(lane, flow, desk)
            return False
        for gate in () if bulk else (lane.inlet, lane.outlet):
            if not pacing.fits(gate.shares[share] / max(1, flow.standing.share), gate.active, gate.cap):
                self._hold_up(lane, flow, gate)
                return False
        return True

    def _hold_up(self, lane: Lane, flow: Flow, barrier: Barrier) -> None:
        barrier.hold_up(lane, flow.share)
        self._barred.add(barrier)
        if barrier is lane.outlet and self.movers > 1:
            self.short_of_slots.set()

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
        if self._sooner(best, rivals, flow, flow.mean_size, now):  # It would hand the flow back.
            return True
        best.queue.add(self._backlog.path(flow))
        self.stir([best])
        return False

    def _sooner(self, lane: Lane, rivals: list[Lane], flow: Flow, size: float, now: float) -> Lane | None:
        """A rival that would carry this file and all the rest before `lane` had carried it. This ends long tails."""
        if (ours := lane.meter.time_for(size)) and ours > TAIL:
            rest = size + flow.bytes_left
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
            gate.cap = min(cap, int(gate.ramp.limit))
            if gate.paused or id_ in self._suspects or not pacing.fits(held, gate.active, gate.cap):
                return gate
            if sick and (gate.active or now < gate.next_trial):
                return gate
        return None

    def _start(self, lane: Lane, now: float) -> None:
        flow = lane.queue.head()
        while flow.ready:
            opened, file = flow.ready.popleft()
            if self._backlog.is_done(opened.ticket, file):
                self._backlog.finish(opened, file, None)
                continue
            if leader := self.copies.get((lane.store, file)):
                leader.followers.append(opened)
                continue
            lane.queue.charge(cost_of(opened.ticket.bytes / opened.ticket.size))
            bulk = lane.urgency == Urgency.BULK
            desk = self._desks[ALL_BULK if bulk else flow.share]
            heavy = bulk or now - desk.full_at < FLOOD_LASTS
            copy = self.copies[lane.store, file] = Copy(opened, file, flow.share, desk, heavy)
            self._occupy(copy, lane, now)
            self.at_desk(copy, True)
            self._backlog.used_rules.add(flow.key.rule)
            self.on_start(copy)
            break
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
        for gate in (lane.inlet, lane.outlet):
            gate.active += change
            gate.shares[copy.share] += change
            if not gate.shares[copy.share]:
                gate.shares.pop(copy.share)
            if lane.urgency == Urgency.BULK:
                gate.bulk += change

    def at_desk(self, copy: Copy, waiting: bool) -> None:
        if copy.at_desk != waiting:
            copy.at_desk = waiting
            copy.desk.active += 1 if waiting else -1
            if not waiting:
                self.reopen(copy.desk, WOKEN)

    def free_slot(self, copy: Copy) -> None:
        if lane := copy.lane:
            lane.meter.owed -= copy.owed
            copy.lane, copy.owed = None, 0
            self._count(copy, lane, -1)
            if not lane.active:
                self.busy.discard(lane)
            self.stir([lane])
            self.reopen(lane.inlet, WOKEN)
            self.reopen(lane.outlet, WOKEN)

    def choose_source(self, copy: Copy, sources: Sequence[int], size: int) -> None:
        """Moves the copy to the fastest source that has a slot, and away from the one at which it last failed."""
        now, first, shunned = time.monotonic(), copy.lane, copy.opened.ticket.blamed
        assert first
        self.free_slot(copy)
        lanes = [self._lane(source, copy.opened.flow) for source in sources]
        sooner = self._sooner(first, lanes, copy.opened.flow, size, now)
        if sooner and sooner.source != shunned and not self._closed_gate(sooner, now):
            first, lanes = sooner, [sooner]
        must_move = first.source == shunned or first.source in self._suspects
        usable = [first] + [
            lane
            for lane in lanes
            if (must_move or lane.active < lane.window.limit) and not self._closed_gate(lane, now)
        ]
        best = min(usable, key=lambda lane: (lane.source == shunned, self._time_for(lane, size, now)))
        self._occupy(copy, best, now)
        if shunned is None:  # It changes only once, or it would never finish where all sources are slow.
            copy.other_sources = [source for source in sources if source != best.source]

    def judge_source(self, copy: Copy, lane: Lane, age: float, now: float) -> None:
        """Call it when the copy has reported progress. A source that crawls but answers promptly trips no breaker."""
        size, flow = copy.done + copy.owed, copy.opened.flow
        if age < max(FIRST_JUDGED, 2 * copy.judged_at_age) or not 0 < copy.done < MOST_FORFEITED * size:
            return
        copy.judged_at_age, left = age, age * copy.owed / copy.done
        for source in copy.other_sources:
            rival = self._lane(source, flow)
            afresh = max(self._pace(rival, now) * cost_of(size), rival.meter.time_for(size) or 0.0)
            # The rival may have been measured while it had both stores to itself.
            rounds = max(rival.inlet.active, rival.outlet.active) + flow.length / rival.window.limit
            if afresh and not pacing.worth_using(left, afresh, rounds) and not self._closed_gate(rival, now):
                copy.outpaced, lane.pace = True, (age + left) / cost_of(size)
                return

    def _time_for(self, lane: Lane, size: int, now: float) -> float:
        """The pace alone would mislead on a full link, where it depends on how many copies happen to share it."""
        owed = lane.meter.time_for(size) or 0.0
        return max(self._pace(lane, now), owed if owed > TAIL else 0.0)

    def end(self, copy: Copy) -> None:
        self.free_slot(copy)
        self.at_desk(copy, False)
        del self.copies[copy.opened.flow.key.store, copy.file]

    def tick(self, now: float) -> None:
        """Wakes what waits for a time to come. Call it every TICK."""
        self._restrain(now)
        self.stir(self._resting)
        self._resting.clear()
        for gate in (*self.inlets.values(), *self.outlets.values()):
            if gate.active or gate.reports or gate.ramp.limit > pacing.FIRST_SLOTS:
                gate.ramp.adjust(gate.active, gate.reports)
                gate.gait.sample(TICK, gate.active)
                gate.reports = 0
        for barrier in self._barred:
            self.reopen(barrier, WOKEN_BY_TICK)
        self._barred = {barrier for barrier in self._barred if barrier.waiting}
        for flow in [flow for flow in self._resting_flows if flow.resumes_at <= now]:
            self._resting_flows.remove(flow)
            self._backlog.feed(flow)

    def _restrain(self, now: float) -> None:
        """Bulk work gives way as soon as ordinary work waits, and a flood of ordinary work when it waits long."""
        late, delay = now - self._ticked_at > TICK + TOLERABLE_LAG, self.delay.take(now)
        self._ticked_at, most = now, self._db.grid[BULK_WINDOW]
        self._bulk_window = pacing.restrained(
            self._bulk_window, LEAST_BULK_WINDOW, most, in_the_way=delay > BULK_YIELDS_AT, overloaded=late
        )
        self._account_window = pacing.restrained(
            self._account_window, *ACCOUNT_WINDOWS, in_the_way=delay > FLOOD_YIELDS_AT, overloaded=late
        )

    def arrears(self, now: float) -> dict[int, int]:
        """By account: about how many ordinary copies could run, but wait for a place at its desk."""
        full = {share for share, desk in self._desks.items() if now - desk.full_at < FLOOD_LASTS} - {ALL_BULK}
        waiting: Counter[int] = Counter()
        for flow in self._backlog.flows.values() if full else ():
            if flow.share in full and flow.route.sources and not flow.route.tape:
                waiting[flow.share[1]] += flow.length
        return dict(+waiting)

    def resume_gently(self, stores: set[int], now: float) -> None:
        self.recovered.update(dict.fromkeys(stores, now))
        for store in stores:
            self.inlets[store].ramp, self.outlets[store].ramp = Ramp(), Ramp()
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
