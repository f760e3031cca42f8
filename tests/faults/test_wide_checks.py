"""As test_checker.py, for unanswered calls, late tries, bare mount points, downtimes, write-offs and restores."""

import pytest
from msgspec.structs import replace

from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.record import BareEvent, Call, Fault, Kept, OnDisk, StoreEvent
from tests.faults.schedule import MENUS, WIDE, draw
from tests.faults.test_checker import (
    PATHS,
    SIZE,
    STORY,
    SUM,
    at_store,
    breaches,
    call,
    competing_uploads,
    feed,
    listing,
    rule,
)

LAYOUT = {"catalogue": ["a", "b", "c"], "services": ["d", "e"], "lookups": ["f"], "stores": ["g", "h"]}
CLIENTS_PATH = "run/0/f.1-fffff"
STRAY_PATH = "run/0/f.1-stray"


def unanswered(op="label"):
    """From 100 to 160."""
    return Call("me-0", op, {"did": "other", "value": 1}, 100, failed_tries=["503"], given_up=160)


def served(seconds, client="me", after=0.1):
    return [Call(f"{client}-{at}", "create", {"did": f"d{at}"}, 100 + at, 100 + at + after, 201) for at in seconds]


def outage(part, seconds):
    return [unanswered("create"), Fault("down", part, "host", 100, seconds)]


def late(sent, status, answer=None, op="upload"):
    """Of a call that is answered at 10.1."""
    first = rule(10, "s", "A") if op == "add rule" else call(10, "upload", [{"error": None}], **STORY[0].about)
    return [first, Call("late", "late try", {"of": first.id, "account": "owner"}, sent, sent + 0.1, status, answer)]


def read(status, fault):
    got = Call("get", "get", {"file": "f", "store": "A", "path": PATHS["A"]}, 8, 8.1, status, [0, 1])
    return [got, Fault(fault, "store", "host", 7, 2, "A")]


def confirmed_on_a_bare_mount_point():
    finished = call(8, "finish", [{"state": "available"}], **STORY[0].about | {"store": "C"})
    return [on_bare(7.5, "copy", store="C"), finished, Fault("bare", "store", "host", 7, 2, "C")]


def on_bare(moment, op, outcome="ok", store="B", path=STRAY_PATH):
    return BareEvent(moment, store, op, path, SIZE, SUM, outcome)


def told_deleted(*lines, times=1):
    return [on_bare(3, "copy"), *lines, feed("added", replicas=["uploaded A", "copied B", *["deleted B"] * times])]


def downtime(*meanwhile, store="A"):
    """From 20 to 30, with a rule that keeps the upload at A."""
    begun = call(20, "downtime", store=store)
    return [rule(0, "s", "A"), begun, call(30, "cancel downtime", downtime=begun.id), *meanwhile]


def new_file(written):
    started = call(21, "upload", [{"error": None}], **STORY[0].about | {"file": "g", "did": "other"})
    return [started, at_store(written, "put", "A", "run/0/g.2-a")]


def written_off(*, intact, refused=False, kept=True, listed=False, back=False, forgotten=False):
    about = {"file": "sole", "store": "A", "intact": intact, "facts": [SIZE, SUM]}
    tried = call(8, "write off", [{"error": {"ExceptionClass": "No"} if refused else None}], **about)
    on_disk = [OnDisk("A", "run/0/sole.3-a", SIZE, SUM, 0)] * (intact and kept)
    still = [{"did": "run:sole"}] * (not refused and not back)
    return [
        tried,
        *on_disk,
        call(49, "written off", still, final=True),
        call(49, "sole copies", [{"name": "sole", "rses": {"A": []}}] * (not forgotten), final=True),
        call(9, "lost files", [{"did": "run:sole"}] * listed, file="sole"),
    ]


