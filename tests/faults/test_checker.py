"""The checker on small made-up records: one good story, and that story with one thing wrong."""

from datetime import UTC, datetime

import pytest

from tests.faults.checker import judge
from tests.faults.history import History
from tests.faults.record import Call, Damage, Fault, OnDisk, StoreEvent
from tests.faults.terms import ARCHIVE_DELAY, DRAINED, ERASURE_WINDOW, GRACE, TIGHT_QUOTA, UPLOAD_WINDOW, path_of_part

SIZE, SUM = TIGHT_QUOTA * 2 // 3, 0xABC
PATHS = {"A": "run/0/f.1-a", "B": "run/0/f.1-b"}
DARK = "run/stray/dark-1"


def call(moment, op, answer=None, **about):
    return Call(f"{op} at {moment}", op, {"account": "owner"} | about, moment, moment + 0.1, 200, answer)


def rule(moment, id_, store, **about):
    terms = {"rule": id_, "did": "set", "stores": [store], "copies": 1, "lifetime": None}
    return call(moment, "add rule", [{"error": None}], **terms | about)


def ok(moment, id_, **about):
    return call(moment, "progress", {id_: {"state": "OK", "pending": False}}, rules=[id_], **about)


def at_store(moment, op, store, path=None):
    return StoreEvent(moment, store, op, path or PATHS[store], SIZE, SUM, "ok")


def listing(moment, *stores):
    row = {"name": "f", "bytes": SIZE, "adler32": f"{SUM:08x}", "rses": {store: [PATHS[store]] for store in stores}}
    return call(moment, "look up", [row], dids=["f"])


def listing_without_url(moment, store):
    (made := listing(moment, "A")).answer[0]["rses"][store] = []
    return made


def wrong_size_without_url(moment):
    (made := listing_without_url(moment, "A")).answer[0]["bytes"] += 1
    return made


def dump(taken):
    return call(taken + 1, "dump", store="A", taken=taken, dark=[DARK])


STORY = [
    call(0, "upload", [{"error": None}], did="set", file="f", store="A", bytes=SIZE, adler32=f"{SUM:08x}"),
    at_store(1, "put", "A"),
    call(2, "finish", [{"state": "available"}], file="f", store="A"),
    rule(3, "r", "B"),
    at_store(5, "copy", "B"),
    ok(6, "r"),
    listing(7, "A", "B"),
    Damage(0, "A", DARK, "dark"),
]
REMOVAL = call(8, "remove rule", rule="r")
ERASURE = [call(8, "erase", did="set"), at_store(9, "delete", "A")]
SHORT_RULE = [REMOVAL, rule(10, "s", "B", lifetime=20), ok(11, "s"), at_store(15, "delete", "B")]


def late_deletion(pending):
    report = call(11, "progress", {"s": {"state": "REPLICATING", "pending": pending}}, rules=["s"])
    return [REMOVAL, rule(10, "s", "B"), report, listing(12, "B"), at_store(13, "delete", "B")]


def listed_and_deleted(moment):
    """At B, under a rule that came later than the copy and never reported."""
    return [REMOVAL, rule(10, "s", "B"), listing(moment, "B"), at_store(moment + 1, "delete", "B")]


def condemned(replaced):
    wrong_bytes = Fault("corrupt", "store", "host", 8, 2, "B")
    return [wrong_bytes, at_store(12, "delete", "B"), at_store(replaced, "copy", "B", "run/0/f.1-c")]


def condemned_first_of_two(replaced):
    """The rule's other copy has yet to come."""
    return [REMOVAL, rule(4, "s", "B", stores=["B", "C"], copies=2), *condemned(replaced)]


def moved(arrives):
    """From B to C. The old copy goes at 14."""
    move = call(12, "move", {"error": None}, rule="s", store="C")
    copies = [at_store(14, "delete", "B"), at_store(arrives, "copy", "C", "run/0/f.1-c")]
    return [REMOVAL, rule(10, "s", "B", stores=["B", "C"]), ok(11, "s"), move, *copies]


def earlier_upload(status):
    """It was deleted before the file's first copy was verified."""
    put = Call("put", "put", {"file": "f", "store": "A", "path": (path := "run/0/f.1-early")}, -9, status=status)
    return [put, at_store(-3, "put", "A", path), at_store(-2, "delete", "A", path)]


