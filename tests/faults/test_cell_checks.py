"""The schedule and the checks of runs on several cells."""

import pytest

from tests.faults import bystanders, schedule, side_checks
from tests.faults.history import History
from tests.faults.layout import on_network
from tests.faults.record import Call, Fault
from tests.faults.session import PROBE


def call(op, at, answer=None, status=200, **about):
    return Call(f"{op}-{at}", op, about, at, at + 0.1, status, answer)


def path_in(cell, name="f"):
    return f"run/0/{name}.{cell << 48 | 1:x}-0"


def complaints(check, *lines):
    return [promise for promise, complaint in check(History(lines)) if complaint]


def test_every_fault_of_a_catalogue_or_a_daemon_meets_every_cell():
    def kinds(faults, cell):
        return {(f.kind, f.part) for f in faults if f.cell == cell and f.part not in ("api", "store", "store machine")}

    one, three = (schedule.draw("s", on_network("127.0.0", n), 9000, sick=True, wide=True) for n in (1, 3))
    wanted = kinds(one, 0).union(*schedule.OF_CELLS.values())
    assert [kinds(three, cell) for cell in range(3)] == [wanted] * 3


@pytest.mark.parametrize("late", [None, *bystanders.STEPS])
def test_a_cell_that_waits_for_an_absent_one_is_found(late):
    answers = {"upload": [{"url": path_in(1)}], "copied": {"r": {"state": "OK"}}}
    steps = [call(PROBE, 30 if step == late else 10, answers.get(step), step=step, cell=1) for step in bystanders.STEPS]
    absence = Fault(schedule.CELL_FROZEN, "cell", "host", 0, schedule.LONG_ABSENCE_SECONDS, cell=2)
    assert len(complaints(bystanders.other_cells_work_on, absence, *steps)) == bool(late)


@pytest.mark.parametrize("blamed", [0, 1, 2])
def test_a_refusal_may_name_only_the_calls_own_cell_or_cell_0(blamed):
    refusal = call(PROBE, 1, f"Cell {blamed} is not answering.", 503, step="look up", cell=1)
    assert len(complaints(bystanders.refusals_name_a_cell_that_is_needed, refusal)) == (blamed == 2)


@pytest.mark.parametrize("silent", [1, 2])
def test_the_status_may_leave_a_lost_file_out_only_if_it_names_its_cell_as_silent(silent):
    status = {"problems": [{"kind": "cell_silent", "cases": [{"subject": f"Cell {silent}"}]}]}
    lines = [call("put", 1, file="f", store="A", path=path_in(1)), call("lost files", 2, [{"did": "run:f"}], file="f")]
    assert len(complaints(side_checks.losses_are_told, *lines, call("problems", 3, status, file="f"))) == (silent == 2)
