"""Runs the experiment's daily mix K times over, and says whether the cluster sustained it."""

import tempfile
import time
from contextlib import ExitStack, nullcontext
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.mix import (
    blame,
    clusters,
    machine,
    programs,
    real,
    real_report,
    records,
    report,
    staging,
    trace,
    unfinished,
)
from benchmarks.mix.ledger import Ledger
from benchmarks.mix.scenario import PARTS, Shape
from kestrel.cli.arguments import PAIR
from kestrel.launcher.directory import Directory
from kestrel.model.errors import KestrelError
from tests.support.cluster import Cluster
from tests.support.proxy import proxy_before

FULL = Shape()
QUICK = {"duration": 30, "lifetime": 12, "big": 500_000, "files": 100_000}
FOLDER = click.Path(file_okay=False, resolve_path=True, path_type=Path)
EXISTING = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)
VICTIMS = ("api", "registrar", "primary")
PRECISION = 1.1  # Of the search.


def _size(name, least, meaning, most=None):
    default = getattr(FULL, name.replace("-", "_"))
    return click.option(f"--{name}", type=click.IntRange(least, most), help=f"{meaning}  [default: {default:,}]")


@click.group(help=__doc__, invoke_without_command=True)
@click.option("-k", "--k", type=click.FloatRange(0.1), help=f"The multiple of the daily mix.  [default: {FULL.k}]")
@click.option("--search", is_flag=True, help="Find the highest K, starting from -k. Each try has a new cluster.")
@click.option("--quick", is_flag=True, help="A small run of about a minute, whose K does not count.")
@_size("duration", 1, "Measured seconds, after the warm-up.")
@_size("files", 0, "Files in the catalogue, besides the big rule's.")
@_size("dataset-size", 1, "Files in each background dataset, which has one rule.")
@_size("big", 1, "Files under the big rule.")
@_size("stores", 6, "Disk stores.", 1000)
@_size("accounts", 1, "Accounts.", 10_000)
@_size("lifetime", 6, "Seconds that a rule lives. The warm-up is half as long again.")
@_size("seed", 0, "Of the traffic. Names are new in every run.")
@click.option("--packed", is_flag=True, help="Load the archive packed, under names of real length.")
@click.option("--real", is_flag=True, help="The model of a real grid: real sizes, rates, systems and default limits.")
@click.option("--tenfold", is_flag=True, help="With --real, a grid of ten times today's.")
@click.option("--readers", is_flag=True, help="With --real, a reader at each site.")
@click.option("--trusted", is_flag=True, help="With --real, `--sync trusted` at each dCache and EOS.")
@click.option("--mishaps", is_flag=True, help="With --real, power cuts and rot at the stores.")
@click.option("--large", is_flag=True, help="K for large files: every file is over verify.read_directly.")
@click.option("--fresh-sums", is_flag=True, help="Declare that the stores do not cache their checksums.")
@click.option("--settling", is_flag=True, help="Stores settle for ten minutes, so a second site must save each upload.")
@click.option("--borrowing", is_flag=True, help="A third of the rules are on datasets with other cells' files.")
@click.option("--sudden", is_flag=True, help="The load begins while only one of the cells is in use.")
@click.option("--without", type=click.Choice(PARTS), multiple=True, help="Leave a part out, to see what it costs.")
@click.option("--set", "settings", type=PAIR, multiple=True, help="KEY=VALUE, for `kestrel up`.")
@click.option("--cores", type=click.IntRange(1), help="Let `kestrel up` size itself for so many.  [default: by K]")
@click.option("--kill", type=click.Choice(VICTIMS), multiple=True, help="Kill each in turn. No call may then fail.")
@click.option("--ha", is_flag=True, help="Use the three-node catalogue.")
@click.option("--cells", type=click.IntRange(1, 256), default=1, help="Of the catalogue. With several, 0 has no files.")
@click.option("--catalogue-cores", type=click.IntRange(1), help="Confine each cell to so many, to see it overloaded.")
@click.option("--loads", type=click.IntRange(1), help="Parts of the load.  [default: by K]")
@click.option("--folder", type=FOLDER, help="Put the cluster in FOLDER/cluster, and keep its logs in FOLDER/logs.")
@click.option("--stores-folder", type=EXISTING, help="Put the stores' files under this folder.")
@click.option("--dir", "existing", type=EXISTING, help="Use this running cluster, whose stand-ins are synthetic.")
@click.option("--timeline", is_flag=True, help="Also print the figures of every ten seconds.")
@click.pass_context
def main(
    context, search, quick, settings, ha, catalogue_cores, loads, folder, stores_folder, existing, timeline, **given
):
    cells, sudden, cores, victims = map(given.pop, ("cells", "sudden", "cores", "kill"))
    usual = (QUICK if quick else {}) | (real.usual_shape(quick) if given["real"] else {})
    shape = Shape(**usual | {name: value for name, value in given.items() if value is not None})
    context.obj = shape, existing, timeline
    if context.invoked_subcommand:
        return
    habits = shape.large or shape.fresh_sums or shape.settling
    for_real = shape.tenfold, shape.readers, shape.mishaps, shape.trusted
    if (shape.real and (habits or existing)) or (any(for_real) and not shape.real):
        raise click.UsageError(
            "--tenfold, --readers, --mishaps and --trusted need --real, "
            "which takes none of --large, --fresh-sums, --settling and --dir."
        )
    if existing and (settings or habits or cores or ha or cells > 1 or folder or stores_folder or search):
        raise click.UsageError(
            "--set, --large, --fresh-sums, --settling, --cores, --ha, --cells, --folder, --stores-folder and --search "
            "need new clusters: leave out --dir."
        )

    def holds(k):
        sized = replace(shape, k=k)
        own = clusters.own_cluster(sized, dict(settings), folder, stores_folder, ha, cells=cells, cores=cores)
        with nullcontext(Cluster(existing)) if existing else own as cluster, tempfile.TemporaryDirectory() as shared:
            run = _prepare(cluster, sized, run_file := Path(shared, "run"))
            if sudden and cells > 1:
                cluster.cli("restart", "steward")  # They forget the bulk load's births.
            if catalogue_cores:
                clusters.confine_catalogue(cluster, catalogue_cores)
            return _play(cluster, run, run_file, loads or clusters.load_parts(sized), timeline, victims)

    if not search:
        context.exit(not holds(shape.k))
    best = highest(holds, shape.k)
    print(f"\nThe highest K that held is {best:g}{', in runs that do not count' if shape.departures() else ''}.")
    context.exit(not best)


