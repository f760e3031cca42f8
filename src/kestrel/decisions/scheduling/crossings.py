"""Holds a copy back while the file is on its way to a store from which it would come cheaper, or much quicker."""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from itertools import islice

from kestrel.decisions.scheduling.lanes import Copy, Lane
from kestrel.decisions.scheduling.links import Links
from kestrel.decisions.traffic import spreading
from kestrel.decisions.traffic.fairness import cost_of
from kestrel.model.files import File, Lock
from kestrel.model.grid import Grid
from kestrel.model.links import NEAR
from kestrel.model.tasks import Later

THINNER = 2  # Times as slow.
QUICK = 0.1  # Seconds. No wait is as short as such a copy.
SCOUT_AFTER, MARGIN = 2.0, 3  # Seconds, and times as long as the copy itself would take.
LONGEST = 4  # Times the usual patience, since many copies share a thin link.
MOST_WAITING = 200_000  # Files. Forgetting one only has it wait anew.


def _patience(file: File) -> float:
    return LONGEST * (spreading.PATIENCE + file.bytes / spreading.LEAST_RATE)


@dataclass(slots=True)
class _Wait:
    since: float
    until: float = math.inf  # Once a copy on our own link has begun later and ended sooner.


class Crossings:
    def __init__(self, links: Links) -> None:
        self._links = links
        self._waits: dict[tuple[int, int], _Wait] = {}  # By store and file.

    def hold_back(self, grid: Grid, copy: Copy, file: File, now: float, stops: Collection[Lock]) -> Later | None:
        """For a file that is held, so that of two copies one sees the other."""
        lane, flow = copy.lane, copy.task.flow
        link, key = grid.network[lane.source, lane.store], (lane.store, file.id)
        if (len(file.replicas) == 1 and link.cost <= NEAR) or not flow.standing or (flow.key.rule or 0) < 0:
            return None
        if link.cost > NEAR and lane.store in grid.tapes and file.holders and not copy.task.recalled_at:
            gathering = copy.task.ticket.known_since + spreading.GATHERING - now
            if gathering > 0:
                return Later("Other stores nearby may be about to want it.", delay=gathering)
        wait = self._waits.pop(key, None) or _Wait(now)
        peer = self._awaited(grid, copy, file, flow.standing.source_expression, wait, now)
        if peer is None and (peer := self._awaited_stop(grid, copy, file, stops, wait, now) if stops else None) is None:
            return None
        if len(self._waits) >= MOST_WAITING:
            self._waits = dict(islice(self._waits.items(), MOST_WAITING // 2, None))
        self._waits[key], delay = wait, spreading.look_again_in(now - wait.since)
        return Later(f"It will come by way of {grid.stores[peer].name}.", delay=delay)

    def _awaited(self, grid: Grid, copy: Copy, file: File, allowed: str | None, wait: _Wait, now: float) -> int | None:
        lane, network, waited = copy.lane, grid.network, now - wait.since

        def price(source: int, store: int = lane.store) -> tuple[int, bool]:
            return network[source, store].price

        arriving, ours = spreading.arriving(grid, file, lane.store, allowed), price(lane.source)
        newer = set(file.holders).difference(copy.task.ticket.sources)
        if any(price(id_) < ours and not grid.stores[id_].tape for id_ in newer):
            return None
        if waited > _patience(file):
            return None
        for peer in arriving:
            if price(peer) < ours:
                return peer
        to_tape = grid.stores[lane.store].tape  # It could pass the file on to nobody.
        if (to_tape or waited < spreading.HEAD_START) and ours[0] > NEAR:
            for peer in (id_ for id_ in spreading.wanting(grid, file, lane.store, allowed) if price(id_) < ours):
                served_at = self._links.lane(peer, copy.task.flow, now).last[0] if to_tape else wait.since
                fresh = now - max(wait.since, served_at) < spreading.HEAD_START
                if fresh and (to_tape or price(lane.source, peer) < ours):
                    return peer
        for peer in arriving if file.holders else ():  # An upload that is not yet saved waits for no guess.
            if price(peer) == ours and self.is_thin(lane, peer, file.bytes) and not self._would_do(newer, peer, lane):
                onward = self._links.lane(peer, copy.task.flow, now)
                return None if self._has_waited_enough(lane, onward, file, wait, now) else peer
        return None

    def _awaited_stop(
        self, grid: Grid, copy: Copy, file: File, stops: Collection[Lock], wait: _Wait, now: float
    ) -> int | None:
        """For as long as files keep coming from there. A link that fails must still get its trials."""
        lane, flow = copy.lane, copy.task.flow
        if grid.network.is_cut(lane.source, lane.store) or now - wait.since > _patience(file):
            return None
        ours = grid.network[lane.source, lane.store].cost
        for stop in (one.store for one in stops if one.rule == flow.key.rule and lane.store in grid.tapes):
            quiet = now - max(wait.since, self._links.lane(stop, flow, now).last[0])
            if grid.network[stop, lane.store].cost < ours and quiet < spreading.PATIENCE:
                return stop
        return None

    def is_thin(self, lane: Lane, other: int, size: int) -> bool:
        """Whether the link from the other source may be much quicker, as far as they have been measured."""
        ours, theirs = (self._links.paces.get((source, lane.store)) for source in (lane.source, other))
        if ours is None:
            return True
        return ours * cost_of(size) > QUICK and ours > THINNER * (theirs or 0)

    def _would_do(self, holders: Collection[int], peer: int, lane: Lane) -> bool:
        """Whether one of them is about as quick as the peer, or as little known."""
        theirs, *others = (self._links.paces.get((id_, lane.store)) for id_ in (peer, *holders))
        return any(not theirs or (pace and pace <= THINNER * theirs) for pace in others)

    def sparing(self, lane: Lane, sources: Sequence[int], known: Collection[int]) -> Sequence[int]:
        """The sources without the lane's own, if one that may be quicker has got the file since it was queued."""
        paces, quickest = self._links.paces, lane.inlet.quickest
        ours = paces.get((lane.source, lane.store), math.inf)
        guess = THINNER * (quickest.pace or 0) if quickest and lane.inlet.uneven else 0
        if any(id_ not in known and paces.get((id_, lane.store), guess) < ours for id_ in sources):
            return [id_ for id_ in sources if id_ != lane.source]
        return sources

    def _has_waited_enough(self, lane: Lane, onward: Lane, file: File, wait: _Wait, now: float) -> bool:
        """The other store may be what is slow. Only a copy on our own link can show that, so one goes ahead.

        None does while files keep coming `onward` from there: this one is only far back in that store's queue.
        """
        began, seconds, size = lane.last
        own = min(MARGIN * seconds * max(1, file.bytes / max(1, size)), _patience(file))
        quiet_since = max(wait.since, onward.last[0])
        if began > quiet_since + SCOUT_AFTER:  # The other may only have been late to start.
            wait.until = min(wait.until, began + seconds + SCOUT_AFTER + own)
            return now > wait.until
        wait.until = math.inf
        if now - quiet_since < SCOUT_AFTER + own:
            return False
        if lane.running or now - lane.scouted_at < SCOUT_AFTER:
            return False
        lane.scouted_at = now
        return True
