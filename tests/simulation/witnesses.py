"""What docs/promises.md says of a deletion's witness, judged from the stores' own record of readings."""

from tests.simulation.terms import BUFFER, TAPES, TOKEN_LIFE

WITNESS_AGE = TOKEN_LIFE + 5  # Seconds before a deletion lands, in which its witness is assumed to survive.
READING_AGE = 180  # Seconds more, in which a large one or one on tape is assumed not to rot.


class Witnesses:
    """Among the copies of one file. `on_recall` is false once a carousel's copy of it has had to bear witness."""

    def __init__(self, copies, large, on_recall=True):
        self._copies, self._large, self._on_recall = list(copies), large, on_recall

    def of(self, gone):
        """The copies on which its deletion may have rested."""
        return [one for one in self._copies if one is not gone and self._shows(one, gone) and self._was_read(one, gone)]

    def excuse(self, gone):
        """Whether one of them broke an assumption, or has just been deleted on the strength of one that did."""
        return any(
            one.struck or (not one.damaged and one.until < gone.until and self.excuse(one)) for one in self.of(gone)
        )

    def _shows(self, witness, gone):
        """Each try asks for the witness. Only rot can escape that, and only where it does not read."""
        hidden = witness.rotten and (self._large or witness.store in TAPES)
        return hidden or witness.until > gone.until - WITNESS_AGE

    def _was_read(self, witness, gone):
        on_tape = witness.store in TAPES
        if not gone.listed and not on_tape:  # It may never have passed its check. Then the witness's writing can do.
            return True
        decided_after = gone.until - WITNESS_AGE
        oldest = max((at for at in witness.reports if at < decided_after), default=0)
        if not (gone.store == BUFFER and on_tape and self._on_recall):
            spare_after = max(gone.since, gone.locked_at) if gone.listed else 0
            oldest = max(oldest, spare_after, decided_after - READING_AGE)
        return any(oldest <= at <= gone.until for at in witness.readings)
