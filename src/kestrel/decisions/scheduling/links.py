"""All of a mover's lanes and ports: how much each may take now, and what is booked there."""

import math
from collections.abc import Collection, Container, Mapping
from itertools import count

from kestrel.decisions.scheduling.flows import Flow
from kestrel.decisions.scheduling.lanes import Copy, Lane, Port
from kestrel.decisions.traffic import balancing, pacing
from kestrel.decisions.traffic.breakers import Throughput
from kestrel.decisions.traffic.fairness import cost_of
from kestrel.decisions.traffic.pacing import Ramp, Window
from kestrel.decisions.traffic.strain import ON_A_LINK, Strain
from kestrel.model.grid import Grid
from kestrel.model.settings import LINKS
from kestrel.model.tasks import Urgency
from kestrel.model.transfers import WHOLE, Portion, Wish

REPAIR_WEIGHT = 4
TRIAL_EVERY = 1.0  # Seconds between copies at a store whose breaker has tripped.
FORGET_AFTER = 300.0  # Seconds for which an idle lane keeps its measurements.
MOST_IDLE_LANES = 20_000
LEAD = 0.25  # Seconds by which a copy is admitted ahead of its slot. The catalogue's batches are a little closer.
PARTS = 8  # Of a slot. A lane that hangs is left with at most so many unused paths for each.
SMOOTHING = 0.2
LASTING = 2.0  # Seconds. A copy that is quicker has got on only once it has passed its check.
LOAN_MEMORY = 0.9  # A loan shrinks slowly, so that the next burst finds it there.


def _is_strained(lane: Lane, own: Strain, now: float) -> bool:
    """A full link harms nobody while bulk work has both its ends to itself."""
    inlet, outlet = lane.inlet, lane.outlet
    shared = inlet.booked.total > inlet.booked.bulk or outlet.booked.total > outlet.booked.bulk
    slots = inlet.allowed
    return inlet.strain.bars(inlet.booked.bulk, slots, now) or (shared and own.bars(lane.booked, slots, now))


