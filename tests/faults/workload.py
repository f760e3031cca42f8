"""The users of one site. They work on many datasets at once, and damage the disks of the site's own stores."""

import asyncio
import itertools
import os
import time
from collections import deque
from contextlib import suppress

from tests.faults import single_tries
from tests.faults.record import Damage
from tests.faults.session import path_of
from tests.faults.terms import DRAINED, GRACE, SUBSCRIBED
from tests.faults.user import FRIEND, OWNER, SCOPE, TIGHT

DATASETS_A_SECOND = 2.3  # For K = 1. With 10 files each, that is the daily mix's rate of uploads.
LOOK_UPS_A_SECOND = 100
SINGLE_TRIES_A_SECOND = 6  # For each process, whatever K.
SIGN_INS_A_SECOND = 2  # Likewise.
PAUSE_SECONDS = 135  # Deletions may go on landing until its `quiet_at`, which is 110 s away.
DRAIN_SECONDS = 90  # A drain that takes longer is cancelled half way.
AUDIT_RESTS = (7, 7, 15, 30, 60, 120)  # Seconds between the dumps after the last fault. A slow auditor catches up.
SPOILING_TRIES = 5  # Stories after the last fault, at a site that has spoilt no replica.
MOST_AT_ONCE = 1000
SMALL = (1024, 16384)
LARGE = (2**20 + 1, 2_000_000)  # Over `verify.read_directly`, so that their stores check them.
LARGE_SHARE = 0.04


