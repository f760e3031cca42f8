"""The model of a real grid has the specified sizes and stores, and its judge notices each kind of miss."""

import statistics
import subprocess
import sys
import tomllib
from collections import Counter
from types import SimpleNamespace

import pytest

from benchmarks.mix import blame, clusters, real, real_report
from benchmarks.mix.ledger import Work
from benchmarks.mix.records import NEVER, Evidence, Upload
from benchmarks.mix.scenario import Shape, draw
from kestrel.launcher.processes.standins import Standin
from kestrel.model import byte_scale
from kestrel.standin import synthetic
from kestrel.standin.pacing import Stage

SHAPE = Shape(real=True, files=0, **real.usual_shape(quick=False))
STORES = [f"S{rank:04d}" for rank in range(1, 31)]
NAMES = [f"{synthetic.LIFELIKE}{number}" for number in range(2000)]
SMALL = next(name for name in NAMES if synthetic.facts(name)[0] < 50_000)  # Its 2T is under a second.


def test_sizes_have_the_specified_median_and_mean():
    sizes = [len(synthetic.content(name)) for name in NAMES]
    assert statistics.median(sizes) == pytest.approx(163_000, rel=0.1)
    assert statistics.mean(sizes) == pytest.approx(333_000, rel=0.15)


def test_a_run_has_the_specified_times_names_and_stores():
    assert (SHAPE.window, SHAPE.departures()) == (range(300, 600), [])
    assert all(rule.dataset.startswith(synthetic.LIFELIKE) for rule in draw(SHAPE, STORES).expiring)
    stores = tomllib.loads(clusters.layout(SHAPE)[1])["stores"]
    kinds = Counter(Standin.declare(name, 1, False, one["standin"]).kind for name, one in stores.items())
    assert kinds == {"xrootd": 8, "dcache": 8, "eos": 7, "storm": 7}
    assert not any("max_inbound" in one for one in stores.values())


def test_the_scale_divides_the_built_in_sizes():
    code = "from kestrel.verification import proofs; print(proofs.LARGEST_UPLOAD_READ)"
    said = subprocess.run([sys.executable, "-c", code], env={byte_scale.VARIABLE: "1000"}, capture_output=True)
    assert said.stdout == b"100000\n"


@pytest.mark.parametrize(("confirmed", "met"), [(404, True), (407, False), (NEVER, False)])
def test_an_upload_is_timed_from_its_last_byte(confirmed, met):
    scenario = draw(SHAPE, STORES)
    rule = next(rule for rule in scenario.expiring if rule.source not in (None, scenario.hung))
    seen = SimpleNamespace(uploads=[Upload(SMALL, rule.id, 350, confirmed, sent=400)])
    ledger = SimpleNamespace(scenario=scenario, seen=seen, rules={rule.id: rule}, writes=lambda _: [])
    assert real_report.timely("uploads", list(real_report.uploads(ledger)), SHAPE).met is met


@pytest.mark.parametrize(
    ("sealed", "confirmed", "copies", "met"),
    [
        (401, 420, {}, True),
        (401, 422, {}, False),
        (430, 445, {}, True),  # Its sealing copy was slow, and so it had not settled.
        (401, 422, {"S0001": 432}, True),
        (401, 422, {"S0004": 432}, False),  # That store cannot sync.
        (401, 422, {"S0001": 455}, False),  # It began after the settling.
        (401, 470, {"S0001": 432}, False),
        (430, 451, {"S0001": 460}, False),  # It would not have been synced in time.
        (401, NEVER, {"S0001": 432}, False),
    ],
)
def test_an_upload_that_settled_is_late_unless_its_guard_copy_was_in_time(sealed, confirmed, copies, met):
    name = next(name for name in NAMES if 2_900_000 < synthetic.facts(name)[0] < 3_100_000)  # It has about 65 s.
    scenario = draw(SHAPE, STORES)
    rule = next(rule for rule in scenario.expiring if rule.source == "S0002")
    seen = SimpleNamespace(uploads=[Upload(name, rule.id, 350, confirmed, sent=400)])
    written = [("S0002", sealed), *copies.items()]
    ledger = SimpleNamespace(scenario=scenario, seen=seen, rules={rule.id: rule}, writes=lambda _: written)
    assert real_report.timely("uploads", list(real_report.uploads(ledger)), SHAPE).met is met


@pytest.mark.parametrize(("source", "copies"), [("S0001", {}), ("S0002", {"S0001": 412})], ids=["own", "guard's"])
def test_an_upload_that_settled_is_late_if_a_sync_should_have_saved_it_sooner(source, copies):
    name = next(name for name in NAMES if 1_000_000 < synthetic.facts(name)[0] < 1_100_000)  # It has about 25 s.
    scenario = draw(SHAPE, STORES)
    rule = next(rule for rule in scenario.expiring if rule.source == source)
    seen = SimpleNamespace(uploads=[Upload(name, rule.id, 350, 423, sent=400)])
    written = [(source, 401), *copies.items()]
    ledger = SimpleNamespace(scenario=scenario, seen=seen, rules={rule.id: rule}, writes=lambda _: written)
    assert not real_report.timely("uploads", list(real_report.uploads(ledger)), SHAPE).met


@pytest.mark.parametrize(
    ("store", "began", "ended", "met"),
    [("B", 401, 404, True), ("A", 401, 404, False), ("B", 399, 404, False), ("B", 401, 406, False)],
)
def test_a_witness_is_another_copy_that_was_read_between_the_deletions_two_ends(store, began, ended, met):
    ledger = SimpleNamespace(
        scenario=SimpleNamespace(shape=SHAPE),
        deletions=[Work(400, 405, ("A",), SMALL, SimpleNamespace(id="rule"))],
        seen=SimpleNamespace(ok_at={"rule": 200}),
        stores={store: Evidence([], 0, [], [(began, ended, SMALL)])},
    )
    assert real_report.witnessed(ledger).met is met


@pytest.mark.parametrize(
    ("spans", "cause"),
    [
        ([], "for Kestrel to begin"),
        ([(30, 40, Stage.PULLING, "A")], "before A was pulling a copy"),
        ([(0, 10, Stage.PULLING, "A"), (10, 39, Stage.SUMMING, "A")], "while A was summing"),
        ([(0, 10, Stage.PULLING, "A"), (90, 99, Stage.SENDING, "A")], "after A was pulling a copy"),
    ],
)
def test_late_work_is_blamed_on_the_stage_that_lost_most_time(spans, cause):
    assert blame.worst_stage(spans, 10 * real.STREAM, 0, 40) == cause
