"""Which tape store a dataset comes from, and how much of its buffer a slow destination may fill."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from kestrel.decisions.traffic.fairness import cost_of
from kestrel.model.files import File
from kestrel.model.links import Ends

MOST_REMEMBERED = 100_000  # Datasets.
FILES_IN_A_FOLDER = 4096  # Of those that are in no dataset.
LINGERING, MARGIN = 2.0, 2  # Seconds in a buffer, and times as long as a recall takes to begin.
KEPT, RATIONED_FOR = 7 / 8, 600.0  # Others need little room, and what is given back is recalled again.


class Libraries:
    """A dataset lies on few cartridges, so it comes from one library: that which has been given the least."""

    def __init__(self) -> None:
        self._chosen: dict[tuple[int, Sequence[int]], int] = {}
        self._given: Counter[int] = Counter()

    def choose(self, file: File, among: tuple[int, ...]) -> int:
        key = min(file.datasets, default=-(file.id // FILES_IN_A_FOLDER)), among
        if key not in self._chosen:
            if len(self._chosen) >= MOST_REMEMBERED:
                self._chosen.clear()
            self._chosen[key] = min(among, key=lambda tape: (self._given[tape], hash((key[0], tape))))
        return self._chosen[key]

    def give(self, tape: int, file: File) -> None:
        self._given[tape] += round(cost_of(file.bytes))

    def rest(self) -> None:
        """All have done what they were given."""
        self._given.clear()


class _Seen(NamedTuple):
    since: float
    at: float
    staged: int
    others: int


class Rations:
    """Asking for more at once gains a destination nothing if its files wait longer in the buffer than for a drive."""

    def __init__(self) -> None:
        self.served_at: dict[int, float] = {}  # By tape store: when it last brought a file.
        self._delays: dict[int, float] = {}  # By tape store: seconds until a request's first file, at most of late.
        self._seen: dict[Ends, _Seen] = {}
        self._files: dict[Ends, tuple[int, float]] = {}  # That a link may have open, and until when.

    def note_delay(self, tape: int, seconds: float) -> None:
        """It grows by steps, since one long wait may have been for room in the buffer, and not for a drive."""
        known = self._delays.get(tape, 0)
        self._delays[tape] = max(min(seconds, max(LINGERING, 4 * known)), 0.8 * known)

    def lingers(self, tape: int, seconds: float) -> bool:
        return seconds > max(LINGERING, MARGIN * self._delays.get(tape, 0))

    def of(self, link: Ends, now: float) -> int | None:
        files, until = self._files.get(link, (0, 0.0))
        return files if now < until else None

    def judge(self, link: Ends, staged: int, others: int, now: float) -> int | None:
        """For a link whose files linger, while so many `others` are awaited. If it is in their way: how many may stay.

        No store tells how full its buffer is. It is taken to be full when the drives bring nobody any more.
        """
        last = self._seen.get(link)
        still = last and others >= last.others > 0 and staged <= last.staged and now - last.at < LINGERING
        seen = _Seen(last.since, now, last.staged, others) if last and still else _Seen(now, now, staged, others)
        self._seen[link] = seen
        if not self.lingers(link[0], now - seen.since):
            return None
        del self._seen[link]
        self._files[link] = max(1, int(staged * KEPT)), now + RATIONED_FOR
        return self._files[link][0]
