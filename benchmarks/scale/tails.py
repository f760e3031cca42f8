"""Which look-ups are the slowest. A few more are sent beside the load, each by a known machine to a known cell."""

import random
import statistics
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import NamedTuple
from urllib.parse import urlsplit

from msgspec.structs import replace

from benchmarks.mix.scenario import SCOPE
from benchmarks.scale.spending import cores_of
from kestrel.client import Client
from kestrel.model.errors import KestrelError

EVERY = 0.05  # Seconds, on average, between those that one API machine is sent.


class Probe(NamedTuple):
    seconds: float
    at: float
    api: str
    cell: int


def probe(profile, datasets, since, until):
    with ThreadPoolExecutor(len(profile.urls)) as threads:
        return list(chain(*threads.map(partial(_probe_at, profile, datasets, since, until), profile.urls)))


def _probe_at(profile, datasets, since, until, url):
    client, probes = Client(replace(profile, urls=(url,))), []
    time.sleep(max(0, since - time.time()))
    while (began := time.time()) < until:
        cell, dataset = random.choice(datasets)
        with suppress(KestrelError):
            [_] = client.replicas(f"{SCOPE}:{dataset.file(random.randrange(dataset.files))}")
            probes.append(Probe(time.time() - began, began, urlsplit(url).hostname, cell))
        time.sleep(random.expovariate(1 / EVERY))
    return probes


def report(probes, records, machine_of_cell, sender):
    """`records` are the machines' `Spending`."""
    if len(probes := sorted(probes)) < 200:
        return
    slow, usual = probes[-len(probes) // 100 :], probes[: len(probes) // 2]
    yield f"\n{len(probes):,} look-ups beside the load, of files at rest: {_times(probes)}."
    on_the_way = {
        "its API machine": lambda one: one.api,
        "its cell's machine": lambda one: machine_of_cell[one.cell],
        "the sender": lambda _: sender,
    }
    for what, host_of in on_the_way.items():
        during = [_during(some, records, host_of) for some in (usual, slow)]
        yield f"  During one of the quicker half, and of the slowest 1%, {what}: " + "; ".join(
            f"{kind} {' and '.join(format(spent[kind] / (cores_of(spent) or 1), '.1%') for spent in during)}"
            for kind in ("stolen", "disk", "idle")
        )
        by_host, slow_at = defaultdict(list), Counter(map(host_of, slow))
        for one in probes:
            by_host[host_of(one)].append(one)
        ranked = sorted(by_host, key=lambda host: slow_at[host] / len(by_host[host]))
        for host in dict.fromkeys([ranked[0], ranked[len(ranked) // 2], *ranked[-3:]]) if len(ranked) > 1 else ():
            spent = _during(by_host[host], records, host_of)
            yield (
                f"    {host}: {_times(by_host[host])}; {slow_at[host] / len(slow):.0%} of the slowest; "
                f"stolen {spent['stolen'] / (cores_of(spent) or 1):.1%}"
            )


def _during(probes, records, host_of):
    spent = Counter()
    for one in probes:
        spent.update(records[host_of(one)].between(one.at, one.at + one.seconds))
    return spent


def _times(ordered):
    median, p99 = statistics.median(one.seconds for one in ordered), ordered[len(ordered) * 99 // 100].seconds
    return f"median {median * 1e3:.1f} ms, p99 {p99 * 1e3:.0f} ms"
