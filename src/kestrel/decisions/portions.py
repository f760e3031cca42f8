"""How much of the files in hand one transaction of the evaluator takes on.

A file with a thousand rules is a thousand times the work, which is known only once it has been read.
"""

from kestrel.model.files import File

CROWDED = 50  # Rules on a file. With more, it never goes in the small lane.
MOST_PAIRS = 100_000  # Of a file and a rule, in one transaction: well under a second.


class Portion:
    def __init__(self, *, bulk: bool) -> None:
        self._bulk, self._room = bulk, MOST_PAIRS
        self.left: dict[int, float] = {}  # Files for later, each with the number of plain files that it counts as.

    def admit(self, alike: list[File], rules: int) -> list[File]:
        """Those of the files that fit, if each has so many rules. The first in the bulk lane always does."""
        fitting = self._room // max(1, rules) if self._bulk or rules <= CROWDED else 0
        if self._bulk and self._room == MOST_PAIRS:
            fitting = max(1, fitting)
        admitted = alike[:fitting]
        self._room = max(0, self._room - rules * len(admitted))
        self.left.update((file.id, max(1, rules / CROWDED)) for file in alike[fitting:])
        return admitted
