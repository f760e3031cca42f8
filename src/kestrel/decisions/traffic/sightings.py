"""Whether a store that does not answer is at fault, or the machine that asks. Processes compare what they see.

One that misses a store says so in its heartbeat. Every mover then pings the store, and says what it found.
"""

from collections.abc import Mapping
from enum import StrEnum
from typing import NamedTuple

HEARING = 6  # Heartbeats in which a mover that reaches a doubted store will have said so.


class Sighting(StrEnum):
    DOUBTED = "doubted"  # A question to the movers.
    MISSED = "missed"  # It has failed two pings in a row, and the latest.
    SLOW = "slow"
    PROMPT = "prompt"
    UNFIT = "unfit"  # Copies to it need a recall at a tape store to which this mover is blind.


ANSWERS = (Sighting.SLOW, Sighting.PROMPT)
QUESTIONS = (Sighting.DOUBTED, Sighting.MISSED)


class Report(NamedTuple):
    is_mover: bool
    sightings: Mapping[int, Sighting]  # By store.


class Sightings:
    """One process's own, beside everybody's as of its last heartbeat."""

    def __init__(self, me: int) -> None:
        self._me = me
        self._reports: dict[int, tuple[Report, int]] = {}  # By worker, with the heartbeat that brought it.
        self.beats = 0
        self.missed: set[int] = set()
        self.doubted: set[int] = set()
        self.questions: set[int] = set()  # The stores that others doubt or miss.
        self.unfit: set[int] = set()
        # By worker: the stores that it misses though a mover reaches them, and those for which it is unfit.
        self.blind: dict[int, set[int]] = {}
        self._answers: dict[int, Sighting] = {}

    def own(self) -> dict[int, Sighting]:
        doubts, unfit = dict.fromkeys(self.doubted, Sighting.DOUBTED), dict.fromkeys(self.unfit, Sighting.UNFIT)
        return unfit | self._answers | doubts | dict.fromkeys(self.missed, Sighting.MISSED)

    def reached(self, store: int, *, promptly: bool) -> None:
        self.missed.discard(store)
        if store in self.questions:
            self._answers[store] = Sighting.PROMPT if promptly else Sighting.SLOW

    def not_reached(self, store: int) -> None:
        self._answers.pop(store, None)

    def note(self, reports: Mapping[int, Report]) -> None:
        """A silent worker's report is kept for a while, since after an outage of the catalogue all seem silent."""
        self.beats += 1
        self._reports = {worker: kept for worker, kept in self._reports.items() if self.beats - kept[1] < HEARING}
        self._reports |= {worker: (report, self.beats) for worker, report in reports.items()}
        self.questions, missed, reached = set(), {}, set[int]()
        for worker, ((is_mover, sightings), _) in self._reports.items():
            if worker != self._me:
                self.questions.update(store for store, seen in sightings.items() if seen in QUESTIONS)
            if is_mover:
                reached.update(store for store, seen in sightings.items() if seen in ANSWERS)
            missed[worker] = {store for store, seen in sightings.items() if seen is Sighting.MISSED}
        self.blind = {worker: stores & reached for worker, stores in missed.items() if stores & reached}
        for worker, (report, _) in self._reports.items():
            if unfit := {store for store, seen in report.sightings.items() if seen is Sighting.UNFIT}:
                self.blind[worker] = self.blind.get(worker, set()) | unfit
        self._answers = {store: seen for store, seen in self._answers.items() if store in self.questions}

    def elsewhere(self, store: int, asked_at: int) -> Sighting | None:
        """The best that another mover sees of a store, or None while one may yet answer what was asked at that beat."""
        seen = {
            report.sightings.get(store)
            for worker, (report, _) in self._reports.items()
            if report.is_mover and worker != self._me
        }
        if Sighting.PROMPT in seen:
            return Sighting.PROMPT
        if Sighting.SLOW in seen:
            return Sighting.SLOW
        return Sighting.MISSED if seen <= {Sighting.MISSED} or self.beats - asked_at >= HEARING else None
