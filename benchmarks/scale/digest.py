"""What one machine says of itself after a run. It stays small, since a thousand of them are gathered."""

import re
import statistics
import time
import timeit
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial

import psutil
import psycopg
from msgspec import Struct, field

from benchmarks.mix.machine import OTHERS, cpu_by_role
from kestrel.catalogue.db.fences import FENCE
from kestrel.launcher.roster import Roster

KINDS = 12  # Of log lines and of waits, in a report.
WAITS = """
    SELECT split_part(application_name, '@', 1), coalesce(wait_event_type || ':' || wait_event, 'CPU') AS wait,
        left(regexp_replace(query, '\\s+', ' ', 'g'), 70)
    FROM pg_stat_activity WHERE state <> 'idle' AND backend_type = 'client backend' AND pid <> pg_backend_pid()"""
_TROUBLE = re.compile(r'"level": "(?:warning|error)".*?"message": "([^"]{1,150})|((?:ERROR|FATAL|PANIC): .{1,120})')
_PARTICULARS = re.compile(r"[\w.-]*\d[\w.-]*")


class Digest(Struct):
    idle: dict[str, float] = {}  # Cores, by role.
    files: dict[str, int] = {}  # The most that one process had open, by role.
    memory: dict[str, int] = {}  # Likewise.
    logs: dict[str, int] = field(default_factory=Counter)

    def time_idleness(self, cluster, seconds):
        supervisor = {"role": "launcher", "pid": Roster.load(cluster.directory).supervisor.pid}
        rows = [*cluster.processes(), supervisor]
        before = cpu_by_role(rows)
        time.sleep(seconds)
        self.idle = {role: used / seconds for role, used in (cpu_by_role(rows) - before).items() if role != OTHERS}

    def weigh(self, cluster):
        for role, pid in {(row["role"], row["pid"]) for row in cluster.processes() if row["role"] != "catalogue"}:
            with suppress(psutil.Error):
                self.files[role] = max(self.files.get(role, 0), psutil.Process(pid).num_fds())
                self.memory[role] = max(self.memory.get(role, 0), psutil.Process(pid).memory_info().rss)

    def read_logs(self, cluster):
        for log in cluster.directory.log("any").parent.glob("*.log"):
            for found in _TROUBLE.finditer(log.read_text(errors="replace")):
                self.logs[f"{log.stem.partition('-')[0]}: {_PARTICULARS.sub('#', found[1] or found[2])}"] += 1


def together(digests):
    idle, logs, largest = Counter(), Counter(), defaultdict(lambda: (0, 0))
    for each in digests:
        idle.update(each.idle)
        logs.update(each.logs)
        for role, files in each.files.items():
            largest[role] = max(largest[role][0], files), max(largest[role][1], each.memory[role])
    yield f"\n{'':<12}{'idle, all machines':>20}{'most open files':>18}{'most MB':>10}"
    for role in sorted(idle.keys() | largest.keys()):
        yield f"{role:<12}{idle[role]:>20.1%}{largest[role][0]:>18,}{largest[role][1] / 1e6:>10,.0f}"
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


def waits(cluster, since, until, cell=0):
    """What the sessions of that cell's primary were doing, sampled twice a second."""
    time.sleep(max(0, since - time.time()))
    seen, samples = Counter(), 0
    while time.time() < until:
        with suppress(psycopg.Error):
            seen.update(tuple(row.values()) for row in cluster.sql(WAITS, cell=cell))
            samples += 1
        time.sleep(0.5)
    by_wait = Counter()
    for (_, wait, _), count in seen.items():
        by_wait[wait] += count
    return [
        "\nSessions at work, on average: " + ", ".join(f"{w} {n / samples:.1f}" for w, n in by_wait.most_common(8)),
        *(f"{count / samples:>9.1f}  {'  '.join(map(str, what))}" for what, count in seen.most_common(KINDS)),
    ]