def highest(holds, k):
    """Doubles K until it misses, then halves the gap. Returns 0 if not even 1 holds."""
    held, missed = 0, None
    while True:
        held, missed = (k, missed) if holds(k) else (held, k)
        k = 2 * held if missed is None else (held + missed) // 2
        if missed is not None and (k <= held or missed <= held * PRECISION):
            return held


def _play(cluster, run, run_file, loads, timeline, victims):
    shape = run.scenario.shape
    print(f"The load, in {loads} parts, warms up for {shape.window.start} s, then {shape.duration} s are measured.\n")
    with ExitStack() as stack:
        if {"api", "registrar"} & set(victims):  # Their connections die with them, and the load repeats no call.
            print("It goes through HAProxy, as in deploy/haproxy.cfg.")
            records.save(replace(run, urls=[stack.enter_context(proxy_before(cluster.directory, run.urls))]), run_file)
        start = time.time() + 7 + len(run.scenario.fresh) / 100_000  # They have to start and read the run.
        stack.enter_context(clusters.killing(cluster, victims, start + shape.window.start, shape.duration))
        played = machine.play(run_file, start, cluster.directory, range(loads), loads)
    return judge_run(cluster, run.scenario, [played], timeline, killed=bool(victims))


def _prepare(cluster, shape, run_file):
    print(f"\nK = {shape.k:g}, with {shape.stores} stores, {shape.accounts:,} accounts and seed {shape.seed}.")
    print("Settings:", *(f"{key}={value}" for key, value in staging.unusual_settings(cluster).items()), flush=True)
    programs.program("load")  # Or building it would make the load late.
    began = time.monotonic()
    run = staging.prepare(cluster, shape)
    if "trace" not in shape.without:
        trace.install(cluster)
    records.save(run, run_file)
    rules, took = len(run.scenario.archive) + len(run.scenario.fresh), time.monotonic() - began
    print(f"The catalogue has {run.scenario.files:,} files under {rules:,} rules, after {took:.0f} s.", flush=True)
    return run


