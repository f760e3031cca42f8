"""One function for each step. Each takes the harness and a size."""

import json
import random
import secrets
import statistics
import subprocess
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from time import monotonic as now

from benchmarks import background
from benchmarks.peer.harness import BATCH, CLIENTS, SCOPE, SOURCE, file_name, report, require, together
from kestrel.standin import synthetic

TABLES = ("dids", "contents", "file_states", "replica_notes", "store_files")
RESTART = 3  # Seconds for daemons that were kept down to start again.
WRK_SCRIPT = """
wrk.method = "POST"
wrk.headers["Content-Type"] = "application/json"
wrk.headers["X-Rucio-Auth-Token"] = "%s"
local body, files = [[%s]], %d
function request() return wrk.format(nil, nil, nil, body:format(math.random(files) - 1)) end
function done(summary, latency)
  local e = summary.errors
  print(string.format('{"per_s": %%f, "p50_ms": %%f, "p99_ms": %%f, "errors": %%d}',
    summary.requests / summary.duration * 1e6, latency:percentile(50) / 1e3, latency:percentile(99) / 1e3,
    e.connect + e.read + e.write + e.status + e.timeout))
end
"""


def register(peer, files):
    for clients in (1, CLIENTS):
        peer.tidy()
        each = files // clients
        with peer.timed() as t:
            peer.datasets(clients, each, clients)
        report("register", files=each * clients, clients=clients, per_s=each * clients / t["seconds"], **t)


def rule(peer, files):
    """Making locks alone: no mover runs, and every lock needs a copy."""
    with peer.timed() as t:
        (dataset,) = peer.datasets(1, files)
    if files >= CLIENTS * BATCH:
        report("register_one_dataset", files=files, clients=CLIENTS, per_s=files / t["seconds"], **t)
    peer.tidy()
    with peer.cluster.held("mover"):
        with peer.timed() as t:
            start = now()
            id_ = peer.add_rule(dataset, "SITE29")
            ack = now() - start
            peer.wait_for_locks(id_)
        peer.require_locks(numbers := peer.rule_numbers([id_]), files)
        report("add_rule", files=files, ack_s=ack, per_s=files / t["seconds"], **t)
        peer.client.remove_rule(id_)
        _wait_until_ended(peer, numbers)
    time.sleep(RESTART)
    peer.wait(lambda: not peer.one("SELECT count(*) FROM tasks WHERE job = 'copy'"))


def _wait_until_ended(peer, numbers):
    peer.wait(lambda: not peer.one("SELECT count(*) FROM rules WHERE id = ANY(%s)", numbers), 0.005)


def _expire_and_reap(peer, shape, rules, sites, files):
    numbers, stores = peer.rule_numbers(rules), peer.one("SELECT array_agg(id) FROM stores WHERE name = ANY(%s)", sites)

    def stored():
        return peer.one("SELECT sum(files) FROM counters WHERE kind = 'stored' AND subject = ANY(%s)", stores)

    with peer.cluster.held("reaper"):
        peer.tidy()
        with peer.timed() as t:
            together(lambda id_: peer.client.put(f"/rules/{id_}", {"options": {"lifetime": 0}}), rules)
            _wait_until_ended(peer, numbers)
        peer.require_locks(numbers, 0)
        report(f"expire_{shape}", files=files, rules=len(rules), per_s=files / t["seconds"], **t)
        peer.tidy()
        peer.require_files(sites, files)
    claimed = "SELECT EXISTS (SELECT FROM tasks WHERE job = 'reap' AND holder IS NOT NULL)"
    peer.wait(lambda: peer.one(claimed) or stored() < files, 0.002)  # Start-up is not timed.
    start = now()
    with peer.timed() as t:
        peer.wait(lambda: not stored())
        seconds = now() - start
    peer.require_files(sites, 0)
    report(f"reap_{shape}", files=files, sites=len(sites), per_s=files / seconds, **t | {"seconds": seconds})


