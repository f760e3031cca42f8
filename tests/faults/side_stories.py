"""Stories that run beside the main workload, with dice of their own, so that a seed draws the same with them."""

import asyncio
import os
import time
import zlib
from contextlib import asynccontextmanager, suppress
from itertools import combinations

from tests.faults.session import path_of
from tests.faults.user import FRIEND, OWNER, SCOPE
from tests.faults.workload import SMALL, Workload
from tests.support.stored import glob_at

CROWD = 50  # Rules on one dataset.
CONTESTANTS = 5  # Uploads that compete for one limit.


class SideStories(Workload):
    async def tell(self, until):
        rates = {self._fill_quota_with_uploads: 0.5, self._lapse: 0.5, self._lose_sole_copy: 0.2, self._crowd: 0.04}
        rates[self._join_a_full_rule] = 0.5
        with suppress(TimeoutError):
            async with asyncio.timeout(until - time.time() + 20), asyncio.TaskGroup() as tasks:
                for story, rate in rates.items():
                    tasks.create_task(self._at_rate(rate, story, until, tasks))

    def _name(self, kind):
        return super()._name(f"{kind}-side")

    async def _call(self, *request, **about):
        return await self._user.session.call(*request, **about)

    @asynccontextmanager
    async def _administrator(self):
        """Yields a new account and its token's name, or two Nones. It may write in the scope that dumps cover."""
        if await self._user.make_administrator(account := await self._user.add_account()):
            async with self._user.session.another_token(account) as token:
                yield account, token
        else:
            yield None, None

    async def _fill_quota_with_uploads(self):
        """Their bytes never come, so only open uploads fill the limit."""
        stores, size = self._other(among=self._disks, count=2), self._rng.randint(*SMALL)
        room = size * self._rng.randint(1, CONTESTANTS - 1) - self._rng.randint(0, 1)

        async def start(payer, token):
            file = {"did": f"{SCOPE}:{self._name('unsent')}", "bytes": size, "adler32": "00010001"}
            body, about = {"store": self._rng.choice(stores), "files": [file]}, {"bytes": size, "room": room}
            about["store"] = body["store"]
            await self._call("competing upload", "POST", "/v1/uploads", body, account=token, payer=payer, **about)

        async with self._administrator() as (payer, token):
            if payer and await self._user.set_limit(payer, stores, room):
                await asyncio.gather(*(start(payer, token) for _ in range(CONTESTANTS)))
                await self._call("held", "GET", f"/v1/quotas?account={payer}", payer=payer)

    async def _join_a_full_rule(self):
        """Older files join a dataset just after a rule on it has reserved all of its account's quota."""
        user, pool, name = self._user, self._name("set"), self._name("set")
        home, away = self._other(among=self._disks, count=2)
        if not (await user.create(pool) and await user.add_rule(pool, [home]) and await user.create(name)):
            return
        late, first = [await self._upload(pool, home) for _ in range(2)]
        ready = late and first and await user.attach(name, [first])
        if ready and (rule := await user.use_up_quota(name, away, self._sizes[first])):
            await user.attach(name, [late])
            await user.wait(rule, 5)

    async def _lapse(self):
        """An administrator erases the owner's dataset, and loses the right at about the end of the window."""
        user, name, home = self._user, self._name("set"), self._rng.choice(self._disks)
        if not (await user.create(name) and await user.add_rule(name, [home])):
            return
        await asyncio.gather(*(self._upload(name, home) for _ in range(2)))
        async with self._administrator() as (giver, token):
            if giver:
                await user.erase(name, account=token)
                await asyncio.sleep(self._rng.uniform(0, 6))
                path = f"/accounts/{giver}"
                if self._rng.random() < 0.5:
                    await self._call("take right", "DELETE", f"{path}/attr/admin", did=name)
                elif (await self._call("take right", "PUT", path, {"status": "SUSPENDED"}, did=name, ends=token)).done:
                    await self._call("give right", "PUT", path, {"status": "ACTIVE"})
                    await asyncio.sleep(1)
                    await asyncio.gather(*(self._call("use token", "GET", path, account=token) for _ in range(3)))

    async def _crowd(self):
        """Files join while many rules are stated, and half of the rules then end together."""
        user, name, home = self._user, self._name("set"), self._rng.choice(self._disks)
        if not (await user.create(name) and await user.add_rule(name, [home])):
            return
        choices = [list(stores) for count in (2, 3) for stores in combinations(self._stores, count)]
        terms = self._rng.sample([(stores, account) for stores in choices for account in (OWNER, FRIEND)], CROWD)

        async def state(stores, account):
            await asyncio.sleep(self._rng.uniform(0, 4))
            how = {"grouping": self._rng.choice(["DATASET", "NONE"]), "lifetime": self._rng.choice([None, 20])}
            await user.wait(await user.add_rule(name, stores, account=account, **how))

        async def join():
            await asyncio.sleep(self._rng.uniform(0, 6))
            await self._upload(name, home)

        await asyncio.gather(*(state(*each) for each in terms), *(join() for _ in range(20)))
        await user.look_up([name])

    async def _lose_sole_copy(self):
        """The other checks take every file's survival for granted, so these calls have names of their own."""
        name, store, content = self._name("sole"), self._rng.choice(list(self._roots)), os.urandom(1000)
        if not (path := await self._upload_sole_copy(name, store, content)):
            return
        for written in glob_at((self._roots[store] / path).parent, f"{name}.*"):  # The client's, and Kestrel's copy.
            written.unlink(missing_ok=True)
        for _ in range(15):
            report = {"replicas": [{"did": f"{SCOPE}:{name}", "store": store}]}
            await self._call("report loss", "POST", "/v1/suspects", report, account=FRIEND)
            await asyncio.sleep(2)
            if f"{SCOPE}:{name}" in {row["did"] for row in await self._list_lost(name)}:
                for _ in range(3):
                    await self._call("problems", "GET", "/v1/status", file=name)
                break
        for _ in range(4):
            if await self._upload_sole_copy(name, store, content, again=True):
                await self._list_lost(name)
                return
            await asyncio.sleep(2)

    async def _list_lost(self, name):
        call = await self._call("lost files", "GET", "/v1/lost", file=name)
        return call.answer or [] if call.done else []

    async def _upload_sole_copy(self, name, store, content, *, again=False):
        """Returns its path if it became available."""
        file = {"did": f"{SCOPE}:{name}", "bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
        about = {"account": OWNER, "file": name, "store": store, "again": again}
        started = await self._call("sole upload", "POST", "/v1/uploads", {"store": store, "files": [file]}, **about)
        if not (started.done and (url := started.answer[0]["url"])):
            return None
        await self._user.session.at_store("PUT", url, content, file=name, store=store)
        body = {"attempts": [started.answer[0]["attempt"]]}
        finished = await self._call("sole finish", "POST", "/v1/uploads/finish", body, **about)
        return path_of(url) if finished.done and finished.answer[0]["state"] == "available" else None