def started_early(part, at=-25):
    """A clock jumps ahead after the start of that earlier upload."""
    started = call(at, "upload", [{"error": None, "url": "run/0/f.1-early"}], **STORY[0].about)
    return [started, Fault("skew", part, "host", -9, 2, 7200), *earlier_upload(status=201)]


def misread(*states, fault="corrupt"):
    """That earlier upload was whole and in time, and its store had a fault while it was checked."""
    started = call(-10, "upload", [{"error": None, "url": "run/0/f.1-early", "attempt": "e"}], **STORY[0].about)
    told = [call(-2.9, "finish", [{"attempt": "e", "state": state}], file="f", store="A") for state in states]
    return [started, Fault(fault, "store", "host", -3, 0.5, "A"), *earlier_upload(status=201), *told]


def misread_unanswered(*late_states, fault="corrupt", given_up=-2.5):
    """Its client gave up on `finish`. Some tries were held back, and answered afterwards."""
    asked = Call("asked", "finish", {"file": "f", "store": "A", "account": "owner"}, given_up - 0.4, given_up=given_up)
    late = [call(-2.4, "late try", [{"attempt": "e", "state": state}], of="asked") for state in late_states]
    return [*misread(fault=fault), asked, *late]


def garbled_after_its_deletion():
    asked = Call("asked", "finish", {"file": "f", "store": "A", "account": "owner"}, -2.9, given_up=-0.5)
    return [*misread(fault="slow"), asked, Fault("corrupt", "store", "host", -0.9, 0.2, "A")]


def restarted_as_pending():
    return call(-2.3, "upload", [{"error": None, "url": None, "attempt": "g", "pending": True}], **STORY[0].about)


def uploaded_in_the_feed(at):
    event = {"kind": "replica.uploaded", "did": "run:f", "store": "A", "at": f"1969-12-31T23:59:{60 + at}Z"}
    return call(20, "events", {"events": [event]}, reader="y")


def duplicate(store):
    error = {"ExceptionClass": "DuplicateRule", "details": {"rule": "r"}}
    return call(9, "add rule", [{"error": error}], **rule(9, "s", store).about)


def feed(*kinds, replicas=("uploaded A", "copied B")):
    events = [{"kind": f"rule.{kind}", "rule": "r"} for kind in kinds]
    events += [{"kind": f"replica.{kind}", "did": "run:f", "store": at} for kind, at in map(str.split, replicas)]
    return call(20, "events", {"events": events}, reader="x", final=True)


def cleaned_up_twice(*between):
    path = "run/0/f.1-c"
    deletions = [StoreEvent(moment, "C", "delete", path, None, None, "missing") for moment in (8, 10)]
    heard = feed("added", replicas=["uploaded A", "copied B", "deleted C", "deleted C"])
    return [*deletions, *(at_store(9, op, "C", path) for op in between), heard]


def token_used(moment, status):
    return [call(10, "sign out"), Call("use", "use token", {"account": "owner"}, moment, moment + 0.1, status)]


def taped(moment):
    """It is written at 9."""
    path = "run/0/f.1-t"
    written = [at_store(9, "copy", "TAPE", path), OnDisk("TAPE", path, SIZE, SUM, 9)]
    return [rule(8, "s", "TAPE"), *written, ok(moment, "s")]


def paused(*later):
    """From 20 to 110, and quiet from 80."""
    return [call(20, "pause", {"quiet_at": "1970-01-01T00:01:20Z"}), call(110, "resume"), *later]


def expired(moment):
    return [rule(10, "s", "B", lifetime=20), call(moment, "progress", {}, rules=["s"])]


def outgrown(*reports):
    """Two rules of one account were accepted before the file arrived. Only one can have quota for it."""
    return [rule(0, "s", "A", account="tight0"), rule(0, "t", "B", account="tight0"), *reports]


def tried_once(write, status, *later, says="Nothing was changed."):
    """`later` are the answers to the questions about it, and None stands for a 404."""
    tried = Call("once", "single try", {"write": write, "did": "d"}, 8, 9, status, {"ExceptionMessage": says})
    asked = [(10 + number, 404 if answer is None else 200, answer) for number, answer in enumerate(later)]
    return [tried, *(Call(f"at {at}", "its effect", {"did": "d"}, at, at + 0.1, *answer) for at, *answer in asked)]


