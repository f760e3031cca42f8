"""Picks the files that are copied next.

Each lane has a fair queue of flows and a window of its own. Lanes compete for bookings at the two ports at their ends,
and for commit slots.
"""

import heapq
from collections.abc import Iterable
from functools import partial

from kestrel.decisions.scheduling import sources
from kestrel.decisions.scheduling.commits import FLOOD_LASTS, Commits
from kestrel.decisions.scheduling.flows import Backlog, Flow, Share
from kestrel.decisions.scheduling.lanes import Barrier, Copy, Lane, Port
from kestrel.decisions.scheduling.links import REPAIR_WEIGHT, Links
from kestrel.decisions.traffic import pacing
from kestrel.decisions.traffic.fairness import cost_of
from kestrel.model.tasks import Urgency

TURNED_AWAY_FOR = 5.0  # Seconds in which repairs that found no room hold no others back.
PRESSES_FOR = 0.6  # Seconds. A share that lacks slots is turned away again at every tick.
WOKEN = 2  # Lanes of each share for each free place, as the first may have nothing to start.
WOKEN_BY_TICK = 1000  # Of each share at each barrier, in turn. A flood from many sources has tens of thousands.


class Admission:
    def __init__(self, backlog: Backlog, links: Links, commits: Commits) -> None:
        self._backlog, self._links, self._commits = backlog, links, commits
        self.copies: dict[tuple[int, int], Copy] = {}  # By store and file.
        self.short_of_slots = False  # At a source.
        self.candidates: dict[Lane, None] = {}  # Lanes that may be able to admit a copy.
        self._freed: dict[Barrier, int] = {}  # Places, since the last round.
        self._barred: dict[Barrier, None] = {}  # Lanes may be waiting there.
        self._resting: dict[Lane, None] = {}
        self._resting_flows: dict[Flow, None] = {}
        self._needed: set[Port] = set()  # Files that have one copy left are waiting for these.

    def offer(self, flow: Flow, lanes: Iterable[Lane]) -> None:
        path = self._backlog.path(flow)
        for lane in lanes:
            lane.queue.add(path)
            self.candidates[lane] = None
            if flow.endangered and flow in self._backlog.endangered and lane.window.limit > 1:
                self._needed.update(() if flow.route.obstacle or flow.resumes_at else (lane.inlet, lane.outlet))

    def queue_anew(self, lanes: Iterable[Lane]) -> None:
        for lane in lanes:
            flows = []
            while lane.queue:
                flows.append(lane.queue.head())
                lane.queue.pop()
            for flow in flows:
                if flow.alive:
                    self.offer(flow, [lane])

    def reopen(self, barrier: Barrier, places: int = 1) -> None:
        if barrier.waiting:
            self._freed[barrier] = self._freed.get(barrier, 0) + places

    def admit(self, now: float) -> list[Copy]:
        lanes, self.candidates, self.short_of_slots, admitted = self.candidates, {}, False, []
        while self._freed:
            barrier, places = self._freed.popitem()
            lanes.update(dict.fromkeys(barrier.release(WOKEN * places)))
        heap = [(_rank(lane), lane) for lane in lanes if self._may_admit(lane, now)]
        heapq.heapify(heap)
        while heap:
            lane = heapq.heappop(heap)[1]
            if not self._may_admit(lane, now):
                continue
            if not heap or _rank(lane) <= heap[0][0]:  # Its rank may have worsened while others had their turns.
                flow = lane.queue.head()
                admitted += self._take_turn(lane, flow, now)
                self._backlog.read_ahead(flow)
                if not flow.ready and not self._may_admit(lane, now):
                    continue
            heapq.heappush(heap, (_rank(lane), lane))
        return admitted

    def _may_admit(self, lane: Lane, now: float) -> bool:
        """If not, it notes what the lane is waiting for."""
        queue = lane.queue
        while queue:
            if not self._suits(flow := queue.head(), lane, now):
                queue.pop()
            elif lane.booked >= lane.window.limit:
                lane.window.pressed = True
                return False
            elif port := self._links.closed_port(lane, now):
                self._hold_up(lane, flow, port, now)
                return False
            elif now < lane.window.resumes_at or (lane.booked and self._crowds_repairs(lane, flow)):
                self._resting[lane] = None
                return False
            elif self._within_share(lane, now, flow):
                return True
            elif lane.urgency == Urgency.BULK or not queue.bring_forward(partial(self._within_share, lane, now)):
                return False
        return False

    def _crowds_repairs(self, lane: Lane, flow: Flow) -> bool:
        """A full link divides its rate by the copies in flight, however many slots are free at its ends."""
        repairs = self._links.repairs_beside(lane)
        if not repairs or repairs is lane or not repairs.queue or not repairs.booked:
            return False
        return lane.booked / _weight(flow) >= repairs.window.limit / _weight(repairs.queue.head())

    def _suits(self, flow: Flow, lane: Lane, now: float) -> bool:
        if not flow.ready or lane.source not in flow.route.sources:
            return False
        rests = now < flow.resumes_at
        if lane.urgency == Urgency.REPAIR and lane.booked and not flow.endangered:
            rests = rests or lane.inlet in self._needed or lane.outlet in self._needed
        elif lane.urgency == Urgency.ORDINARY:  # It leaves the queue, so that it holds up no other rule.
            rests = rests or lane.inlet.strain.bars(flow.in_hand, lane.inlet.allowed, now)
        taker = None if rests else sources.taker(self._links, lane, flow, now)
        if not taker:
            self._resting_flows[flow] = None
        elif taker is not lane:
            self.offer(flow, [taker])
        return taker is lane

    def _within_share(self, lane: Lane, now: float, flow: Flow) -> bool:
        """An account with many small rules has many lanes, and must leave room for others as one large rule does."""
        assert flow.standing
        if full := self._commits.full(share := flow.share, now):
            self._hold_up(lane, flow, full, now)
            return False
        for port in lane.inlet, lane.outlet:
            if port.heaviest and _gives_way(port, lane, share, flow.standing.share * lane.weight, now):
                self._hold_up(lane, flow, port, now)
                return False
        for port in () if lane.urgency == Urgency.BULK else (lane.inlet, lane.outlet):
            held = port.booked.shares.get(share, 0) - port.idle.shares.get(share, 0)
            if not pacing.fits(held / max(1, flow.standing.share * lane.weight), port.booked.total, port.cap):
                self._hold_up(lane, flow, port, now)
                return False
        return True

    def _hold_up(self, lane: Lane, flow: Flow, barrier: Barrier, now: float) -> None:
        barrier.hold_up(lane, share := flow.share)
        if isinstance(barrier, Port) and flow.standing:
            known = barrier.heaviest
            if not known or flow.standing.share >= known[1] or now - known[3] > PRESSES_FOR:
                barrier.heaviest = share, flow.standing.share, lane, now
        self._barred[barrier] = None
        self.short_of_slots |= barrier is lane.outlet

    def _take_turn(self, lane: Lane, flow: Flow, now: float) -> list[Copy]:
        """Admits a slot's worth of the flow's files: one long copy, or a few quick ones of one task."""
        first, share, weight, bulk = flow.ready[0][0], flow.share, _weight(flow), flow.bulk
        size, copies = first.ticket.bytes / first.ticket.size, list[Copy]()
        booking = self._links.booking(lane, size, now)
        while flow.ready and flow.ready[0][0] is first and (len(copies) + 1) * booking <= 1:
            task, file = flow.ready.popleft()
            if self._backlog.is_done(task.ticket, file):
                self._backlog.finish(task, file, None)
            elif leader := self.copies.get((lane.store, file)):
                leader.followers.append(task)
            else:
                slots = self._commits.take(share)
                heavy = bulk or now - slots.full_at < FLOOD_LASTS
                copy = self.copies[lane.store, file] = Copy(task, file, share, weight, bulk, heavy, lane, slots)
                copy.since = now
                self._links.book(copy, lane, booking, now)
                copies.append(copy)
        if copies:
            lane.queue.charge(len(copies) * cost_of(size))
            self._backlog.note_use(flow)
        return copies

    def tick(self, now: float) -> None:
        """Wakes what waits for a time to come."""
        self.candidates |= self._resting
        self._resting.clear()
        self._needed.clear()
        for flow in self._backlog.endangered:
            if now > flow.resumes_at + TURNED_AWAY_FOR:
                flow.resumes_at = 0.0
            if flow.ready:
                self.offer(flow, [self._links.lane(source, flow, now) for source in flow.route.sources])
        self._barred = {barrier: None for barrier in self._barred if barrier.waiting}
        for barrier in self._barred:
            self.reopen(barrier, WOKEN_BY_TICK // WOKEN)
        for flow in [flow for flow in self._resting_flows if flow.resumes_at <= now]:
            del self._resting_flows[flow]
            self._backlog.feed(flow)


def _gives_way(port: Port, lane: Lane, share: Share, weight: float, now: float) -> bool:
    """A heavier share leaves some slots to newcomers too. A lighter one that has its part must not take those."""
    assert port.heaviest
    (other, heavier, where, when), held = port.heaviest, port.booked.shares
    if weight >= heavier or where is lane or now - when > PRESSES_FOR:  # On one lane its queue decides.
        return False
    return share in held and (held[share] + 0.5) / weight > held.get(other, 0) / heavier


def _weight(flow: Flow) -> float:
    assert flow.standing
    return flow.standing.share * (REPAIR_WEIGHT if flow.key.urgency == Urgency.REPAIR else 1)


def _rank(lane: Lane) -> tuple[float, float, int]:
    """When slots are short, the next goes to the account with the fewest for its weight."""
    flow, inlet, outlet = lane.queue.head(), lane.inlet, lane.outlet
    fuller = inlet if inlet.booked.total * outlet.cap >= outlet.booked.total * inlet.cap else outlet
    return fuller.booked.shares.get(flow.share, 0) / _weight(flow), lane.booked, lane.turn
