"""Three ways to meet a 429, at a stand-in with the limit of dCache. Run it from the root, with PYTHONPATH=."""

import asyncio
import tempfile
import time
from pathlib import Path

from kestrel.storage.busy import PATIENCE, Busy
from tests.support.standins import Issuer, Standins, speaking

SECONDS, PROCESSES, AT_ONCE = 40, 2, 300


class Spacing(Busy):
    """The way that is in use."""

    refused = 0

    async def sit_out(self, *arguments):
        self.refused += 1
        return await super().sit_out(*arguments)


class OnlyRetry(Spacing):
    def slow_down(self, store):
        pass


class PauseAll(OnlyRetry):
    """No request goes to the store until the Retry-After is over."""

    until = 0.0

    async def turn(self, store):
        await asyncio.sleep(self.until - time.monotonic())

    async def sit_out(self, store, retry_after, give_up):
        self.paces[0] = None
        if time.monotonic() > self.until:
            self.until = time.monotonic() + int(retry_after)
        return await super().sit_out(store, retry_after, give_up)


async def trial(issuer, site, way):
    site.plant("file", b"physics")
    drivers, times, end = [issuer.driver() for _ in range(PROCESSES)], [], time.monotonic() + SECONDS
    for driver in drivers:
        driver.session.busy = way(PATIENCE)

    async def ask(driver):
        while (began := time.monotonic()) < end:
            await driver.stat(site.store, "file")
            times.append((time.monotonic() - began, time.monotonic() < end))

    await asyncio.gather(*(ask(driver) for driver in drivers for _ in range(AT_ONCE)))
    done, refused = sum(in_time for _, in_time in times), sum(driver.session.busy.refused for driver in drivers)
    print(f"{way.__name__}: {done / SECONDS:.0f} a second, {refused} refused, longest {max(times)[0]:.0f} s")


async def main(folder):
    ways = {way.__name__: way for way in (Spacing, OnlyRetry, PauseAll)}
    with Issuer(folder) as issuer, Standins(folder, issuer, dict.fromkeys(ways, speaking("dcache"))) as sites:
        await asyncio.gather(*(trial(issuer, sites[name], way) for name, way in ways.items()))


with tempfile.TemporaryDirectory() as top:
    asyncio.run(main(Path(top)))