def labelled(shown):
    return [call(8, "label", did="set", value=1), call(9, "labels", {"step": shown}, did="set")]


def subscribed(rules):
    return [call(8, "create", did="labelled"), call(9, "rules", [{}] * rules, did="labelled", final=True)]


def dated(*changes, deleted, erases=True):
    """Its date is 30. Both copies are then deleted."""
    stated = rule(10, "s", "A", lifetime=20, erases=erases)
    return [REMOVAL, stated, *changes, at_store(deleted, "delete", "A"), at_store(deleted, "delete", "B")]


def undone(shown):
    return [call(8, "erase", did="set"), call(9, "undo", {"cancelled": True}, did="set"), shown]


def erased_and_missed(moment):
    return paused(
        Call("lost", "erase", {"did": "set", "account": "owner"}, 30), call(moment, "look up", [], dids=["f"])
    )


def competing(*errors):
    """Two rules, and room for one."""
    terms = [rule(8, id_, "A", did="other", fitting=1).about for id_ in "st"]
    return [call(8, "add rule", [{"error": error}], **about) for error, about in zip(errors, terms, strict=True)]


def complete(moment):
    return [call(moment, "stores", [{"store": "B", "complete": True}], did="set")]


def draining(moment, done, **about):
    """The store's one replica is deleted at 20."""
    shown = listing(9)
    shown.answer[0]["rses"][DRAINED] = [path := "run/0/f.1-d"]
    life = [at_store(8, "copy", DRAINED, path), shown, call(10, "drain"), at_store(20, "delete", DRAINED, path)]
    return [*life, call(moment, "drain status", {"done": done}, **about)]


def competing_uploads(opened, held=None, last=9):
    """Three uploads, and room for two."""
    errors = [None] * opened + [{"ExceptionClass": "InsufficientAccountLimit"}] * (3 - opened)
    about = {"payer": "p", "bytes": 10, "room": 29}
    starts = [
        call(at, "competing upload", [{"error": e}], **about) for at, e in zip((8, 8.5, last), errors, strict=True)
    ]
    return [*starts, call(last + 1, "held", [{"held": held or 10 * opened}], payer="p")]


def joined_a_full_rule(store):
    return [rule(3, "s", store, did="other", fitting=1, uses_up=True), call(4, "attach", did="other", children=["f"])]


def suspended(status):
    return [*lapsed(9)[:1], call(10, "take right", did="set", ends="owner"), token_used(12, status)[1]]


def lapsed(moment, *later):
    """An administrator's erasure at 8."""
    return [call(8, "erase", did="set", account="giver", owner="owner"), call(moment, "take right", did="set"), *later]


def sole_copy(problems, listed_afterwards=False):
    lost, about = [{"did": "run:sole"}], {"file": "sole", "store": "A", "again": True}
    return [
        call(8, "lost files", lost, file="sole"),
        call(9, "problems", {"problems": [{"kind": kind} for kind in problems]}, file="sole"),
        call(10, "sole upload", **about),
        call(11, "sole finish", [{"state": "available"}], **about),
        call(12, "lost files", lost * listed_afterwards, file="sole"),
        call(13, "problems", {"problems": []}, file="sole"),
    ]


def lost_again(losses=2, store="A", began=11, bad_at=("A", 11.5)):
    """A file is listed as lost after its second upload, and a store has sent wrong bytes."""
    bad = [
        {"kind": "replica.bad", "did": "run:sole", "store": where, "at": datetime.fromtimestamp(at, UTC).isoformat()}
        for where, at in [("A", 7), bad_at][:losses]
    ]
    told = call(14, "events", {"events": bad}, reader="y")
    return [
        *sole_copy(["files_lost"], listed_afterwards=True),
        told,
        Fault("corrupt", "store", "host", began, 2, store),
    ]


def breaches(extra):
    gone = {line.path for line in extra if isinstance(line, Damage) or getattr(line, "op", "") == "delete"}
    disks = [OnDisk(store, path, SIZE, SUM, 0) for store, path in PATHS.items() if path not in gone]
    return {promise.split()[0] for promise in judge(History(STORY + extra + disks)).breaches}


