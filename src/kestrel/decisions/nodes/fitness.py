"""When a catalogue node that is alive does more harm than good, and should leave the work to the other two.

Time is counted in beats of the node's watchdog, so that a pause of its own is not taken for a fault.
"""

from collections import Counter, deque
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

BEAT = 0.25
SLOW_SYNC = 0.2  # Seconds. A commit waits for two syncs, and a call for several commits.
# A second. One spinning disk does more, so a disk that does as much is busy, and the next primary's would be too.
BUSY_OPERATIONS, BUSY_BYTES = 100, 8 << 20
WRONG_CLOCK = 10.0  # Seconds.
UNFED_REPORTS = 2
FEEDS_NOBODY = "both standbys answer, but its WAL reaches neither"
OUT_OF_REACH = "it feeds neither standby, and its successor reaches the other but not it"
_RENEWED_WITHIN = int(3 / BEAT)
FAR_BEHIND, _WORTH_RELAYING = 16 << 20, 1 << 20  # Bytes of WAL.


class DiskSample(NamedTuple):
    sync_seconds: float  # Of the latest probe, finished or not.
    operations: int  # Completed by the device since it started, or 0 if that is unknown.
    bytes: int


class DiskTrend:
    """A disk is sick if it syncs slowly although it gets little done."""

    def __init__(self, patience: int) -> None:
        self._patience = patience
        self._slow: deque[bool] = deque(maxlen=patience * 4 // 3)  # A throttled disk lets a few syncs pass.
        self._samples: deque[DiskSample] = deque(maxlen=patience + 1)

    def note(self, sample: DiskSample) -> None:
        self._slow.append(sample.sync_seconds > SLOW_SYNC)
        self._samples.append(sample)

    @property
    def quick(self) -> bool:
        return sum(self._slow) <= self._patience // 3

    @property
    def sick(self) -> bool:
        if sum(self._slow) < self._patience or not self._slow[-1]:
            return False
        first, last, seconds = self._samples[0], self._samples[-1], len(self._samples) * BEAT
        operations, size = (last.operations - first.operations) / seconds, (last.bytes - first.bytes) / seconds
        return operations < BUSY_OPERATIONS and size < BUSY_BYTES


class FreeTrend:
    """How fast a disk fills. What it lost within hours may be one large job, and is not taken to go on."""

    def __init__(self) -> None:
        self._day: deque[tuple[float, int]] = deque()

    def note(self, now: float, free: int) -> int:
        """Returns the bytes that it has lost in the last day. The first hour, in which the WAL grows, shows none."""
        self._day.append((now, free))
        while self._day[0][0] < now - 86400:
            self._day.popleft()
        since, then = self._day[0]
        return max(0, then - free) if now - since > 3600 else 0


class Complaint:
    """A standby's word that the primary is out of reach. It counts only while the standby keeps renewing it."""

    def __init__(self, patience: int) -> None:
        self._patience = patience
        self._revision: int | None = None
        self._quiet, self._lasted = _RENEWED_WITHIN, 0

    def stands(self, revision: int | None) -> bool:
        """Is asked at each beat, with None while no complaint would count."""
        renewed = None not in (revision, self._revision) and revision != self._revision
        self._revision = revision
        self._quiet = 0 if renewed else self._quiet + 1
        self._lasted = self._lasted + 1 if revision and self._quiet <= _RENEWED_WITHIN else 0
        return renewed and self._lasted >= self._patience


class NodeReport(NamedTuple):
    """What a node's PostgreSQL says."""

    quick_disk: bool  # By the word of its watchdog.
    replicating: bool  # It is a primary, or is fed by one.
    clock_ahead: float  # Of the asker's, in seconds.
    callers: Collection[str]  # As "role@machine": the processes that have just reached it.
    has_room: bool = False  # On its disk, by the word of its watchdog.
    vouches: bool = False  # Its watchdog reaches all three nodes, and their disks are quick.
    position: int = 0  # The end of the WAL on its disk.
    unfed: int = 0  # The reports in a row in which that has not moved, although the asker had more.
    reaches_successor: bool = False  # Its watchdog reaches the synchronous standby, so its server could follow that.
    newcomers: Collection[str] = ()  # Callers that have only just connected, and may still be connecting elsewhere.
    shut: bool = False  # A restore keeps all callers out.


class Relay:
    """Whether the third node should take WAL from the synchronous standby, which gets no more itself."""

    def __init__(self) -> None:
        self._position, self._still, self._due = 0, 0, False

    def is_due(self, own: NodeReport | None, standby: NodeReport | None) -> bool:
        """Is asked at each beat."""
        position = standby.position if standby else 0
        self._still, self._position = self._still + 1 if position == self._position else 0, position
        lacking = position - own.position if own and self._still * BEAT >= 1 else 0
        self._due = lacking > (0 if self._due else _WORTH_RELAYING)
        return self._due


def can_carry_on(others: Sequence[NodeReport | None]) -> bool:
    """For one that is out of reach, the other's word will do."""
    vouched = any(other and other.vouches for other in others)
    return all(other.quick_disk if other else vouched for other in others)


def has_cause_to_complain(primary: NodeReport | None, own: NodeReport | None, spare: NodeReport | None) -> bool:
    """For the synchronous standby. If it cannot reach the spare either, or that is fed, the fault may be its own.

    If the spare cannot reach it, the two could commit nothing.
    """
    if primary or not own or not spare or not spare.reaches_successor:
        return False
    return own.has_room and all(each.quick_disk and not each.replicating for each in (own, spare))


def is_far_behind(node: NodeReport, others: Iterable[NodeReport]) -> bool:
    return any(other.position - node.position > FAR_BEHIND for other in others)


def count_unfed(before: NodeReport | None, position: int, own: NodeReport | None) -> int:
    return before.unfed + 1 if before and own and before.position == position < own.position else 0


def flaw_of_primary(own: NodeReport, successor: NodeReport, spare: NodeReport | None) -> str | None:
    """What a failover would mend. Since the successor must be better, the lead cannot pass back and forth."""
    expected = [each for each in successor.callers if each in own.callers or each not in successor.newcomers]
    here, there = (Counter(caller.partition("@")[0] for caller in each) for each in (own.callers, expected))
    if not own.shut and here <= there and (roles := [role for role in sorted(there) if 2 * here[role] <= there[role]]):
        return f"half or more of the machines that run the {roles[0]} reach its standby, but not it"
    if not spare:
        return None
    if successor.has_room and min(successor.unfed, spare.unfed) >= UNFED_REPORTS:
        return FEEDS_NOBODY
    error = own.clock_ahead - successor.clock_ahead
    if abs(error) > WRONG_CLOCK and abs(successor.clock_ahead - spare.clock_ahead) < WRONG_CLOCK / 2:
        return f"its clock differs from both standbys' by {error:+.0f} s"
    return None
