"""Made-up records of a lost cell. Its backup ends at 58, and it is lost at 60, restored at 95 and recovered at 150."""

import pytest
from msgspec.structs import replace

from tests.faults import bystanders
from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.record import Call, Directories, Fault, OnDisk, StoreEvent
from tests.faults.schedule import CELL_LOST
from tests.faults.session import PROBE
from tests.faults.test_wide_checks import served, unanswered

ROW = {"name": "f", "bytes": 1, "adler32": "00000001"}


def call(op, at, answer=None, status=200, **about):
    return Call(f"{op}-{at}", op, {"account": "owner"} | about, at, at + 0.1, status, answer)


def path_in(cell):
    return f"run/0/f.{cell << 48 | 1:x}-0"


def lost(cell, at=60):
    restore = call("command", 70, "Restored to 1970-01-01T00:00:58Z. The", words=["restore", "--cell"])
    fault = Fault(CELL_LOST, "cell", "host", at, 8, cell=cell)
    return [fault, replace(restore, answered=95), call("command", 150, words=["resume"])]


def upload(cell, at, kept=True):
    about = {"file": "f", "store": "A"}
    return [
        call("upload", at, [{"error": None}], did="set", **about, bytes=1, adler32="1"),
        call("put", at, path=f"{path_in(cell)}0", **about),
        StoreEvent(at, "A", "copy", path_in(cell), 1, 1, "ok"),
        call("finish", at + 0.2, [{"state": "available"}], **about),
        *[OnDisk("A", path_in(cell), 1, 1, at)] * kept,
    ]


def files(at, *rows, **about):
    return call("files", at, list(rows), did="set", **about)


def listing(at, path, store="A", op="look up", **row):
    return call(op, at, [ROW | {"rses": {store: [path]}} | row], dids=["f"], file="f")


def rule(at, lifetime=None):
    return call("add rule", at, [{"error": None}], rule="r", did="set", stores=["A"], copies=1, lifetime=lifetime)


def progress(at, shown=False):
    return call("progress", at, {"r": {"state": "REPLICATING", "pending": True}} if shown else {}, rules=["r"])


def heard(home, times=1):
    event = {"id": 2**52 + (home - 1 << 47), "at": "1970-01-01T00:00:10Z", "kind": "rule.added", "did": "run:set"}
    return call("events", 200, {"events": [event | {"rule": "r"}] * times}, reader="one")


def born(home):
    [event] = heard(home).answer["events"]
    return call("births", 200, {"events": [event | {"kind": "dataset.created"}]})


def unheard(*moments):
    """The feed has the upload, and none of the copies that were made at another store at these moments."""
    event = {"kind": "replica.uploaded", "did": "run:f", "store": "A"}
    lines = [*upload(2, 10), call("events", 200, {"events": [event]}, reader="one", final=True)]
    for at in moments:
        lines += [StoreEvent(at, "B", "copy", path := f"{path_in(2)}{at}", 1, 1, "ok"), listing(at + 0.2, path, "B")]
    return lines


def second_copy(cell, deleted, listed):
    path = f"{path_in(cell)}b"
    events = [StoreEvent(at, "B", op, path, 1, 1, "ok") for at, op in [(20, "copy"), (deleted, "delete")]]
    return [*upload(cell, 10), *events, listing(listed, path, "B")]


def erasure(cell, home, at=50, times=1, stays=True, lifetime=None):
    """The file's bytes are still there in the end."""
    made = [rule(10, lifetime), heard(home, times), *upload(cell, 11), listing(12, path_in(cell))]
    return [*made, call("erase", at, did="set"), replace(files(200, final=True), status=200 if stays else 404)]


def token(at, status):
    return call("use token", at, status=status, account="token-1")


def write_off(at):
    return call("write off", at, [{"error": None}], file="sole", intact=True, facts=[1, 1])


def probes(*moments):
    answers = {"upload": [{"url": path_in(1)}], "copied": {"p": {"state": "OK"}}}
    return [call(PROBE, at, answers.get(step), step=step, cell=1) for step in bystanders.STEPS for at in (*moments, 99)]


