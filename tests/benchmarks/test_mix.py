"""The mix offers what the specification says, and its judge notices each kind of miss."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest

from benchmarks.background import Dataset
from benchmarks.mix import clusters, report
from benchmarks.mix.__main__ import highest
from benchmarks.mix.ledger import ALREADY_DOOMED, DOOMED, LOCKED, NEVER_LISTED, UNEXPLAINED, Ledger, Work
from benchmarks.mix.records import NEVER, Change, Evidence, Machine, Seen, Sighting, Tally, Upload
from benchmarks.mix.scenario import OLDEST, Shape, draw
from benchmarks.mix.trace import Step, key_of
from kestrel.model.names import replica_path

STORES = [f"S{number:02d}" for number in range(30)]


def test_rules_have_the_specified_sizes_and_stores_and_all_need_copies():
    scenario = draw(Shape(k=50, files=0), STORES)
    rules = [rule for rule in scenario.rules if int(rule.at) in scenario.shape.window]
    assert len(rules) == 50 * 300
    assert sum(rule.files for rule in rules) / len(rules) == pytest.approx(12, rel=0.02)
    stores = Counter(rule.store for rule in rules)
    assert stores[STORES[1]] / stores[STORES[5]] == pytest.approx(3, rel=0.15)
    homes = {dataset.name: dataset.stores for dataset in scenario.popular}
    turns = defaultdict(list)
    for rule in scenario.rules:
        assert rule.store not in homes[rule.dataset]
        turns[rule.dataset, rule.store].append(rule)
    assert all(later.at > earlier.expires + OLDEST for each in turns.values() for earlier, later in pairwise(each))


def test_a_seed_repeats_the_traffic_under_new_names():
    first, second = (draw(Shape(k=1, files=0), STORES).rules for _ in range(2))
    assert [(rule.at, rule.store, rule.files) for rule in first] == [(r.at, r.store, r.files) for r in second]
    assert not {rule.dataset for rule in first} & {rule.dataset for rule in second}


@pytest.mark.parametrize("limit", [0, 1, 7, 10, 137])
def test_the_search_ends_within_a_tenth_of_the_limit(limit):
    assert limit / 1.1 <= highest(lambda k: k <= limit, 10) <= limit


class Story:
    """A run in which all went well, until a test rewrites it."""

    def __init__(self):
        self.scenario = scenario = draw(Shape(k=1, duration=60, files=0, without=("big", "losses")), STORES)
        self.seen = Seen(lookups={50: [0.001]}, warm_up=Tally(1000), measured=Tally(1000), lags=[0.001])
        self.stores = {store: Evidence([], 0, []) for store in STORES}
        self.paths, self.steps = {}, {}
        healthy = [rule for rule in scenario.expiring if not scenario.needs_hung(rule)]
        self.rule = next(rule for rule in healthy if rule.files == 1 and rule.at < 45 and rule.expires > 50)
        for rule in healthy:
            self.seen.accepted[rule.id] = rule.at
            self.seen.ok_asked[rule.id] = self.seen.ok_at[rule.id] = rule.complete + 2
            for name in map(Dataset(rule.dataset, 0, ()).file, range(1 if rule.source else rule.files)):
                self.paths[rule.id] = path = replica_path("mix", name, 1, 2**40 + len(self.paths))
                self.stores[rule.store].changes += [
                    Change(rule.complete + 1, "copy", path),
                    Change(rule.expires + 1, "delete", path),
                ]
                if rule.source:
                    self.seen.uploads.append(Upload(name, rule.id, rule.complete, rule.complete + 0.2))
                    self.stores[rule.source].changes += [
                        Change(rule.complete + 0.1, "put", f"{path[:-5]}fffff"),
                        Change(rule.complete + 0.15, "copy", f"{path[:-1]}f"),
                        Change(rule.complete + 1, "delete", f"{path[:-5]}fffff"),
                    ]
        self.path, self.changes = self.paths[self.rule.id], self.stores[self.rule.store].changes

    def change(self, op):
        return next(change for change in self.changes if (change.op, change.path) == (op, self.path))

    def ledger(self):
        return Ledger(self.scenario, [Machine(0, 1, {}, {}, [self.seen], self.stores)], self.steps)

    def misses(self):
        return [condition.name for condition in report.conditions(self.ledger()) if not condition.met]

    def add_stay(self, *steps, came=0.3):
        """The rule's file is also at its store for a moment, under another path. Times count from the rule."""
        path, at = f"{self.path[:-16]}{2**41 + len(self.steps):016x}", self.rule.at
        self.changes += [Change(at + came, "copy", path), Change(at + 0.9, "delete", path)]
        self.steps[key_of(path)] = [Step(at + began, *rest) for began, *rest in steps]

    def never_copy(self):
        self.changes[:] = [change for change in self.changes if change.path != self.path]
        del self.seen.ok_at[self.rule.id]


