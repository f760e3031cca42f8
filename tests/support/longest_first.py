"""Shares tests out among workers: the longest first, and together only those that share a module's fixture."""

import json
from collections import Counter, defaultdict
from pathlib import Path

import pytest

DURATIONS = Path(__file__).parents[1] / "durations.json"
LEAST_RECORDED = 5  # Seconds. The order of shorter tests does not matter.
UNKNOWN_SLOW, UNKNOWN_QUICK = 30, 1


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"Bring {DURATIONS.name} up to date.")


def pytest_configure(config):
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(_Recorder())


@pytest.hookimpl(wrapper=True)
def pytest_collection_modifyitems(config, items):
    if not hasattr(config, "workerinput"):
        return (yield)
    recorded, seconds, groups = json.loads(DURATIONS.read_text()), {}, {}
    for item in items:
        seconds[item] = recorded.get(item.nodeid, UNKNOWN_SLOW if item.get_closest_marker("slow") else UNKNOWN_QUICK)
        if group := _group(item):
            item.add_marker(pytest.mark.xdist_group(group))
        groups[item] = group or item
    result = yield  # Here tests are deselected, and sorted by their fixtures' parameters.
    together = defaultdict(list)
    for item in items:
        together[groups[item]].append(item)
    ordered = sorted(together.values(), key=lambda members: -sum(map(seconds.get, members)))
    items[:] = [item for members in ordered for item in members]
    return result


def _group(item):
    """Tests that share a fixture may also rely on their order, which is kept."""
    scopes = {definitions[-1].scope for definitions in item._fixtureinfo.name2fixturedefs.values()}
    return f"{item.path.parent.name}.{item.path.stem}" if scopes - {"function", "session"} else None


class _Recorder:
    def __init__(self):
        self._seconds, self._unfinished = Counter(), set()

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid] += report.duration
        if report.failed:
            self._unfinished.add(report.nodeid)

    def pytest_sessionfinish(self):
        recorded = json.loads(DURATIONS.read_text())
        measured = {name: round(seconds) for name, seconds in self._seconds.items()}
        merged = recorded | measured | {name: recorded[name] for name in self._unfinished & recorded.keys()}
        kept = {name: seconds for name, seconds in merged.items() if seconds >= LEAST_RECORDED and _exists(name)}
        DURATIONS.write_text(json.dumps(kept, indent=0, sort_keys=True) + "\n")


def _exists(name):
    path, _, function = name.partition("[")[0].partition("::")
    return (file := DURATIONS.parents[1] / path).exists() and function.rpartition("::")[2] in file.read_text()