FILE, RULE, LISTED = "P2 an acknowledged file", "P2 an acknowledged rule", "P1 a listed replica"
ERASED, SIGN_IN = "An erased file is gone", "P2 a sign-in"
SPARED = listing(200, path_in(2), op="after the loss")
RESTATED = call("progress", 200, {"r": {"state": "OK", "pending": False}}, rules=["r"], final=True)
UNLISTED = call("after the loss", 200, [], file="f")
FORGOTTEN = [call("create", 59, did="set"), replace(files(100), status=404)]

EXCUSED = {
    "its dataset of the last seconds": (2, "P2 an acknowledged dataset", FORGOTTEN),
    "its copy's event of the last seconds": (2, "A replica's event", unheard(59)),
    "its file of the last seconds": (2, FILE, [*upload(2, 59), files(100)]),
    "its rule of the last seconds": (2, RULE, [rule(59), heard(2), progress(100)]),
    "its deletion of the last seconds": (2, LISTED, second_copy(2, 59, 100)),
    "its erasure is called off": (2, ERASED, erasure(1, 2, lifetime=5)),
    "which states the rule again": (2, "An event", [*erasure(1, 2, times=2), RESTATED]),
    "its file is spared": (2, ERASED, [*erasure(2, 1, stays=False), SPARED]),
    "cell 0 makes any erasure lapse": (0, ERASED, erasure(1, 1, lifetime=5)),
    "cell 0 ends a sign-in": (0, SIGN_IN, [token(10, 200), token(100, 401)]),
}
BREACHES = {
    "another cell's dataset that has no rule": (2, "P2 an acknowledged dataset", [*FORGOTTEN, born(1)]),
    "an event in the backup, beside a doubtful one": (2, "A replica's event", unheard(20, 59)),
    "a later deletion's event, of a doubtful copy": (
        2,
        "A replica's event",
        [
            *unheard(59),
            listing(160, f"{path_in(2)}59", "B"),
            StoreEvent(170, "B", "delete", f"{path_in(2)}59", 1, 1, "ok"),
        ],
    ),
    "a file in the backup": (2, FILE, [*upload(2, 57), files(100)]),
    "a file from after the restore": (2, FILE, [*upload(2, 96), files(100)]),
    "another cell's file": (2, FILE, [*upload(1, 59), files(100)]),
    "even in a doubtful dataset": (2, FILE, [call("create", 58.5, did="set"), *upload(1, 59), files(100)]),
    "missing before the loss": (2, FILE, [*upload(2, 59), files(59.6)]),
    "missing once it was back": (2, FILE, [*upload(2, 59), listing(98, path_in(2)), files(99, ROW), files(100)]),
    "never recovered": (2, "A lost cell's confirmed", [*upload(2, 59), call("after the loss", 200, [], file="f")]),
    "gone though its erasure was undone": (
        2,
        "A lost cell's confirmed",
        [*erasure(2, 2), call("undo", 51, {"cancelled": True}, did="set"), call("after the loss", 200, [], file="f")],
    ),
    "its bytes are gone": (2, "P4 every file", upload(2, 59, kept=False)),
    "wrong bytes": (2, LISTED, [*upload(2, 59), listing(100, path_in(2), bytes=2)]),
    "a path that was never written": (2, LISTED, [*upload(2, 59), listing(100, f"{path_in(2)}x")]),
    "a deletion in the backup": (2, LISTED, second_copy(2, 50, 100)),
    "another cell's deletion": (2, LISTED, second_copy(1, 59, 100)),
    "listed even after the audit": (2, LISTED, second_copy(2, 59, 160)),
    "a rule in the backup": (2, RULE, [rule(57), call("label", 59, did="set", value=1), progress(100)]),
    "another cell's rule": (2, RULE, [rule(59), heard(1), progress(100)]),
    "a rule that a part has": (2, RULE, [*upload(1, 10), rule(59), heard(2), progress(100)]),
    "a rule that was back": (2, RULE, [rule(59), progress(99, shown=True), progress(100)]),
    "an event twice": (2, "An event", [rule(59), heard(2, 2)]),
    "an event thrice": (2, "An event", [*erasure(1, 2, times=3), RESTATED]),
    "an event of a rule that is not back": (2, "An event", erasure(1, 2, times=2)),
    "called off without its rule": (2, ERASED, erasure(1, 2)),
    "lapsed without its rule": (0, ERASED, erasure(1, 1)),
    "called off without its file": (2, "A lost cell's confirmed", [*erasure(1, 2, times=2), RESTATED, UNLISTED]),
    "lapsed though final": (0, ERASED, [*erasure(1, 1, lifetime=5), replace(files(59), status=404)]),
    "another cell's erasure": (2, ERASED, erasure(1, 1, lifetime=5)),
    "an erasure after the restore": (2, ERASED, [*erasure(2, 2, at=94), SPARED]),
    "an erasure that ended": (2, ERASED, erasure(2, 2, stays=False)),
    "an erased dataset is back": (2, ERASED, [*erasure(1, 2, lifetime=5), replace(files(57), status=404)]),
    "a sign-in with another cell": (2, SIGN_IN, [token(10, 200), token(100, 401)]),
    "a sign-in before the loss": (0, SIGN_IN, [token(10, 200), token(59, 401)]),
    "a sign-in after the restore": (0, SIGN_IN, [token(99, 200), token(100, 401)]),
    "a sign-in that was quietly renewed": (0, "A lost cell 0", [replace(files(10), failed_tries=["401"])]),
    "a revoked token": (
        0,
        "P2 a revoked token",
        [token(10, 200), call("sign out", 59, status=401, account="token-1"), token(100, 200)],
    ),
    "a write-off": (2, "P4 a written-off file", [write_off(59)]),
    "the others stall at once": (2, "The other cells", probes(85)),
    "the others stall in the restore": (2, "The other cells", probes(65)),
}


