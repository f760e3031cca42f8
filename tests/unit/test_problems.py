"""The one list of problems, decided from made-up measures."""

import re
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest

from kestrel.decisions.reports.problems import KINDS, problems
from kestrel.model.audit import DarkState
from kestrel.model.findings import NO_COPY_LEFT, StoreAudit
from kestrel.model.grid import Grid
from kestrel.model.links import Break
from kestrel.model.measures import (
    Backup,
    Blockage,
    Contents,
    Crossings,
    Delivery,
    Disk,
    Failing,
    Hidden,
    Lost,
    Machine,
    Measures,
    Queue,
    QuotaUse,
    Refused,
    Server,
    SetAside,
    Stuck,
    Survey,
    Unevaluated,
    Waits,
    Worker,
)
from kestrel.model.node import ROLES
from kestrel.model.stores import Store

NOW = datetime(2027, 1, 6, tzinfo=UTC)
WORKERS = [Worker(role, "host", 1, NOW, 0) for role in ROLES]
FULL = {1: Contents(1, 50, 99)}
FAILING = [Failing("reap", 1, None, 4, "It answered 403.")]
PAUSED = {"deletion.paused": "true"}


def grid(settings=None, **fields):
    return Grid([Store(1, "A", "https://a.example.org/", capacity=100, **{"settling": timedelta()} | fields)], settings)


def audited(days_ago=1, dark=None, waiting=()):
    dump = SimpleNamespace(judged_at=NOW - timedelta(days=days_ago))
    return Survey(audits=[StoreAudit("A", dump, dump, 0, {}, dark or {}, 0, list(waiting))])


def found(**changes):
    return problems(replace(Measures(grid(), NOW, WORKERS, stored={1: Contents(1, 50, 50)}), **changes))


def backup(seconds_behind, **changes):
    then = NOW - timedelta(seconds=seconds_behind)
    return Backup("catalogue", "/backups", timedelta(days=1), then, then, then)._replace(**changes)


def two_cells(settings=None, **changes):
    return {0: Measures(grid(settings), NOW, WORKERS), 1: replace(Measures(grid(), NOW, WORKERS), **changes)}


WRONG = [
    ("upgrade_unfinished", {"grid": Grid(grid().stores.values(), mixed=True)}),
    ("certificate_ending", {"machines": [Machine("db1", NOW + timedelta(days=59))]}),
    ("catalogue_disk_filling", {"machines": [Machine("db1", NOW + timedelta(days=61), [Disk("catalogue", 9, 10)])]}),
    (
        "catalogue_disk_filling",
        {"machines": [Machine("db1", NOW + timedelta(days=61), [Disk("catalogue", 99, 10, 7)])]},
    ),
    ("cell_silent", {"cells": two_cells() | {1: None}}),
    ("pause_incomplete", {"grid": grid(PAUSED), "cells": two_cells(PAUSED)}),
    ("deletion_paused", {"grid": grid(PAUSED), "cells": two_cells(PAUSED, grid=grid(PAUSED))}),
    ("catalogue_in_doubt", {"grid": grid({"deletion.doubt": "behind"})}),
    ("crossing_stalled", {"cells": two_cells(crossings=Crossings(prepared=1, oldest_prepared=31, leader=0))}),
    ("cell_behind", {"cells": two_cells(), "due_revision": 1}),
    ("part_missing", {"cells": two_cells(workers=WORKERS[:-1])}),
    ("backup_behind", {"cells": two_cells(backups=[backup(61)]), "backups": [backup(2)]}),
    ("files_lost", {"lost": [Lost("mei", 1, 10)], "survey": audited(waiting=[f"{NO_COPY_LEFT}: 1."])}),
    ("part_missing", {"workers": WORKERS[1:]}),
    ("evaluation_stalled", {"waits": Waits(small_locks=31)}),
    ("evaluation_stalled", {"waits": Waits(bulk_locks=601)}),
    ("evaluation_stalled", {"waits": Waits(rule_states=31)}),
    ("evaluation_stalled", {"waits": Waits(new_collections=31)}),
    ("evaluation_stalled", {"waits": Waits(subscribed_rules=601)}),
    ("work_set_aside", {"set_aside": [SetAside("Beginning an erasure", 1, ["demo:run7"], "It took too long.")]}),
    ("evaluation_stalled", {"unevaluated": [Unevaluated("demo:run7", "It took too long.")]}),
    ("standby_missing", {"server": Server(standbys=1, synchronous=True)}),
    ("vacuum_held_back", {"server": Server(oldest_transaction=8000)}),
    ("vacuum_held_back", {"server": Server(xid_age=1_100_000_000)}),
    ("backup_behind", {"backups": [backup(61)]}),
    ("backup_behind", {"backups": [backup(61, error="Full."), backup(61, reached=None)]}),
    ("backup_failing", {"backups": [backup(2), backup(61)]}),
    ("backup_failing", {"backups": [backup(2, error="Full.")]}),
    ("backup_failing", {"backups": [backup(2, base_at=NOW - timedelta(days=3))]}),
    ("store_sick", {"grid": grid(sick_writing_since=NOW), "failing": FAILING}),
    ("uploads_wait", {"grid": grid(marker=".kestrel-1", settling=timedelta(minutes=10))}),
    ("store_failed_test", {"grid": grid(failed_test="write: refused")}),
    ("store_unmarked", {"grid": grid(kind="xrootd-cluster", next_marker=".kestrel-1")}),
    ("store_unmarked", {"grid": grid(marker=".kestrel-1", former_markers=[".kestrel-0"])}),
    ("store_overlapping", {"grid": grid(shows={"copy/.kestrel-1": 1})}),
    (
        "server_unmarked",
        {"grid": grid(kind="xrootd-cluster", marker=".kestrel-1", unmarked=["https://disk7/data/.kestrel-1"])},
    ),
    ("store_full", {"stored": FULL}),
    ("rules_stuck", {"stuck_rules": 1}),
    ("subscription_refused", {"refused": [Refused("prod", "raw", 2, "Not enough quota.")]}),
    ("part_behind", {"workers": [replace(worker, arrears=1000) for worker in WORKERS]}),
    ("part_behind", {"waits": Waits(expiry=601)}),
    ("queue_old", {"queues": [Queue("archive", 1, 1, 90_000)]}),
    ("webhook_failing", {"webhooks": [Delivery("1", "https://a/", [], 5, "It did not answer in time.")]}),
    ("link_failing", {"broken_links": [Break(1, 1, NOW, NOW, "no route", False, False)]}),
    ("work_failing", {"failing": FAILING}),
    ("deletion_paused", {"grid": grid(PAUSED), "waits": Waits(expiry=601)}),
    ("drain_blocked", {"survey": Survey(blockages=[Blockage("A", 3, "No other store fits.")])}),
    ("audit_waiting", {"survey": audited(waiting=["Dump 3 was refused."])}),
    ("audit_overdue", {"survey": audited(days_ago=22)}),
    ("files_hidden", {"survey": Survey(hidden=[Hidden("A", 2)])}),
    ("store_closed", {"grid": grid(can_read=False)}),
    ("store_closed", {"grid": grid(downtimes=[(NOW, None)], sick_reading_since=NOW)}),
    ("store_without_tls", {"grid": grid(redirects_plain=True)}),
    (
        "store_unsearched",
        {
            "grid": Grid(
                [Store(1, "A", "https://a/", settling=timedelta()), Store(2, "B", "https://b/", unsearched=(1,))]
            ),
            "stored": {1: Contents(), 2: Contents()},
        },
    ),
    ("reader_unused", {"grid": grid(readers=["https://r"], reader_tests={"https://r": "it took too long"})}),
    ("store_not_exclusive", {"grid": grid(adopts=True)}),
    ("dark_files", {"survey": audited(dark={DarkState.SUSPECTED: 1})}),
    ("quota_tight", {"survey": Survey(quotas=[QuotaUse("mei", "*", 5, 0)])}),
]


