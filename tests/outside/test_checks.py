"""A made-up record in which all is well, and changes to it that each break a promise."""

from types import SimpleNamespace

import pytest

from tests.outside.checks import judge

DID, PATH, SUM = "ann:f", "ann/0/f.1-a", "00000007"
FILE = {"did": DID, "bytes": 10, "adler32": SUM}
OK = {"state": "OK", "ok": 1, "complete": True}


def entry(op, at, **facts):
    return {"op": op, "began": at, "ended": at} | facts


def call(op, at, answer=None, **about):
    return entry(op, at, **{"status": 200, "answer": answer, "failed": [], "dataset": "set"} | about)


def at_store(op, at, store):
    return entry(op, at, store=store, path=PATH, adler32=SUM)


def rule(at, id_, store, account="ann", error=None):
    return call("add rule", at, [{"error": error}], rule=id_, stores=[store], copies=1, account=account)


def row(*stores):
    return [FILE | {"sources": [{"store": store, "url": f"https://store/data/{PATH}"} for store in stores]}]


def feed(*more, ids=range(9)):
    told = [("rule.added", "home"), ("rule.added", "far"), ("rule.removed", "home"), ("replica.copied", None), *more]
    events = [{"kind": kind, "rule": id_, "meta": {"of": id_}} for kind, id_ in told]
    return {"events": [event | {"id": id_} for event, id_ in zip(events, ids, strict=False)]}


def usage(size):
    return {"series": [{"name": "B", "bytes": [size]}], "total": {"files": [1]}}