PROMISES = "promises kept at the stores"
COPIES, DELETIONS = (f"no {noun} over 30 s old at the end" for noun in ("copies", "deletions"))
WARM_UP = "under 0.1% of warm-up work never ends"
OLD = replica_path("mix", "old", 1, 1)
REWRITES = {
    "nothing": (lambda s: None, []),
    "a locked replica goes": (lambda s: setattr(s.change("delete"), "time", s.rule.expires - 1), [COPIES, PROMISES]),
    "a rule is OK before its copy": (lambda s: setattr(s.change("copy"), "time", s.rule.at + 3), [PROMISES]),
    "a file is damaged": (lambda s: s.stores[s.rule.store].damaged.append(s.path), [PROMISES]),
    "an old replica is deleted": (lambda s: s.changes.append(Change(9, "delete", OLD)), [PROMISES]),
    "a deleted one is listed": (lambda s: s.seen.sightings.append(Sighting(99, 99, s.rule.store, s.path)), [PROMISES]),
    "a copy was there already": (lambda s: setattr(s.change("copy"), "time", 0), [COPIES]),
    "a copy is never verified": (lambda s: s.seen.ok_at.pop(s.rule.id), [WARM_UP, COPIES]),
    "a deletion is never done": (lambda s: s.changes.remove(s.change("delete")), [DELETIONS]),
    "a call fails": (lambda s: s.seen.measured.failures.update(["503"]), ["under 0.1% of calls fail"]),
    "a call of the warm-up fails": (lambda s: s.seen.warm_up.failures.update(["503"]), ["  in the warm-up too"]),
    "an upload of the warm-up never ends": (
        lambda s: setattr(min(s.seen.uploads, key=lambda one: one.due), "available", report.NEVER),
        [WARM_UP],
    ),
}


@pytest.mark.parametrize("what", REWRITES)
def test_the_judge_notices_when(what):
    story, (rewrite, misses) = Story(), REWRITES[what]
    rewrite(story)
    assert story.misses() == misses


GIVEN_UP = (0.4, "copying", "leftover", True), (0.6, "leftover", "deleting", True)
EARLY, LATE = (-1, "available", "deleting", False), (0.5, "available", "deleting", False)
LEAVINGS = {  # The steps of a path that left while its rule stood, the breaches, and the reports that are cleared.
    "never listed": (GIVEN_UP, [], [NEVER_LISTED]),
    "doomed before the rule": ([EARLY], [], [ALREADY_DOOMED]),
    "not traced": ([], [UNEXPLAINED], []),
    "deleted without a decision": (GIVEN_UP[:1], [UNEXPLAINED], []),
    "doomed before the rule's lock was made": ([LATE], [DOOMED], []),
    "doomed under an earlier lock": ([(*EARLY[:3], True)], [UNEXPLAINED, LOCKED], []),
    "listed after all": ([GIVEN_UP[0], LATE], [DOOMED], []),
    "called a leftover": ([(0.4, "available", "leftover", True), GIVEN_UP[1]], [DOOMED, LOCKED], []),
    "bad, and not replaced": ([(0.4, "available", "bad", True), (0.6, "bad", "deleting", True)], [UNEXPLAINED], []),
}


@pytest.mark.parametrize("what", LEAVINGS)
def test_a_file_that_leaves_under_a_rule_is_a_breach_unless_its_steps_explain_it(what):
    story, (steps, breaches, cleared) = Story(), LEAVINGS[what]
    story.never_copy()
    story.add_stay(*steps)
    ledger = story.ledger()
    assert [[each.kind for each in some] for some in (ledger.breaches, ledger.cleared)] == [breaches, cleared]
    assert COPIES in story.misses()


def test_one_explained_stay_does_not_excuse_another():
    story = Story()
    story.never_copy()
    story.add_stay()
    story.add_stay(*GIVEN_UP)
    assert PROMISES in story.misses()


def test_no_steps_excuse_the_deletion_of_a_file_that_was_promised():
    story = Story()
    story.changes[:] = [change for change in story.changes if change.path != story.path]
    story.add_stay(*GIVEN_UP)
    assert PROMISES in story.misses()


