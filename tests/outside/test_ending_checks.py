"""Made-up stories of --endings in which all is well, and changes to them that each break a promise."""

import pytest

from tests.outside.test_checks import DID, FILE, GOOD, OK, PATH, at_store, call, entry, judged, rule

UPLOADED = {name: GOOD[name] for name in ("home", "start", "upload", "confirmed", "close")}
ERASE = call("erase", 30, account="ann", window=10)


def progress(at, shown, **about):
    return call("progress", at, {"home": OK} if shown else {}, body={"ids": ["home"]}, **about)


def dump(at):
    return call("dump", at, store="C", taken=at, paths=[PATH], grace=10)


STORIES = {
    "expiry": {
        "home": rule(1, "home", "A") | {"lifetime": 30},
        "before": progress(30, True),
        "after": progress(32, False),
        "last": progress(99, False, final=True),
    },
    "move": {
        "before": progress(20, True),
        "move": call("move", 21, rule="home", stores=["B"]),
        "copy": at_store("stored", 23, "B"),
        "after": progress(24, True),
        "delete": at_store("deleted", 25, "A"),
    },
    "erasure": {"erase": ERASE, "after": progress(31, False), "delete": at_store("deleted", 40, "A")},
    "undo": {
        "erase": ERASE,
        "between": progress(31, False),
        "undo": call("undo", 39, {"cancelled": True}),
        "after": progress(40, True),
    },
    "audit": {
        "plant": at_store("planted", 19, "C"),
        "first": dump(20),
        "second": dump(30),
        "delete": at_store("deleted", 41, "C"),
        "damage": at_store("damaged", 50, "A"),
        "losses": call("losses", 60, [FILE | {"store": "A"}]),
    },
}
DARK = "A dark file needs two dumps, past their grace"
BREACHES = [  # The promise, a story, an entry, and what changes in it.
    ("An acknowledged rule is shown", "expiry", "before", {"answer": {}}),
    ("A removed or refused rule is not shown", "expiry", "last", progress(99, True)),
    ("OK means that the copies exist", "move", "after", progress(22, True)),
    ("A locked replica stays", "move", "delete", entry("deleted", 22)),
    ("The last copy stays", "erasure", "delete", entry("deleted", 39)),
    ("The last copy stays", "erasure", "claim", rule(29, "his", "A", "bob")),
    ("The last copy stays", "erasure", "share", call("share", 29, did=DID)),
    ("An erased file's bytes go", "erasure", "found", at_store("found", 99, "B")),
    ("A removed or refused rule is not shown", "erasure", "after", progress(31, True)),
    ("An undo within the window works", "undo", "undo", {"answer": {"cancelled": False}}),
    ("An acknowledged rule is shown", "undo", "after", {"answer": {}}),
    ("The last copy stays", "undo", "delete", at_store("deleted", 41, "A")),
    ("A locked replica stays", "undo", "delete", at_store("deleted", 41, "A")),
    (DARK, "audit", "first", {"paths": []}),
    (DARK, "audit", "first", {"taken": 21}),
    (DARK, "audit", "delete", entry("deleted", 39)),
    ("A dark file goes", "audit", "delete", {"store": "B"}),
    ("Only a damaged replica is called lost", "audit", "damage", {"store": "B"}),
]


@pytest.mark.parametrize(("promise", "story", "name", "change"), BREACHES)
def test_a_breach_is_found_only_after_the_change(promise, story, name, change):
    good = UPLOADED | STORIES[story]
    assert not judged(good).get(promise, (0, []))[1]
    assert judged(good | {name: good.get(name, {}) | change})[promise][1]