class Workload:
    def __init__(self, user, rng, stores, roots, *, large_files):
        """`roots` are the folders of the disk stores on this machine."""
        self._user, self._rng, self._stores, self._roots = user, rng, stores, roots
        self._disks = [store for store in stores if "TAPE" not in store]
        self._large_share = LARGE_SHARE * large_files
        self._recorder = user.session.recorder
        self._numbers, self._turns = itertools.count(), itertools.count()
        self._recent = deque(maxlen=2000)
        self._sizes = {}
        self._dark, self._shown_once = [], set()
        self._has_spoilt = False

    async def run(self, k, until, *, audits):
        """Datasets that are still in hand 20 s after the end are dropped, as by a client that dies."""
        with suppress(TimeoutError):
            async with asyncio.timeout(until - time.time() + 20), asyncio.TaskGroup() as tasks:
                tasks.create_task(self._at_rate(k * DATASETS_A_SECOND, self._dataset, until, tasks))
                tasks.create_task(self._at_rate(k * LOOK_UPS_A_SECOND, self._look_up, until, tasks))
                tasks.create_task(self._at_rate(SINGLE_TRIES_A_SECOND, self._try_once, until, tasks))
                if audits:
                    tasks.create_task(self._follow_feed(until))
                    tasks.create_task(self._at_rate(SIGN_INS_A_SECOND, self._sign_in_and_out, until, tasks))
                if audits and self._disks[0] in self._roots and until - time.time() > 3 * PAUSE_SECONDS:
                    tasks.create_task(self._pause_deletion(until))
                if audits and self._disks[1] in self._roots:
                    tasks.create_task(self._fill_and_drain(until))
                for store in self._roots if audits else []:
                    tasks.create_task(self._audit(store, until))

    async def _at_rate(self, rate, work, until, tasks):
        running, due = set(), time.time()
        while (due := due + self._rng.expovariate(rate)) < until:
            await asyncio.sleep(due - time.time())
            if len(running) < MOST_AT_ONCE:
                running.add(task := tasks.create_task(work()))
                task.add_done_callback(running.discard)

    def _name(self, kind):
        return f"{kind}-{self._recorder.name}-{next(self._numbers)}"

    def _other(self, *taken, among=None, count=1):
        return self._rng.sample([store for store in among or self._stores if store not in taken], count)

    async def _look_up(self):
        if self._recent:
            name = self._rng.choice(self._recent)
            await (self._user.read(name) if self._rng.random() < 0.05 else self._user.look_up([name]))

    async def _try_once(self):
        write, store = self._rng.choice(list(single_tries.SIGNS)), self._rng.choice(self._disks)
        await single_tries.try_once(self._user.session, write, self._name("once"), store, self._rng.uniform(0, 8))

    async def _sign_in_and_out(self):
        await self._user.sign_in_and_out(self._rng.uniform(1, 6))

    async def _pause_deletion(self, until):
        await asyncio.sleep(self._rng.uniform(0.2, 0.5) * (until - time.time()))
        if await self._user.pause_deletion():
            await asyncio.sleep(PAUSE_SECONDS)
        await self._user.resume_deletion()

    async def _dataset(self):
        user, rng, name = self._user, self._rng, self._name("set")
        home = rng.choice(list(self._roots) if rng.random() < 0.5 else self._disks)
        if not (await user.create(name) and (keeper := await user.add_rule(name, [home]))):
            return
        passing = await user.add_rule(name, self._other(home), lifetime=rng.randint(8, 25))
        count = min(round(rng.paretovariate(1.2) * 3), 150)
        files = [file for file in await asyncio.gather(*(self._upload(name, home) for _ in range(count))) if file]
        if not files:
            return
        self._recent += files
        await asyncio.gather(user.list_files(name), user.wait(passing))
        endings = [self._extend, self._churn, self._share, self._overdraw, self._erase, self._let_go, self._label]
        endings += [self._move, self._outgrow, self._delete_after, self._fill_quota]
        endings = [self._damage, *endings, self._damage] if home in self._roots else endings
        await endings[next(self._turns) % len(endings)](name, files, home, keeper)
        await asyncio.gather(user.look_up([name]), user.list_stores(name))

    async def _upload(self, dataset, store):
        size = self._rng.randint(*LARGE if self._rng.random() < self._large_share else SMALL)
        name, content, dice = self._name("file"), os.urandom(size), self._rng.random()
        self._sizes[name] = size
        if dice < 0.02:  # The right size, and the wrong bytes.
            await self._user.upload(name, content, store, dataset, sends=content[::-1])
        elif dice < 0.03:
            return await self._user.upload(name, content, store, dataset, finishes=False)
        for _ in range(4):
            if await self._user.upload(name, content, store, dataset):
                return name
            await asyncio.sleep(2)

    # How a dataset's story ends.

    async def _extend(self, name, files, home, keeper):
        stores, grouping = self._other(home, count=3), self._rng.choice(["DATASET", "NONE"])
        if rule := await self._user.add_rule(name, stores, copies=2, lifetime=8, grouping=grouping):
            await self._user.wait(rule, 3)
            await self._user.extend(rule, 25)
            await asyncio.sleep(10)
            await self._user.wait(rule)

    async def _churn(self, name, files, home, keeper):
        """A rule comes back while the reaper is at work on the copies of the one before."""
        stores = self._other(home)
        for _ in range(3):
            if rule := await self._user.add_rule(name, stores, account=FRIEND):
                await self._user.look_up([name])
                await self._user.wait(rule)
                await self._user.remove(rule)
                await asyncio.sleep(self._rng.expovariate(5))

    async def _move(self, name, files, home, keeper):
        """To the checker it is one rule on both stores, so P4 forbids the old copy to go before the new has come."""
        old, new = self._other(home, count=2)
        if rule := await self._user.add_rule(name, [old, new], account=FRIEND, at=old):
            await self._user.wait(rule)
            await self._user.move(rule, new)
            await self._user.wait(rule)

    async def _share(self, name, files, home, keeper):
        """A rule, an attachment and a link into a container race."""
        user, other, container = self._user, self._name("set"), self._name("all")
        if await user.create(other) and await user.create(container, "CONTAINER"):
            adding = user.add_rule(self._rng.choice([other, container]), self._other(home), account=FRIEND)
            rule, *_ = await asyncio.gather(adding, user.attach(other, files), user.attach(container, [other]))
            await user.wait(rule)
            await user.detach(other, files[:1])
            if self._rng.random() < 0.3:
                await user.erase(name)

    async def _overdraw(self, name, files, home, keeper):
        await self._user.close(name)  # It is refused while a file has not arrived, as is likely in a large dataset.
        account = self._rng.choice(TIGHT)
        stores = self._other(home, count=3)
        await asyncio.gather(*(self._user.add_rule(name, [s], lifetime=20, account=account) for s in stores))
        await self._user.quotas()

    async def _outgrow(self, name, files, home, keeper):
        """The files join a dataset whose rule was accepted while it was empty."""
        user, other, account = self._user, self._name("set"), self._rng.choice(TIGHT)
        if await user.create(other) and (rule := await user.add_rule(other, [home], lifetime=20, account=account)):
            await user.attach(other, files)
            await user.wait(rule, 10)
            await user.quotas()

    async def _fill_quota(self, name, files, home, keeper):
        """Three rules compete for a limit that has room for just one or two of them, or lacks a byte for that."""
        user, other, files = self._user, self._name("set"), files[:3]
        if await user.create(other) and await user.attach(other, files):
            size = sum(self._sizes[file] for file in files)
            room = size * self._rng.randint(1, 2) - self._rng.randint(0, 1)
            await user.compete_for_quota(other, self._other(count=3), size, room)

    async def _delete_after(self, name, files, home, keeper):
        """The date is kept, moved or cancelled. A friend's date must erase nothing."""
        user, fate = self._user, self._rng.choice(["kept", "moved", "cancelled", "a friend's"])
        await user.remove(keeper)
        if rule := await user.delete_after(name, home, 12, FRIEND if fate == "a friend's" else OWNER):
            await asyncio.sleep(self._rng.uniform(0, 12))
            if fate == "moved":
                await user.extend(rule, 25)
            elif fate == "cancelled":
                await user.remove(rule)

    async def _erase(self, name, files, home, keeper):
        dice = self._rng.random()
        objection = self._user.add_rule(name, [home], lifetime=25, account=FRIEND) if dice < 0.4 else asyncio.sleep(0)
        await asyncio.gather(self._user.erase(name), objection)
        if dice > 0.7:
            await asyncio.sleep(self._rng.uniform(0, 7))
            await self._user.undo_erasure(name)

    async def _let_go(self, name, files, home, keeper):
        """All the rules end together, so that several reapers meet on the same files."""
        rule = await self._user.add_rule(name, self._other(home, count=2), copies=2, account=FRIEND)
        await self._user.wait(rule)
        await asyncio.sleep(self._rng.uniform(0, 20))
        await asyncio.gather(*(self._user.remove(each) for each in (keeper, rule) if each))

    async def _label(self, name, files, home, keeper):
        """An empty dataset that a subscription wants, and two writes that an earlier one forbids."""
        user, other = self._user, self._name(SUBSCRIBED)
        if await user.subscribe(self._disks[0]) and await user.create(other):
            for step in range(3):
                if not await user.label(other, step):
                    break
            if await user.close(other):
                await user.attach_to_closed(other, files[:1])
        await user.upload_other_bytes(files[0], home)

    async def _damage(self, name, files, home, keeper):
        """Spoils a home copy while a rule holds a second one, which may then lose its rule unannounced."""
        [second] = self._other(home, among=self._disks)
        rule = await self._user.add_rule(name, [second], account=FRIEND)
        if not await self._user.wait(rule):
            return
        file, how = self._rng.choice(files), self._rng.choice(["lost", "lost", "rotten", "quietly rotten"])
        replicas = (await self._user.look_up([file])).get(file, {})
        if replicas.get(home) and second in replicas:  # A store that is down has no URL.
            self._spoil(home, path_of(replicas[home][0]), how)
        # A store's cached checksum hides quiet rot, and the promises trust a copy that was written this recently.
        if how == "quietly rotten" or self._rng.random() < 0.3:
            await self._user.read(file, home)
        else:
            await self._user.remove(rule)

    def _spoil(self, store, path, how):
        file = self._roots[store] / path
        with suppress(FileNotFoundError):
            before = file.stat()
            self._recorder.write(Damage(time.time(), store, path, how))
            with file.open("r+b", buffering=0) as opened:
                if how == "lost":
                    file.unlink()
                else:
                    opened.write(b"rotten")
                if how == "quietly rotten":
                    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
                os.fsync(opened.fileno())  # Or a power loss would heal it.
            self._has_spoilt = True

    async def see_a_replica_spoilt(self):
        """On a starved machine no story may have come so far, and P6 would have nothing to judge."""
        user, home = self._user, min(self._roots)
        for _ in range(SPOILING_TRIES):
            if self._has_spoilt:
                return
            keeper = await user.create(name := self._name("set")) and await user.add_rule(name, [home])
            if keeper and (file := await self._upload(name, home)):
                await self._damage(name, [file], home, keeper)

    async def _follow_feed(self, until):
        cursor = "start"
        while time.time() < until:
            cursor, more = await self._user.read_feed(self._recorder.name, cursor)
            await asyncio.sleep(0 if more else 0.2)

    # Drains.

    async def _fill_and_drain(self, until):
        user = self._user
        while time.time() < until:
            if await user.cancel_drain():
                await asyncio.gather(*map(self._fill, ["locked", "held", "never locked"] * 2))
            deadline = min(time.time() + DRAIN_SECONDS, until)
            if await user.drain(self._rng.choice(self._disks)):
                while not await user.drained() and time.time() < deadline:
                    await asyncio.sleep(1)
            await asyncio.sleep(1)

    async def _fill(self, how):
        user, name = self._user, self._name("set")
        if await user.create(name):
            self._recent += filter(None, await asyncio.gather(*(self._upload(name, DRAINED) for _ in range(4))))
            if how != "never locked" and (rule := await user.add_rule(name, [DRAINED, *self._other()])):
                await user.wait(rule, 5)
                if how == "held":
                    await user.remove(rule)
            await user.look_up([name])

    # Dumps.

    async def _audit(self, store, until):
        """Hands in stale dumps. Some dark files are left out of all but one of them, and so must stay."""
        while time.time() < until:
            await asyncio.sleep(self._rng.uniform(0.5, 2.5) * GRACE)
            await self._dump(store, self._rng.choice(["dark", "dark", "darkonce"]))

    async def _dump(self, store, kind):
        root, dark = self._roots[store], f"{SCOPE}/stray/{self._name(kind)}"
        self._recorder.write(Damage(time.time(), store, dark, "dark"))
        (root / dark).parent.mkdir(parents=True, exist_ok=True)
        (root / dark).write_bytes(os.urandom(100))
        self._dark.append(root / dark)
        taken = time.time()
        paths = [path for path in await asyncio.to_thread(files_under, root) if path not in self._shown_once]
        self._shown_once |= {path for path in paths if "darkonce" in path}
        await asyncio.sleep(self._rng.uniform(0, GRACE))
        await self._user.submit_dump(store, taken, paths)

    async def see_a_dark_file_go(self):
        """On a starved machine none may have gone by the end, and P5 would have nothing to judge.

        Each dump must show a new replica, or its dark files would wait for an operator.
        """
        store = min(self._roots)
        for rest in AUDIT_RESTS:
            if not self._all_dark_files_stay():
                return
            if await self._user.create(name := self._name("set")):
                await self._upload(name, store)
            await self._dump(store, "dark")
            deadline = time.time() + rest
            while self._all_dark_files_stay() and time.time() < deadline:
                await asyncio.sleep(1)

    def _all_dark_files_stay(self):
        return all(path.exists() for path in self._dark)


def files_under(root):
    return [f"{folder}/{name}"[len(f"{root}/") :] for folder, _, names in os.walk(root / SCOPE) for name in names]
