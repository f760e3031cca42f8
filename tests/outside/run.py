"""One run: a cluster, users amid faults, and a census once all is quiet."""

import json
import os
import threading
import time
import traceback
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import psycopg

import kestrel
from tests.launcher.test_take_over import Site, lose_all_but
from tests.launcher.test_upgrade import NEXT, make_next_release, releases
from tests.outside import endings
from tests.outside.faults import SETTLING, Faults
from tests.outside.record import Caller, Record, Refused
from tests.outside.stores import REAL, XROOTD, Stores
from tests.outside.users import LIMIT, POOL, STORES, Users, path_in
from tests.support.cluster import Cluster, wait_until
from tests.support.released import RELEASE_0_5, ReleasedCluster

SETTINGS = {"processes.api": 2, "processes.registrar": 1, "deletion.token_life": "5s", "upload.guard_stores": "P1"}
SETTINGS |= {"upload.keep": "10s"}  # A rule may go before it has locked an upload.
ACCOUNTS = f"""
accounts.ann = {{ scopes = ["ann"], quotas = {{ "*" = "1TB" }} }}
accounts.bob.quotas = {{ "*" = "1TB" }}
accounts.tight.quotas = {{ "*" = "{LIMIT}B" }}
"""
MACHINES = """
grid = "grid.toml"
[[machines]]
hosts = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
runs = ["catalogue"]
[[machines]]
hosts = ["127.0.0.21"]
runs = ["api", "daemons", "stores"]
[settings]
backup.to = "{backups}"
"""
CALM = 150  # Seconds after the faults, by which all must be done.
UPGRADE_TRIES = 5  # A fault may break the command off, and its operator then repeats it.


