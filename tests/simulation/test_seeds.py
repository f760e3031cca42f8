"""A few stories. `make sim` plays more. Each replays, so on one tree it passes always or never."""

import tempfile
from pathlib import Path

import pytest

from tests.simulation.runs import Runs

pytestmark = pytest.mark.timeout(1500)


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