def big(peer, files):
    """One rule from submission to OK, small rules queued behind it, then its removal."""
    behind = {
        "same_site": ("SITE01", "User Subscriptions"),
        "other_site": ("SITE02", "User Subscriptions"),
        "other_site_express": ("SITE02", "Express"),
    }
    (dataset,) = peer.datasets(1, files)
    small = iter(peer.datasets(3 + 5 * len(behind), 10))
    peer.tidy()
    idle = []
    for _ in range(3):
        start = now()
        peer.wait_ok([peer.add_rule(next(small), "SITE02")])
        idle.append(round(now() - start, 3))
    report("small_rule_idle", waits_s=sorted(idle))

    def probe(kind):
        site, activity = behind[kind]
        submitted = now()
        id_ = peer.add_rule(next(small), site, activity=activity)
        return kind, id_, peer.wait_ok([id_])[id_] - submitted

    with peer.timed() as t:
        start = now()
        id_ = peer.add_rule(dataset, "SITE01")
        peer.wait_for_locks(id_)
        locked = now() - start
        probes = together(probe, list(behind) * 5, 5 * len(behind))
        ok = peer.wait_ok([id_])[id_]
    peer.require_locks(peer.rule_numbers([id_]), files)
    report("to_ok_big", files=files, inject_s=locked, per_s=files / (ok - start), **t | {"seconds": ok - start})
    for kind in behind:
        waits = sorted(round(wait, 3) for each, _, wait in probes if each == kind)
        report(f"small_rule_{kind}", behind_files=files, waits_s=waits)
    for kind, small_rule, _ in probes:
        if kind == "same_site":
            peer.client.remove_rule(small_rule)
    peer.wait(lambda: len(peer.cluster.store_files("SITE01")) == files, 0.5)
    _expire_and_reap(peer, "big", [id_], ["SITE01"], files)