@records.uncollected()
def judge_run(cluster, scenario, machines, timeline, *, killed=False):
    ledger = Ledger(scenario, machines, trace.collect(cluster, machines[0].start))
    if timeline:
        print(*report.timeline(ledger), "", sep="\n")
    verdicts = list((real_report if scenario.shape.real else report).conditions(ledger))
    verdicts += report.of_kills(ledger) if killed else ()
    print(*verdicts, *report.reports(ledger, cluster.client, machines[0].start), sep="\n", flush=True)
    if "check" not in scenario.shape.without:
        verdicts.append(_check(cluster))
        print(verdicts[-1])
    if not (held := all(condition.met for condition in verdicts)):
        print(*report.suspects(ledger, cluster.client), sep="\n")
        print(f"This machine's logs are in {clusters.copy_logs(cluster)}.")
    if scenario.shape.real:
        print(*real_report.late_uploads(ledger), real_report.bytes_written(ledger), sep="\n")
        print(*blame.rooflines(ledger), *blame.culprits(ledger), sep="\n")
    print(*report.summary(ledger, machines, verdicts), sep="\n", flush=True)
    if not (held or scenario.shape.real):
        for line in unfinished.account_of(ledger, cluster, machines[0].start):
            print(line, flush=True)
    return held


def _check(cluster):
    """It reads whole tables, which takes minutes in a large catalogue."""
    began = time.monotonic()
    found = cluster.client.call("POST", "/v1/check", timeout=24 * 3600)["breaches"]
    figure = f"{len(found):,} breaches, in {time.monotonic() - began:.0f} s"
    return report.Condition("kestrel check", not found, "\n".join([figure, *found]), f"{len(found):,} breaches")


def _cluster_at(existing):
    if not existing:
        raise click.UsageError("This step needs --dir, on a machine that reaches the catalogue.")
    return Cluster(existing)


@main.command()
@click.argument("cell", type=click.IntRange(0))
@click.pass_obj
def fill(options, cell):
    """Before step 1, on each cell's machine at once: load most of that cell's background."""
    shape, existing, _ = options
    staging.add_accounts(cluster := _cluster_at(existing), shape)
    print(f"Cell {cell} has gained {sum(each.dataset.files for each in staging.fill(cluster, shape, cell)):,} files.")


@main.command()
@click.argument("shared", type=FOLDER)
@click.pass_obj
def prepare(options, shared):
    """On several machines, step 1: load the background, and write the run into SHARED."""
    shape, existing, _ = options
    shared.mkdir(parents=True, exist_ok=True)
    _prepare(_cluster_at(existing), shape, shared / "run")


@main.command()
@click.argument("shared", type=EXISTING)
@click.option("--start", type=float, required=True, help="Unix time, the same on every machine.")
@click.option("--parts", type=click.IntRange(1), required=True, help="Parts of the load on all machines together.")
@click.option("--part", "own", type=click.IntRange(0), multiple=True, help="One that runs here, counted from 0.")
@click.pass_obj
def play(options, shared, start, parts, own):
    """Step 2, on every machine at once: send load, watch the processes of --dir, and add a record to SHARED."""
    _, existing, _ = options
    played = machine.play(shared / "run", start, existing and Directory(existing), own, parts)
    with tempfile.NamedTemporaryFile(dir=shared, suffix=".machine", delete=False) as file:
        records.save(played, Path(file.name))


@main.command()
@click.argument("shared", type=EXISTING)
@click.pass_context
def judge(context, shared):
    """Step 3: report on the run, once SHARED has every machine's record."""
    _, existing, timeline = context.obj
    machines = [records.read(records.Machine, file) for file in shared.rglob("*.machine")]
    scenario = records.read(records.Run, shared / "run").scenario
    context.exit(not judge_run(_cluster_at(existing), scenario, machines, timeline))


if __name__ == "__main__":
    try:
        main()
    except (ValueError, KestrelError, AssertionError) as error:
        raise SystemExit(f"Error: {error}") from None
