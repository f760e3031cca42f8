"""Divides something among the processes of all cells, by what each needs."""

from collections.abc import Mapping
from typing import NamedTuple

TURN = 2.0  # Seconds for which a holder keeps a unit that another is waiting for.


class Need(NamedTuple):
    whole: int  # What there is for all.
    wanted: int
    held: int  # What it may be using.
    waited: float = 0  # Seconds for which it has wanted some and had none. Or minus those for which it has had some.


def divide(needs: Mapping[int, Need]) -> dict[int, int]:
    """Each holder's grant. Invariant: nothing is granted that another may still be using."""
    whole = min(need.whole for need in needs.values())
    line = sorted(needs, key=lambda holder: (not -TURN < needs[holder].waited < 0, -needs[holder].waited, holder))
    targets = _fair({holder: needs[holder].wanted for holder in line}, whole)
    spare = (whole - sum(targets.values())) // (2 * len(line))  # The other half is there for a newcomer at once.
    kept = {holder: min(targets[holder] + spare, needs[holder].held) for holder in line}
    free = max(0, whole - sum(need.held for need in needs.values()))
    for extra in 0, spare:
        for holder in sorted(line, key=kept.__getitem__):
            more = max(0, min(free, targets[holder] + extra - kept[holder]))
            kept[holder], free = kept[holder] + more, free - more
    return kept


def _fair(wanted: Mapping[int, int], whole: int) -> dict[int, int]:
    """Small wishes are met, and the others get the same. What cannot be divided goes to the first."""
    given, greedy = {}, len(wanted)
    for holder in sorted(wanted, key=wanted.__getitem__):
        if wanted[holder] * greedy <= whole:
            given[holder], whole, greedy = wanted[holder], whole - wanted[holder], greedy - 1
    rest = (holder for holder in wanted if holder not in given)
    return given | {holder: whole // greedy + (place < whole % greedy) for place, holder in enumerate(rest)}