class Links:
    def __init__(self, grid: Grid, suspects: Container[int]) -> None:
        self.suspects = suspects  # Stores that have just missed a ping.
        self.movers = 1
        self.inlets: dict[int, Port] = {}
        self.outlets: dict[int, Port] = {}
        self.recovered: dict[int, float] = {}  # When each store was last reopened.
        self.paces: dict[tuple[int, int], float] = {}  # By link: that of its latest lane, which it outlasts.
        self._grid = grid
        self._lent: Mapping[int, int] = {}  # By source, to the other movers.
        self._portions: dict[int, Portion] = {}
        self._lanes: dict[tuple[int, int, int], Lane] = {}
        self._turns = count()

    def lane(self, source: int, flow: Flow, now: float) -> Lane:
        key = source, flow.key.store, flow.key.urgency
        if key not in self._lanes:
            lately_sick = any(now - self.recovered.get(end, -math.inf) < TRIAL_EVERY for end in key[:2])
            window = Window(now, pacing.GENTLE_LIMIT if lately_sick else pacing.FIRST_LIMIT)
            outlet, inlet = self.ports(source)[1], self.ports(flow.key.store)[0]
            weight = REPAIR_WEIGHT if flow.key.urgency == Urgency.REPAIR else 1
            strain = Strain(ON_A_LINK) if flow.key.urgency == Urgency.BULK else None
            self._lanes[key] = Lane(*key, window, outlet, inlet, now, next(self._turns), weight=weight, strain=strain)
        return self._lanes[key]

    def repairs_beside(self, lane: Lane) -> Lane | None:
        return self._lanes.get((lane.source, lane.store, Urgency.REPAIR))

    def ports(self, store: int) -> tuple[Port, Port]:
        """Its inlet and its outlet."""
        if store not in self.inlets:
            self.inlets[store], self.outlets[store] = Port(), Port()
            self._allow(store)
        return self.inlets[store], self.outlets[store]

    def _allow(self, id_: int) -> None:
        inlet, outlet = self.inlets[id_], self.outlets[id_]
        inlet.allowed = outlet.allowed = 0
        if store := self._grid.stores.get(id_):
            ours = balancing.free_share(store.max_outbound, self.movers, self._lent.get(id_, 0)) + outlet.borrowed
            inlet.allowed = self._portions.get(id_, WHOLE).slots(store.max_inbound)
            outlet.allowed = min(ours, store.max_outbound)
            if self._grid.cells:
                inlet.allowed = min(inlet.shared, store.max_inbound)
                outlet.allowed = min(outlet.shared, store.max_outbound)
            inlet.sick, outlet.sick = bool(store.sick_writing_since), bool(store.sick_reading_since)
        for port in (inlet, outlet):
            port.cap = min(port.allowed, int(port.ramp.limit))

    def follow(self, grid: Grid, reopened: Collection[int], now: float) -> None:
        """Stores that were out start gently."""
        old, self._grid = self._grid, grid
        for lane in self._lanes.values() if old[LINKS] != grid[LINKS] else ():
            lane.window.resumes_at = 0.0  # It may be waiting for a cap that has been raised.
        for store in reopened:
            self.recovered[store] = now
            for port in self.ports(store):
                port.ramp = Ramp()
        for lane in self._lanes.values() if reopened else ():
            if lane.source in reopened or lane.store in reopened:
                lane.window, lane.pace = Window(now, pacing.GENTLE_LIMIT), None
        for store in self.inlets:
            self._allow(store)

    def take_on(self, portions: Mapping[int, Portion]) -> None:
        self._portions |= portions
        for store in portions.keys() & self.inlets.keys():
            self._allow(store)

    def share_among(self, movers: int) -> None:
        if movers != self.movers:
            self.movers = movers
            for store in self.inlets:
                self._allow(store)

    def note_lent(self, lent: Mapping[int, int]) -> list[Port]:
        """Returns the outlets that have gained slots."""
        before, self._lent = self._lent, lent
        had = {id_: port.allowed for id_, port in self.outlets.items() if before.get(id_) != lent.get(id_)}
        for store in had:
            self._allow(store)
        return [self.outlets[store] for store in had if self.outlets[store].allowed > had[store]]

    def pace(self, lane: Lane, now: float) -> float:
        """Zero if it has not been measured. A lane that is failing is as slow as can be."""
        if lane.window.limit == 1 or now < lane.window.resumes_at or lane.source in self.suspects:
            return math.inf
        return lane.pace or 0.0

    def closed_port(self, lane: Lane, now: float) -> Port | None:
        for store, port in ((lane.store, lane.inlet), (lane.source, lane.outlet)):
            held = max(
                lane.booked / lane.weight, port.booked.bulk - port.idle.bulk if lane.urgency == Urgency.BULK else 0
            )
            if port.paused or store in self.suspects or not pacing.fits(held, port.booked.total, port.cap):
                return port
            if port.sick and (port.booked.total or now < port.next_trial):
                return port
        return lane.inlet if lane.strain and _is_strained(lane, lane.strain, now) else None

    def booking(self, lane: Lane, size: float, now: float) -> float:
        """The part of its stay in which a copy will need a slot. It is 1 unless the lane is known to be quick."""
        pace, silent = self.pace(lane, now), lane.running and now - lane.heard_at > LEAD
        if silent or not pace or lane.inlet.sick or lane.outlet.sick:
            return 1
        return math.ceil(PARTS / (1 + LEAD / (pace * cost_of(size)))) / PARTS

    def book(self, copy: Copy, lane: Lane, booking: float, now: float) -> None:
        copy.lane, lane.turn = lane, next(self._turns)
        self._count(copy, booking)
        copy.task.flow.in_hand += 1
        lane.outlet.peak = max(lane.outlet.peak, lane.outlet.booked.total)
        lane.inlet.next_trial = lane.outlet.next_trial = now + TRIAL_EVERY

    def book_whole(self, copy: Copy) -> None:
        self._count(copy, 1 - copy.booking)

    @staticmethod
    def set_idle(copy: Copy, idle: bool) -> None:
        if idle != copy.idle:
            copy.idle = idle
            copy.lane.outlet.idle.add(copy, 1 if idle else -1)

    def unbook(self, copy: Copy) -> None:
        self.set_idle(copy, False)
        self._count(copy, -copy.booking)
        copy.task.flow.in_hand -= 1
        copy.lane.meter.owed -= copy.owed
        copy.owed = 0

    @staticmethod
    def _count(copy: Copy, amount: float) -> None:
        lane = copy.lane
        copy.booking += amount
        lane.booked += amount
        lane.inlet.booked.add(copy, amount)
        lane.outlet.booked.add(copy, amount)

    def credit(self, copy: Copy, done: int, now: float, *, whole: bool) -> None:
        """Measures the lane and its ports by the bytes that the copy has now `done`."""
        lane, gain = copy.lane, min(copy.owed, max(0, done - copy.done))
        lane.window.advanced(now, cost_of(gain, whole), prompt=whole and now - copy.since < pacing.PROMPT)
        lane.meter.carried(gain, now - lane.heard_at)
        lane.meter.owed -= gain
        for port in (lane.inlet, lane.outlet):
            port.reports += 1
            port.throughput.advanced(whole, gain)
        copy.owed, copy.done, copy.heard_at, lane.heard_at = copy.owed - gain, done, now, now
        if whole or now - copy.since > LASTING:
            lane.inlet.got_on(lane.source)
        if whole:
            pace = (now - copy.since) / cost_of(done)
            lane.pace = pace if lane.pace is None else lane.pace + SMOOTHING * (pace - lane.pace)
            if not lane.inlet.quickest or lane.pace < (lane.inlet.quickest.pace or math.inf):
                lane.inlet.quickest = lane
            elif lane.pace > pacing.PATIENCE * (lane.inlet.quickest.pace or math.inf):
                lane.inlet.uneven = True
            self.paces[lane.source, lane.store], lane.last = lane.pace, (copy.since, now - copy.since, done)

    def tick(self, seconds: float) -> None:
        for port in (*self.inlets.values(), *self.outlets.values()):
            if port.booked.total or port.reports or port.ramp.limit > pacing.FIRST_SLOTS:
                port.ramp.adjust(port.booked.total, port.reports)
                port.throughput.sample(seconds, port.booked.total)
                port.cap, port.reports = min(port.allowed, int(port.ramp.limit)), 0

    def end_spell(self) -> tuple[list[int], list[int]]:
        """The stores that have slowed to a crawl since the last call: at reading, and at writing."""
        reading, writing = (
            [store for store, port in ports.items() if port.throughput.end_spell()]
            for ports in (self.outlets, self.inlets)
        )
        return reading, writing

    def forget_throughput(self, store: int) -> None:
        for port in self.ports(store):
            port.throughput = Throughput()

    def take_wishes(self) -> dict[int, Wish]:
        """Slots to borrow at the sources where our standing share has been too small since the last call."""
        wishes, stores = {}, self._grid.stores
        for id_, port in self.outlets.items():
            if id_ in stores and self.movers > 1 and (port.peak or port.waiting or port.borrowed):
                standing, peak = balancing.standing_share(stores[id_].max_outbound, self.movers), math.ceil(port.peak)
                use = 2 * peak + 4 if port.waiting else peak * 5 // 4
                wanted = max(use - standing, int(port.borrowed * LOAN_MEMORY))
                if (wish := Wish(wanted, max(port.borrowed, int(port.running.total) - standing))) != (0, 0):
                    wishes[id_] = wish
            port.peak = port.booked.total
        return wishes

    def lend(self, loans: Mapping[int, int]) -> None:
        for store, slots in loans.items():
            self.ports(store)[1].borrowed = slots
            self._allow(store)

    def share(self, store: int, port: Port, slots: int) -> None:
        port.shared = slots
        self._allow(store)

    def forget_idle(self, now: float) -> None:
        idle = [lane for lane in self._lanes.values() if not lane.booked and not lane.queue]
        idle.sort(key=lambda lane: -lane.heard_at)
        for position, lane in enumerate(idle):
            if position >= MOST_IDLE_LANES or now - lane.heard_at > FORGET_AFTER:
                del self._lanes[lane.source, lane.store, lane.urgency]
