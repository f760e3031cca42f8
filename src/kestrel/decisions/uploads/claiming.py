"""Whose bytes is a claim by Rucio's client about? It names a file and a store, and neither a path nor a checksum.

So it is judged by all the paths of that name that its job may have been given there. See journal/claims-by-name.md.
"""

from collections.abc import Collection, Sequence
from datetime import datetime
from enum import StrEnum
from typing import NamedTuple

from kestrel.decisions.uploads.attempts import Event, Faulty


class Outcome(StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    EDITED = "edited"  # It has the file's size and adler32, and another MD5.


class Signed(NamedTuple):
    file: int
    incarnation: int
    account: int
    datasets: list[int]  # The file's at that moment.
    at: datetime
    outcome: str | None
    answered: bool  # Its writer has had the answer to its claim.
    live: bool  # Its writer's time is not over.
    writer: str | None  # The mark of the job that was given it, if that is known.


def of_claimant(paths: Sequence[Signed], marks: Collection[str]) -> Sequence[Signed]:
    """Those that a job with these marks may have written. One that shows the mark of none may have lost its own."""
    if not any(one.writer in marks for one in paths):
        return paths
    return [one for one in paths if one.writer is None or one.writer in marks]


def outcome_of(event: Event) -> Outcome:
    """Of the event that has ended an open attempt."""
    if not isinstance(event, Faulty):
        return Outcome.PASSED
    return Outcome.EDITED if event.edited else Outcome.FAILED


def _is_other(path: Signed, file: int | None) -> bool:
    return path.file != file or path.outcome == Outcome.EDITED


def _passed(paths: Sequence[Signed], file: int | None) -> list[Signed]:
    return [one for one in paths if one.file == file and one.outcome == Outcome.PASSED]


def may_be_of_other_bytes(paths: Sequence[Signed], file: int) -> bool:
    """`paths` are in the order of their signing, here and below. `file` has the name now."""
    claimants = [*paths[-1:], *(one for one in paths if one.live and not one.answered)]
    return any(_is_other(one, file) for one in claimants)


def is_proven(paths: Sequence[Signed], file: int, marks: Collection[str]) -> bool:
    """Whether the claimant wrote nothing, or wrote this file's bytes. Another upload's success proves neither.

    One that shows no mark may be the writer of any path that has not passed, and that may have been an edit.
    """
    unread = any(one.live and not one.answered and one.outcome != Outcome.PASSED for one in paths)
    if unread and not any(one.writer in marks for one in paths):
        return False
    claimants = [*paths[-1:], *(one for one in paths if not one.answered)]
    return not paths or (bool(_passed(claimants, file)) and not may_be_of_other_bytes(paths, file))


def answered_by(paths: Sequence[Signed], file: int | None, *, success: bool) -> list[Signed]:
    """A refusal that may have gone to the writer of the right bytes leaves the other writer yet to claim."""
    waiting = [one for one in paths if not one.answered]
    if success:
        return _passed(waiting, file)[-1:]
    if any(one.live for one in _passed(waiting, file)):
        return []
    return [one for one in waiting if _is_other(one, file)]
