"""Runs the mix on a cluster of many machines, with a storm and a failover if asked.

`describe` writes a folder. Copy it to the same path on every machine, and run `join` on all of them at once.
"""

import os
import shutil
import signal
import statistics
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain
from pathlib import Path

import asyncpg
import click
import msgspec
import psycopg
from msgspec.structs import asdict, replace

from benchmarks import background
from benchmarks.mix import clusters, machine, programs, records, staging, trace
from benchmarks.mix.__main__ import EXISTING, FOLDER, judge_run
from benchmarks.mix.scenario import PARTS, SCOPE, Archive, Shape
from benchmarks.scale import digest, exchange, fitness, listings, outage, sampling, spending, tails
from benchmarks.scale.storm import Storm
from kestrel.cli.arguments import PAIR
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning import fitting
from kestrel.launcher.planning.deployment import deploy
from kestrel.launcher.planning.options import sort_settings
from kestrel.launcher.planning.plan import Plan
from kestrel.model.errors import KestrelError
from kestrel.runner.calm import CALM_AFTER
from tests.support.cluster import Cluster, wait_until

PORT = 8700
ABSENCE = 30  # Seconds for which the primary's machine stays down.
LONGEST_LOADING = 6 * 3600  # Seconds.
LISTED = 80  # Machines, in the report.
LEFT_OVER = """SELECT (SELECT count(*) FROM rules WHERE expires_at IS NOT NULL OR ended) AS rules,
    (SELECT coalesce(sum(cardinality(files)), 0) FROM tasks WHERE due < catalogue_now() - interval '2s') AS files"""


class Fleet(msgspec.Struct):
    shape: Shape
    catalogue: list[str]
    services: list[str]
    loads: list[str]  # The first one prepares and judges the run.
    stores: list[str]
    load_processes: int  # On each of `loads`.
    idle: int
    storm: int | None
    failover: int | None
    cells: list[tuple[list[str], list[str]]] = []  # From cell 1 on: the machines of its catalogue, and of its daemons.
    failing_cell: int = 0
    rate: str | None = None
    settings: dict[str, str] = {}  # Those that the catalogue keeps. It takes the cluster file's only when it is new.
    daemons: list[str] | None = None  # Cell 0's, if they are not on `services`.
    directories: int = 0  # The last cells hold the directory.
    later: list[dict[str, str]] = []  # How each further run differs from the first.
    run: int = 1
    sample: int = 0

    def runs(self):
        yield self
        for number, differences in enumerate(self.later, 2):
            faults = {key: int(differences[key]) if key in differences else None for key in ("storm", "failover")}
            sizes = {key: value for key, value in differences.items() if key not in faults}
            if "without" in sizes:
                sizes["without"] = sizes["without"].replace(",", " ").split()
            yield replace(self, shape=_shape(asdict(self.shape) | sizes), run=number, **faults)

    def call(self, name, content=None, patience=LONGEST_LOADING):
        """Fetches or sends a record of this run."""
        return exchange.call(self.exchange, f"{self.run}/{name}", content, patience)

    @property
    def catalogues(self):
        return [self.catalogue, *(nodes for nodes, _ in self.cells)]

    def cells_led_by(self, host):
        return [cell for cell, nodes in enumerate(self.catalogues) if nodes[0] == host]

    def cells_on(self, host):
        return [cell for cell, nodes in enumerate(self.catalogues) if host in nodes]

    @property
    def hosts(self):
        of_cells = [host for nodes, daemons in self.cells for host in nodes + daemons]
        return list(
            dict.fromkeys(
                [*self.catalogue, *of_cells, *self.services, *(self.daemons or ()), *self.loads, *self.stores]
            )
        )

    def part_of(self, host):
        """What it runs, in a word."""
        directories = self.catalogues[len(self.catalogues) - self.directories :]
        parts = {
            "load": self.loads,
            "stores": self.stores,
            "API": self.services,
            "cell 0": self.catalogue,
            "directory": list(chain(*directories)),
        }
        return next((part for part, hosts in parts.items() if host in hosts), "cells")

    @property
    def exchange(self):
        return f"{self.loads[0]}:{PORT}"