def run(options):
    options.folder.mkdir(parents=True)
    record = Record(options.folder / "record.jsonl")
    stopping, settled, over = threading.Event(), threading.Event(), threading.Event()
    record.add("options", time.time(), **vars(options) | {"folder": None})
    grid, settings = _terms(options, record)
    os.environ["PYTHONPATH"] = planted = str(Path(__file__).parents[1] / "faults/planted")
    os.environ["PLANTED_BUG"] = ",".join(filter(None, [options.plant, "counted"]))
    os.environ["COUNTED_IN"] = str(counted := options.folder / "counted")

    def repeat(step, until=stopping):
        def loop():
            while not until.is_set():
                try:
                    with suppress(Refused):  # It is in the record.
                        step()
                except Exception:
                    record.add("crash", time.time(), text=traceback.format_exc())
                    return

        (thread := threading.Thread(target=loop, daemon=True)).start()
        return thread

    def command(*words, on=None):
        began, result = time.time(), (on or admin).cli(*words, check=False, timeout=400)
        record.add("command", began, words=words, exit=result.returncode, said=result.stdout + result.stderr)

    def upgrade():
        if options.upgrade == "last":
            cluster.use_today()
        else:
            os.environ["PYTHONPATH"] = os.pathsep.join([str(make_next_release(options.folder)), planted])
        began, finalised = time.time(), False
        for _ in range(UPGRADE_TRIES):
            tried, done = time.time(), cluster.cli("upgrade", "--json", check=False, timeout=400)
            record.add("upgrade", tried, exit=done.returncode, said=done.stdout + done.stderr)
            if finalised := not done.returncode and json.loads(done.stdout)["finalised"]:
                break
        return {"began": began, "ended": time.time(), "finalised": finalised}

    with ExitStack() as stack:
        if options.take_over:
            listed = "".join(f"{key} = {value!r}\n" for key, value in settings.items())
            site = stack.enter_context(Site(options.folder, MACHINES + listed, grid))
            cluster, admin = site.app, site.admin
        else:
            kind = partial(ReleasedCluster, commit=RELEASE_0_5) if options.upgrade == "last" else Cluster
            cluster = kind(options.folder / "cluster", settings, grid=grid, cells=options.cells, ha=options.ha)
            admin = stack.enter_context(cluster)
        stores = Stores(cluster, record)
        stack.callback(stores.copy_logs)
        if options.real:
            stores.add_real_ones(stack, options.folder)
        if options.synced:
            stores.add_xrootd_on_a_disk(stack, options.folder, SETTLING)
            command("settings", "set", f"upload.guard_stores={XROOTD}")
        stack.callback(repeat(stores.watch, over).join)
        stack.callback(over.set)
        command("link", "set", "B", "FAR", "--off")
        command("fault", "FAR", "cut", "--from", "A", on=cluster)
        command("settings", "set", "cells.births=random")
        tokens = {"root": admin.client.token()}
        tokens |= admin.client.post("/v1/tokens", {"accounts": ["ann", "bob", "tight"]})["tokens"]
        users = Users(Caller(record, admin.url, admin.ca_file, tokens), stopping)
        enders = endings.Endings(users, stores, stopping)

        faults = [Faults(cluster, record, stopping, f"{options.seed}/{n}", options.spare) for n in range(5)]
        steps = [users.produce] * options.users + [users.browse] * 3 + [users.glance] * 4 + [users.follow]
        steps += [users.revisit] * 3 * options.packed + [faults[4].silence_a_primary] * options.ha
        steps += [partial(faults[3].cut_the_power_at_both, stores)] * options.synced
        steps += [faults[0].hit_a_process, faults[1].hit_a_process, faults[2].hit_a_store]
        if options.endings:
            steps += [enders.produce] * (options.users // 2)
            repeat(enders.dump, settled)
        threads = [repeat(step) for step in steps + [faults[3].cut_the_power] * options.power_cuts]
        if options.upgrade == "last":  # Which has neither of the next two things.
            time.sleep(options.seconds / 3)
            upgraded = upgrade()
        threads.append(repeat(users.rebalance))
        if options.packed:
            command("settings", "set", "files.pack_after=0s")
            repeat(partial(_note_packed, cluster, record, set()))
        time.sleep(options.seconds / 3 * (options.upgrade != "last"))
        if options.upgrade == "next":
            upgraded = upgrade()
        if options.add_cell:
            command("cell", "add", "--wait")
        if options.take_over:
            survivor = lose_all_but(site, site.roles()[options.seed % 2])
            command("take-over", "--yes", "--stopped-first", "--one-disk", on=survivor)
            wait_until(lambda: not admin.cli("deletion", "resume", check=False).returncode, 900, every=2)
        time.sleep(options.seconds * 2 / 3)
        stopping.set()
        deadline = time.time() + CALM
        for thread in threads:
            thread.join(max(0, deadline - time.time()))
        record.add("calm", time.time(), unfinished=sum(thread.is_alive() for thread in threads), limit=LIMIT)
        while not (_is_settled(users, stores) and enders.is_settled()) and time.time() < deadline:
            time.sleep(3)
        settled.set()
        queued = cluster.sql("SELECT t::text AS task, catalogue_now()::text AS now FROM tasks t LIMIT 500")
        record.add("queued", time.time(), tasks=queued)  # For whoever traces a rule that is not met.
        users.files += enders.kept()
        _census(users, stores)
        command("check")
        if options.upgrade:
            to = NEXT if options.upgrade == "next" else kestrel.__version__
            record.add("upgraded", **upgraded, to=to, running=sorted(releases(cluster), key=str))
        record.add("counted", time.time(), times=Counter(counted.read_text().splitlines()))


def _terms(options, record):
    """The grid and the settings."""
    stand_ins = [s for s in STORES if not ((options.real and s in REAL) or (options.synced and s == XROOTD))]
    grid = ACCOUNTS + "".join(f'stores.{s}.site = "at-{s}"\n' for s in stand_ins)
    settings = SETTINGS | (endings.SETTINGS if options.endings else {})
    if options.power_cuts or options.synced:
        grid += f'stores.A.settling = "{SETTLING}s"\n'
        settings["standin.stores_per_process"] = 1
        for store in ["A", *[XROOTD] * options.synced]:
            record.add("settles", time.time(), store=store)
    if options.readers:
        grid += "".join(f'stores.{s}.readers = ["local"]\n' for s in stand_ins)
        settings["verify.read_directly"] = "1kB"
    return grid, settings


def _note_packed(cluster, record, known):
    """No check reads this. It shows only which calls met packed files."""
    time.sleep(1)
    with suppress(psycopg.Error):
        began, rows = time.time(), cluster.sql("SELECT name FROM all_dids EXCEPT SELECT name FROM dids")
        record.add("packed", began, names=(names := [*{row["name"] for row in rows} - known]))
        known.update(names)


def _is_settled(users, stores):
    if any(rule["state"] != "OK" for rule in users.progress(users.rules).values()):
        return False
    queues = users.call("status", "GET", "/v1/status")["queues"]
    if any(queue["files"] for queue in queues if queue["job"] != "upload"):  # A lost try's path waits for an hour.
        return False
    files = users.look_up(users.files)
    listed = {(source["store"], path_in(source["url"])) for file in files for source in file["sources"]}
    return all([*map(users.read, files)]) and listed <= {(s, path) for s in STORES for path in stores.paths(s)}


def _census(users, stores):
    time.sleep(25)  # Usage is counted every 10 s.
    users.progress(users.rules, final=True)
    for by in "store", "account", "scope":
        users.call("usage", "GET", f"/v1/usage?by={by}", by=by)
    for by in "link", "activity":
        users.call("traffic", "GET", f"/v1/usage/traffic?by={by}&limit=100", by=by)
    users.call("reads", "GET", "/v1/usage/reads?limit=1000")
    users.call("quotas", "GET", "/v1/quotas", account="root")
    for store in POOL:
        with suppress(Refused):
            users.call("rebalanced", "GET", f"/v1/stores/{store}/rebalance", account="root")
    for store in STORES:
        users.call("losses", "GET", f"/v1/audit/{store}/losses")
    users.look_up(users.files, final=True)
    stores.read_all()
    while users.follow():
        pass
