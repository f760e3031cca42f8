"""What one account's reports of suspect replicas may cost the others."""

from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.model.tasks import Job, Urgency

URGENT_AT_ONCE = 20
URGENT_EVERY = timedelta(seconds=3)
DAY = timedelta(days=1)


class Look(NamedTuple):
    job: Job
    urgency: Urgency


@dataclass
class Allowance:
    """An account's two allowances, each as the time at which it will be whole again."""

    urgent_at: datetime
    reading_at: datetime

    def spend(self, now: datetime, size: int, bytes_a_day: int) -> Look:
        """The look that one more report gets. `size` is what a reading would copy within the store, if anything."""
        burst = URGENT_AT_ONCE * URGENT_EVERY
        # The upper limit matters only once the clock has been set back.
        self.urgent_at = min(max(self.urgent_at, now), now + burst)
        self.reading_at = max(self.reading_at, now)
        if urgent := self.urgent_at + URGENT_EVERY <= now + burst:
            self.urgent_at += URGENT_EVERY
        # The last reading may overdraw the allowance, so that no file is too large ever to be read.
        read = not size or (bytes_a_day > 0 and self.reading_at < now + DAY)
        if read and size:
            self.reading_at += DAY * min(size / bytes_a_day, 2)
        return Look(Job.PROBE if read else Job.CHECK, Urgency.REPAIR if urgent else Urgency.BULK)