@pytest.mark.parametrize("case", EXCUSED)
def test_what_the_manual_admits_is_excused(case):
    cell, promise, lines = EXCUSED[case]
    verdict = judge(History([*lost(cell), *lines]))
    assert not verdict.breaches
    assert any(each.startswith(promise) for each in verdict.excused)


@pytest.mark.parametrize("case", BREACHES)
def test_anything_else_is_a_breach(case):
    cell, promise, lines = BREACHES[case]
    assert any(each.startswith(promise) for each in judge(History([*lost(cell), *lines])).breaches)


@pytest.mark.parametrize(
    "lines", [[*lost(2), *probes(65, 85)], [*lost(0), *probes(10)], [*lost(3), Directories([3]), *probes(10)]]
)
def test_the_others_must_work_on_unless_it_was_cell_0_or_the_directory(lines):
    assert not judge(History(lines)).breaches


@pytest.mark.parametrize("lines", [lost(2, at=65), lost(2)[:1], lost(2)[:2]])
def test_a_backup_that_lags_or_a_restore_that_does_not_end_is_found(lines):
    assert judge(History(lines)).breaches


@pytest.mark.parametrize(
    ("cell", "seconds", "restored", "breach"),
    [(2, 60, 160, False), (1, 60, 160, True), (2, 0, 160, True), (2, 30, 160, True), (2, 60, 129, True)],
)
def test_a_call_may_be_passed_over_only_while_it_is_refused_for_the_lost_cell(cell, seconds, restored, breach):
    fault, restore, _ = lost(2)
    refused = replace(unanswered(), blamed=[(100 + second, cell) for second in range(seconds)])
    lines = [fault, replace(restore, answered=restored), refused, *served(range(60))]
    assert ("Calls are answered while others are" in judge(History(lines)).breaches) == breach


@pytest.mark.parametrize(("path", "breach"), [(path_in(2), False), (f"{path_in(2)}b", True)])
def test_a_replica_that_outlives_its_dataset_must_be_listed_by_name(path, breach):
    census = [listing(200, path, op="after the loss"), call("check", 201, {"breaches": []})]
    lines = [*lost(2), *upload(2, 11), listing(12, path_in(2)), *census]
    assert ("An unlisted replica is gone from its store" in judge(History(lines)).breaches) == breach


@pytest.mark.parametrize(("home", "breach"), [(2, False), (1, True)])
def test_a_refusal_that_names_the_lost_cell_is_no_excuse_for_a_file_of_another(home, breach):
    fault, restore, _ = lost(2)
    put = Call("put", "put", {"file": "g", "store": "A", "path": f"run/0/g.{home << 48:x}-a"}, 1, 2, 201)
    refused = replace(unanswered("look up"), about={"dids": ["g"]}, blamed=[(100 + second, 2) for second in range(60)])
    lines = [fault, replace(restore, answered=160), put, refused, *served(range(60))]
    assert ("Calls are answered while others are" in judge(History(lines)).breaches) == breach
