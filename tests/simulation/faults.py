"""What goes wrong. Each fault ends by itself."""

import asyncio
import logging
import math
import os
import time
from functools import partial
from pathlib import Path

from kestrel.standin.faults import set_fault
from tests.simulation.loop import OUTSIDE
from tests.simulation.terms import ARCHIVE_DELAY, BUFFER, DISKS, SETTLING, TAPES

log = logging.getLogger(__name__)

SICKNESSES = ("down", "hang", "slow", "corrupt", "unmounted", "bare", "bare", "dead-disks", "busy", "tape-api-down")
_WORKERS = {"put": "api", "move": "api", "copy": "mover", "delete": "reaper"}  # Who awaits each change at a store.


class Faults:
    def __init__(self, cluster, orders, judge, luck):
        self.cluster, self.orders, self.judge, self.luck = cluster, orders, judge, luck
        self.pick = luck.choice
        self._running, self._ambushes = {}, {}
        cluster.watchers.append(self._spring)

    def _begin(self, victim, fault):
        if victim not in self._running or self._running[victim].done():
            self._running[victim] = OUTSIDE.start(fault())

    async def over(self):
        self._ambushes.clear()
        await asyncio.gather(*self._running.values())

    async def kill(self):
        self._kill(self.pick(list(self.cluster.processes)))

    def _kill(self, name):
        async def fault():
            log.info("FAULT: %s is killed", name)
            self.judge.seen["kill"] += 1
            await self.cluster.processes[name].kill()
            await asyncio.sleep(self.pick((0.1, 1, 4, 12)))
            self.cluster.start(name)

        self._begin(name, fault)

    async def sicken(self):
        self._sicken(self.pick(list(self.cluster.stores)))

    def _sicken(self, store):
        async def fault():
            log.info("FAULT: %s is %s", store, mode := self.pick(SICKNESSES))
            self.judge.seen["sick store"] += 1
            set_fault(self.cluster.stores[store].state, mode)
            await asyncio.sleep(self.pick((1, 5, 15, 40)))
            set_fault(self.cluster.stores[store].state, "ok")
            log.info("%s is well", store)

        self._begin(store, fault)

    async def ambush(self):
        """At the next such change, its store falls sick, or whoever asked for it dies before hearing of it."""
        op = self.pick(list(_WORKERS))
        self._ambushes[op] = self.pick((self._sicken, partial(self._kill_all, _WORKERS[op])))

    async def power_cut(self):
        """Some time after the next write."""
        self._ambushes[self.pick(("move", "move", "copy"))] = self._cut_power

    def _spring(self, store, op, paths):
        if fault := self._ambushes.pop(op, None):
            fault(store)

    def _kill_all(self, role, store):
        for name in self.cluster.processes:
            if name.startswith(role):
                self._kill(name)

    def _cut_power(self, store):
        """What has not settled vanishes, or turns to zeros. At tape that can only happen in the buffer."""

        async def fault():
            young = ARCHIVE_DELAY if store in TAPES else SETTLING
            await asyncio.sleep(self.luck.uniform(0, young))
            log.info("FAULT: %s loses power", store)
            self.judge.seen["power cut"] += 1
            for name, copies in self.judge.copies.items():
                for (at, path), copy in copies.items():
                    if at == store and copy.until == math.inf and copy.since > time.time() - young + 0.5:
                        copy.must_be_missed = not self._spoil(store, path) and store not in TAPES
                        self.judge.note_damage(name, copy, by_power_cut=True)

        if store in self.cluster.unsynced:
            self._begin(f"power at {store}", fault)

    async def cut_off(self):
        """One cell's database drops its connections, and takes none for a while."""

        async def fault(database):
            log.info("FAULT: %s is away", database)
            self.judge.seen["cell away"] += 1
            self.cluster.catalogue.shut(database)
            await asyncio.sleep(self.pick((0.01, 0.01, 2, 6)))
            self.cluster.catalogue.away.remove(database)

        self._begin("catalogue", partial(fault, f"cell{self.luck.randrange(self.cluster.cells)}"))

    async def damage(self):
        """A listed copy vanishes, or rots behind its cached checksum. Another store has the file, and no carousel's."""
        good = [
            (file.name, place, copy)
            for file in self.orders.files
            for place, copy in self.judge.copies[file.name].items()
            if copy.listed and copy.until == math.inf and copy.store != BUFFER
        ]
        spared = [one for one in good if any(name == one[0] and copy.store != one[2].store for name, _, copy in good)]
        name, (store, path), copy = self.pick(spared)
        copy.rotten = self._spoil(store, path)
        self.judge.seen["copy damaged"] += 1
        self.judge.note_damage(name, copy)

    def _spoil(self, store, path):
        """Returns whether the file is still there."""
        file, rots = Path(self.cluster.stores[store].root, path), self.pick((True, False))
        log.info("FAULT: %s %s at %s", path, "rots" if rots else "vanishes", store)
        if rots:
            before = file.stat()
            file.write_bytes(bytes(before.st_size))
            os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        else:
            file.unlink()
        return rots

    async def litter(self):
        """A dark file."""
        file = Path(self.cluster.stores[DISKS[0]].root, f"litter-{self.luck.getrandbits(24)}")
        file.write_bytes(b"litter")
        os.utime(file, (time.time(), time.time()))