def test_a_later_copy_does_not_hide_the_deletion_of_a_listed_replica():
    story = Story()
    story.add_stay(LATE, came=-5)
    assert story.misses() == [PROMISES]


def test_every_report_is_counted_and_kept(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    story, paths = Story(), [f"damaged{number:02d}" for number in range(20)]
    story.stores[STORES[0]].damaged += paths
    story.never_copy()
    story.add_stay(*GIVEN_UP)
    printed = list(report.reports(story.ledger(), SimpleNamespace(stream=lambda *_: []), 0))
    assert {"Breach: P1: a file is missing or damaged: 20", f"No breach: {NEVER_LISTED}: 1"} <= set(printed)
    (kept,) = tmp_path.iterdir()
    assert all(text in kept.read_text() for text in [*paths, "copying -> leftover"]) and str(kept) in printed[-1]


def test_a_run_that_misses_names_the_stores_of_its_overdue_copies():
    ledger = Story().ledger()
    ledger.copies += [Work(-100, NEVER, ("HERE", "THERE"))] * 2 + [Work(-100, NEVER, ("HERE", None))]
    status = {"problems": [{"kind": "store_sick", "cases": [{"subject": "HERE", "detail": "It refuses."}]}]}
    assert list(report.suspects(ledger, SimpleNamespace(get=lambda _: status))) == [
        "Of 3 overdue copies: 3 at HERE.",
        "Of 3 overdue copies: 2 from THERE.",
        "Kestrel reports store_sick. HERE: It refuses.",
    ]


SMALL_RUN = {"k": 1, "duration": 10, "lifetime": 10, "big": 5000, "files": 5000, "stores": 8, "accounts": 50}


def mix(*arguments, **environment):
    argv, options = [sys.executable, "-m", "benchmarks.mix", *map(str, arguments)], {"env": os.environ | environment}
    return subprocess.Popen(argv, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True, **options)


@pytest.mark.slow
@pytest.mark.parametrize("bug", ["ignored_locks", "disguised"])
def test_a_run_finds_a_planted_bug_that_deletes_locked_replicas(bug):
    path = os.pathsep.join(filter(None, [str(Path(__file__).with_name("planted")), os.environ.get("PYTHONPATH")]))
    sizes = (f"--{key}={size}" for key, size in SMALL_RUN.items())
    output = mix(*sizes, "--without=check", PYTHONPATH=path, PLANTED_BUG=bug).communicate()[0]
    assert f"MISS  {PROMISES}" in output and f"Breach: {LOCKED}" in output, output
    Path(output.partition("Every report is in ")[2].partition(".\n")[0]).unlink()
    logs = Path(output.partition("logs are in ")[2].partition(".\n")[0])
    assert "started" in next(logs.glob("reaper*")).read_text()
    shutil.rmtree(logs)


@pytest.mark.slow
def test_a_run_from_two_machines_keeps_the_promises_and_says_that_it_is_small(start_cluster, tmp_path):
    settings, grid = clusters.layout(Shape(**SMALL_RUN))
    cluster = start_cluster(settings, grid=grid)
    here = "--dir", cluster.dir
    assert mix(*here, *(f"--{key}={size}" for key, size in SMALL_RUN.items()), "prepare", tmp_path).wait() == 0
    play = "play", tmp_path, "--start", time.time() + 20, "--parts", 2
    assert [each.wait() for each in (mix(*here, *play, "--part", 0), mix(*play, "--part", 1))] == [0, 0]
    output = mix(*here, "judge", tmp_path).communicate()[0]
    assert f"pass  {PROMISES}" in output and "pass  kestrel check" in output, output
    assert "its K does not count: 10 seconds, not 300" in output
    assert "ms of CPU for K = 1" in output.splitlines()[-1]
    assert len(output.rpartition("In short:")[2]) < 1900


def test_an_upload_that_kestrel_seals_by_a_put_is_a_replica_and_the_clients_own_is_not():
    story = Story()
    sources = [story.stores[rule.source] for rule in story.scenario.expiring if rule.source]
    seals = [one for store in sources for one in store.changes if (one.op, one.path[-1]) == ("copy", "f")]
    for seal in seals:
        seal.op = "put"
    assert seals and not story.ledger().breaches
    for seal in seals:
        seal.path = f"{seal.path[:-5]}fffff"
    assert story.ledger().breaches
