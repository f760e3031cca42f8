"""Gives slots to the copies that have their paths. Bookings are estimates; here the stores' limits are exact."""

import heapq
from collections import deque
from collections.abc import Callable

from kestrel.decisions.scheduling.lanes import Copy, Lane, Port
from kestrel.decisions.traffic import pacing


class Slots:
    def __init__(self) -> None:
        self.busy: dict[Lane, None] = {}
        self._parkings: dict[Lane | Port, None] = {}  # Copies may be parked there.
        self._changed: dict[Lane | Port, None] = {}  # One of those may be able to start.

    def request(self, copy: Copy, now: float) -> bool:
        """Whether it has a slot at once. If not, `hand_out` or `withdraw` returns it later."""
        lane, copy.since = copy.lane, now
        for place in (lane, lane.inlet, lane.outlet):
            if place.parked:  # It must not pass them unless it is its turn.
                self._park(copy, place)
                self._changed[place] = None
                return False
        if obstacle := _obstacle(copy):
            self._park(copy, obstacle)
            return False
        self._start(copy, now)
        return True

    def _park(self, copy: Copy, place: Lane | Port) -> None:
        place.parked.setdefault(copy.share, deque()).append(copy)
        self._parkings[place] = None

    def _start(self, copy: Copy, now: float) -> None:
        lane = copy.lane
        if not lane.running:
            if now - lane.heard_at > pacing.EPOCH:
                lane.window.restart_epoch(now)
            lane.heard_at, self.busy[lane] = now, None
        copy.running, copy.since = True, now
        lane.inlet.tried(lane.source, now)
        _count(copy, 1)

    def free(self, copy: Copy) -> None:
        lane, copy.running = copy.lane, False
        _count(copy, -1)
        if not lane.running:
            del self.busy[lane]
        for place in (lane, lane.inlet, lane.outlet):
            if place.parked:
                self._changed[place] = None

    def hand_out(self, now: float) -> list[Copy]:
        """The copies that start. At each place, the share with the fewest running for its weight goes first."""
        places, self._changed, started = self._changed, {}, []
        for place in places:
            turns = [(_rank(copies[0], place), share) for share, copies in place.parked.items()]
            heapq.heapify(turns)
            while turns:
                copies = place.parked[share := heapq.heappop(turns)[1]]
                if (obstacle := _obstacle(copies[0])) is place:
                    continue
                if obstacle:
                    self._park(copies.popleft(), obstacle)
                else:
                    started.append(copies.popleft())
                    self._start(started[-1], now)
                if copies:
                    heapq.heappush(turns, (_rank(copies[0], place), share))
                else:
                    del place.parked[share]
        return started

    def withdraw(self, hopeless: Callable[[Copy], bool]) -> list[Copy]:
        """Call it every tick. It also has the next `hand_out` look at all who stay, since limits change."""
        withdrawn = []
        for place in self._parkings:
            parked, place.parked = place.parked, {}
            for copy in (copy for copies in parked.values() for copy in copies):
                if hopeless(copy):
                    withdrawn.append(copy)
                else:
                    self._park(copy, place)
        self._parkings = {place: None for place in self._parkings if place.parked}
        self._changed = dict(self._parkings)
        return withdrawn


def _obstacle(copy: Copy) -> Lane | Port | None:
    lane = copy.lane
    if lane.running >= lane.window.limit:
        lane.window.pressed = True
        return lane
    for port in (lane.inlet, lane.outlet):
        running, idle = port.running, port.idle
        own = running.shares.get(copy.share, 0) - idle.shares.get(copy.share, 0)
        held = running.bulk - idle.bulk if copy.bulk else own / max(1, copy.weight)
        if not pacing.fits(held, running.total, port.cap):
            return port
        if not pacing.fits(lane.running / max(lane.weight, copy.weight), running.total, port.cap):
            return lane
    return None


def _rank(copy: Copy, place: Lane | Port) -> tuple[float, float]:
    port = place.inlet if isinstance(place, Lane) else place
    return port.running.shares.get(copy.share, 0) / copy.weight, copy.since


def _count(copy: Copy, change: int) -> None:
    lane = copy.lane
    lane.running += change
    lane.inlet.running.add(copy, change)
    lane.outlet.running.add(copy, change)
