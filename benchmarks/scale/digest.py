"""What one machine says of itself after a run. It stays small, since a thousand of them are gathered."""

import re
import statistics
import time
import timeit
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain

import psutil
import psycopg
from msgspec import Struct, field

from benchmarks.mix.machine import OTHERS, cpu_by_role
from benchmarks.scale.spending import Spending
from kestrel.catalogue.db.fences import FENCE
from kestrel.launcher.processes.roster import Roster

KINDS = 12  # Of log lines and of waits, in a report.
WAITS = """
    SELECT split_part(application_name, '@', 1), coalesce(wait_event_type || ':' || wait_event, 'CPU') AS wait,
        left(regexp_replace(query, '\\s+', ' ', 'g'), 70)
    FROM pg_stat_activity WHERE state <> 'idle' AND backend_type = 'client backend' AND pid <> pg_backend_pid()"""
CENSUS = """
    SELECT (SELECT coalesce(sum(files), 0)::bigint FROM counters WHERE kind = 'content') AS files,
        (SELECT count(*) FROM rules WHERE id >> 48 = (SELECT id FROM this_cell)) AS rules,
        pg_total_relation_size('directory') + pg_total_relation_size('directory_runs') AS directory,
        pg_database_size(current_database()) AS bytes"""
_TROUBLE = re.compile(r'"level": "(?:warning|error)".*?"message": "([^"]{1,150})|((?:ERROR|FATAL|PANIC): .{1,120})')
_PARTICULARS = re.compile(r"[\w.-]*\d[\w.-]*")


class Digest(Struct):
    idle: dict[str, float] = {}  # Cores, by role.
    files: dict[str, int] = {}  # The most that one process had open, by role.
    memory: dict[str, int] = {}  # Likewise.
    cores: dict[str, float] = {}  # Likewise.
    stolen: float = 0  # Cores for which the machine waited for its host.
    logs: dict[str, int] = field(default_factory=Counter)
    spent: Spending = field(default_factory=Spending)

    def time_idleness(self, cluster, seconds):
        supervisor = {"role": "launcher", "pid": Roster.load(cluster.directory).supervisor.pid}
        rows = [*cluster.processes(), supervisor]
        before = cpu_by_role(rows)
        time.sleep(seconds)
        self.idle = {role: used / seconds for role, used in (cpu_by_role(rows) - before).items() if role != OTHERS}

    def weigh(self, cluster, seconds):
        roles = {row["pid"]: row["role"] for row in cluster.processes() if row["role"] != "catalogue"}
        before = cpu_by_role(apart := [{"role": pid, "pid": pid} for pid in roles])
        stolen = psutil.cpu_times().steal
        time.sleep(seconds)
        self.stolen = (psutil.cpu_times().steal - stolen) / seconds
        used = cpu_by_role(apart) - before
        for pid, role in roles.items():
            with suppress(psutil.Error):
                self.cores[role] = max(self.cores.get(role, 0), used[pid] / seconds)
                self.files[role] = max(self.files.get(role, 0), psutil.Process(pid).num_fds())
                self.memory[role] = max(self.memory.get(role, 0), psutil.Process(pid).memory_info().rss)

    def read_logs(self, cluster):
        for log in cluster.directory.log("any").parent.glob("*.log"):
            for found in _TROUBLE.finditer(log.read_text(errors="replace")):
                self.logs[f"{log.stem.partition('-')[0]}: {_PARTICULARS.sub('#', found[1] or found[2])}"] += 1


def together(digests):
    idle, logs, largest = Counter(), Counter(), defaultdict(lambda: (0, 0, 0))
    for each in digests:
        idle.update(each.idle)
        logs.update(each.logs)
        for role, files in each.files.items():
            largest[role] = tuple(map(max, largest[role], (files, each.memory[role], each.cores[role])))
    yield f"\n{'':<12}{'idle, all machines':>20}{'most open files':>18}{'most MB':>10}{'busiest':>9}"
    for role in sorted(idle.keys() | largest.keys()):
        files, memory, cores = largest[role]
        yield f"{role:<12}{idle[role]:>20.1%}{files:>18,}{memory / 1e6:>10,.0f}{cores:>9.0%}"
    stolen = [each.stolen for each in digests]
    yield f"\nThe machines waited for their hosts for {sum(stolen):.1f} cores, and one of them for {max(stolen):.2f}."
    yield "\nWarnings and errors in the logs:"
    yield from (f"{count:>9,}  {line}" for line, count in logs.most_common(KINDS))


def footing(cluster):
    """What these machines cost a look-up with no load. It differs severalfold between VMs of one kind."""
    with psycopg.connect(cluster.database_url, target_session_attrs="primary", autocommit=True) as connection:
        trip, fenced = (
            statistics.median(timeit.repeat(partial(connection.execute, statement), number=1, repeat=100))
            for statement in ("SELECT 1", FENCE)
        )
        [(huge,)] = connection.execute("SHOW huge_pages_status")
    return f"The primary: a round trip takes {trip * 1e3:.1f} ms, {fenced * 1e3:.1f} if fenced; huge pages are {huge}."


def in_all(cluster, statement):
    """The rows of all cells, which are asked side by side."""
    with ThreadPoolExecutor(32) as threads:
        return list(chain(*threads.map(lambda cell: cluster.sql(statement, cell=cell), cluster.cell_numbers)))


def census(cluster):
    whole = sum(map(Counter, cells := in_all(cluster, CENSUS)), Counter())
    return (
        f"The catalogue has {whole['files']:,} files and {whole['rules']:,} rules in {whole['bytes'] / 1e9:.1f} GB. "
        f"Of that, the directory takes {whole['directory'] / 1e9:.1f} GB. "
        f"The largest cell has {max(row['bytes'] for row in cells) / 1e9:.1f} GB."
    )


def waits(cluster, since, until, cell=0):
    """What the sessions of that cell's primary were doing, sampled ten times a second."""
    time.sleep(max(0, since - time.time()))
    seen, samples = Counter(), 0
    while time.time() < until:
        options = {"target_session_attrs": "primary", "connect_timeout": 5, "autocommit": True}
        with suppress(psycopg.Error), psycopg.connect(cluster.url_of(cell), **options) as connection:
            while time.time() < until:
                seen.update(connection.execute(WAITS))
                samples += 1
                time.sleep(0.1)
        time.sleep(0.5)
    by_wait = Counter()
    for (_, wait, _), count in seen.items():
        by_wait[wait] += count
    return [
        f"\nSessions at work in cell {cell}, on average: "
        + ", ".join(f"{w} {n / samples:.1f}" for w, n in by_wait.most_common(8)),
        *(f"{count / samples:>9.1f}  {'  '.join(map(str, what))}" for what, count in seen.most_common(KINDS)),
    ]