def restored(listed, kept, status=200):
    census, after = listing(50, "A", "B"), replace(listing(70, *listed), op="restored", about={"file": "f"})
    census.about["final"] = True
    stays = [
        rule(0, "s", "A"),
        call(49, "progress", {id_: {"state": "OK", "pending": False} for id_ in "rs"}, rules=[], final=True),
    ]
    command = Call("resume", "command", {"words": ["deletion", "resume"]}, 60, 61, status)
    return [*stays, census, command, after, *(Kept(store, PATHS[store], SIZE, SUM) for store in kept)]


def told_silent(opened, failed_tries):
    """There is room for two. The third is told that its store is silent."""
    *others, third, held = competing_uploads(opened, held=20)
    silent = [{"error": {"details": {"store_silent": True}}}]
    return [*others, replace(third, answer=silent, failed_tries=failed_tries), held]


def not_recovered(*names):
    said = "".join(f"\n  run:{name} at A: the store does not have it." for name in names)
    return [Call("recover", "command", {"words": ["recover"]}, 55, 56, 400, f"Some files failed:{said}")]


def clients_path(path, *events):
    """It is written and deleted."""
    put = Call(path, "put", {"file": "f", "store": "A", "path": path}, 0.2, 0.3, 201)
    life = [put, at_store(0.25, "put", "A", path), at_store(3, "delete", "A", path)]
    return [*life, feed("added", replicas=["uploaded A", "copied B", *events])]


@pytest.mark.parametrize(
    "extra",
    [
        [unanswered(), *served(range(1, 20))],
        [unanswered(), *served(range(1, 60), client="other")],
        [unanswered(), *served(range(1, 60), after=5)],
        outage("catalogue machine", 40),
        late(9, 200, [{"error": None}]),
        late(11, 409, {"ExceptionClass": "Conflict"}),
        late(11, 200, [{"error": {"ExceptionClass": "Conflict"}}]),
        late(11, 200, [{"error": None}], op="add rule"),
        read(404, "bare"),
        told_deleted(on_bare(4, "delete")),
        read(200, "corrupt"),
        downtime(listing(19, "A"), listing(25, "B"), listing(31, "A")),
        downtime(*new_file(31)),
        written_off(intact=True, refused=True),
        written_off(intact=False),
        written_off(intact=True, back=True),
        restored("A", "A"),
        [call(58, "lost changes", {"OLD": {"draining": True}})],
        not_recovered("sole-1"),
        told_silent(1, ["TimeoutError"]),
        clients_path(CLIENTS_PATH),
        [*clients_path("run/0/f.1-0fffff")[:-1], *clients_path(CLIENTS_PATH, "deleted A")],
    ],
)
def test_what_the_promises_allow_is_no_breach(extra):
    assert not breaches(extra)


