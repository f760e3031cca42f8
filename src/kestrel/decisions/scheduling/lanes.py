"""What the scheduler counts: the copies in hand, the lanes that carry them, and the ports of stores at their ends."""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice

from kestrel.decisions.scheduling.flows import Flow, OpenTask, Share
from kestrel.decisions.traffic.breakers import Throughput
from kestrel.decisions.traffic.fairness import FairQueue
from kestrel.decisions.traffic.pacing import Meter, Ramp, Window
from kestrel.decisions.traffic.strain import Strain


@dataclass(slots=True)
class Usage:
    """Slots at a port. Amounts are binary fractions, so that sums are exact."""

    total: float = 0
    bulk: float = 0
    shares: dict[Share, float] = field(default_factory=dict)

    def add(self, copy: "Copy", amount: float) -> None:
        self.total += amount
        if copy.bulk:
            self.bulk += amount
        if held := self.shares.get(copy.share, 0) + amount:
            self.shares[copy.share] = held
        else:
            del self.shares[copy.share]


@dataclass(eq=False, slots=True)
class Barrier:
    """It admits only so many copies, and remembers the lanes that it has turned away."""

    waiting: dict[Share, dict["Lane", None]] = field(default_factory=dict)  # Each share's lanes, in order.

    def hold_up(self, lane: "Lane", share: Share) -> None:
        self.waiting.setdefault(share, {})[lane] = None

    def release(self, most: int | None) -> list["Lane"]:
        """The first few lanes of each share. Looking at all for each free slot would cost the square of a flood."""
        released = []
        for share, lanes in list(self.waiting.items()):
            for lane in list(islice(lanes, most)):
                del lanes[lane]
                released.append(lane)
            if not lanes:
                del self.waiting[share]
        return released


@dataclass(eq=False, slots=True)
class CommitSlots(Barrier):
    """Copies that wait for their paths. Bounding them leaves the mover and the catalogue time for other work."""

    taken: int = 0
    full_at: float = -math.inf
    slow_at: float = -math.inf  # When one of them had last waited long.


@dataclass(eq=False, slots=True)
class Port(Barrier):
    """The slots at one end of a store."""

    cap: int = 0  # The lesser of what is allowed and what the ramp has reached.
    allowed: int = 0
    sick: bool = False
    paused: bool = False
    next_trial: float = 0.0
    booked: Usage = field(default_factory=Usage)
    running: Usage = field(default_factory=Usage)
    idle: Usage = field(default_factory=Usage)  # At a source. These fill their slots, but use up no share's part.
    parked: dict[Share, deque["Copy"]] = field(default_factory=dict)  # They have their paths, and wait for a slot.
    peak: float = 0  # The most that was booked since the last loan.
    borrowed: int = 0
    shared: int = 0  # With several cells, this is all that is allowed.
    quickest: "Lane | None" = None  # At a destination.
    heaviest: tuple[Share, float, "Lane", float] | None = None  # That it has turned away: its weight, where and when.
    uneven: bool = False  # Some link to it has been much slower than that.
    ramp: Ramp = field(default_factory=Ramp)
    strain: Strain = field(default_factory=Strain)  # At a destination.
    throughput: Throughput = field(default_factory=Throughput)
    reports: int = 0  # Since the last tick.
    fruitless_since: float | None = None  # At a destination: the first try since any copy got on there.
    fruitless_from: dict[int, float] = field(default_factory=dict)  # Likewise for the copies from each source.

    def tried(self, source: int, now: float) -> None:
        self.fruitless_from.setdefault(source, now)
        if self.fruitless_since is None:
            self.fruitless_since = now

    def got_on(self, source: int) -> None:
        self.fruitless_from.pop(source, None)
        self.fruitless_since = None


@dataclass(eq=False, slots=True)
class Lane:
    """A link's copies of one urgency."""

    source: int
    store: int
    urgency: int
    window: Window
    outlet: Port
    inlet: Port
    heard_at: float
    turn: int  # When it was made or last admitted a copy. No two lanes have the same.
    queue: FairQueue[Flow] = field(default_factory=FairQueue)
    meter: Meter = field(default_factory=Meter)
    booked: float = 0
    running: int = 0
    parked: dict[Share, deque["Copy"]] = field(default_factory=dict)
    pace: float | None = None  # Seconds that a copy takes, for each unit of cost.
    weight: int = 1  # Of its class.
    last: tuple[float, float, int] = (-math.inf, 0.0, 0)  # Its latest whole copy: when it began, seconds and bytes.
    strain: Strain | None = None  # Only of bulk work.
    scouted_at: float = -math.inf  # When a copy last went ahead to measure it.


@dataclass(eq=False, slots=True)
class Copy:
    task: OpenTask
    file: int
    share: Share
    weight: float  # Of its account.
    bulk: bool
    heavy: bool  # It is bulk work, or part of an account's flood.
    lane: Lane
    commit_slots: CommitSlots | None  # None once the catalogue has answered.
    booking: float = 0  # The part of a slot that it counts as, until it leaves its lane.
    since: float = 0.0  # When it began to wait for its path or a slot, or to run.
    not_after: float = math.inf  # By the calendar. If it is not sent by then, its path may be off the record too soon.
    running: bool = False
    idle: bool = False  # It runs and has moved no byte for long, as in its destination's queue.
    overtaken_at: float = math.inf  # When one that began well after it had come through on its lane.
    withdrawn: bool = False  # It got no slot, and nothing was sent to its path.
    comes_back: bool = False  # It was turned away for a moment, and its file stays in its tape store's buffer.
    heard_at: float = -math.inf  # Its last progress.
    done: int = 0  # Bytes.
    owed: int = 0  # Bytes that count in its lane's meter.
    unchecked: bool = False  # The destination says that it has the file, and has yet to answer our check.
    other_sources: Sequence[int] = ()  # That it may yet change to.
    judged_at_age: float = 0.0
    called_off: bool = False  # Its rule has left the store, or its file is to leave a tape store's buffer.
    outpaced: bool = False  # Another source would be much quicker, even from the start.
    in_the_way: bool = False  # It stands still for its file's sake, and others wait for its slot.
    followers: list[OpenTask] = field(default_factory=list)  # Other tasks that want the same file at the same store.
