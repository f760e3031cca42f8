"""How much of the files in hand one transaction of the evaluator takes on.

A file with a thousand rules is a thousand times the work, which is known only once it has been read. A transaction
keeps its files and their rules' rows until it ends, so each must be short.
"""

from kestrel.model.files import File

CROWDED = 50  # Rules on a file. With more, it never goes in the small lane.
MOST_PAIRS = 100_000  # Of a file and a rule, in one transaction: well under a second.
# Likewise. A rule takes one for all files that are alike, or one for each if it places each file alone.
MOST_DECISIONS = 10_000
PLAIN_DECISIONS = 5  # Of a file that counts as one.
IN_A_CROWD = 4  # What each of more than that many counts as. They are made without a pause, which others must wait for.


class Portion:
    """Offer the files with the fewest rules first, so that a crowd is what has to wait."""

    def __init__(self, *, bulk: bool) -> None:
        self._bulk, self._pairs, self._decisions = bulk, MOST_PAIRS, MOST_DECISIONS
        self.left: dict[int, float] = {}  # Files for later, each with the number of plain files that it counts as.

    def admit(self, alike: list[File], rules: int, by_file: int = 0) -> list[File]:
        """Those of the files that fit, if each has so many rules, of which `by_file` place each file alone.

        The first in the bulk lane always does.
        """
        shared, by_file = rules - by_file, by_file * (IN_A_CROWD if by_file > PLAIN_DECISIONS else 1)
        fitting = self._pairs // max(1, rules) if self._bulk or rules <= CROWDED else 0
        if by_file or shared > self._decisions:
            fitting = min(fitting, max(0, self._decisions - shared) // max(1, by_file))
        if self._bulk and self._pairs == MOST_PAIRS:
            fitting = max(1, fitting)
        if admitted := alike[:fitting]:
            self._pairs = max(0, self._pairs - rules * len(admitted))
            self._decisions = max(0, self._decisions - shared - by_file * len(admitted))
        weight = max(1, rules / CROWDED, (shared / len(alike) + by_file) / PLAIN_DECISIONS)
        self.left.update((file.id, weight) for file in alike[fitting:])
        return admitted
