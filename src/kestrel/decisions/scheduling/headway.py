"""Which links have stalled, as one mover sees it. The catalogue tells all who choose or wait for a store."""

import math
from collections.abc import Container, Iterable
from dataclasses import dataclass

from kestrel.decisions.scheduling.lanes import Copy
from kestrel.model.grid import Grid
from kestrel.model.links import Ends, Stall
from kestrel.model.settings import RECALL_AFTER

STALLED_AFTER = 10.0  # Seconds. Stores report a copy's progress every five.
TO_CHECK = 6  # Times as long, for a store that may be reading a file for its checksum.
LEAST_REFUSALS = 3
SHORTEST, LONGEST = 60.0, 3600.0  # Seconds for which a mark outlasts its evidence. Then the link is tried again.


@dataclass(slots=True)
class _Spell:
    """Of a link's standstill. Only progress ends it, so a link that is tried again in vain is left at once."""

    first: float
    last: float
    refusals: int = 0
    refused_since: float = math.inf
    refused_at: float = -math.inf


class Headway:
    def __init__(self) -> None:
        self._spells: dict[Ends, _Spell] = {}
        self._advanced_at: dict[Ends, float] = {}

    def advanced(self, ends: Ends, now: float) -> None:
        self._advanced_at[ends] = now
        self._spells.pop(ends, None)

    def refused(self, ends: Ends, now: float) -> None:
        """Its source has said that it is busy."""
        spell = self._note(ends, now)
        spell.refusals += 1
        spell.refused_since, spell.refused_at = min(now, spell.refused_since), now

    def _note(self, ends: Ends, now: float) -> _Spell:
        spell = self._spells.setdefault(ends, _Spell(now, now))
        spell.last = now
        return spell

    def changes(self, grid: Grid, copies: Iterable[Copy], leased: Container[int], now: float) -> dict[Ends, Stall]:
        """The marks that should differ from the grid's."""
        advanced = set(self._advanced_at)
        self._advanced_at = {ends: at for ends, at in self._advanced_at.items() if now - at < STALLED_AFTER}
        idle = {
            (copy.lane.source, copy.lane.store)
            for copy in copies
            if copy.running
            and now - max(copy.since, copy.heard_at) > STALLED_AFTER * (TO_CHECK if copy.unchecked else 1)
        }.difference(self._advanced_at)
        marked = {ends for ends in grid.network.stalled if ends[1] in leased or ends[1] not in grid.stores}
        for ends in idle | (marked - self._spells.keys() - advanced):  # Or another mover marked it.
            self._note(ends, now)
        found = dict.fromkeys(marked, Stall.NONE)
        for ends, spell in list(self._spells.items()):
            lasts = min(LONGEST, max(SHORTEST, spell.last - spell.first))
            refused_for = spell.refused_at - spell.refused_since
            if now - spell.last > lasts + SHORTEST:
                del self._spells[ends]
            elif spell.refusals >= LEAST_REFUSALS and refused_for >= STALLED_AFTER and now - spell.refused_at <= lasts:
                long = refused_for >= grid[RECALL_AFTER].total_seconds()
                found[ends] = Stall.LONG_REFUSED if long else Stall.REFUSED
            elif now - spell.last <= lasts:
                found[ends] = Stall.IDLE if ends in idle else grid.network.stall(*ends)
        return {ends: stall for ends, stall in found.items() if stall is not grid.network.stall(*ends)}
