"""Audits a large store.

    python -m benchmarks.audit dump --files 8000000
    python -m benchmarks.audit lost --lost 100000

The cluster keeps to `--cores` cores. The dump's writer, the uploads and the look-ups use the others, if there are any.
"""

import gzip
import json
import multiprocessing
import os
import random
import statistics
import tempfile
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import count
from pathlib import Path

import click
import psutil

from benchmarks import background
from kestrel.model.names import own_name, replica_path
from kestrel.standin import synthetic
from tests.support.cluster import Cluster, wait_until

GRID = """
[stores.A]
standin.processes = 3  # One alone is the bottleneck of a repair.
[stores.B]
[accounts.root]
scopes = ["new"]
quotas = { "*" = "unlimited" }
"""
PER_DATASET = 10_000
LINES_AT_ONCE = 250_000
SCATTER = 2_654_435_761  # A prime. Line n lists file n * SCATTER, so that the dump is in no useful order.
JOBS = max(1, len(os.sched_getaffinity(0)) // 2)
LOOKUP_RATE, UPLOAD_RATE = 100, 50


class Archive:
    """Background files, by number."""

    def __init__(self, cluster, files, stores):
        """With one store they are in no dataset and under no rule, which the audit does not read, to save disk."""
        sizes = (min(PER_DATASET, files - start) for start in range(0, files, PER_DATASET))
        ruled = len(stores) > 1
        datasets = [
            background.Dataset(f"r{n}", size, stores, ruled=ruled, attached=ruled) for n, size in enumerate(sizes)
        ]
        self.files, self.loaded = files, background.load(cluster.database_url, "old", datasets, jobs=JOBS)
        click.echo(f"{datetime.now():%X} loaded {files:,} files", err=True)

    def name(self, number):
        return self.loaded[number // PER_DATASET].dataset.file(number % PER_DATASET)

    def path(self, number):
        return self.loaded[number // PER_DATASET].path(number % PER_DATASET, "A")

    def lose(self, cluster, numbers):
        for number in numbers:
            touch(cluster.directory.store_state("A") / "deleted" / self.path(number))

    def lines(self, lost, start):
        """In the WLCG's form, and gzipped."""
        numbers = (line * SCATTER % self.files for line in range(start, min(self.files, start + LINES_AT_ONCE)))
        listed = ((self.path(n), *synthetic.facts(self.name(n))) for n in numbers if n not in lost)
        return gzip.compress("".join(dump_line(*each) for each in listed).encode(), 1)

    def write_dump(self, file, lost, others):
        with file.open("wb") as output, ProcessPoolExecutor(JOBS, multiprocessing.get_context("spawn")) as pool:
            output.writelines(pool.map(partial(self.lines, lost), range(0, self.files, LINES_AT_ONCE)))
            output.write(gzip.compress("".join(dump_line(path, 0, 1) for path in others).encode()))


def dump_line(path, size, adler32):
    return f"/pnfs/example.org/data/{path}|{size}|1392079559|{adler32:08x}\n"


def touch(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()


@contextmanager
def running(cores, settings, scratch=None):
    mine = sorted(os.sched_getaffinity(0))
    settings = {"standin.synthetic": "true", "standin.stores_per_process": 1, "audit.every": "never"} | settings
    settings["audit.grace"] = "0s"  # It runs from a dump's arrival.
    with tempfile.TemporaryDirectory() as home, tempfile.TemporaryDirectory(dir=scratch) as folder:
        os.chmod(home, 0o755)
        os.chmod(folder, 0o1777)
        os.environ["TMPDIR"] = folder
        with Cluster(Path(home) / "cluster", settings, grid=GRID) as cluster:
            yield cluster, Path(folder), partial(confine, cluster, mine[-cores:], mine[:-cores] or mine)


def confine(cluster, its_cores, our_cores):
    """Called after loading, which may use every core."""
    os.sched_setaffinity(0, our_cores)
    for row in cluster.processes():
        for process in [parent := psutil.Process(row["pid"]), *parent.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess, ProcessLookupError):
                for thread in process.threads():
                    os.sched_setaffinity(thread.id, its_cores)


def cpu_seconds(cluster):
    """By process, with its live children."""
    seconds = Counter()
    for row in cluster.processes():
        for process in [parent := psutil.Process(row["pid"]), *parent.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                seconds[f"cpu {row['name']}"] += sum(process.cpu_times()[:2])
    return seconds


def submit(cluster, file):
    taken_at = datetime.now(UTC) - timedelta(days=4)
    return cluster.json("audit", "submit", "A", file, "--taken-at", taken_at.isoformat(), timeout=None)["id"]


def until_judged(cluster, dump):
    wait_until(lambda: cluster.client.get(f"/v1/dumps/{dump}")["state"] in ("judged", "refused"), 3600, every=0.25)
    return cluster.client.get(f"/v1/dumps/{dump}")


class Traffic:
    """Look-ups all over the archive and uploads to the audited store, on schedule. Also weighs the auditor."""

    def __init__(self, cluster, archive, folder):
        self._client, self._archive, self._folder = cluster.client, archive, folder
        self._auditor = psutil.Process(cluster.processes("auditor")[0]["pid"])
        self.delays, self.uploaded, self.peak_memory, self.peak_scratch = [], 0, 0, 0
        self._stop = threading.Event()

    def __enter__(self):
        self._pool, self._calls = ThreadPoolExecutor(64), []
        jobs = [(self._look_up, 1 / LOOKUP_RATE), (self._upload, 0.2), (self._weigh, 0.1)]
        self._clocks = [self._pool.submit(self._every, *job) for job in jobs]
        return self

    def __exit__(self, *_):
        self._stop.set()
        for future in self._clocks + self._calls:
            future.result()
        self._pool.shutdown()

    def p99_ms(self, start, end):
        return round(1000 * statistics.quantiles([d for due, d in self.delays if start <= due < end], n=100)[98], 1)

    def _every(self, job, gap):
        start = time.monotonic()
        for number in count():
            if self._stop.wait(max(0, (due := start + number * gap) - time.monotonic())):
                return
            self._calls.append(self._pool.submit(job, number, due))

    def _look_up(self, _, due):
        name = self._archive.name(random.randrange(self._archive.files))
        [file] = self._client.post("/replicas/list", {"dids": [{"scope": "old", "name": name}]})
        self.delays.append((due, time.monotonic() - due))
        assert (file["bytes"], int(file["adler32"], 16)) == synthetic.facts(name)

    def _upload(self, number, _):
        (batch := self._folder / f"batch{number}").mkdir()
        for index in range(UPLOAD_RATE // 5):
            (batch / f"f{number}.{index}").write_bytes(random.randbytes(1000))
        done = self._client.upload([batch], to="A", dataset="new:live", workers=1)
        assert not done.failed
        self.uploaded += len(done.sent)

    def _weigh(self, *_):
        self.peak_memory = max(self.peak_memory, self._auditor.memory_info().rss)
        with suppress(FileNotFoundError):
            size = sum(path.stat().st_size for path in self._folder.glob("kestrel-audit-*/**/*"))
            self.peak_scratch = max(self.peak_scratch, size)


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command()
@click.option("--files", default=8_000_000)
@click.option("--cores", default=8)
@click.option("--scratch", default=tempfile.gettempdir(), help="Holds the dump and the auditor's working files.")
def dump(files, cores, scratch):
    """One file in 10,000 is lost and as many are dark. One line in 1,000 is of a replica that was since deleted."""
    chance = random.Random()
    lost = set(chance.sample(range(files), files // 10_000))
    dark = {f"old/stray/{number % 100}/{chance.getrandbits(64):x}" for number in range(files // 10_000)}
    deleted = [
        replica_path("old", "gone", chance.randrange(files), chance.getrandbits(63)) for _ in range(files // 1000)
    ]
    with running(cores, {"catalogue.memory": "2GB"}, scratch) as (cluster, folder, confine_cluster):
        archive = Archive(cluster, files, ("A",))
        archive.lose(cluster, lost)
        for path in dark:
            touch(cluster.store_root("A") / path)
        archive.write_dump(folder / "dump.gz", lost, [*dark, *deleted])
        cluster.sql("CHECKPOINT")
        confine_cluster()
        with Traffic(cluster, archive, folder) as traffic:
            time.sleep(40)
            started = time.monotonic()
            id_ = submit(cluster, folder / "dump.gz")
            sent = time.monotonic()
            judged = until_judged(cluster, id_)
            compared = time.monotonic()
            unfinished = "SELECT FROM probes UNION ALL SELECT FROM dark_files WHERE state = 'sighted' LIMIT 1"
            wait_until(lambda: not cluster.sql(unfinished), 3600, every=0.25)
            ended = time.monotonic()
            time.sleep(30)
        assert {loss["did"] for loss in cluster.json("audit", "lost")} == {f"old:{archive.name(n)}" for n in lost}
        assert {file["path"] for file in cluster.json("audit", "dark", "A")} == dark
        [size] = cluster.sql("SELECT pg_database_size(current_database()) AS bytes")
        report(
            lines=judged["files"], lost=len(lost), dark=len(dark), deleted_since=len(deleted),
            dump_gb=(folder / "dump.gz").stat().st_size / 1e9, catalogue_gb=size["bytes"] / 1e9,
            seconds=ended - started, sending=sent - started, comparing=compared - sent, probing=ended - compared,
            auditor_peak_gb=traffic.peak_memory / 1e9, scratch_peak_gb=traffic.peak_scratch / 1e9,
            uploads=traffic.uploaded,
            p99_ms_before=traffic.p99_ms(started - 30, started), p99_ms_during=traffic.p99_ms(started, ended),
            p99_ms_after=traffic.p99_ms(ended, ended + 30),
        )  # fmt: skip


@main.command()
@click.option("--files", default=1_000_000)
@click.option("--lost", "losing", default=100_000)
@click.option("--cores", default=8)
@click.option("--sync/--no-sync", default=False, help="Whether the stand-ins sync each file. XRootD does not.")
def lost(files, losing, cores, sync):
    """Files that one store has lost are copied again from another."""
    numbers = set(random.sample(range(files), losing))
    with running(cores, {"standin.sync": str(sync).lower()}) as (cluster, folder, confine_cluster):
        archive = Archive(cluster, files, ("A", "B"))
        archive.lose(cluster, numbers)
        archive.write_dump(folder / "dump.gz", numbers, [])
        confine_cluster()
        started, cpu_before = time.monotonic(), cpu_seconds(cluster)
        id_ = submit(cluster, folder / "dump.gz")
        wait_until(lambda: cluster.sql("SELECT FROM losses LIMIT 1"), 600)
        first = time.monotonic()
        until_judged(cluster, id_)
        wait_until(lambda: not cluster.sql("SELECT FROM probes LIMIT 1"), 3600, every=0.25)
        last = time.monotonic()
        wait_until(
            lambda: cluster.client.get("/v1/audit", store="A")[0]["losses"] == {"repaired": losing}, 3600, every=0.5
        )
        ended, cpu = time.monotonic(), cpu_seconds(cluster) - cpu_before
        back = {own_name(path.name).name: zlib.adler32(path.read_bytes()) for path in cluster.store_files("A")}
        assert back == {name: synthetic.facts(name)[1] for name in map(archive.name, numbers)}
        cluster.check()
        report(
            lost=losing,
            first_verdict=first - started,
            last_verdict=last - started,
            first_to_all_back=ended - first,
            **cpu,
        )


def report(**figures):
    print(json.dumps({key: round(value, 2) for key, value in figures.items()} | {"load": round(os.getloadavg()[0])}))


if __name__ == "__main__":
    main()
