"""A short run of the fault test. docs/promises.md says how to make a long one."""

import shutil

import pytest

from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.local import run_here
from tests.faults.record import read_record


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_no_promise_breaks_while_processes_and_machines_fail(tmp_path):
    history = History(read_record(run_here(tmp_path, seed="ci", seconds=75, k=0.4)))
    verdict = judge(history)
    assert not verdict.breaches
    assert len(history.faults) >= 20
    assert {f"P{number}" for number in range(1, 8)} <= {promise.split()[0] for promise in verdict.cases}
    shutil.rmtree(tmp_path / "home")
