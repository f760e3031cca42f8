"""The staged cases: made-up records for their checks, and real runs of the quicker ones."""

import pytest

from tests.faults.cases import CASES, busy_store, cell_outage, drains, rot
from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.record import Call, Damage, Fault, StoreEvent
from tests.faults.schedule import BUSY, CELL_KILLED


def call(at, op, answer=None, status=200, **about):
    return Call(f"{op} at {at}", op, {"account": "owner"} | about, at, at + 0.1, status, answer)


def path(store, cell=0):
    return f"run/0/f.{cell << 48 | 1:x}-{store}"


def at_store(at, op, store, cell=0):
    return StoreEvent(at, store, op, path(store, cell), 1, 1, "ok")


def dataset(name, *stores, cell=0):
    upload = call(0, "upload", [{"error": None}], did=name, file="f", store=stores[0], bytes=1, adler32="1")
    return [upload, *(at_store(1, "copy", store, cell) for store in stores)]


def rule(at, did, store, lifetime=None):
    return call(at, "add rule", [{"error": None}], rule="r", did=did, stores=[store], copies=1, lifetime=lifetime)


def outcome(promise, lines):
    verdict = judge(History(lines))
    return "broken" if promise in verdict.breaches else "kept" if promise in verdict.cases else "not judged"


@pytest.mark.parametrize(
    ("acted", "worked", "home", "expected"),
    [(90, True, 1, "kept"), (90, False, 1, "broken"), (160, False, 1, "not judged"), (90, False, 0, "not judged")],
)
def test_a_wait_is_judged_by_the_time_in_which_its_owner_could_act(acted, worked, home, expected):
    scene = [*dataset("waiting", "A", cell=home), Fault(CELL_KILLED, "cell", "host", 10, 70, None, 1)]
    undone = [call(5, "erase", did="waiting"), call(acted, "undo", {"cancelled": worked}, did="waiting")]
    extended = [rule(5, "waiting", "A", 60), call(acted, "extend", None, 200 if worked else 404, rule="r", lifetime=25)]
    assert outcome(cell_outage.UNDO, scene + undone) == outcome(cell_outage.EXTENSION, scene + extended) == expected


@pytest.mark.parametrize(("done", "lasts", "expected"), [(30, 99, "kept"), (110, 99, "broken"), (110, 9, "not judged")])
def test_work_must_be_done_while_the_store_is_still_busy(done, lasts, expected):
    scene = [*dataset("beside", "DISK0", "DISK1", "DISK2"), Fault(BUSY, "store", "host", 10, lasts, "DISK0")]
    copied = [rule(12, "beside", "DISK3"), at_store(done, "copy", "DISK3")]
    deleted = [rule(2, "beside", "DISK2"), call(12, "remove rule", rule="r"), at_store(done, "delete", "DISK2")]
    assert outcome(busy_store.COPIES, scene + copied) == outcome(busy_store.DELETIONS, scene + deleted) == expected


@pytest.mark.parametrize(("listed", "expected"), [({}, "kept"), ({"A": [path("A")]}, "broken")])
def test_a_rotten_copy_must_stay_unlisted(listed, expected):
    shown = call(9, "look up", [{"name": "f", "bytes": 1, "adler32": "1", "rses": listed}], dids=["f"])
    lines = [*dataset("set", "A"), Damage(5, "A", path("A"), "quietly rotten"), call(6, "declare", file="f"), shown]
    assert outcome(rot.UNLISTED, lines) == expected


@pytest.mark.parametrize(("arrived", "expected"), [(8, "kept"), (10, "broken")])
def test_one_of_two_copies_may_go_only_once_a_third_has_come(arrived, expected):
    lines = [*dataset("twice", "A", "B"), at_store(arrived, "copy", "C"), at_store(9, "delete", "A")]
    assert outcome(drains.APART, lines) == expected


@pytest.mark.parametrize(("work", "promise"), [("drain", drains.DRAINS), ("rebalance", drains.REBALANCES)])
@pytest.mark.parametrize(("done", "expected"), [(True, "kept"), (False, "broken")])
def test_a_move_must_finish(work, promise, done, expected):
    assert outcome(promise, [call(9, "move status", {"done": done}, work=work, final=True)]) == expected


@pytest.mark.parametrize("name", CASES)
def test_a_run_in_which_the_case_never_came_about_shows_nothing(name):
    history = History(dataset("set", "A"))
    assert CASES[name].unreached(history, judge(history))
