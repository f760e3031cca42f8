"""The model of a real grid has the specified sizes and stores, and its judge notices each kind of miss."""

import statistics
import subprocess
import sys
import tomllib
from collections import Counter
from types import SimpleNamespace

import pytest

from benchmarks.mix import clusters, real, real_report
from benchmarks.mix.ledger import Work
from benchmarks.mix.records import NEVER, Evidence, Upload
from benchmarks.mix.scenario import Shape, draw
from kestrel.launcher.processes.standins import Standin
from kestrel.model import byte_scale
from kestrel.standin import synthetic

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
    ledger = SimpleNamespace(scenario=scenario, seen=seen, rules={rule.id: rule})
    assert real_report.timely("uploads", list(real_report.uploads(ledger)), SHAPE).met is met


@pytest.mark.parametrize(
    ("store", "began", "ended", "met"),
    [("B", 401, 404, True), ("A", 401, 404, False), ("B", 399, 404, False), ("B", 401, 406, False)],
)
def test_a_witness_is_another_copy_that_was_read_between_the_deletions_two_ends(store, began, ended, met):
    ledger = SimpleNamespace(
        deletions=[Work(400, 405, ("A",), SMALL, SimpleNamespace(id="rule"))],
        seen=SimpleNamespace(ok_at={"rule": 200}),
        stores={store: Evidence([], 0, [], [(began, ended, SMALL)])},
    )
    assert real_report.witnessed(ledger).met is met