def _shape(sizes):
    if unknown := sizes.keys() - Shape.__struct_fields__:
        raise click.UsageError(f"The mix has no {min(unknown)}.")
    return msgspec.convert(sizes, Shape, strict=False)


def _pairs(text):
    return dict(map(PAIR, text.split()))


def _hosts(name, meaning, required=True):
    return click.option(
        f"--{name}", required=required, type=lambda text: text.split(","), metavar="HOST,...", help=meaning
    )


def _cell(text):
    nodes, _, daemons = text.partition(":")
    return nodes.split(","), (daemons or nodes).split(",")


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    del os.environ[fitting.CEILING]  # The tests' clusters are kept small by it.


@main.command()
@click.argument("site", type=FOLDER)
@_hosts("catalogue", "One or three machines. With --cell, they have cell 0.")
@_hosts("services", "Machines for the API.")
@_hosts("daemons", "Machines for cell 0's daemons.  [default: those of --services]", required=False)
@click.option(
    "--cell",
    "cells",
    type=_cell,
    multiple=True,
    metavar="HOST,...[:HOST,...]",
    help="One more cell: its one or three machines, and those of its daemons if they are others.",
)
@_hosts("loads", "Machines that send the load.")
@_hosts("stores", "Machines for stand-ins, which are dealt to them in turn, the busiest first.")
@click.option("--shape", "sizes", type=PAIR, multiple=True, help="KEY=NUMBER, as in the mix's options: k=40.")
@click.option("--without", type=click.Choice(PARTS), multiple=True, help="Leave a part of the mix out.")
@click.option(
    "--then",
    "later",
    type=_pairs,
    multiple=True,
    metavar="'KEY=VALUE ...'",
    help="A further run, by how it differs from the first. The keys are those of --shape, storm, failover and without.",
)
@click.option("--set", "settings", type=PAIR, multiple=True, help="KEY=VALUE, for every machine.")
@click.option("--set-on", "own", type=(str, PAIR), multiple=True, metavar="HOST,... KEY=VALUE", help="For those.")
@click.option("--load-processes", default=4, help="On each machine of --loads.")
@click.option("--store-processes", default=1, help="For the busiest store. The others have fewer, by their share.")
@click.option("--in-flight", default=4000, help="Copies at a store, each way.")
@click.option("--rate", help="Of each store's link, such as 12MB. The stores are then Python's, not Go's.")
@click.option("--idle", default=0, help="Seconds for which the idle cluster is watched first.")
@click.option("--storm", type=int, help="The second of the run at which it begins.")
@click.option("--failover", type=int, help="The second of the run at which the primary's machine is killed.")
@click.option("--sample", default=0, help="Seconds for a part of `kestrel check`, after the last run.")
@click.option("--failing-cell", default=0, help="The cell whose primary that is.")
def describe(site, sizes, without, settings, own, store_processes, in_flight, **given):
    """Write SITE, a folder with all that the machines need. Write it again for another run on the same catalogue."""
    fleet = Fleet(
        _shape(dict(sizes, without=without)),
        settings=sort_settings(dict(settings))[1],
        directories=int(dict(settings).get("cells.directories", 0)),
        **given,
    )
    failovers = [run.failover for run in fleet.runs()]
    if any(failovers) and [len(nodes) for nodes in fleet.catalogues[fleet.failing_cell :][:1]] != [3]:
        raise click.UsageError("--failover needs a --failing-cell that has three machines.")
    site.mkdir(parents=True, exist_ok=True)
    (site / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    link = f', rate = "{fleet.rate}"' if fleet.rate else ""
    # The second and the fourth are the big rule's sources.
    ranks = (number // fleet.shape.grids + 1 - (number in (1, 3)) / 2 for number in range(fleet.shape.stores))
    counts = [max(1, round(store_processes / rank)) for rank in ranks]
    tables = (clusters.store_table(rank, in_flight, f"processes = {n}{link}") for rank, n in enumerate(counts, 1))
    (site / "grid.toml").write_text("".join(tables))
    shared = {"standin.sync": "false", "standin.synthetic": "true", "backup.to": ""} | dict(settings)
    (site / "cluster.toml").write_text(
        f'grid = "grid.toml"\ncells = {len(fleet.catalogues) - fleet.directories}\n[settings]\n'
        + "".join(f'{key} = "{value}"\n' for key, value in shared.items())
        + "".join(_machine_table(fleet, host, own) for host in fleet.hosts if host not in fleet.loads + fleet.stores)
        + f'[[machines]]\nhosts = {fleet.stores}\nruns = ["stores"]\n'
    )
    deploy(site / "cluster.toml", Directory(site))


def _machine_table(fleet, host, own):
    nodes, daemons = fleet.cells_on(host), [fleet.daemons or fleet.services, *(hosts for _, hosts in fleet.cells)]
    served = [cell for cell, hosts in enumerate(daemons) if host in hosts]
    if nodes and served and nodes != served:
        raise click.UsageError(f"{host} must have the daemons of the same cells as it has catalogues, or none.")
    runs = [part for part, has in (("catalogue", nodes), ("api", host in fleet.services), ("daemons", served)) if has]
    return f'[[machines]]\nhosts = ["{host}"]\nruns = {runs}\ncells = {nodes or served}\n' + "".join(
        f'settings.{key} = "{value}"\n' for hosts, (key, value) in own if host in hosts.split(",")
    )


@main.command()
@click.argument("folder", type=EXISTING)
def weigh(folder):
    """Say how quick this machine and the disk of FOLDER are. Replace the worst before `join`."""
    print(fitness.measure(folder))


@main.command()
@click.argument("site", type=EXISTING)
@click.argument("host")
@click.argument("folder", type=FOLDER)
def join(site, host, folder):
    """Be HOST for the runs, with its data in FOLDER. The first machine of --loads prints the report.

    A later run in the same FOLDER goes on with the same catalogue, and loads only what is missing.
    """
    fleet, home = msgspec.json.decode((site / "fleet.json").read_bytes(), type=Fleet), Directory(site)
    if host in fleet.hosts:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        # A load machine starts nothing. It has a service machine's plan only to reach the catalogue.
        planned = home.machine(fleet.services[0] if host in fleet.loads else host)
        shutil.copytree(planned.root, folder, dirs_exist_ok=True)
        shutil.copy(home.client_config, folder)
        shutil.rmtree(folder / "shared", ignore_errors=True)
        for earlier in chain(*map(folder.glob, ("logs/*.log", "stores/*/state/log.jsonl"))):
            earlier.unlink()
        if host != fleet.loads[0]:
            return _follow(fleet, host, Cluster(folder))
        threading.Thread(target=_follow, args=(fleet, host, Cluster(folder)), daemon=True).start()
        raise SystemExit(not _lead(fleet, Cluster(folder)))


def _follow(fleet, host, cluster):
    try:
        for run in fleet.runs():
            with (own := digest.Digest()).spent.sampled():
                if run is fleet:
                    _start_and_fill(fleet, host, cluster, own.spent)
                _get_ready(run, host, cluster)
                played = _play(run, host, cluster, own)
            _hand_in(run, host, cluster, own, played)
        if fleet.sample and host not in fleet.loads:
            whole = records.read(records.Run, cluster.dir / "run").scenario.archive
            own = [sampling.take(cluster, cell, whole, fleet.sample) for cell in fleet.cells_led_by(host)]
            fleet.call(f"{host}.sample", msgspec.json.encode(own))
            fleet.call("sampled")
    except Exception as error:
        exchange.call(fleet.exchange, f"{host}.failed", repr(error).encode(), patience=10)
        raise
    finally:
        if host not in fleet.loads:
            cluster.stop()


def _start_and_fill(fleet, host, cluster, spent):
    if host in fleet.stores and not fleet.rate:
        os.environ[programs.HOOK] = str(programs.program("store"))
    if host not in fleet.loads:
        with spent.phase("Starting"):
            cluster.start()
    fleet.call(f"{host}.up", str(spending.stolen(spent.between(0, time.time()))).encode())
    if first_of := fleet.cells_led_by(host):
        fleet.call("accounts")
        with spent.phase("Loading the archive"):
            for cell in first_of:
                _fill(cluster, fleet.shape, cell)
        fleet.call(f"{host}.filled", b"filled")


def _fill(cluster, shape, cell, tries=3):
    """It goes on where it stopped, so one machine's bad moment need not end the run of all."""
    try:
        staging.fill(cluster, shape, cell, jobs=len(os.sched_getaffinity(0)))
    except (OSError, KestrelError, psycopg.Error, asyncpg.PostgresError) as error:
        if tries == 1:
            raise
        print(f"Cell {cell} goes on loading after this: {error!r}", flush=True)
        _fill(cluster, shape, cell, tries - 1)


def _get_ready(fleet, host, cluster):
    (cluster.dir / "run").write_bytes(fleet.call("run" if host in fleet.loads else "outline"))
    for cell in fleet.cells_on(host):
        _checkpoint(cluster, host, cell)
    fleet.call(f"{host}.ready", b"ready")


def _play(fleet, host, cluster, own):
    told, hosting, window = cluster.dir / "run", host not in fleet.loads, fleet.shape.window
    start = float(fleet.call("start")) + exchange.ahead_of(fleet.exchange)
    if hosting and fleet.idle:
        time.sleep(CALM_AFTER)
        own.time_idleness(cluster, fleet.idle)
    all_parts = range(len(fleet.loads) * fleet.load_processes)
    parts = () if hosting else all_parts[fleet.loads.index(host) :: len(fleet.loads)]
    with ThreadPoolExecutor(3) as threads:
        weigh = partial(own.weigh, seconds=len(window))
        sidelines = [threads.submit(_at, start + window.start, weigh, cluster)] if hosting else []
        sidelines.append(threads.submit(_mark_phases, own.spent, start, window))
        if fleet.failover and fleet.failing_cell in fleet.cells_on(host):
            kill = partial(_kill_if_primary, fleet.failing_cell)
            sidelines.append(threads.submit(_at, start + fleet.failover, kill, cluster))
        await_loads = partial(fleet.call, "quiet") if host in fleet.stores else lambda: None
        played = machine.play(told, start, cluster.directory if hosting else None, parts, len(all_parts), await_loads)
        for each in sidelines:
            each.result()
    return played


def _mark_phases(spent, start, window):
    time.sleep(max(0, start - time.time()))
    for name, end in (("The warm-up", window.start), ("The measured time", window.stop)):
        with spent.phase(name):
            time.sleep(max(0, start + end - time.time()))


def _hand_in(fleet, host, cluster, own, played):
    own.read_logs(cluster)
    records.save(played, cluster.dir / "record")
    fleet.call(f"{host}.digest", msgspec.json.encode(own))
    fleet.call(f"{host}.machine", (cluster.dir / "record").read_bytes())
    if host not in fleet.loads:
        fleet.call("judged")


def _checkpoint(cluster, host, cell):
    """Or the bulk load would be written out during the measured time. Only these machines have the password."""
    group = Plan.load(cluster.directory).groups(cluster.directory)[cell]
    own = {"host": host, "port": group.catalogue.group[0].postgres} if group.nodes else {}
    with psycopg.connect(group.admin_url, target_session_attrs="any", autocommit=True, **own) as connection:
        for _ in range(3):  # A standby can only follow the primary's.
            connection.execute("CHECKPOINT")
            time.sleep(2)


def _at(moment, act, cluster):
    time.sleep(max(0, moment - time.time()))
    act(cluster)


def _kill_if_primary(cell, cluster):
    if any(row["primary"] and row["cell"] == cell for row in cluster.processes("catalogue")):
        with cluster.held(*(row["name"] for row in cluster.processes())):
            time.sleep(ABSENCE)


def _lead(fleet, cluster):
    runs = {cluster.dir / "shared" / str(run.run): run for run in fleet.runs()}
    for shared in runs:
        shared.mkdir(parents=True)
    exchange.serve(cluster.dir / "shared", fleet.exchange)
    _lead_loading(fleet, cluster, next(iter(runs)))
    held = [_lead_run(run, cluster, shared) for shared, run in runs.items()]
    return (not fleet.sample or _lead_sampling(fleet, next(iter(runs)))) and all(held)


def _lead_sampling(fleet, shared):
    try:
        _await_all(hosts := {nodes[0] for nodes in fleet.catalogues}, shared, "sample", fleet.sample + 600)
        samples = (
            msgspec.json.decode((shared / f"{at}.sample").read_bytes(), type=list[sampling.Sample]) for at in hosts
        )
        print(*sampling.report(found := [*chain(*samples)]), sep="\n", flush=True)
        return not any(one.breaches for one in found)
    finally:
        exchange.publish(shared / "sampled", b"sampled")
        time.sleep(4)


def _lead_loading(fleet, cluster, shared):
    with _timed("Starting"):
        _await_all(fleet.hosts, shared, "up", 400)
    stolen = {host: float((shared / f"{host}.up").read_bytes()) for host in fleet.hosts}
    worst = (f"{host} {stolen[host]:.0%}" for host in sorted(stolen, key=stolen.get, reverse=True)[:20])
    print(f"Meanwhile the machines lost {statistics.mean(stolen.values()):.1%} to their hosts. Most:", ", ".join(worst))
    if fleet.settings:
        cluster.client.put("/v1/settings", fleet.settings)
    print("Settings:", *(f"{key}={value}" for key, value in staging.unusual_settings(cluster).items()), flush=True)
    print(digest.footing(cluster), flush=True)
    with _timed("Adding the accounts"):
        staging.add_accounts(cluster, fleet.shape)
        background.open_cells(cluster.database_url, SCOPE)
    with _timed("Loading the archive"):
        exchange.publish(shared / "accounts", b"accounts")
        firsts = [nodes[0] for nodes in fleet.catalogues]
        while absent := _await(firsts, shared, "filled", 120):
            print(f"{len(absent)} machines are loading, such as {' '.join(absent[:8])}.", flush=True)
            with suppress(psycopg.OperationalError):  # A cell may be too busy to answer.
                print(digest.census(cluster), flush=True)


def _lead_run(fleet, cluster, shared):
    print(f"\nRun {fleet.run}, at K = {fleet.shape.k:g}.", flush=True)
    with _timed("Finishing earlier runs' work"):
        _await_calm(cluster)
    with _timed("Loading this run's background"):
        run = staging.prepare(cluster, fleet.shape)
    print(digest.census(cluster), flush=True)
    if "trace" not in fleet.shape.without:
        trace.install(cluster)
    scenario, window = run.scenario, fleet.shape.window
    storm = fleet.storm and Storm(cluster, scenario)
    at_rest = list(staging.with_homes(cluster, scenario, each=500))
    bare = replace(scenario, archive=Archive(scenario.archive.naming, 0, []), popular=[], rules=[], streams=[])
    outline = replace(run, tokens={}, scenario=bare)
    for name, record in (("run", run), ("outline", outline)):
        with tempfile.NamedTemporaryFile() as file:
            records.save(record, Path(file.name))
            exchange.publish(shared / name, Path(file.name).read_bytes())
    _await_all(fleet.hosts, shared, "ready", 600)
    start = time.time() + (fleet.idle and fleet.idle + CALM_AFTER) + 15 + len(fleet.hosts) / 40
    exchange.publish(shared / "start", str(start).encode())
    print(f"K = {fleet.shape.k:g} on {len(fleet.hosts):,} machines starts at {time.ctime(start)}.", flush=True)
    with ThreadPoolExecutor(6) as threads:
        probes = threads.submit(tails.probe, cluster.profile, at_rest, start + window.start, start + window.stop)
        raging = storm and threads.submit(storm.rage, start, fleet.storm)
        gap = fleet.failover and threads.submit(
            outage.gap, cluster, at_rest, fleet.failing_cell, start + fleet.failover
        )
        sampled = sorted({0, min(1, len(fleet.cells)), len(fleet.cells)})
        waits = threads.map(partial(digest.waits, cluster, start + window.start, start + window.stop), sampled)
    _await_all(fleet.loads, shared, "machine", 120)
    exchange.publish(shared / "quiet", b"quiet")
    _await_all(fleet.hosts, shared, "machine", 900)  # The stores read back all that they were sent.
    hosts = dict.fromkeys([*fleet.loads, *fleet.hosts])  # The judge goes by the first one's clock.
    machines = {host: records.read(records.Machine, shared / f"{host}.machine") for host in hosts}
    try:
        digests = {
            host: msgspec.json.decode((shared / f"{host}.digest").read_bytes(), type=digest.Digest) for host in hosts
        }
        print(*_busiest(machines, fleet.shape), *chain(*waits), *digest.together(digests.values()), sep="\n")
        spent = {host: each.spent for host, each in digests.items()}
        print(*spending.table(spent, {host: fleet.part_of(host) for host in hosts}), sep="\n")
        firsts = [nodes[0] for nodes in fleet.catalogues]
        print(*tails.report(probes.result(), spent, firsts, fleet.loads[0]), "", sep="\n", flush=True)
        if gap:
            print(gap.result(), end="\n\n")
        met = judge_run(cluster, scenario, list(machines.values()), timeline=True)
        if fleet.run == 1:
            print(*listings.report(cluster.client, scenario), sep="\n", flush=True)
        if storm:
            raging.result()
            print(verdict := storm.verdict(machines.values()))
            met &= verdict.met
    finally:
        exchange.publish(shared / "judged", b"judged")
        time.sleep(4)  # For the others to hear of it.
    return met


@contextmanager
def _timed(what):
    began = time.monotonic()
    yield
    print(f"{what} took {time.monotonic() - began:.0f} s.", flush=True)


def _await_calm(cluster):
    def left():
        return sum((Counter(row) for row in digest.in_all(cluster, LEFT_OVER)), Counter())

    with suppress(AssertionError):
        wait_until(lambda: not left(), 180, every=2)
    if still := left():
        print(f"Earlier runs have left {still['rules']:,} rules, and overdue work on {still['files']:,} files.")


def _await(hosts, shared, suffix, seconds):
    """Returns those that are still missing."""

    def missing():
        for failure in shared.parent.glob("*.failed"):
            raise click.ClickException(f"{failure.stem} failed: {failure.read_text()}")
        return [host for host in hosts if not (shared / f"{host}.{suffix}").exists()]

    with suppress(AssertionError):
        wait_until(lambda: not missing(), seconds, every=1)
    return missing()


def _await_all(hosts, shared, suffix, seconds):
    if absent := _await(hosts, shared, suffix, seconds):
        raise click.ClickException(f"{len(absent)} machines sent no {suffix!r}: {' '.join(absent[:20])}")


def _busiest(machines, shape):
    busy = {host: sum(each.cpu.values()) / each.cores / shape.duration for host, each in machines.items()}
    yield "\nThe busiest machines:"
    for host in sorted(busy, key=busy.get, reverse=True)[:LISTED]:
        roles = sorted(machines[host].cpu.items(), key=lambda item: -item[1])[:4]
        cores = ", ".join(f"{role} {seconds / shape.duration:.1f}" for role, seconds in roles)
        yield f"{busy[host]:>9.0%}  {host}, of {machines[host].cores} cores: {cores}"


if __name__ == "__main__":
    main()