@pytest.mark.parametrize(
    ("promise", "extra"),
    [
        ("Calls", [unanswered(), *served(range(1, 40))]),
        ("Writes", outage("catalogue machine", 10)),
        ("Writes", outage("store", 60)),
        ("Late", late(11, 200, [{"error": None}])),
        ("No", late(11, 500)),
        ("P1", read(200, "bare")),
        ("P1", read(404, "corrupt")),
        ("P1", confirmed_on_a_bare_mount_point()),
        ("A", told_deleted()),
        ("A", told_deleted(on_bare(4, "delete"), times=2)),
        (
            "A",
            told_deleted(
                on_bare(4, "delete"), replace(at_store(9, "delete", "B", STRAY_PATH), outcome="missing"), times=2
            ),
        ),
        ("A", told_deleted(on_bare(9, "delete", "missing", path=PATHS["B"]))),
        ("A", [on_bare(3, "copy", path=PATHS["B"])]),
        ("Downtimes", downtime(listing(25, "A"))),
        ("Downtimes", downtime(*new_file(25))),
        ("P2", downtime(listing(31, "B"))),
        ("P2", downtime(listing(25), store="B")),
        ("P4", written_off(intact=True)),
        ("P4", written_off(intact=True, back=True, kept=False)),
        ("P4", written_off(intact=True, back=True, forgotten=True)),
        ("P4", written_off(intact=True, refused=True, kept=False)),
        ("P4", [*written_off(intact=True), Fault("bare", "store", "host", 7, 2, "A")]),
        ("P4", [*written_off(intact=True, kept=False), Fault("corrupt", "store", "host", 7, 2, "A")]),
        ("P2", written_off(intact=False, listed=True)),
        ("Restoring", restored("A", "A", status=400)),
        ("P7", told_silent(1, [])),
        ("P7", told_silent(2, ["TimeoutError"])),
        ("Restoring", not_recovered("sole-1", "f")),
        ("Restoring", [*not_recovered("sole-1"), OnDisk("A", "run/0/sole-1.3-a", SIZE, SUM, 0)]),
        ("Restoring", [call(58, "lost changes", {"A": {"downtimes": []}})]),
        ("Restoring", restored("A", "")),
        ("Restoring", restored("", "A")),
        ("Restoring", restored("A", "B")),
        ("A", clients_path(CLIENTS_PATH, "deleted A")),
    ],
)
def test_a_breach_is_found_and_named(promise, extra):
    assert breaches(extra) == {promise}


@pytest.mark.parametrize(
    ("rows", "state", "cause"),
    [
        ([], "ok", "The catalogue does not know it"),
        ([{"states": {}}], "downtime", "A has no replica of it"),
        ([{"states": {"A": "TEMPORARY_UNAVAILABLE"}}], "downtime", "A is closed to readers (downtime)"),
        ([{"states": {"A": "BAD"}}], "ok", "Its replica at A is BAD"),
    ],
)
def test_the_cause_is_named_when_a_restored_file_is_not_listed(rows, state, cause):
    asked = [call(69, "restored stores", [{"name": "A", "state": state}]), call(71, "restored states", rows, file="f")]
    [complaint] = judge(History([*STORY, *restored("", "A"), *asked])).breaches[
        "Restoring and recovering list each file"
    ]
    assert complaint.startswith(cause)


@pytest.mark.parametrize("wide", [False, True])
def test_only_a_wide_run_draws_the_further_faults(wide):
    drawn = {(fault.kind, fault.part) for fault in draw("seed", LAYOUT, 2000, wide=wide)}
    assert drawn == {entry for group, menu in MENUS.items() for entry in menu + WIDE[group] * wide}


@pytest.mark.parametrize(
    ("option", "at", "judged"), [("--to", 999, True), ("--to", 1001, False), ("--cell", 1001, True)]
)
def test_the_stores_logs_end_only_at_the_closing_restore(option, at, judged):
    restore = Call("restore-0", "command", {"words": ["restore", option]}, 1000, 1000.5, 200, "")
    deletion = StoreEvent(at, "S3", "delete", STRAY_PATH, SIZE, SUM, "ok")
    assert (deletion in History([restore, deletion]).events) == judged


RECOPIED = [at_store(62, "delete", "B"), at_store(63, "copy", "B", STRAY_PATH)]


@pytest.mark.parametrize(
    ("second", "later", "breach"),
    [
        (4, RECOPIED, True),
        (2, RECOPIED, False),
        (4, [at_store(61, "copy", "B", STRAY_PATH), RECOPIED[0]], False),
        (0, [at_store(61, "delete", "A"), *RECOPIED], True),
    ],
    ids=["locked", "its rule is undone", "its twin stays", "the last"],
)
def test_a_deletion_after_the_closing_restore_is_judged_by_the_rules_that_it_keeps(second, later, breach):
    restore = call(55, "command", words=["restore", "--to", f"1970-01-01T00:00:0{second}Z"])
    verdict = judge(History([*STORY, *restored("A", "A"), restore, *later]))
    assert ("Restoring deletes no last or locked copy" in verdict.breaches) == breach
