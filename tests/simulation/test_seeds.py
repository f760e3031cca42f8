"""A few stories. `make sim` plays more. Each replays, so on one tree it passes always or never."""

import tempfile
from pathlib import Path

import pytest

from tests.simulation import costs
from tests.simulation.runs import Runs

pytestmark = pytest.mark.timeout(1500)
# For each file. Lower a limit with each gain. `python -m tests.simulation.costs --functions` shows who calls.
MOST = {
    "small lock": {"calls": 40, "statements": 0.16, "requests": 0},
    "small copy": {"calls": 480, "statements": 0.18, "requests": 2.1},
    "small deletion": {"calls": 385, "statements": 0.22, "requests": 2.1},
    "large deletion": {"calls": 905, "statements": 0.32, "requests": 4.2},
}


@pytest.fixture(scope="module")
def runs():
    with tempfile.TemporaryDirectory(prefix="kestrel-sim-") as name:
        Path(name).chmod(0o755)  # PostgreSQL may run as another user.
        yield Runs(Path(name))


@pytest.mark.parametrize(("seed", "cells", "steps"), [(1, 1, 80), (2, 1, 80), (2, 3, 60)])
def test_a_story_breaks_no_invariant(runs, seed, cells, steps):
    outcome, _ = runs.play(seed, cells, steps)
    assert not outcome.breaches, f'See it again with: make sim ARGS="--seeds {seed} --cells {cells} --steps {steps}"'
    assert all(outcome.seen.get(what) for what in ("upload confirmed", "replica listed", "rule met", "copy deleted"))


def test_a_copy_and_a_deletion_cost_no_more_than_they_did(runs):
    counted = costs.count(runs)
    for work, limits in MOST.items():
        found = {what: counted[work].get(what, 0) for what in limits}
        assert all(limits[what] / 4 <= found[what] <= limits[what] for what in limits), (work, found)