@pytest.mark.parametrize(
    "extra",
    [
        [ok(9, "r", final=True)],
        [REMOVAL, at_store(9, "delete", "B")],
        late_deletion(pending=True),
        listed_and_deleted(11),
        condemned(11),
        condemned_first_of_two(11),
        [*moved(13), ok(13.5, "s")],
        earlier_upload(status=0),
        started_early("catalogue machine"),
        misread("failed"),
        misread_unanswered(),
        misread_unanswered("failed"),
        [*misread_unanswered(), uploaded_in_the_feed(-1)],
        [Call("lost", "remove rule", {"rule": "r"}, 8), at_store(9, "delete", "B")],
        [*ERASURE, at_store(9 + ERASURE_WINDOW, "delete", "B")],
        [*SHORT_RULE[:-1], at_store(21, "delete", "B"), Fault("skew", "catalogue machine", "host", 14, 2, 90)],
        [dump(1), dump(1 + GRACE), at_store(2 + 2 * GRACE, "delete", "A", DARK)],
        [rule(8, "s", "A", account="tight0")],
        [rule(0, "s", "A"), listing(8, "A")],
        [duplicate("B")],
        [REMOVAL, feed("added", "removed")],
        [
            REMOVAL,
            at_store(9, "delete", "B"),
            feed("added", "removed", replicas=["uploaded A", "copied B", "deleted B"]),
        ],
        [feed("added", replicas=["uploaded A", "recovered B"])],
        cleaned_up_twice("copy"),
        token_used(9, 200),
        token_used(12, 401),
        taped(9 + ARCHIVE_DELAY),
        paused(REMOVAL, at_store(79, "delete", "B")),
        paused(*expired(111)),
        outgrown(ok(8, "s")),
        dated(deleted=30 + ERASURE_WINDOW),
        dated(call(31, "remove rule", rule="s"), deleted=99),
        undone(ok(10, "r")),
        erased_and_missed(111),
        competing(None, {"ExceptionClass": "InsufficientAccountLimit"}),
        competing_uploads(2),
        joined_a_full_rule("C"),
        suspended(401),
        competing_uploads(3, last=8 + UPLOAD_WINDOW),
        lapsed(9, call(10, "progress", {}, rules=["r"]), ok(99, "r", final=True)),
        lapsed(8 + ERASURE_WINDOW, at_store(98, "delete", "A"), at_store(99, "delete", "B")),
        sole_copy(["files_lost"]),
        lost_again(),
        complete(6),
        draining(15, done=False),
        draining(21, done=True, final=True),
        tried_once("create", 503, None, None),
        tried_once("remove rule", 503, [{}], [{}]),
        tried_once("add rule", 503, [], [{}], [{}], says="It may have been carried out."),
        tried_once("upload", 200, [{}], [], says=""),
        [feed("added"), *labelled(1), *subscribed(1), call(8, "forbidden", [{"error": {"ExceptionClass": "No"}}])],
    ],
)
def test_what_the_promises_allow_is_no_breach(extra):
    assert not breaches(extra)


