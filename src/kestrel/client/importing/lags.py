"""Tells how far outages have moved the ends that an import gave, so that any other difference is a person's change.

With each end goes the lag of its cell's clock when it was given. It has since moved by as much as that lag has grown.
"""

from collections.abc import Mapping
from email.utils import parsedate_to_datetime

from kestrel.client.batches import batches
from kestrel.client.importing.dates import SAME_TIME, seconds_until, spelt_like
from kestrel.client.importing.job import Job

AT_ONCE = 1000


class Lags:
    def __init__(self, job: Job, dids: Mapping[str, str]) -> None:
        """`dids` has each thing's DID, or empty text for a subscription. Read Kestrel's dates first."""
        self._job, self._moves = job, job.moves()
        lags = (lag for some in batches(dids.values(), AT_ONCE) for lag in job.kestrel.post("/v1/import/lags", some))
        self._now: dict[str, float] = dict(zip(dids, lags, strict=True))

    def spelt_like(self, thing: str, ours: str | None, *others: str) -> str:
        """Any outage may have moved one that has no lag on record, as after an interruption or an import by 0.4."""
        then = self._job.taken.get(f"lag of {thing}")
        return spelt_like(ours, [self._now[thing] - float(then)] if then else self._moves, *others)

    def unknown(self, thing: str) -> dict[str, str]:
        """What to note before an end is changed."""
        return {f"lag of {thing}": ""}

    def note(self, ends: Mapping[str, tuple[str, str]]) -> None:
        """For ends that agree, each as Kestrel and Rucio spell it. Not if an outage has come during this import."""
        lags = {
            f"lag of {thing}": self._now[thing] - _seconds_between(theirs, ours)
            for thing, (ours, theirs) in ends.items()
            if theirs and seconds_until(theirs)
        }
        new = {key: str(lag) for key, lag in lags.items() if not self._on_record(key, lag)}
        if new and self._job.moves() == self._job.first_moves:
            self._job.taken.note(new)

    def _on_record(self, key: str, lag: float) -> bool:
        """One that differs was of an earlier end, which a person has replaced."""
        then = self._job.taken.get(key)
        return abs(float(then) - lag) < SAME_TIME.total_seconds() if then else False


def _seconds_between(first: str, second: str) -> float:
    return (parsedate_to_datetime(second) - parsedate_to_datetime(first)).total_seconds()
