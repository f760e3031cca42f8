"""Steps that pass datasets from tape through a small disk, which nothing else uses."""

import asyncio
import time

from tests.simulation.judge import PATIENCE, UNSETTLED, WRONG
from tests.simulation.loop import OUTSIDE
from tests.simulation.orders import Rule
from tests.simulation.terms import ARCHIVE_DELAY, BUFFER, BUFFER_SIZE, SETTLING, TAPES

MOST = 3


def _waits_for_another_rule(datasets):
    held = any(one["state"] == "leaving" and "until its other rules are met" in (one["note"] or "") for one in datasets)
    return held and any(one["state"] == "waiting" for one in datasets)


class Carousels:
    def __init__(self, users):
        self.users, self.judge, self.orders, self.luck = users, users.judge, users.orders, users.luck
        self.made, self.running = 0, []

    async def carousel(self):
        """Of new datasets on tape, which the other steps may meet. It starts while the story goes on."""
        if self.made == MOST:
            return
        self.made, users, tape = self.made + 1, self.users, self.luck.choice(TAPES)
        box = self.orders.add(f"wheel{self.made}")
        await users._call("POST", f"/dids/t/{box.name}", {"type": "CONTAINER"})
        for _ in range(3):
            await users.dataset()
            await users._attach(box, dataset := users.datasets[-1])
            for _ in range(2):
                await users._upload(users._new_file(), tape, dataset)
        wish = {"id": self.luck.randbytes(16).hex(), "did": f"t:{box.name}", "where": tape}
        if (answer := await users._call("POST", "/v1/rules", {"rules": [wish]})).ok and not answer.body[0]["error"]:
            self.orders.rules.append(Rule(wish["id"], box, {tape}, 1))
        wish = {"id": self.luck.randbytes(16).hex(), "did": f"t:{box.name}", "store": BUFFER}
        users.under_way.append(OUTSIDE.start(self._start(wish | {"disk": self.luck.choice((4000, BUFFER_SIZE))})))

    async def _start(self, wish):
        await asyncio.sleep(ARCHIVE_DELAY + SETTLING)
        if (await self.users._call("POST", "/v1/carousels", wish)).ok:
            self.running.append(wish["id"])

    async def free(self):
        await self._free_ready(self.luck.choice(self.running))

    async def _free_ready(self, id_, *, or_stuck=False, or_stop=False):
        found = await self.users.cluster.call("GET", f"/v1/carousels/{id_}/datasets")
        for one in found.body if found.ok else ():
            if one["state"] == "ready" or (or_stuck and one["state"] == "recalling" and one["note"]):
                self.judge.seen[f"carousel's dataset {one['state']}"] += 1
                self._judge_whole(one)
                await self.users._call("POST", f"/v1/carousels/{id_}/free", {"datasets": [one["did"]], "skip": True})
        if or_stop and found.ok and _waits_for_another_rule(found.body):
            self.judge.seen["carousel held up by another rule"] += 1
            await self.users._call("DELETE", f"/v1/carousels/{id_}")

    def _judge_whole(self, one):
        dataset = self.orders.dids[one["did"].partition(":")[2]]
        own = [file for file in self.orders.files if file.parents == [dataset] and file.erased_at > time.time()]
        had = sum(any(copy.store == BUFFER for copy in self.judge.copies[file.name].values()) for file in own)
        if one["state"] == "ready" and dataset.erased_at > time.time() and one["files"] == len(own) == 2 and not had:
            self.judge.breach(WRONG, f"{one['did']} is ready, and none of its files has been at {BUFFER}")

    async def finish(self):
        """Once the faults are over, each must end if all is freed that is ready or stuck."""
        give_up = time.time() + PATIENCE
        while self.running and time.time() < give_up:
            for id_ in list(self.running):
                left = give_up - time.time()
                await self._free_ready(id_, or_stuck=left < PATIENCE / 2, or_stop=left < PATIENCE / 4)
                if (await self.users.cluster.call("GET", f"/v1/carousels/{id_}")).body["ended_at"]:
                    self.judge.seen["carousel done"] += 1
                    self.running.remove(id_)
            await asyncio.sleep(3)
        for id_ in self.running:
            found = await self.users.cluster.call("GET", f"/v1/carousels/{id_}/datasets")
            self.judge.breach(UNSETTLED, f"carousel {id_} has not ended: {found.body}")