@pytest.mark.parametrize(
    ("promise", "extra"),
    [
        ("P1", [listing(4, "B")]),
        ("P1", [listing_without_url(4, "B")]),
        ("P1", [wrong_size_without_url(4)]),
        ("P1", [at_store(8, "delete", "A"), listing(9, "A")]),
        ("P2", [call(8, "progress", {}, rules=["r"])]),
        ("P2", [REMOVAL, ok(9, "r")]),
        ("P2", [call(8, "files", [], did="set")]),
        ("P3", [ok(4, "r")]),
        ("P3", [call(9, "progress", {"r": {"state": "STUCK", "pending": False}}, rules=["r"], final=True)]),
        ("P4", [at_store(8, "delete", "B")]),
        ("P3", [*moved(13), ok(12.5, "s")]),
        ("P4", moved(15)),
        ("P4", SHORT_RULE),
        ("P1", [Call("put", "put", {"file": "f", "store": "A", "path": PATHS["A"]}, 0.5, 1, 201)]),  # It is listed.
        ("P4", earlier_upload(status=201)),
        ("P4", started_early("service machine")),
        ("P4", started_early("catalogue machine", at=-10)),
        ("P4", [*SHORT_RULE, Fault("skew", "catalogue machine", "host", 14, 2, 90)]),
        ("P4", [*SHORT_RULE[:-1], at_store(21, "delete", "B"), Fault("skew", "service machine", "host", 14, 2, 90)]),
        ("P4", misread()),
        ("P4", misread("pending", "failed")),
        ("P4", misread("failed", fault="slow")),
        ("P4", misread_unanswered("pending")),
        ("P4", misread_unanswered(fault="slow")),
        ("P4", garbled_after_its_deletion()),
        ("P4", [*misread_unanswered(), restarted_as_pending()]),
        ("P4", [*misread_unanswered(), uploaded_in_the_feed(-2.5)]),
        ("P4", misread_unanswered(given_up=-3.1)),
        ("P4", late_deletion(pending=False)),
        ("P4", listed_and_deleted(50)),
        ("P4", [rule(0, "s", "A"), at_store(8, "delete", "A")]),
        ("P4", condemned(13)),
        ("P4", condemned_first_of_two(13)),
        ("P4", condemned(13)[:-1]),
        ("P4", [*SHORT_RULE, Fault("skew", "service machine", "host", 14, 2, 90)]),
        ("P4", [REMOVAL, at_store(9, "delete", "A"), at_store(10, "delete", "B")]),
        ("P4", [Damage(8, "A", PATHS["A"], "lost"), REMOVAL, at_store(9, "delete", "B")]),
        ("P4", [*ERASURE, at_store(10, "delete", "B")]),
        ("P4", [*ERASURE, call(10, "undo", {"cancelled": True}, did="set"), at_store(99, "delete", "B")]),
        ("P5", [dump(1), at_store(99, "delete", "A", DARK)]),
        ("P5", [dump(1), dump(2), at_store(99, "delete", "A", DARK)]),
        ("P5", [dump(1), dump(1 + GRACE), at_store(3 + GRACE, "delete", "A", DARK)]),
        ("P6", [Damage(8, "B", PATHS["B"], "lost"), ok(99, "r", final=True)]),
        ("P7", [rule(8, "s", "A", account="tight0"), rule(9, "t", "B", account="tight0")]),
        ("A", [at_store(8, "copy", "B")]),
        ("P2", [rule(0, "s", "A"), listing(8, "B")]),
        ("P2", [call(8, "files", [{"name": "f", "bytes": SIZE, "adler32": "1"}], did="set")]),
        ("P2", labelled(0)),
        ("P2", [call(8, "forbidden")]),
        ("P2", [Call("late", "quotas", {}, 8, 9, 401)]),
        ("P7", [duplicate("A")]),
        ("P7", [REMOVAL, duplicate("B")]),
        ("A", subscribed(0)),
        ("A", subscribed(2)),
        ("An", [feed()]),
        ("An", [feed("added", "added")]),
        ("An", [feed("added", "removed")]),
        ("An", [REMOVAL, feed("added")]),
        ("A", [feed("added", replicas=["uploaded A"])]),
        ("A", [feed("added", replicas=["uploaded A", "copied B", "copied B"])]),
        ("A", [feed("added", replicas=["uploaded A", "copied B", "deleted B"])]),
        ("A", [REMOVAL, at_store(9, "delete", "B"), feed("added", "removed")]),
        ("A", cleaned_up_twice()),
        ("P2", token_used(9, 401)),
        ("P2", token_used(12, 200)),
        ("P1", taped(9.1)),
        ("Nothing", paused(REMOVAL, at_store(90, "delete", "B"))),
        ("No", paused(*expired(40))),
        ("P7", outgrown(ok(8, "s"), ok(9, "t"))),
        ("P4", dated(deleted=31)),
        ("P4", dated(deleted=99, erases=False)),
        ("P4", dated(call(20, "remove rule", rule="s"), deleted=99)),
        ("P4", dated(call(20, "extend", rule="s", lifetime=80), deleted=99)),
        ("An", dated(deleted=99)[:2]),
        ("An", undone(call(10, "progress", {}, rules=["r"]))),
        ("Erasures", erased_and_missed(60)),
        ("P7", competing(None, None)),
        ("P7", competing(*[{"ExceptionClass": "InsufficientAccountLimit"}] * 2)),
        ("P7", joined_a_full_rule("B")),
        ("P2", suspended(200)),
        ("P7", competing_uploads(3)),
        ("P7", competing_uploads(1)),
        ("P7", competing_uploads(2, held=10)),
        ("P7", competing_uploads(2, held=30)),
        ("P4", lapsed(9, at_store(98, "delete", "A"), at_store(99, "delete", "B"))),
        ("Lapsed", lapsed(9, call(99, "progress", {}, rules=["r"], final=True))),
        ("Status", sole_copy(["store_sick"])),
        ("Lost", sole_copy(["files_lost"], listed_afterwards=True)),
        ("Lost", lost_again(losses=1)),
        ("Lost", lost_again(store="B")),
        ("Lost", lost_again(began=5)),
        ("Lost", lost_again(bad_at=("B", 11.5))),
        ("Lost", lost_again(bad_at=("A", 13))),
        ("P1", complete(4)),
        ("P2", [call(10, "drain"), Call("status", "drain status", {}, 11, 12, 404)]),
        ("Drains", draining(15, done=True)),
        ("Drains", draining(99, done=False, final=True)),
        ("P2", tried_once("close", 200, {"is_open": True}, says="")),
        ("P2", tried_once("change rule", 200, [{"priority": 3}], says="")),
        ('"Nothing', tried_once("create", 503, None, [])),
        ('"Nothing', tried_once("label", 503, {"step": 1})),
        ('"Nothing', tried_once("upload", 503, [{}], [])),
        ('"Nothing', tried_once("add rule", 429, [], [{}])),
        ('"Nothing', tried_once("remove rule", 503, [{}], [])),
        ("A", tried_once("dry run", 200, [{}], says="")),
        ("A", tried_once("remove locked rule", 409, [], says="")),
        ("P2", tried_once("label", 201, {}, says="")),
        ("P2", tried_once("add rule", 503, [{}], [], says="It may have been carried out.")),
        ("P2", tried_once("remove rule", 0, [], [{}], says="")),
    ],
)
def test_a_breach_is_found_and_named(promise, extra):
    assert breaches(extra) == {promise}


