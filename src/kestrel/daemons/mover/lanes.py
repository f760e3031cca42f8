"""What the scheduler counts: the slots at stores, the lanes between them, and the copies in flight."""

import asyncio
import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import islice

from kestrel.daemons.mover.flows import Flow, Opened
from kestrel.decisions.breakers import Gait
from kestrel.decisions.fairness import FairQueue
from kestrel.decisions.pacing import Meter, Ramp, Window

Share = tuple[int, int]  # An urgency and an account.


@dataclass(eq=False, slots=True)
class Barrier:
    """It admits only so many copies."""

    active: int = 0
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
class Desk(Barrier):
    """Copies that await the catalogue. Bounding them leaves the mover and the catalogue time for other work."""

    full_at: float = -math.inf


@dataclass(eq=False, slots=True)
class Gate(Barrier):
    """The slots at one end of a store."""

    cap: int = 1  # As last worked out.
    bulk: int = 0
    peak: int = 0  # The most that were active since the last loan.
    borrowed: int = 0
    next_trial: float = 0.0
    paused: bool = False
    shares: Counter[Share] = field(default_factory=Counter)
    ramp: Ramp = field(default_factory=Ramp)
    gait: Gait = field(default_factory=Gait)
    reports: int = 0  # Since the last tick.


@dataclass(eq=False, slots=True)
class Lane:
    source: int
    store: int
    urgency: int
    window: Window
    outlet: Gate
    inlet: Gate
    heard_at: float
    queue: FairQueue[Flow] = field(default_factory=FairQueue)
    meter: Meter = field(default_factory=Meter)
    active: int = 0
    turn: int = 0  # When it last started a copy.
    pace: float | None = None  # Seconds that a copy takes, for each unit of cost.


@dataclass(eq=False, slots=True)
class Copy:
    opened: Opened
    file: int
    share: Share
    desk: Desk
    heavy: bool  # It is bulk work, or part of an account's flood.
    lane: Lane | None = None  # None once its slot is free.
    task: asyncio.Task[None] | None = None
    deadline: asyncio.Timeout | None = None  # Set while it talks to the stores.
    heard_at: float = -math.inf  # Its last progress.
    done: int = 0  # Bytes.
    owed: int = 0  # Bytes that count in its lane's meter.
    unchecked: bool = False  # The destination says that it has the file, and has yet to answer our check.
    at_desk: bool = False
    other_sources: Sequence[int] = ()  # That it may yet change to.
    judged_at_age: float = 0.0
    outpaced: bool = False  # Another source would be much quicker, even from the start.
    followers: list[Opened] = field(default_factory=list)  # Other tasks that want the same file at the same store.
