"""When the failures of copies, or their slowness, amount to a sick store."""

from collections import deque
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.model.links import Break

REMEMBERED = 20
DAMNING = 10  # Different files among the remembered copies.
CONVINCING = 2  # Trial copies in a row that end a sickness.
LONGEST_PROBATION = 12.0
FORGIVEN_AFTER = 120.0
LINK_FAILURES, LINK_FAILS_FOR = 3, 3.0  # Copies in a row, and seconds.
FIRST_LINK_REST, LONGEST_LINK_REST, RECALLS_REST = timedelta(seconds=15), timedelta(minutes=5), timedelta(hours=1)
SLOWDOWN = 10
FADING = 0.99  # Of a store's best spell, for each later one.


class Evidence:
    """The latest copies in one direction at one store, from the first failure on."""

    def __init__(self, now: float) -> None:
        self._outcomes: deque[tuple[int, int | None] | None] = deque(maxlen=REMEMBERED)
        self.streak = 0  # Of successes.
        self.failed_at = now

    def forgive(self) -> None:
        self._outcomes.clear()

    def succeeded(self) -> None:
        self._outcomes.append(None)
        self.streak += 1

    def failed(self, now: float, file: int, peer: int | None) -> None:
        """`peer` is the other end if the fault may as well be there."""
        self._outcomes.append((file, peer))
        self.streak, self.failed_at = 0, now

    @property
    def damning(self) -> bool:
        """One bad file does not condemn a store, and nor does one bad peer."""
        failures = [outcome for outcome in self._outcomes if outcome]
        certain = {file for file, peer in failures if peer is None}
        peers = {peer for _, peer in failures if peer is not None}
        return len(certain) >= DAMNING or (len(peers) > 1 and len({file for file, _ in failures}) >= DAMNING)


class _Spell(NamedTuple):
    files: float  # A second, while any copy was in flight.
    bytes: float
    in_flight: float


class Throughput:
    """What one end of a store carries in a spell, beside the best that it has lately done."""

    def __init__(self) -> None:
        self._best: _Spell | None = None
        self._files = self._bytes = 0
        self._seconds = self._slot_seconds = 0.0

    def advanced(self, files: int, size: int) -> None:
        self._files += files
        self._bytes += size

    def sample(self, seconds: float, in_flight: float) -> None:
        if in_flight:
            self._seconds += seconds
            self._slot_seconds += seconds * in_flight

    def end_spell(self) -> bool:
        """Whether it has slowed to a tenth. Larger files, smaller files, and fewer of them are no slowing."""
        files, size, seconds, slot_seconds = self._files, self._bytes, self._seconds, self._slot_seconds
        self._files, self._bytes, self._seconds, self._slot_seconds = 0, 0, 0.0, 0.0
        if not seconds or not (files or size):  # With no progress at all it is idle or hung.
            return False
        spell = _Spell(files / seconds, size / seconds, slot_seconds / seconds)
        if best := self._best:
            least = min(1, spell.in_flight / best.in_flight) / SLOWDOWN
            if spell.files <= least * best.files and spell.bytes <= least * best.bytes:
                return True
            if spell.bytes < best.bytes:
                spell = _Spell(best.files * FADING, best.bytes * FADING, best.in_flight)
        self._best = spell
        return False


def probation(previous: float, healthy_for: float) -> float:
    """The seconds for which a store that is down must answer again. It grows while the store flaps."""
    return 0.5 if healthy_for > FORGIVEN_AFTER else min(LONGEST_PROBATION, 2 * previous)


class Failures(NamedTuple):
    """On a link, since its last success."""

    first_at: float
    last_at: float
    times: int
    error: str
    decisive: bool = False  # The last was of a task that has long been failing, and no other has shown the link sound.

    @property
    def damning(self) -> bool:
        return self.decisive or (self.times >= LINK_FAILURES and self.last_at - self.first_at >= LINK_FAILS_FOR)


def is_due_for_trial(link: Break, now: datetime) -> bool:
    rest = min(LONGEST_LINK_REST, max(FIRST_LINK_REST, (link.failed_at - link.since) / 4))
    return not (link.on_trial or link.of_recall) and now - link.failed_at > rest


def is_forgotten(link: Break, now: datetime) -> bool:
    """Or a link that nothing needs would stay broken for ever."""
    return now - link.failed_at > (RECALLS_REST if link.of_recall else 2 * LONGEST_LINK_REST)
