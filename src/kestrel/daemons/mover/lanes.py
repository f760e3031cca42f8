"""What the scheduler counts: the slots at stores, the lanes between them, and the copies in flight."""

import asyncio
import math
from collections import Counter
from dataclasses import dataclass, field

from kestrel.daemons.mover.flows import Flow, Opened
from kestrel.decisions.fairness import FairQueue
from kestrel.decisions.pacing import Meter, Window


@dataclass(eq=False, slots=True)
class Gate:
    """The slots at one end of a store."""

    active: int = 0
    bulk: int = 0
    peak: int = 0  # The most that were active since the last loan.
    borrowed: int = 0
    next_trial: float = 0.0
    paused: bool = False
    waiting: set["Lane"] = field(default_factory=set)
    shares: Counter[tuple[int, int]] = field(default_factory=Counter)  # Copies by urgency and account.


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
    share: tuple[int, int]
    lane: Lane | None = None  # None once its slot is free.
    task: asyncio.Task[None] | None = None
    deadline: asyncio.Timeout | None = None  # Set while it talks to the stores.
    heard_at: float = -math.inf  # Its last progress.
    done: int = 0  # Bytes.
    owed: int = 0  # Bytes that count in its lane's meter.
    at_desk: bool = False
    has_choice: bool = False  # Of sources.
    followers: list[Opened] = field(default_factory=list)  # Other tasks that want the same file at the same store.