@pytest.mark.parametrize(("kind", "changes"), WRONG)
def test_each_condition_is_one_problem(kind, changes):
    assert [problem.kind for problem in found(**changes)] == [kind]


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"grid": grid(cache=True), "stored": FULL},
        {"grid": grid(adopts=True, exclusive=True)},
        {"grid": grid(can_read=False), "stored": {1: Contents()}},
        {"server": Server(standbys=2, synchronous=True)},
        {"backups": [backup(59), backup(59, reached=None, base_at=None)]},
        {"waits": Waits(small_locks=5, bulk_locks=100)},
        {"survey": audited(dark={DarkState.DELETED: 9})},
        {"survey": Survey(quotas=[QuotaUse("mei", "*", 0, 0), QuotaUse("omar", "*", 8, 10)])},
    ],
)
def test_what_is_ordinary_is_no_problem(changes):
    assert found(**changes) == []


def test_the_worst_comes_first_and_a_rule_with_two_causes_counts_once():
    causes = [Stuck("lost", None, 1, NOW, None), Stuck("failing", "A", 2, NOW, "It is down.")]
    lost, stuck = found(stuck_rules=2, survey=Survey(stuck=causes), lost=[Lost("mei", 1, 10)])
    assert (lost.summary, stuck.summary) == ("1 lost file", "2 stuck rules")
    assert [case.subject for case in stuck.cases] == ["Held up by A", "Files are lost"]


def test_every_kind_is_tested_and_in_the_manual():
    manual = (Path(__file__).parents[2] / "docs/monitoring.md").read_text()
    rows = re.findall(r"^\| `(\w+)` \| (urgent|warning|notice) \|", manual, re.MULTILINE)
    assert set(rows) == {(kind.name, kind.severity) for kind in KINDS}
    assert {kind for kind, _ in WRONG} == {kind.name for kind in KINDS}


def test_a_quota_that_is_passed_is_not_called_near_its_limit():
    [problem] = found(survey=Survey(quotas=[QuotaUse("mei", "*", 6_000_000, 0), QuotaUse("ada", "*", 95, 100)]))
    assert "or over" in problem.summary
    assert [case.detail for case in problem.cases] == ["It is over its limit: 6 MB of 0 B.", "95% of 100 B is used."]
