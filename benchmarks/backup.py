"""What the continuous backup costs, how much it could lose, and how long a restore takes."""

import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from datetime import UTC, datetime
from itertools import product
from pathlib import Path

import click
import psutil

from benchmarks.at_rest import claims
from benchmarks.at_rest import files as at_rest
from benchmarks.background import Dataset, load, open_cells
from benchmarks.mix.scenario import PRODUCTION, Archive
from kestrel.launcher.archive.folder import series_in
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import roster
from kestrel.model.node import BACKUP_CLIENT
from kestrel.model.units import format_size
from tests.support.backups import Ledger
from tests.support.cluster import Cluster, wait_until
from tests.support.traffic import GRID

main = click.Group(help=__doc__, context_settings={"show_default": True})


def _size(folder):
    return sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())


def _restore(cluster, folder):
    began = time.monotonic()
    argv = [sys.executable, "-m", "kestrel", "restore", folder, "--yes"]
    with subprocess.Popen(argv, env=cluster.environment, stderr=subprocess.PIPE, text=True) as restore:
        for line in restore.stderr:
            print(f"  {time.monotonic() - began:6.1f} s  {line.strip()}", flush=True)
    assert restore.returncode == 0
    print(f"  {time.monotonic() - began:6.1f} s  Done.", flush=True)


@main.command()
@click.option("--files", type=click.IntRange(1000), default=3_000_000, help="Each has two replicas.")
@click.option("--later", type=click.IntRange(1000), default=300_000, help="Files that are loaded after the base.")
@click.option("--ha", is_flag=True, help="Three nodes, in the old cluster and the new.")
def restore(files, later, ha):
    """Takes a base, kills the whole cluster under writes, and restores it into a new one."""
    settings = {"standin.synthetic": "true", "catalogue.memory": "4GB", "scrub.every": "never", "audit.every": "never"}

    def fill(cluster, prefix, count):
        datasets = [Dataset(f"{prefix}.{number:07d}", 1000, ("A", "B")) for number in range(count // 1000)]
        load(cluster.database_url, "background", datasets, jobs=4)

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name, "backup")
        with Cluster(Path(name, "old"), settings, grid=GRID, ha=ha) as old:
            fill(old, "old", files)
            old.stop()
            old.start(settings={"backup.to": folder})
            [series] = series_in(folder)
            [span] = wait_until(lambda: series.contents().spans, 36000, every=1)
            [row] = old.sql("SELECT pg_database_size(current_database()) AS bytes, since FROM backups")
            print(
                f"{files:,} files take {format_size(row['bytes'])}. Their base took "
                f"{(span.base.at - row['since']).total_seconds():.1f} s, and {format_size(_size(series.bases))}."
            )
            with Ledger(old) as ledger:
                time.sleep(10)  # Longer than the backup lags, or a small run loses the ledger's table too.
                fill(old, "later", later)
                everything = psutil.Process(roster.Roster.load(old.directory).supervisor.pid)
                for process in [everything, *everything.children(recursive=True)]:
                    with suppress(psutil.Error):
                        process.kill()
        print(f"{len(series.contents().segments)} segments of WAL take {format_size(_size(series.wal))}.")
        with Cluster(Path(name, "new"), settings, grid=GRID, ha=ha) as new:
            _restore(new, folder)
            times = ledger.acknowledged
            lost = max(times.values()) - min((times[n] for n in ledger.missing(new)), default=max(times.values()))
            [row] = new.sql("SELECT count(*) FROM dids WHERE kind = 'file'")
            print(f"It has {row['count']:,} of {files + later:,} files, and lacks the last {lost:.1f} s of commits.")
            new.check()


@main.command()
@click.option("--files", type=click.IntRange(1000), default=2_000_000)
@click.option("--each", type=click.IntRange(1), default=100, help="Files in a dataset. Each is closed, and has a rule.")
@click.option("--cells", type=click.IntRange(1), default=1)
@click.option("--packed", is_flag=True, help="The files are at rest, with names of real length.")
def replace(files, each, cells, packed):
    """Restores a dump under the cluster that it is of, which has since gone on. So the losses must be listed."""
    settings = {"standin.synthetic": "true", "catalogue.memory": "4GB", "scrub.every": "never", "audit.every": "never"}
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name, "c"), settings, grid=GRID, cells=cells) as cluster:
        archive = Archive("old.%08d" + PRODUCTION * packed, files // each, [Dataset("", each, ("A", "B"), open=False)])
        datasets, url = list(archive), cluster.database_url
        if packed:
            for cell, loader in product(cluster.cell_numbers, (claims, at_rest)):
                loader.load(url, "background", archive, cell, open_cells(url, "background"), 4)
        else:
            load(url, "background", datasets, jobs=4)
        # A restore takes all that is younger than the last name for new. The loader's dates follow no order.
        cluster.client.post("/dids/background/latest", {"type": "DATASET"})
        cluster.cli("backup", folder := Path(name, "dump"), timeout=36000)
        changed = datasets[:: max(1, len(datasets) // 20)]
        for one in changed:
            cluster.client.call(
                "DELETE", f"/dids/background/{one.name}/dids", {"dids": [{"scope": "background", "name": one.file(0)}]}
            )
        began = time.monotonic()
        lost = cluster.json("restore", folder, "--yes", timeout=36000)["lost"]
        assert lost.get("detachment") == len(changed), lost
        print(f"{(time.monotonic() - began) / files * 1e6:.1f} s a million files")


@main.command()
@click.option("--dir", "root", type=click.Path(exists=True, path_type=Path), required=True)
@click.option("--seconds", type=click.IntRange(5), default=60)
def watch(root, seconds):
    """Watches a running cluster that has backup.to. The lag is what the loss of every machine would cost just then."""
    cluster = Cluster(root)
    [series] = series_in(Plan.load(cluster.directory).options["backup.to"])[-1:]
    archiver = psutil.Process(cluster.processes("backup")[0]["pid"])
    senders = cluster.sql(
        "SELECT pid FROM pg_stat_replication WHERE starts_with(application_name, %s)", [BACKUP_CLIENT]
    )
    processes = [archiver, *archiver.children(), *(psutil.Process(row["pid"]) for row in senders)]

    def reading():
        cpu = {}
        for process in processes:
            with suppress(psutil.Error):
                cpu[process] = sum(process.cpu_times()[:4])
        return cpu, max(series.cuts()).position, _size(series.wal)

    (cpu, position, size), lags, deadline = reading(), [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        lags.append((datetime.now(UTC) - max(series.cuts()).at).total_seconds())
        time.sleep(0.05)
    cpu_after, position_after, size_after = reading()
    print(f"Lag: median {sorted(lags)[len(lags) // 2]:.1f} s, worst {max(lags):.1f} s.")
    print(
        f"WAL: {format_size((position_after - position) / seconds)}/s, "
        f"kept as {format_size((size_after - size) / seconds)}/s."
    )
    print("Cores:", ", ".join(f"{each.name()} {(used - cpu[each]) / seconds:.3f}" for each, used in cpu_after.items()))


if __name__ == "__main__":
    main()
