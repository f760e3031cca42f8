"""How much a machine is worth, found in seconds. A VM's host takes time only from cores that want to run."""

import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from hashlib import blake2b

from benchmarks.scale import spending

SECONDS, MEGABYTES, SYNCS = 5, 256, 200


def measure(folder):
    cores, record = len(os.sched_getaffinity(0)), spending.Spending()
    with record.sampled(), ProcessPoolExecutor(cores) as pool:
        rate = sum(pool.map(_compute, [SECONDS] * cores)) / cores / SECONDS
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        bulk = _timed_write(file, os.urandom(1 << 20) * MEGABYTES)
        slowest = max(_timed_write(file, bytes(8192)) for _ in range(SYNCS))
    stolen = spending.stolen(record.between(0, time.time()))
    disk = f"{MEGABYTES / bulk:.0f} MB/s, worst sync {slowest * 1e3:.0f} ms"
    return f"stolen {stolen:.0%}, {rate / 1e3:.0f}k hashes/s, {disk}"


def _compute(seconds):
    end, done = time.monotonic() + seconds, 0
    while time.monotonic() < end:
        done += len({blake2b(str(number).encode()).digest() for number in range(1000)})
    return done


def _timed_write(file, content):
    began = time.monotonic()
    file.write(content)
    os.fdatasync(file.fileno())
    return time.monotonic() - began
