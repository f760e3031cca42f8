"""Times the checks of a wave of files: with a task for each, as shipped, and with one coroutine and callbacks.

    PYTHONPATH=. python journal/waves/one_coroutine.py

The second knows no redirect, refusal, limit or time-out, so it shows the most that such a design could gain.
"""

import asyncio
import random
import statistics
import time
import zlib
from pathlib import Path

from benchmarks.mix import clusters
from benchmarks.mix.scenario import Shape
from kestrel.launcher.commands import process_config
from kestrel.net.client import Request
from kestrel.net.loop import run_loop
from kestrel.runner.context import Context
from kestrel.runner.pace import pressure

DATA, WAVE = bytes(8000), 1000
SUM = zlib.adler32(DATA)


async def with_tasks(driver, places):
    async def check(store, path):
        assert (await driver.check(store, path, len(DATA), whole=True, listed=True)).facts.adler32 == SUM

    for task in [asyncio.create_task(check(*place)) for place in places]:
        await task


class Callback:
    """In place of a request's future."""

    def __init__(self, sums, whole):
        self.sums, self.whole, self.called = sums, whole, False

    def done(self):
        return self.called

    def set_result(self, _):
        if self.request.reply.complete:
            self.called = True
            self.sums.append(zlib.adler32(b"".join(self.request.reply.pieces)))
            self.request = None
            if len(self.sums) == WAVE:
                self.whole.set_result(None)


async def with_callbacks(driver, places):
    session, sums, whole, ways = driver.webdav.session, [], asyncio.get_running_loop().create_future(), {}
    for store, path in places:
        if store.id not in ways:
            host, token = store.url.split("/")[2], session.store_wide(store, "read")
            rest = f" HTTP/1.1\r\nHost: {host}\r\nAuthorization: {token}\r\nWant-Digest: adler32\r\n\r\n"
            ways[store.id] = session.http._pools["https", host, 0], rest.encode()
        (pool, rest), callback = ways[store.id], Callback(sums, whole)
        callback.request = Request(b"GET /data/%b%b" % (path.encode(), rest), False, False, 10, callback)
        pool.submit(callback.request)
    await whole
    assert set(sums) == {SUM}


async def main(cluster):
    async def chunks():
        yield DATA

    context, pressure.level = Context("reaper", process_config(cluster.directory)), 1
    await context.db.refresh_grid()
    stores, driver = list(context.db.grid.stores.values()), context.driver
    for store in stores:
        await driver.put(store, "a/file", len(DATA), chunks)
    places = [(store, "a/file") for store in random.choices(stores, [1 / n for n in range(1, 31)], k=WAVE)]
    await with_tasks(driver, places)
    for pool in driver.webdav.session.http._pools.values():  # No handshakes from here on.
        pool._has_few = pool._may_open = lambda *_: False
    costs = {with_tasks: [], with_callbacks: []}
    for _ in range(30):
        for way, times in costs.items():
            began = time.process_time()
            await way(driver, places)
            times.append((time.process_time() - began) / WAVE * 1e6)
    for way, times in costs.items():
        print(way.__name__, "quartiles, µs a check:", *(round(one) for one in statistics.quantiles(times)))


if __name__ == "__main__":
    with clusters.own_cluster(Shape(k=3, files=0, big=0), {}, None, Path("/dev/shm"), False) as running:
        run_loop(main(running))
