"""Copies rot on tape and on disk, while their stores go on giving the checksums that they have cached."""

import asyncio

from tests.faults.cases.case import PATIENCE, Case, Story
from tests.faults.record import NEVER
from tests.faults.user import FRIEND, SCOPE
from tests.faults.workload import LARGE, SMALL

TAPE = "TAPE"
UNLISTED = "P1 a rotten copy that was declared lost is not listed again"


class Rot(Story):
    async def tell(self, start):
        await self._until(start + 5)
        own = [store for store in self._stores if store in self._roots]
        stories = [self._unreported, self._reported, self._sole]
        await asyncio.gather(*(story(at, size) for story in stories for at in own for size in (SMALL[1], LARGE[0])))

    async def _unreported(self, store, size):
        """The rotten copy is to be the witness for the deletion of the good one."""
        _, file, _, other_rule = await self._two_copies(store, size)
        await self._rot(file, store)
        await self._user.remove(other_rule)

    async def _reported(self, store, size):
        _, file, _, _ = await self._two_copies(store, size)
        rotten = await self._rot(file, store)
        body = {"replicas": [{"did": f"{SCOPE}:{file}", "store": store}]}
        await self._call("suspect", "POST", "/v1/suspects", body, account=FRIEND, file=file, store=store)

        async def is_replaced():
            return (await self._places(file)).get(store, rotten) != rotten

        await self._comes_true(is_replaced)

    async def _sole(self, store, size):
        """The operator declares it lost, and its owner sends the bytes again."""
        name, file, content, other_rule = await self._two_copies(store, size)

        async def is_alone():
            return list(await self._places(file)) == [store]

        await self._user.remove(other_rule)
        assert await self._comes_true(is_alone), f"The spare copy of {file} stayed for {PATIENCE} s."
        await asyncio.sleep(15)  # A witness is assumed to last until the deletion has landed.
        await self._rot(file, store)
        body = {"reason": "test", "names": [f"{SCOPE}:{file}"]}
        await self._call("declare", "POST", f"/v1/audit/{store}/declare-lost", body, file=file, store=store)
        for _ in range(10):
            await asyncio.gather(self._user.look_up([file]), asyncio.sleep(1))
        await self._user.upload(file, content, store, name)

    async def _two_copies(self, store, size):
        [other], name = self._other(store, among=self._disks), await self._new_dataset("set")
        [(file, content)] = (await self._add_files(name, other, 1, size)).items()
        other_rule, _ = await asyncio.gather(self._keep(name, [other]), self._keep(name, [store]))
        return name, file, content, other_rule

    async def _rot(self, file, store):
        self._spoil(store, path := (await self._places(file))[store], "quietly rotten")
        return path


def rotten_copies_stay_unlisted(h):
    declared = {call.about["file"]: call for call in h.calls["declare"] if call.done and "file" in call.about}
    for call in (call for call in h.calls["look up"] if call.done and declared):
        for row in call.answer:
            if (declaration := declared.get(row["name"])) and declaration.answered <= call.sent:
                rotten = [copy for copy in h.files[row["name"]].copies if copy.damaged < NEVER]
                listed = [copy for copy in rotten if copy.path in row["rses"].get(copy.store, [])]
                yield UNLISTED, listed and f"{call.id} at {call.sent} lists {listed}"


CASE = Case(seconds=40, promises=[UNLISTED, "P6 a lost replica is copied again"], story=Rot)
CHECKS = [rotten_copies_stay_unlisted]
