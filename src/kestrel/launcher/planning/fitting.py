"""How many processes, and how much of PostgreSQL's memory, fit a machine. journal/fitting.md has the reasons."""

import math
import os
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from kestrel.launcher.errors import LaunchError
from kestrel.model.node import REGISTRAR

CEILING = "KESTREL_CORES"
CGROUPS, OWN_CGROUPS = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")
MEMORY_A_CORE = 2 << 30  # A core with less does not count, which keeps a laptop's cluster small.
LEAST_MEMORY = 512 << 20
SMALL = 8  # Cores. Each further one brings the catalogue `LEAST_MEMORY`.
TENTHS = {"api": 4, "daemons": 3, "catalogue": 3}  # Of a cluster's CPU, under the daily mix.
# On a machine that runs all three parts. Few, busy processes take far less CPU than many, since their batches are full.
CORES_A_PROCESS = {"api": 5, REGISTRAR: 5, "mover": 6, "reaper": 6, "evaluator": 14, "verifier": 32}
APIS_A_FINDER = 4
CORES_FOR_A_REGISTRAR = 4


def processes(role: str, cores: int, parts: Collection[str] = tuple(TENTHS), cells: int = 1) -> int:
    """For each of the `cells` that share a machine which runs those `parts`."""
    whole = cores * 10 / sum(TENTHS[part] for part in parts)
    each = CORES_A_PROCESS.get(role, math.inf)
    if role == REGISTRAR and whole < CORES_FOR_A_REGISTRAR:
        return 0
    if role == "mover":  # One is full with the work of eight cores.
        return math.ceil(whole / each / cells)
    return max(1, round(whole / each) if role in ("api", REGISTRAR) else math.ceil(whole // each / cells))


def finders(apis: int) -> int:
    """With several cells. A lone API process has nobody to share its statements with."""
    return math.ceil(apis / APIS_A_FINDER) if apis > 1 else 0


def catalogue_memory(cores: int, servers: int) -> int:
    """For each of a machine's `servers`."""
    return max(LEAST_MEMORY, (cores - SMALL) * LEAST_MEMORY // max(1, servers))


def cores_here() -> int:
    """Those that this process may use, also in a container or a systemd unit."""
    limits = len(os.sched_getaffinity(0)), psutil.virtual_memory().total / MEMORY_A_CORE, *_cgroup_limits()
    return capped(max(1, round(min(limits))))


def capped(cores: int) -> int:
    if not (text := os.environ.get(CEILING)):
        return cores
    if not (text.isdecimal() and int(text)):
        raise LaunchError(f"{CEILING} is {text!r}, which is not a whole number from 1 up.")
    return min(cores, int(text))


def _cgroup_limits() -> Iterator[float]:
    """In cores, by either version of cgroups. A group is also bound by those above it."""
    for line in _words(OWN_CGROUPS):
        controllers, _, path = line.partition(":")[2].partition(":")
        own = Path(path.lstrip("/"))
        for group in (CGROUPS / controllers / each for each in (own, *own.parents)):
            cpu = _words(group / "cpu.max") or _words(group / "cpu.cfs_quota_us") + _words(group / "cpu.cfs_period_us")
            if len(cpu) == 2 and cpu[0].isdecimal():
                yield int(cpu[0]) / int(cpu[1])
            memory = _words(group / "memory.max") or _words(group / "memory.limit_in_bytes")
            if memory and memory[0].isdecimal():
                yield int(memory[0]) / MEMORY_A_CORE


def _words(file: Path) -> list[str]:
    with suppress(OSError):
        return file.read_text(errors="replace").split()
    return []
