"""One machine's part in a run: its share of the load, the faults at its stores, its CPU time and its evidence."""

import asyncio
import gc
import multiprocessing
import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext, suppress
from pathlib import Path

import msgspec
import psutil

from benchmarks.mix import cells, load, records
from benchmarks.mix.records import Change, Evidence, Machine, Run, name_in
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.listing import list_processes
from kestrel.standin import synthetic
from kestrel.standin.disk import Disk
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log

OTHERS = "other work"


def play(run_file, start, directory, parts, all_parts, await_other_loads=lambda: None):
    """`directory` is that of the cluster's processes on this machine, or None. `parts` are its parts of the load."""
    run = records.read(Run, run_file)
    scenario, cores = run.scenario, len(os.sched_getaffinity(0))
    window, plan = scenario.shape.window, directory and Plan.load(directory)
    specs = {name: store.spec(directory, plan.options) for name, store in plan.standins.items()} if plan else {}
    hung = specs.get(scenario.hung)
    asyncio.run(_lose(scenario.losses, specs))
    if time.time() > start:
        raise ValueError("The time to start has passed.")
    with load.running(run, start, parts, all_parts) as loads, _mishaps(scenario, specs, start) as harmed:
        try:
            # By then it has copies that will be due for deletion, and transfers in flight.
            _sleep_until(start + window.start / 3, loads)
            if hung:
                set_fault(hung.state, "hang")
            rows = asyncio.run(list_processes(directory)) if directory else []
            watched = [*rows, *({"role": "load", "pid": each.pid} for each in loads)]
            _sleep_until(start + window.start, loads)
            before, tally_before = cpu_by_role(watched), _tally(specs)
            cells_before = _by_cell(plan, directory, rows)
            _sleep_until(start + window.stop, loads)
            cpu, tally = cpu_by_role(watched) - before, _tally(specs) - tally_before
            by_cell = cells.between(cells_before, _by_cell(plan, directory, rows))
            _sleep_until(start + scenario.shape.end + 1, loads)
            for each in loads:
                each.wait()
            await_other_loads()  # One that lags may yet be promised a copy, which the evidence must then show.
            with records.uncollected():
                evidence = _evidence(specs, start, cores, window if scenario.shape.real else None)
                seen = [part for each in loads for part in each.seen()]
        finally:
            if hung:
                set_fault(hung.state, "ok")
    earlier = {row["program"]: row["restarts"] for row in rows}
    later = {row["program"]: row["restarts"] for row in (asyncio.run(list_processes(directory)) if directory else [])}
    restarts = dict(Counter(later) - Counter(earlier))
    return Machine(start, cores, dict(cpu), restarts, seen, evidence, dict(tally), by_cell, harmed)


def _mishaps(scenario, specs, start):
    if not scenario.shape.mishaps:
        return nullcontext([])
    from benchmarks.mix import mishaps  # The checkouts that other.py times may lack what it needs.

    return mishaps.inflicted(scenario, specs, start)


def _by_cell(plan, directory, rows):
    found = {}
    for cell, own in cells.processes(rows).items() if getattr(plan, "cells", None) else ():
        primary, cpu = any(row.get("primary") for row in own), cpu_by_role(own)
        totals, levels = cells.count(plan.database_url(directory.at(cell))) if primary else ({}, {})
        del cpu[OTHERS]
        found[cell] = totals | {"catalogue": cpu.pop("catalogue", 0), "daemons": cpu.total()}, levels
    return found


def _sleep_until(moment, loads):
    while (left := moment - time.time()) > 0:
        time.sleep(min(left, 1))
        for each in loads:
            each.require_no_failure()


async def _lose(losses, specs):
    disks = {}
    for loss in losses:
        if (store := loss.dataset.stores[0]) in specs:
            disks[store] = disks.get(store) or Disk(specs[store])
            await disks[store].delete(loss.path)


def cpu_by_role(rows):
    roles = {row["pid"]: row["role"] for row in rows if row["pid"] and row["role"] != "supervisor"}
    cpu = Counter()
    for pid, role in roles.items():
        with suppress(psutil.Error):
            parent = psutil.Process(pid)
            for process in [parent, *(parent.children(recursive=True) if role == "catalogue" else ())]:
                with suppress(psutil.Error):
                    cpu[role] += sum(process.cpu_times()[:4])  # With that of the children that have ended.
    whole = psutil.cpu_times()
    cpu[OTHERS] = whole.user + whole.nice + whole.system + whole.irq + whole.softirq - cpu.total()
    return cpu


def _tally(specs):
    files = (file for spec in specs.values() for file in Path(spec.state).glob("tally.*"))
    return sum((Counter(msgspec.json.decode(file.read_bytes())) for file in files), Counter())


def _evidence(specs, start, cores, window=None):
    with ProcessPoolExecutor(max(cores // 2, 1), multiprocessing.get_context("spawn"), gc.disable) as pool:
        gathering = {name: pool.submit(_gather, spec, start, window) for name, spec in specs.items()}
        return {name: msgspec.msgpack.decode(each.result(), type=Evidence) for name, each in gathering.items()}


def _changes(spec, start):
    """A move stands for the write of its bytes."""
    events = [event for event in read_log(spec.state) if event.outcome == "ok" and event.time >= start]
    moved = {event.source for event in events}
    sent = {event.path: event for event in events if event.op == "put"}

    def is_right(event):
        return (event.bytes, event.adler32) == synthetic.facts(name_in(event.path))

    return [
        Change(event.time - start, event.op, event.path)
        for event in events
        if event.op == "delete" or (event.path not in moved and is_right(sent.get(event.source, event)))
    ]


def _gather(spec, start, window=None):
    """Reads every file that the store's log says was rightly written and not deleted. A real grid has a `window`."""
    changes = _changes(spec, start)
    last = {change.path: change.op for change in changes}
    kept = [path for path, op in last.items() if op != "delete"]
    evidence = Evidence(changes, len(kept), sorted(_damaged(spec, kept)))
    if window:
        from kestrel.standin.pacing import READINGS, read_spans  # The checkouts that other.py times may lack it.

        spans = [one for one in read_spans(spec.state) if one.began >= start]
        evidence.spans = [(one.stage, one.began - start, one.ended - start, name_in(one.path)) for one in spans]
        evidence.readings = [span[1:] for span in evidence.spans if span[0] in READINGS]
        writes = (event for event in read_log(spec.state) if event.op in ("put", "copy"))
        evidence.written = sum(event.bytes or 0 for event in writes if int(event.time - start) in window)
    return msgspec.msgpack.encode(evidence)


def _damaged(spec, paths, moves=3):
    """The cluster is still running. A deletion or a move is logged before its path goes, and a move is followed."""
    if not (found := {path for path in paths if _bytes_of(f"{spec.root}/{path}") != synthetic.content(name_in(path))}):
        return found
    events = read_log(spec.state)
    found -= {event.path for event in events if event.op == "delete"}
    moved = {one.source: one.path for one in events if (one.op, one.outcome) == ("move", "ok") and one.source in found}
    return found - moved.keys() | _damaged(spec, moved.values(), moves - 1) if moves else found


def _bytes_of(file):
    with suppress(FileNotFoundError), open(file, "rb", buffering=0) as opened:
        return opened.read()
    return None
