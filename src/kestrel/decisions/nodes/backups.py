"""What a continuous backup can restore, where its WAL must go on, and what may be removed.

Positions are bytes of WAL. Segments are known by number, and by PostgreSQL's name, which adds the timeline.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from itertools import pairwise
from typing import NamedTuple

SEGMENT = 16 * 2**20
SMALLEST_PARENT = 32 * 2**20  # Smaller bases cost too little to be made to depend on each other.
_SEGMENTS_PER_NAME = 2**32 // SEGMENT

History = tuple[tuple[int, int], ...]  # A timeline and its ancestors, the oldest first, each with where it began.


class Base(NamedTuple):
    """A copy of the server's files. It is whole once the WAL from `start` to `end` has been replayed over it."""

    name: str
    timeline: int
    start: int
    end: int
    at: datetime  # No earlier than its end.
    parent: str = ""  # An increment has only the pages that have changed since that base, which is a full one.


class Cut(NamedTuple):
    """A named restore point, which a commit follows. Both lie before `position`."""

    number: int
    at: datetime
    position: int
    history: History
    life: str = ""  # When the server that made it was started. Cuts of version 0.2 do not say.

    @property
    def name(self) -> str:
        return f"cut-{self.at:%Y%m%dT%H%M%S.%f}"

    @property
    def segment(self) -> int:
        return (self.position - 1) // SEGMENT


class Span(NamedTuple):
    """Every moment from the base to the cut can be restored."""

    base: Base
    cut: Cut


def parse_position(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def parse_history(timeline: int, text: str) -> History:
    """Each line of PostgreSQL's history file names an ancestor, and where it ended."""
    lines = [line.split() for line in text.splitlines() if line.strip() and not line.startswith("#")]
    timelines = [*(int(line[0]) for line in lines), timeline]
    return tuple(zip(timelines, [0, *(parse_position(line[1]) for line in lines)], strict=True))


def history_files(history: History) -> dict[str, str]:
    """As PostgreSQL wrote them, by name."""
    lines = [f"{parent}\t{end >> 32:X}/{end % 2**32:X}\t\n" for (parent, _), (_, end) in pairwise(history)]
    return {
        f"{timeline:08X}.history": "".join(lines[:index]) for index, (timeline, _) in enumerate(history) if timeline > 1
    }


def segment_name(history: History, number: int) -> str:
    """The segment in which a timeline began has a copy of what came before, and replaces its parent's."""
    timeline = max(timeline for timeline, began in history if began // SEGMENT <= number)
    return f"{timeline:08X}{number // _SEGMENTS_PER_NAME:08X}{number % _SEGMENTS_PER_NAME:08X}"


def segment_number(name: str) -> int:
    return int(name[8:16], 16) * _SEGMENTS_PER_NAME + int(name[16:24], 16)


def leads_to(base: Base, history: History) -> bool:
    """Not if it was taken from a primary that had been deposed."""
    return any(timeline == base.timeline for timeline, _ in history) and all(
        base.end <= began for timeline, began in history if timeline > base.timeline
    )


def disagree(history: History, held: Iterable[History]) -> bool:
    """Whether a timeline's number that is held has been given again, or is yet to be."""
    own = {timeline: history[: index + 1] for index, (timeline, _) in enumerate(history)}
    return any(
        timeline > history[-1][0] or own.get(timeline, other[: index + 1]) != other[: index + 1]
        for other in held
        for index, (timeline, _) in enumerate(other)
    )


def newest_base(bases: Iterable[Base], history: History) -> Base | None:
    return max((base for base in bases if leads_to(base, history)), key=lambda base: base.start, default=None)


def first_missing(base: Base, history: History, archived: Container[str]) -> int:
    number = base.start // SEGMENT
    while segment_name(history, number) in archived:
        number += 1
    return number


def spans(bases: Iterable[Base], cuts: Sequence[Cut], archived: Container[str]) -> list[Span]:
    """For each base, the last cut that it reaches. A cut's own segment is kept with it, and need not be archived."""
    found = []
    for base in bases:
        gaps = {history: first_missing(base, history, archived) for history in {cut.history for cut in cuts}}
        reached = [
            cut
            for cut in cuts
            if leads_to(base, cut.history) and base.end <= cut.position and cut.segment <= gaps[cut.history]
        ]
        if reached:
            found.append(Span(base, max(reached)))
    return found


def expired(bases: Sequence[Base], usable: Iterable[Span], horizon: datetime) -> list[Base]:
    """Those that no moment since the horizon needs. The newest base that can be restored is never among them."""
    anchors = [span.base.at for span in usable if span.base.at <= horizon]
    old = [base for base in bases if anchors and base.at < max(anchors)]
    needed = {base.parent for base in bases if base not in old}
    return [base for base in old if base.name not in needed]


def next_parent(sizes: Mapping[Base, int], history: History, now: datetime, keep: timedelta) -> Base | None:
    """The full base that the next can be an increment of. `sizes` has the bytes of the sound ones.

    Two full ones are kept at all times, once there have been two, so that the loss of one costs no recent moment.
    """
    full = newest_base((base for base in sizes if not base.parent), history)
    if not full or sizes[full] < SMALLEST_PARENT or now - full.at >= keep / 2:
        return None
    return None if any(base.parent == full.name and size > sizes[full] / 2 for base, size in sizes.items()) else full