def many(peer, files):
    """Rules of 100 files over ten sites, the catalogue's size, then their removal."""

    def table_bytes():
        return sum(peer.one("SELECT pg_total_relation_size(%s)", table) for table in TABLES)

    def compact():
        peer.db.execute(f"VACUUM FULL {', '.join(TABLES)}")
        peer.tidy()
        return table_bytes()

    sites, count = [f"SITE{number}" for number in range(10, 20)], max(files // 100, 1)
    files, whole = count * 100, "SELECT pg_database_size(current_database())"
    tables_before, database_before = compact(), peer.one(whole)
    datasets = peer.datasets(count, 100)
    peer.tidy()
    with peer.timed() as t:
        rules = together(lambda number: peer.add_rule(datasets[number], sites[number % 10]), range(count))
        peer.wait_ok(rules)
    peer.require_locks(peer.rule_numbers(rules), files)
    report("to_ok_many", files=files, rules=count, per_s=files / t["seconds"], **t)

    peer.wait_ok(together(lambda dataset: peer.add_rule(dataset, SOURCE), datasets))  # Each file's second lock.
    peer.tidy()
    grown = {"four_tables_as_used": table_bytes() - tables_before, "whole_database": peer.one(whole) - database_before}
    grown["four_tables_compacted"] = compact() - tables_before
    report("bytes_per_file", files=files, **{key: size // files for key, size in grown.items()})
    _expire_and_reap(peer, "many", rules, sites, files)


def listing(peer, files):
    """Files with two replicas."""
    (dataset,) = peer.datasets(1, files)
    peer.wait_ok([peer.add_rule(dataset, "SITE03")])
    peer.tidy()

    def query(name):
        return {"dids": [{"scope": SCOPE, "name": name}], "sort": "random"}

    body = json.dumps(query(file_name(dataset, 99999999))).replace("_99999999", "_%08d")
    (script := peer.cluster.dir / "list.lua").write_text(WRK_SCRIPT % (peer.token, body, files))
    for number, (concurrency, seconds) in enumerate(((32, 3), (32, 10), (1, 3))):
        options = ["-t1", f"-c{concurrency}", f"-d{seconds}", "--timeout", "30", "-s", script]
        with peer.timed() as t:
            output = subprocess.check_output(["wrk", *options, f"{peer.cluster.url}/replicas/list"], text=True)
        if number:  # The first warms up.
            report("list_file", concurrency=concurrency, **json.loads(output.splitlines()[-1]), **t)
    for _ in range(3):
        with peer.timed() as t:
            lines = list(peer.client.stream("POST", "/replicas/list", query(dataset)))
        found = {line["name"]: (line["bytes"], int(line["adler32"], 16), len(line["pfns"])) for line in lines}
        names = (file_name(dataset, number) for number in range(files))
        require(len(lines) == files and found == {name: (*synthetic.facts(name), 2) for name in names}, "wrong listing")
        report("list_dataset", files=files, **t)
    for _ in range(3):  # As Rucio's side is timed: a new connection, and the answer is not decoded.
        with peer.timed() as t:
            answer = peer.post_plainly("/replicas/list", query(dataset))
        require(answer.count(b"\n") == files, "incomplete listing")
        report("list_dataset_undecoded", files=files, **t)


def audit(peer, lines):
    """One file in 1,000 is lost, and one dark. The catalogue's side is read from the catalogue."""
    store, cluster = "SITE27", peer.cluster
    prefix = f"data26_13p6TeV.{secrets.token_hex(4)}"
    names = (f"{prefix}.{number:08x}.physics_Main.AOD.pool" for number in range(-(-lines // BATCH)))
    datasets = [background.Dataset(name, BATCH - 1, (store,), ruled=False) for name in names]
    paths, lost, dark = [], set(), set()
    for loaded in background.load(cluster.database_url, SCOPE, datasets):
        stray = f"{SCOPE}/stray/{loaded.dataset.name}"
        paths += [stray, *(loaded.path(number, store) for number in range(1, BATCH - 1))]
        lost.add(f"{SCOPE}:{loaded.dataset.file(0)}")
        dark.add(stray)
        tombstone = cluster.directory.store_state(store) / "deleted" / loaded.path(0, store)
        for file in (tombstone, cluster.store_root(store) / stray):
            file.parent.mkdir(parents=True, exist_ok=True)
            file.touch()
    random.shuffle(paths)
    (dump := cluster.dir / "dump").write_text("\n".join(paths) + "\n")
    taken_at = (datetime.now(UTC) - timedelta(days=4)).isoformat()
    unfinished = "SELECT EXISTS (SELECT FROM probes UNION ALL SELECT FROM dark_files WHERE state = 'sighted')"
    with peer.timed() as t:
        start = now()
        id_ = cluster.json("audit", "submit", store, dump, "--taken-at", taken_at, timeout=None)["id"]
        peer.wait(lambda: peer.client.get(f"/v1/dumps/{id_}")["state"] in ("judged", "refused"), 0.05)
        compared = now() - start
        peer.wait(lambda: not peer.one(unfinished), 0.05)
    require({loss["did"] for loss in cluster.json("audit", "lost")} == lost, "the lost files are not those planted")
    require({file["path"] for file in cluster.json("audit", "dark", store)} == dark, "nor are the dark files")
    report("audit", lines=len(datasets) * BATCH, lost=len(lost), dark=len(dark), compared_s=compared, **t)


def cli(peer, runs):
    program, environment = Path(sys.executable).with_name("kestrel"), peer.cluster.environment
    for command in ("whoami", "status"):
        times = []
        for _ in range(runs):
            start = now()
            subprocess.run([program, command], check=True, capture_output=True, env=environment)
            times.append(now() - start)
        report(f"cli_{command}", runs=runs, median_s=statistics.median(times), min_s=min(times), max_s=max(times))
