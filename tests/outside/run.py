"""One run: a cluster, users amid faults, and a census once all is quiet."""

import threading
import time
import traceback
from contextlib import ExitStack, suppress

from tests.launcher.test_take_over import Site, lose_all_but
from tests.outside import endings
from tests.outside.faults import SETTLING, Faults
from tests.outside.record import Caller, Record, Refused
from tests.outside.stores import REAL, Stores
from tests.outside.users import LIMIT, POOL, STORES, Users, path_in
from tests.support.cluster import Cluster, wait_until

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


def run(options):
    options.folder.mkdir(parents=True)
    record = Record(options.folder / "record.jsonl")
    stopping, settled, over = threading.Event(), threading.Event(), threading.Event()
    grid = ACCOUNTS + "".join(f'stores.{s}.site = "at-{s}"\n' for s in STORES if not (options.real and s in REAL))
    if options.power_cuts:
        grid += f'stores.A.settling = "{SETTLING}s"\n'
        record.add("settles", time.time(), store="A")
    settings = SETTINGS | ({"standin.stores_per_process": 1} if options.power_cuts else {})
    settings |= endings.SETTINGS if options.endings else {}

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

    with ExitStack() as stack:
        if options.take_over:
            listed = "".join(f"{key} = {value!r}\n" for key, value in settings.items())
            site = stack.enter_context(Site(options.folder, MACHINES + listed, grid))
            cluster, admin = site.app, site.admin
        else:
            cluster = Cluster(options.folder / "cluster", settings, grid=grid, cells=options.cells, ha=options.ha)
            admin = stack.enter_context(cluster)
        stores = Stores(cluster, record)
        stack.callback(stores.copy_logs)
        if options.real:
            stores.add_real_ones(stack, options.folder)
            repeat(stores.watch, over)
        stack.callback(over.set)
        command("link", "set", "B", "FAR", "--off")
        command("fault", "FAR", "cut", "--from", "A", on=cluster)
        command("settings", "set", "cells.births=random")
        tokens = {"root": admin.client.token()}
        tokens |= admin.client.post("/v1/tokens", {"accounts": ["ann", "bob", "tight"]})["tokens"]
        users = Users(Caller(record, admin.url, admin.ca_file, tokens), stopping)
        enders = endings.Endings(users, stores, stopping)

        faults = [Faults(cluster, record, stopping, f"{options.seed}/{n}", options.spare) for n in range(4)]
        steps = [users.produce] * options.users + [users.browse] * 3 + [users.follow, users.rebalance]
        steps += [faults[0].hit_a_process, faults[1].hit_a_process, faults[2].hit_a_store]
        if options.endings:
            steps += [enders.produce] * (options.users // 2)
            repeat(enders.dump, settled)
        threads = [repeat(step) for step in steps + [faults[3].cut_the_power] * options.power_cuts]
        time.sleep(options.seconds / 3)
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
        users.files += enders.kept()
        _census(users, stores)
        command("check")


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
