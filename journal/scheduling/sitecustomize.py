"""The scheduling policies that lost, patched into each mover.

POLICY=oldest-first PYTHONPATH=$PWD/journal/scheduling python -m benchmarks.transfers contention

It fits the mover of release 0.1 (commit 0c053eb), on which they were measured.
"""

import os
import sys

POLICY = os.environ.get("POLICY")

if POLICY and "mover" in sys.orig_argv:
    from kestrel.daemons.mover import flows, scheduler
    from kestrel.decisions.traffic import fairness, pacing

    def first_come(lane):
        """Rule ids rise with time."""
        return lane.queue.head().key.rule, lane.active, lane.turn

    def small_first(lane):
        return lane.urgency * 1e12 + lane.queue.head().key.rule, lane.active, lane.turn

    def in_turn(lane):
        return 0, lane.active, lane.turn

    def add_in_order(queue, path):
        ((flow, _),) = path
        if flow not in queue._children:
            queue._children[flow], queue._weights[flow] = None, 0
            fairness.heappush(queue._heap, (flow.key.rule, id(flow), flow, None))

    ranks = {"oldest-first": first_come, "small-first": small_first, "rules-in-turn": in_turn}
    scheduler.Scheduler._rank = staticmethod(ranks[POLICY])
    flows.path_of = lambda standing, flow, *spread: ((flow, 1),)
    pacing.fits = lambda held, in_use, cap: in_use < cap
    scheduler.ACCOUNT_WINDOWS = 100_000, 100_000
    flows.READ_AHEAD = 400  # So that the flow whose turn it is never runs dry.
    if POLICY != "rules-in-turn":
        fairness.FairQueue.add = add_in_order
        fairness.FairQueue.charge = lambda queue, cost: None
