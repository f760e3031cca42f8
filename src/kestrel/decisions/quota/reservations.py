"""Which files a rule's reservation is for: those that were beneath the rule when it was planned.

A file or dataset that joins later pays from what the account has left, so it cannot take an earlier file's place.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple


class Counted(NamedTuple):
    """The transactions whose attachments a rule's plan saw: a snapshot, and the one that made the plan."""

    upto: int
    running: frozenset[int]
    own: int

    def saw(self, writer: int) -> bool:
        return writer == self.own or (writer < self.upto and writer not in self.running)


class Piece(NamedTuple):
    """What one cell has of a spread rule's files, in bytes by store."""

    counted: str | None  # That cell's snapshot.
    unpaid: Counter[int]
    placed: Counter[int]


def apportion(
    cost: Mapping[int, int], pieces: Mapping[int, Piece], carried: Mapping[int, Piece], home: int
) -> dict[int, Counter[int]]:
    """Each cell's part of the cost, by store. They add up to it exactly.

    Invariant: what is `carried` over from an earlier plan stays in its cell, with the files that it was promised to.
    """
    shares: dict[int, Counter[int]] = defaultdict(Counter)
    for store, size in cost.items():
        for cell, old in carried.items():
            shares[cell][store] = kept = min(size, old.unpaid[store])
            size -= kept
        weights = +Counter({cell: piece.unpaid[store] for cell, piece in pieces.items()})
        weights = weights or +Counter({cell: piece.placed[store] for cell, piece in pieces.items()}) or Counter([home])
        left, total = size, weights.total()
        for cell, weight in weights.items():
            shares[cell][store] += (share := left * weight // total)
            left, total = left - share, total - weight
    return shares


class Joinings:
    """Who wrote each recent membership, and each link above. A writer is a transaction, or 0 if it is long past."""

    def __init__(
        self,
        counted: dict[int, Counted],
        members: Iterable[tuple[int, int, int]] = (),
        links: Iterable[tuple[int, int, int]] = (),
    ) -> None:
        self._counted = counted  # By rule. One that is missing spends its reservation on any file.
        self._members: dict[int, dict[int, int]] = defaultdict(dict)
        self._parents: dict[int, dict[int, int]] = defaultdict(dict)
        for joined, rows in ((self._members, members), (self._parents, links)):
            for child, parent, writer in rows:
                joined[child][parent] = writer

    def likeness(self, file: int) -> frozenset[tuple[int, int]] | None:
        """Files in the same datasets that agree in this were counted by the same rules."""
        return frozenset(self._members[file].items()) if file in self._members else None

    def was_counted(self, rule: int, top: int, file: int, through: int) -> bool:
        """Whether the plan of the rule on `top` saw the file in the dataset `through`, which may be the file itself."""
        if not (counted := self._counted.get(rule)):
            return True
        if not counted.saw(self._members.get(file, {}).get(through, 0)):
            return False
        reached, newest = {through}, {through}
        while newest and top not in reached:
            links = (link for child in newest for link in self._parents.get(child, {}).items())
            newest = {parent for parent, writer in links if counted.saw(writer)} - reached
            reached |= newest
        return top in reached
