"""Which source a file comes from, when it has several."""

import math
from collections.abc import Sequence

from kestrel.decisions.scheduling.flows import Flow
from kestrel.decisions.scheduling.lanes import Copy, Lane
from kestrel.decisions.scheduling.links import Links
from kestrel.decisions.traffic import pacing
from kestrel.decisions.traffic.fairness import cost_of
from kestrel.model.byte_scale import scaled

TAIL = 0.5  # Seconds. A link that would be done sooner keeps its file.
FIRST_JUDGED = 4.0  # Seconds after which a copy may leave a slow source. Stores report progress every five.
MOST_FORFEITED = 0.25  # Of its bytes, by doing so. The destination may be what is slow, and then nothing is gained.
GUESS = 2  # Times as slow as its destination's quickest link: one that has not been measured.
BLIND_AFTER = 600.0  # Seconds left, beyond which a copy tries a dearer source that has not been measured.
MODEST_RATE = scaled(1e6)  # Bytes a second. A link is taken to carry that much until its rate is known.
UNMEASURED = 1e9  # Ranks after every measured pace, but before a lane that is failing.


def taker(links: Links, lane: Lane, flow: Flow, now: float) -> Lane | None:
    """The lane for the flow's next file: this one, or a much quicker one. None if the others have it well in hand."""
    if len(flow.route.sources) == 1 or not (pace := links.pace(lane, now)):
        return lane
    rivals = [links.lane(source, flow, now) for source in flow.route.sources]
    if _sooner(links, lane, rivals, flow, flow.mean_size, now):
        return None
    best = min(rivals, key=lambda rival: links.pace(rival, now) or UNMEASURED)
    if pacing.worth_using(pace, links.pace(best, now), flow.length / best.window.limit):
        return lane
    return lane if _sooner(links, best, rivals, flow, flow.mean_size, now) else best  # It would hand the flow back.


def choose(links: Links, copy: Copy, sources: Sequence[int], size: int, now: float) -> Lane:
    """For a copy that has given up its booking: the fastest lane with room, and not the one where it last failed."""
    first, flow, shunned = copy.lane, copy.task.flow, copy.task.ticket.blamed
    lanes = [links.lane(source, flow, now) for source in sources]
    if first not in lanes:  # It waits its turn at a better source.
        first = min(lanes, key=lambda lane: (bool(links.closed_port(lane, now)), lane.booked))
    sooner = _sooner(links, first, lanes, flow, size, now)
    if sooner and sooner.source != shunned and not links.closed_port(sooner, now):
        first, lanes = sooner, [sooner]
    must_move = first.source == shunned or first.source in links.suspects
    usable = [first] + [
        lane
        for lane in lanes
        if lane is not first and (must_move or lane.booked < lane.window.limit) and not links.closed_port(lane, now)
    ]
    full = [lane for lane in usable if links.ports(lane.source)[0].strain.is_high(now)]  # Seen in what it takes in.
    return min(usable, key=lambda lane: (lane.source == shunned, lane in full, _time_for(links, lane, size, now)))


def judge(links: Links, copy: Copy, now: float) -> None:
    """Call it when the copy has reported progress. A source that crawls but answers promptly trips no breaker."""
    size, flow, age = copy.done + copy.owed, copy.task.flow, now - copy.since
    if age < max(FIRST_JUDGED, 2 * copy.judged_at_age) or not 0 < copy.done < MOST_FORFEITED * size:
        return
    copy.judged_at_age, left = age, age * copy.owed / copy.done
    for source in copy.other_sources:
        rival = links.lane(source, flow, now)
        afresh = _time_afresh(links, rival, size, now)
        # The rival may have been measured while it had both stores to itself.
        rounds = max(rival.inlet.booked.total, rival.outlet.booked.total) + flow.length / rival.window.limit
        untried = not afresh and left > BLIND_AFTER and source in flow.route.dearer
        if (untried or (afresh and not pacing.worth_using(left, afresh, rounds))) and not links.closed_port(rival, now):
            copy.outpaced, copy.lane.pace = True, (age + left) / cost_of(size)
            return


def _time_afresh(links: Links, lane: Lane, size: int, now: float) -> float:
    """Zero if it has not been measured. Tiny files show only a link's delay, which a large one pays just once."""
    pace = links.pace(lane, now)
    if lane.meter.is_telling:
        return max(pace * cost_of(size), lane.meter.time_for(size) or 0.0)
    return min(pace * cost_of(size), pace + size / MODEST_RATE)


def _sooner(links: Links, lane: Lane, rivals: list[Lane], flow: Flow, size: float, now: float) -> Lane | None:
    """A rival that would carry this file and all the rest before `lane` had carried it. This ends long tails."""
    if (ours := lane.meter.time_for(size)) and ours > TAIL:
        rest = size + flow.bytes_left
        for rival in rivals:
            if (rival.meter.time_for(rest) or math.inf) < ours and links.pace(rival, now) < math.inf:
                return rival
    return None


def _time_for(links: Links, lane: Lane, size: int, now: float) -> float:
    """The pace alone would mislead on a full link, where it depends on how many copies happen to share it."""
    owed = lane.meter.time_for(size) or 0.0
    pace, quickest = links.pace(lane, now), lane.inlet.quickest
    if not pace and quickest and (lane.meter.owed or lane.inlet.uneven):  # It is being measured, or may be thin too.
        pace = GUESS * (quickest.pace or 0.0)
    return max(pace, owed if owed > TAIL else 0.0)
