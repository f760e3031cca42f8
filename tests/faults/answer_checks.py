"""Checks of calls that are never answered, and of tries that a proxy has held back."""

from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from statistics import median

from tests.faults.bystanders import other_cells_work_on
from tests.faults.lost_cell import Loss
from tests.faults.needs import Needs
from tests.faults.record import NEVER
from tests.faults.schedule import CELL_KILLED, MENUS, OF_CELLS, SICK, WIDE
from tests.faults.session import LATE, PATIENCE_SECONDS, TRY_SECONDS, UNNUMBERED

WRITES = ("upload", "add rule", "create")
FINISHES = ("finish", "sole finish")  # They ask for nothing but a check of the one attempt that they name.
OUTAGE_SECONDS = 30  # Three times the goal for a failover.
PASSED_OVER_SECONDS = PATIENCE_SECONDS // 2
_OF_THE_CATALOGUE = {part for _, part in MENUS["catalogue"] + WIDE["catalogue"] + OF_CELLS["catalogue"]}
_OF_THE_CATALOGUE |= {part for group, _, part in SICK if group == "catalogue"}


def _client(call):
    return call.id.partition("-")[0]


def no_call_is_passed_over(h):
    """To be given up after a minute is a breach if, in half of those seconds, the client's writes met no delay.

    A second does not count if the call was refused in it for a cell that it may need, and that was lost or kept down
    for all of a minute. The others work on meanwhile.
    """
    gone = [(loss.cell, loss.began, loss.restored)] if (loss := Loss.of(h)) else []
    for fault in (fault for fault in h.faults if fault.kind == CELL_KILLED and fault.seconds > PATIENCE_SECONDS):
        gone.append((fault.cell, fault.began, fault.began + fault.seconds))
    prompt, needs = defaultdict(dict), gone and Needs(h)
    for call in (call for op in WRITES for call in h.calls[op]):
        seconds, second = prompt[_client(call)], int(call.sent)
        seconds[second] = seconds.get(second, True) and call.answered - call.sent < TRY_SECONDS
    served = {client: sorted(filter(seconds.get, seconds)) for client, seconds in prompt.items()}
    for call in (call for calls in h.calls.values() for call in calls if call.failed_tries):
        seconds = served.get(_client(call), []) if call.given_up < NEVER else []
        meanwhile = {*seconds[bisect(seconds, call.sent) : bisect(seconds, call.given_up)]}
        for away, start, end in (each for each in gone if meanwhile and not needs.rule_out(call, each[0])):
            meanwhile -= {at for at, cell in call.blamed if cell == away and start <= at <= end}
        yield "Calls are answered while others are", len(meanwhile) >= PASSED_OVER_SECONDS and f"{call}"


def writes_go_on(h):
    """Of a time in which writes waited and none was taken, only the seconds with no fault of the catalogue count."""
    writes = [call for op in WRITES for call in h.calls[op]]
    taken = sorted(call.answered for call in writes if call.done)
    waits = [
        (call.sent, end) for call in writes if call.failed_tries and (end := min(call.answered, call.given_up)) < NEVER
    ]
    faults = [(fault.began, fault.began + fault.seconds) for fault in h.faults if fault.part in _OF_THE_CATALOGUE]
    faults += [(loss.end, loss.restored)] if (loss := Loss.of(h)) else []
    bounds = [min(start for start, _ in waits), max(end for _, end in waits)] if waits else []
    for start, end in (gap for gap in pairwise(sorted(taken + bounds)) if gap[1] - gap[0] > 1):
        overdue = [
            second
            for second in range(int(start) + 1, int(end))
            if any(sent <= second < over for sent, over in waits)
            and not any(began <= second < over for began, over in faults)
        ]
        complaint = len(overdue) > OUTAGE_SECONDS and f"None from {start} to {end}, of which {len(overdue)} s were calm"
        yield "Writes go on once a fault is over", complaint and complaint + _length_of_tries(writes, start, end)


def _length_of_tries(calls, start, end):
    """No server can make a try outlast its limit. If they did, the client itself was short of CPU."""
    given_up = (call for call in calls if call.failed_tries and start < call.given_up <= end)
    lengths = [(call.given_up - call.sent) / len(call.failed_tries) for call in given_up]
    return f". Tries that may take {TRY_SECONDS} s began {median(lengths):.1f} s apart" if lengths else ""


def late_tries_are_refused(h):
    """What it would have changed is judged by P2. An answer with no body may say that the call has taken effect."""
    calls = {call.id: call for calls in h.calls.values() for call in calls}
    for late in (late for late in h.calls[LATE] if late.status):
        call = calls[late.about["of"]]
        if call.op not in UNNUMBERED + FINISHES and call.done and call.answered < late.sent:
            items = late.answer if isinstance(late.answer, list) else [late.answer]
            taken = late.done and any(item and not item.get("error") for item in items)
            yield "Late tries are refused", taken and f"{late}, after {call}"


OF_WAITS = [no_call_is_passed_over, writes_go_on, other_cells_work_on]
