import pytest

from benchmarks.overload.users import NO_ANSWER
from tests.faults import report
from tests.faults.checker import judge
from tests.faults.floods import FLOOD
from tests.faults.history import History
from tests.faults.local import kept_if_it_fails, run_here
from tests.faults.record import Fault, read_record
from tests.faults.schedule import WIDE_STORIES


def test_an_internal_error_in_a_flood_is_a_breach():
    assert not judge(History([Fault(FLOOD, "api", "", 0, 15, {"200": 9})])).breaches
    assert judge(History([Fault(FLOOD, "api", "", 0, 15, {"200": 9, "500": 1})])).breaches


@pytest.mark.slow
@pytest.mark.timeout(900)
def test_no_promise_breaks_in_a_flood():
    without = [*set(WIDE_STORIES) - {FLOOD}, "services", "stores", "outside", "s3"]
    with kept_if_it_fails() as folder:
        history = History(read_record(run_here(folder, seed="ci", seconds=30, k=0.4, wide=True, without=without)))
        report.print_verdict(history, verdict := judge(history, waits=False))
        assert not verdict.breaches
        [flood] = (fault for fault in history.faults if fault.kind == FLOOD)
        print(f"The flood's answers: {flood.detail}")
        assert flood.detail.keys() - {NO_ANSWER} and not flood.detail.keys() & {"400", "401", "500"}