COMPLETE = "rule.complete", "far"
GOOD = {
    "home": rule(1, "home", "A"),
    "far": rule(1, "far", "B", "tight"),
    "pause": call("pause", 2, rule="far"),
    "start": call("start", 10, body={"store": "A", "files": [FILE]}),
    "put": entry("put", 11, store="A", path=f"{PATH}-of-the-client"),
    "upload": at_store("stored", 11, "A"),
    "confirmed": entry("confirmed", 12, did=DID),
    "list": call("list", 13, [{"name": "f"}]),
    "look up": call("look up", 13, row("A"), body={"dids": [DID]}),
    "read": at_store("read", 14, "A") | {"did": DID, "reply": 200},
    "resume": call("resume", 15, rule="far"),
    "copy": at_store("stored", 16, "B"),
    "close": call("close", 17),
    "refused": rule(18, "over", "C", "tight", error="No quota."),
    "progress": call("progress", 20, {"home": OK, "far": OK}, body={"ids": ["home", "far", "over"]}),
    "remove": call("remove rule", 30, rule="home"),
    "delete": at_store("deleted", 31, "A"),
    "calm": entry("calm", 40, limit=15, unfinished=0),
    "last progress": call("progress", 300, {"far": OK}, body={"ids": ["home", "far"]}, final=True),
    "usage": call("usage", 300, usage(10), by="store"),
    "traffic": call("traffic", 300, {"total": {"files": [1]}}),
    "reads": call("reads", 300, [{"did": "ann:set", "reads": 1}]),
    "quotas": call("quotas", 300, [{"account": "tight", "used": 10, "held": 0}]),
    "rebalanced": call("rebalanced", 300, {"done": True}),
    "last look up": call("look up", 301, row("B"), body={"dids": [DID]}, final=True),
    "found": at_store("found", 302, "B"),
    "events": call("events", 303, feed(COMPLETE)),
    "check": entry("command", 304, exit=0),
}
BREACHES = [  # The promise, an entry, and what changes in it.
    ("A look-up has just its files", "look up", {"answer": []}),
    ("A look-up has just its files", "look up", {"answer": [row("A")[0] | {"bytes": 9}]}),
    ("A confirmed file has a replica", "look up", {"answer": row()}),
    ("A listed replica is at its store", "look up", {"answer": row("A", "B")}),
    ("A listed replica is at its store", "upload", {"adler32": "00000008"}),
    ("A listed replica is at its store", "look up", entry("look up", 32)),
    ("A read gives the file's bytes", "read", {"adler32": "00000008"}),
    ("A dataset lists its files once", "list", {"answer": []}),
    ("A dataset lists its files once", "list", {"answer": [{"name": "f"}] * 2}),
    ("An acknowledged rule is shown", "progress", {"answer": {"far": OK}}),
    ("A removed or refused rule is not shown", "last progress", {"answer": {"home": OK, "far": OK}}),
    ("A removed or refused rule is not shown", "progress", {"answer": {"home": OK, "far": OK, "over": OK}}),
    ("Complete means OK and closed", "close", entry("close", 21)),
    ("OK counts every file", "last progress", {"answer": {"far": OK | {"ok": 0}}}),
    ("OK means that the copies exist", "copy", entry("stored", 21)),
    ("The last copy stays", "copy", entry("stored", 32)),
    ("The last copy stays", "check", at_store("damaged", 25, "B")),
    ("A locked replica stays", "delete", entry("deleted", 29)),
    ("A paused rule begins no copy", "copy", entry("stored", 14)),
    ("Accepted rules fit the quota", "calm", {"limit": 9}),
    ("A rule that fits is accepted", "calm", {"limit": 20}),
    ("An account pays for what its rules keep", "quotas", {"answer": [{"account": "ann", "used": 10, "held": 0}]}),
    ("Every rule ends OK", "last progress", {"answer": {"far": {"state": "STUCK", "complete": False}}}),
    ("Every file ends with its bytes", "found", {"adler32": "00000008"}),
    ("Spare copies and stops go", "last look up", {"answer": row("A", "B")}),
    ("An unlisted replica is gone", "check", at_store("found", 302, "A")),
    ("A rebalance ends", "rebalanced", {"answer": {"done": False}}),
    ("No event comes twice", "events", {"answer": feed(COMPLETE, ids=[1] * 9)}),
    ("A rule's adding and removal are told once", "events", {"answer": feed(COMPLETE, ("rule.added", "far"))}),
    ("rule.complete comes once", "events", {"answer": feed()}),
    ("rule.complete comes once", "events", {"answer": feed(COMPLETE, COMPLETE)}),
    ("rule.complete is true, and has its meta", "events", entry("events", 16)),
    ("Usage is what is held", "usage", {"answer": usage(11)}),
    ("Usage is what is held", "usage", {"answer": usage(9)}),
    ("Traffic counts each copy once", "traffic", {"answer": {"total": {"files": [2]}}}),
    ("Traffic counts each copy once", "traffic", {"answer": {"total": {"files": [0]}}}),
    ("Reads count each look-up once", "reads", {"answer": [{"did": "ann:set", "reads": 2}]}),
    ("Reads count each look-up once", "reads", {"answer": []}),
    ("A sound call succeeds", "list", {"status": 500}),
    ("A command succeeds", "check", {"exit": 1}),
    ("The run reaches its end", "calm", {"unfinished": 1}),
]


def judged(entries):
    return judge([SimpleNamespace(**one) for one in entries.values()])


def test_a_good_record_passes_and_each_of_its_promises_has_a_breach_below():
    found = {promise: breaches for promise, (_, breaches) in judged(GOOD).items()}
    assert found.keys() <= {promise for promise, _, _ in BREACHES}
    assert not any(found.values())


@pytest.mark.parametrize(("promise", "name", "change"), BREACHES)
def test_a_breach_is_found(promise, name, change):
    _, breaches = judged(GOOD | {name: GOOD[name] | change})[promise]
    assert breaches


def test_an_empty_record_does_not_pass():
    assert judged({})["The run reaches its end"][1]


@pytest.mark.parametrize("passed", ["B", "BC"])
def test_only_one_copy_passes_a_pause_to_save_an_upload(passed):
    wide = {"far": GOOD["far"] | {"stores": ["B", "C"], "copies": 2}, "settles": entry("settles", 0, store="A")}
    _, breaches = judged(GOOD | wide | {s: at_store("stored", 11.5, s) for s in passed})["A paused rule begins no copy"]
    assert bool(breaches) == (len(passed) > 1)
