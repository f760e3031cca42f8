"""Puts one cell's moments into another's clock.

Each cell notes by its own clock when it took the revision that began a drain or named heirs. What came before that in
one cell comes before it in the other, whatever their clocks have done.
"""

from datetime import datetime, timedelta

from kestrel.model.grid import Grid

TICK = timedelta.resolution


class Passage:
    def __init__(self, home: Grid, home_now: datetime, part: Grid, part_now: datetime) -> None:
        """The grids are of one revision."""
        self._home, self._home_now, self._part, self._part_now = home.timeline, home_now, part.timeline, part_now
        marks = [(home.heirs[id_].heirs_at, part.heirs[id_].heirs_at) for id_ in home.heirs.keys() & part.heirs]
        marks += [(since, part.drained_since.get(id_)) for id_, since in home.drained_since.items()]
        self._marks = [(ours, theirs) for ours, theirs in marks if ours and theirs]

    def from_now(self, moment: datetime) -> datetime:
        """For what a wait is counted by."""
        return self._part_now + (moment - self._home_now)

    def past(self, moment: datetime) -> datetime:
        """Between two such revisions it keeps its age, outages included, to compare with the part's copies."""
        age = max(self._home_now - moment, self._home.to_wall(self._home_now) - self._home.to_wall(moment))
        alike = self._part.before(self._part_now, age)
        latest = min([alike, self._part_now, *(theirs - TICK for ours, theirs in self._marks if moment <= ours)])
        return max([latest, *(theirs + TICK for ours, theirs in self._marks if ours < moment)])