@pytest.mark.parametrize("final", [True, False])
def test_a_second_loss_must_be_heard_by_every_reader_that_has_read_so_far(final):
    deaf = call(15, "events", {"events": []}, reader="z", final=final)
    assert ("Lost" in breaches([*lost_again(), deaf])) == final


@pytest.mark.parametrize(("unmounted_at", "excused"), [(8.15, True), (8.25, False)])
def test_a_lost_mount_excuses_a_read_only_as_far_as_the_clocks_may_differ(unmounted_at, excused):
    read = Call("get", "get", {"file": "f", "store": "A", "path": PATHS["A"]}, 8, 8.1, 404, [0, 1])
    history = History([*STORY, read, Fault("unmounted", "store", "host", unmounted_at, 2, "A")], slack=0.1)
    assert ("P1 a read gives the file's bytes" not in judge(history).breaches) == excused


@pytest.mark.parametrize("path", ["run/0/f.1-0123456789afffff", "run/0/1-8123456789afffff-1.f"])
@pytest.mark.parametrize(("adler32", "promises"), [(SUM, set()), (SUM + 1, {"P1", "P4"})])
def test_an_object_has_the_bytes_of_the_part_that_it_was_completed_from(path, adler32, promises):
    part, sealed = path_of_part(path, "an upload's id, as long as a store's"), path.replace("fffff", "00000")
    (shown := listing(3, "A")).answer[0]["rses"]["A"] = [sealed]
    record = [
        STORY[0],
        Call("put", "put", {"file": "f", "store": "A", "path": part}, 0.5, 1.1, 200),
        StoreEvent(1, "A", "put", part, SIZE, adler32, "ok"),
        StoreEvent(1.5, "A", "move", sealed, SIZE, adler32, "ok", source=part),
        STORY[2],
        shown,
        OnDisk("A", sealed, SIZE, adler32, 1.5),
    ]
    assert {promise.split()[0] for promise in judge(History(record)).breaches} == promises
