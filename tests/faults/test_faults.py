"""A short run of the fault test. docs/testing.md says how to make a long one."""

import warnings
from itertools import product

import pytest

from tests.faults import network, power, report
from tests.faults.checker import judge
from tests.faults.history import History, cell_in
from tests.faults.local import FaultsLeftOut, kept_if_it_fails, run_here
from tests.faults.record import read_record
from tests.faults.schedule import ABSENCES


def judged(history):
    report.print_verdict(history, verdict := judge(history, waits=False))
    warnings.warn(f"This run left out these kinds of fault: {report.left_out(history)}", FaultsLeftOut, 2)
    return verdict


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_no_promise_breaks_while_processes_and_machines_fail():
    with kept_if_it_fails() as folder:
        history = History(read_record(run_here(folder, seed="ci", seconds=75, k=0.4)))
        assert not (verdict := judged(history)).breaches
        assert len(history.faults) >= 20
        assert {f"P{number}" for number in range(1, 8)} <= {promise.split()[0] for promise in verdict.cases}


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_work_goes_on_while_a_machine_is_still_sick():
    if not (network.available() and power.available()):
        pytest.skip("Sick machines are left out, since they need root and a loop device.")
    without = ["skew", "crawling disk", "standby"]
    with kept_if_it_fails() as folder:
        record = run_here(folder, seed="ci", seconds=210, k=0.4, sick=True, timed=True, without=without)
        history = History(read_record(record))
        assert not judged(history).breaches
        kinds = {"cut from the stores", "frozen", "hung disk", "cut from the services"}
        assert {fault.kind for fault in history.faults} == kinds
        copied = [event.time for event in history.events if event.op == "copy" and event.outcome == "ok"]
        uploaded = [call.answered for call in history.calls["upload"] if call.done]
        for fault, moments in product(history.faults, (copied, uploaded)):
            assert any(fault.began + 5 < moment < fault.began + fault.seconds for moment in moments), fault


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_no_promise_breaks_when_a_site_is_lost():
    if not (network.available() and power.available()):
        pytest.skip("A lost site is left out, since it needs root and a loop device.")
    with kept_if_it_fails() as folder:
        history = History(read_record(run_here(folder, seed="ci", seconds=100, k=0.4, lost_site=True)))
        assert not judged(history).breaches
        assert [fault.kind for fault in history.faults].count("lost site") == 3


@pytest.mark.slow
@pytest.mark.timeout(1200)
def test_no_promise_breaks_on_three_cells_while_one_is_away():
    with kept_if_it_fails() as folder:
        history = History(read_record(run_here(folder, seed="ci", seconds=60, k=0.2, cells=3, without=["s3"])))
        assert not judged(history).breaches
        assert any(fault.kind in ABSENCES and fault.cell for fault in history.faults)
        assert {cell_in(path) for _, _, _, _, path in history.listings()} == {0, 1, 2}
