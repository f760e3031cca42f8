"""CPU time of the storage driver and of the stand-ins, for each verified copy and each deletion.

Run it as `python -m benchmarks.storage_copies`. It uses two cores and no catalogue.
"""

import argparse
import asyncio
import random
import secrets
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from kestrel.model.names import replica_path
from kestrel.standin import synthetic
from tests.support.standins import Issuer, Standins


async def timed(label, work, jobs, standins, at_once):
    server = psutil.Process(standins.processes[0].pid)
    queue = iter(jobs)

    async def worker():
        for job in queue:
            await work(*job)

    wall, ours, theirs = time.perf_counter(), time.process_time(), sum(server.cpu_times()[:2])
    await asyncio.gather(*(worker() for _ in range(at_once)))
    wall, ours, theirs = time.perf_counter() - wall, time.process_time() - ours, sum(server.cpu_times()[:2]) - theirs
    each = 1e6 / len(jobs)
    print(f"{label:14}{len(jobs) / wall:8.0f}/s   driver {ours * each:5.0f} us   stand-ins {theirs * each:5.0f} us")


async def run(issuer, standins, options):
    driver = issuer.driver()
    stores = [site.store for site in standins.sites.values()]
    weights = [1 / rank for rank in range(1, len(stores) + 1)]

    def new_jobs(count):
        for file_id in range(count):
            name = secrets.token_hex(12)
            paths = (replica_path("bench", name, file_id, incarnation) for incarnation in (1, 1 << 40))
            yield name, *paths, *random.choices(stores, weights, k=2)

    async def copy(name, old, new, source, destination):
        await driver.copy(source, old, destination, new)
        assert await driver.stat(destination, new) == synthetic.facts(name)

    async def delete(name, old, new, source, destination):
        assert await driver.stat(source, old) == synthetic.facts(name)  # The witness.
        await driver.delete(destination, new, time.time() + 60)

    await timed("warm-up", copy, list(new_jobs(options.copies // 4)), standins, options.at_once)
    jobs = list(new_jobs(options.copies))
    await timed("verified copy", copy, jobs, standins, options.at_once)
    await timed("deletion", delete, jobs, standins, options.at_once)
    await driver.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--copies", type=int, default=10_000)
    parser.add_argument("--stores", type=int, default=30)
    parser.add_argument("--at-once", type=int, default=64)
    parser.add_argument("--sync", action="store_true", help="make each write durable")
    options = parser.parse_args()
    stores = {f"S{number}": {"synthetic": True, "sync": options.sync} for number in range(options.stores)}
    with (
        tempfile.TemporaryDirectory() as folder,
        Issuer(Path(folder)) as issuer,
        Standins(Path(folder), issuer, stores) as standins,
    ):
        uvloop.run(run(issuer, standins, options))


if __name__ == "__main__":
    main()
