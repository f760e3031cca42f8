"""How long a cell's files cannot be looked up while its primary is replaced."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise

from benchmarks.mix.scenario import SCOPE
from kestrel.client import Client
from kestrel.model.errors import KestrelError

EVERY, BEFORE, AFTER = 0.1, 5, 50  # Seconds.


def gap(cluster, datasets, cell, killed_at):
    """A look-up is answered only after a commit has reached the standby, so the gap holds for writes too."""
    if not (dataset := next((one for home, one in datasets if home == cell), None)):
        return f"Cell {cell} has no files by which to time its gap."
    idle, answers, profile = [], [], cluster.profile

    def look_up():
        client = Client(profile)
        with suppress(IndexError):
            client = idle.pop()
        with suppress(KestrelError):
            [_] = client.replicas(f"{SCOPE}:{dataset.file(0)}")
            answers.append(time.time() - killed_at)
        idle.append(client)

    with ThreadPoolExecutor(round(AFTER / EVERY)) as threads:
        for step in range(round((BEFORE + AFTER) / EVERY)):
            time.sleep(max(0, killed_at - BEFORE + step * EVERY - time.time()))
            threads.submit(look_up)
    last, first = max(pairwise(sorted([-BEFORE, *answers, AFTER])), key=lambda pair: pair[1] - pair[0])
    return f"Cell {cell} answered no look-up for {first - last:.1f} s, from {last:.1f} to {first:.1f} s after the kill."
