"""How long a store will take over a rule's copies, by those that it has lately finished.

Copies that share a slow link all end together, with long silences between. So a silence lowers no rate until it has
outlasted what came before it, and one early copy says nothing of the others.
"""

from collections.abc import Sequence
from typing import NamedTuple

BUCKET = 10.0  # Seconds.
LATELY, LONGEST = 60.0, 900.0
STEADY = 5  # Of the buckets of the last minute.
TELLING_FILES, TELLING_SHARE = 20, 0.1  # Either is enough to go by.


class Ended(NamedTuple):
    """The copies of one bucket."""

    age: float  # Seconds since it began.
    files: int
    work: float


def seconds_left(work: float, waited: float, ended: Sequence[Ended]) -> float | None:
    """`waited` is the age of the oldest copy that is left. None if there is too little to go by."""
    lately = [one for one in ended if one.age <= LATELY]
    span = LATELY if len(lately) >= STEADY else min(max(waited, LATELY), LONGEST)
    if not (counted := [one for one in ended if one.age <= span]):
        return None
    done = sum(one.work for one in counted)
    if sum(one.files for one in counted) < TELLING_FILES and done < TELLING_SHARE * work:
        return None
    silence = max(0.0, min(one.age for one in counted) - BUCKET)
    busy = max(1.0, max(min(waited, span), *(one.age for one in counted)) - silence)
    left = work * busy / done - silence
    return left if silence <= busy and left > 0 else None
