"""For several cells: datasets so small that their stories end, even if each upload must wait for some cell."""

import asyncio
import time
from contextlib import suppress

from tests.faults.workload import Workload

DATASETS_A_SECOND = 0.4


class CrossingStories(Workload):
    async def tell(self, until):
        with suppress(TimeoutError):
            async with asyncio.timeout(until - time.time() + 20), asyncio.TaskGroup() as tasks:
                await self._at_rate(DATASETS_A_SECOND, self._dataset, until, tasks)

    async def _dataset(self):
        user, name, home = self._user, self._name("set"), self._rng.choice(self._disks)
        if not (await user.create(name) and (keeper := await user.add_rule(name, [home]))):
            return
        if files := [file for file in await asyncio.gather(*(self._upload(name, home) for _ in range(3))) if file]:
            endings = [self._repent, self._share, self._erase, self._fill_quota]
            await endings[next(self._turns) % len(endings)](name, files, home, keeper)
            await asyncio.gather(user.look_up([name]), user.list_stores(name), user.progress([keeper]))

    async def _repent(self, name, files, home, keeper):
        await self._user.erase(name)
        await asyncio.sleep(self._rng.uniform(0, 5))
        await self._user.undo_erasure(name)
