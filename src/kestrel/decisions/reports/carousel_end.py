"""When a carousel will end."""

from typing import NamedTuple


class Course(NamedTuple):
    """In bytes, without the datasets that were skipped, and in seconds."""

    total: int
    recalled: int
    freed: int
    since_start: float | None
    since_first_ready: float | None
    mean_use: float | None  # From a dataset's being ready until it is freed.


def seconds_left(course: Course) -> float | None:
    """The slower of the tape and the jobs sets the pace. Until a dataset is freed, only the tape's is known."""
    if course.freed >= course.total:
        return 0.0
    if not (course.recalled and course.since_start):
        return None
    by_tape = (course.total - course.recalled) * course.since_start / course.recalled + (course.mean_use or 0)
    if not (course.freed and course.since_first_ready):
        return by_tape or None
    return max(by_tape, (course.total - course.freed) * course.since_first_ready / course.freed)
