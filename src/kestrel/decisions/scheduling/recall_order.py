"""Which datasets may be recalled to a store that is short of room. See journal/whole-recalls.md."""

from collections.abc import Iterable, Sequence
from enum import Enum, auto
from typing import NamedTuple


class Verdict(Enum):
    GO = auto()  # Its room is reserved, unless it has stalled.
    WAIT = auto()
    FULL = auto()  # Nothing suggests that it will fit, so it holds up no other.


class Place(NamedTuple):
    """A dataset in a store's line."""

    dataset: int
    needs: int  # Its bytes that are yet to arrive.
    granted: float | None  # When its room was reserved.
    patient: bool = True  # It has not waited too long while the line stood still.
    stalled: bool = False  # It was granted, and has gained no file for too long. It holds up nothing until it does.


class Space(NamedTuple):
    limit: int
    free: int
    arriving: int = 0  # These are not free, and may also be among what the datasets need.
    passing: int = 0  # What is being deleted, or was lately recalled and so may be given up.


def unreserved(line: Iterable[Place], space: Space) -> int:
    return space.free - sum(one.needs for one in line if one.granted is not None)


def decide(line: Sequence[Place], space: Space) -> dict[int, Verdict]:
    """The line is oldest first. Invariant: all that go with room reserved fit together, or only one goes.

    Uploads and repairs may take reserved room. Then the datasets that began last wait again.
    One that has stalled tries on in the room that the others leave.
    """
    stalled, line = [one for one in line if one.stalled], [one for one in line if not one.stalled]
    verdicts: dict[int, Verdict] = {}
    begun = sorted((one for one in line if one.granted is not None), key=lambda one: one.granted or 0)
    left = space.free + space.arriving
    for one in begun:
        verdicts[one.dataset] = Verdict.GO if one.needs <= left or one is begun[0] else Verdict.WAIT
        left -= one.needs
    left, blocked, follows = unreserved(line, space), False, False
    reach = min(space.limit, space.free + space.passing)
    for one in line:
        if one.granted is not None:
            follows = True
        elif one.needs <= left and not blocked:
            verdicts[one.dataset], left, follows = Verdict.GO, left - one.needs, True
        elif one.needs <= left or (one.needs <= reach and (one.patient or follows)):
            verdicts[one.dataset], blocked = Verdict.WAIT, True
        else:
            verdicts[one.dataset] = Verdict.FULL
    for one in stalled:
        hope = Verdict.WAIT if one.needs <= space.free else Verdict.FULL
        verdicts[one.dataset] = Verdict.GO if one.needs <= left else hope
    return verdicts


def seconds_until(short: int, pace: float | None, ends: Iterable[tuple[float, int]]) -> float | None:
    """Until so many more bytes are free: at the `pace` of late, or as rules end, whichever is sooner.

    Each of the `ends` is the seconds until a rule's, and the bytes that were recalled for it.
    """
    if short <= 0:
        return 0.0
    estimates, freed = [short / pace] if pace else [], 0
    for seconds, size in sorted(ends):
        if (freed := freed + size) >= short:
            return min([seconds, *estimates])
    return min(estimates, default=None)
