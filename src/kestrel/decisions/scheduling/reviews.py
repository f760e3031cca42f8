"""When the tasks of flows that cannot run are looked at. Their files may have gained a source or lost their locks.

One task of a flow is tried. If that one had changed all are swept, and otherwise none is tried for longer each time.
A flow that lacks only a source is always swept before it rests, since any of its tasks may have gained one.
So is one that goes round, since any may have files that must leave a stop.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

from kestrel.decisions.scheduling.flows import FIRST_REVIEW, Backlog, Flow, OpenTask
from kestrel.decisions.traffic.routing import Obstacle
from kestrel.model.transfers import Ticket

FILES_AT_ONCE = 500
OPEN_AT_ONCE = 20  # Tasks.
DROPPED_AT_ONCE = 2000  # Tasks.
LONGEST_GAP, LONGEST_ON_DETOUR = 60.0, 10.0  # Seconds. Nothing else tells of room at a stop.
SWEEP_SHARE = 0.1  # Of the time, at most.


@dataclass(slots=True)
class Review:
    """One transaction's work. Its tickets are out of their flows until it is concluded or called off."""

    rules: list[int]  # They have become hindered, or are no longer.
    opened: list[OpenTask]  # Their files stand ready for a trial at a sick store.
    waiting: list[tuple[Flow, Ticket]] = field(default_factory=list)
    dropped: list[tuple[Flow, Ticket]] = field(default_factory=list)  # Their rules are gone.

    @property
    def examined(self) -> list[tuple[Flow, Ticket]]:
        return self.waiting + [(task.flow, task.ticket) for task in self.opened]


def take_due(backlog: Backlog, now: float) -> Review | None:
    due = sorted((flow for flow in backlog.hindered if flow.review_at <= now), key=lambda flow: flow.review_at)
    review = Review(list(backlog.changed_rules), [flow.ready[0][0] for flow in due if flow.ready][:OPEN_AT_ONCE])
    backlog.changed_rules.clear()
    room = FILES_AT_ONCE
    for flow in (flow for flow in due if flow.waiting):
        backlog.note_use(flow)
        if flow.gone:
            while flow.waiting and len(review.dropped) < DROPPED_AT_ONCE:
                review.dropped.append((flow, flow.waiting.popleft()))
        elif room > 0 and not (flow.standing and flow.standing.ended):
            if (flow.lacks_source or flow.goes_round) and not flow.unswept:
                flow.unswept, flow.sweep_began = len(flow.waiting), now
            flow.sweep_began = min(flow.sweep_began, now)
            flow.review_at = now  # So that long sweeps take turns.
            for _ in range(min(flow.unswept, len(flow.waiting)) or 1):
                review.waiting.append((flow, ticket := flow.waiting.popleft()))
                if (room := room - ticket.size) <= 0:
                    break
    return review if review.rules or review.opened or review.waiting or review.dropped else None


def call_off(backlog: Backlog, review: Review) -> None:
    """Sweeps are timed anew, or each would rest for many times the catalogue's outage."""
    for flow in backlog.hindered:
        flow.sweep_began = math.inf
    backlog.changed_rules.update(review.rules)
    for flow, ticket in review.waiting + review.dropped:
        backlog.hand_back(flow, [ticket])


def conclude(backlog: Backlog, review: Review, left: Mapping[int, list[int]], now: float) -> bool:
    """`left` has the files that remain in each task. Returns whether more is to be reviewed at once."""
    for task in review.opened:
        done = [entry for entry in task.flow.ready if entry[0] is task and entry[1] not in left[task.ticket.id]]
        for entry in done:
            task.flow.ready.remove(entry)
            backlog.finish(*entry, None)
        if not done and not task.flow.unswept:
            _put_off(task.flow, now)
        backlog.feed(task.flow)
    changed = False
    for flow, ticket in review.waiting + review.dropped:
        if smaller := len(files := left.get(ticket.id, [])) < ticket.size:
            ticket.keep(files)
            if flow.route.obstacle is Obstacle.DETOUR:  # More of its files are about to get round.
                flow.review_every = FIRST_REVIEW / 4
        if flow.unswept:
            flow.unswept -= 1
            if not flow.unswept:
                _put_off(flow, now, least=(now - flow.sweep_began) / SWEEP_SHARE)
        elif not smaller:
            _put_off(flow, now)
        elif not flow.gone:
            flow.unswept, flow.sweep_began = len(flow.waiting), now
        changed |= smaller or bool(flow.unswept)
        if files:
            backlog.hand_back(flow, [ticket])
        else:
            backlog.retire(flow, ticket)
    return changed


def hasten(backlog: Backlog, rule: int) -> None:
    for flow in backlog.by_rule.get(rule, ()):
        flow.review_at, flow.review_every = 0, FIRST_REVIEW / 4


def _put_off(flow: Flow, now: float, least: float = 0.0) -> None:
    flow.review_every = min(LONGEST_ON_DETOUR if flow.goes_round else LONGEST_GAP, 2 * flow.review_every)
    flow.review_at = now + max(flow.review_every, least)
