"""Random histories of what operators do beside the users, through a real API. No rule has a choice that luck makes."""

import asyncio
import json
import re
from contextlib import asynccontextmanager
from datetime import timedelta
from unittest.mock import patch
from uuid import UUID

from kestrel.catalogue.admin import draining
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.policy import shortfalls
from kestrel.catalogue.queues import steps
from kestrel.daemons import evaluator, expirer
from tests.support.api import running_api
from tests.support.cluster import Cluster
from tests.support.history import CONTAINERS, DATASETS, STORES, History
from tests.support.world import World

SIZE = len(b"physics")
UNLIKE = {
    "id",
    "started_at",
    "due",
    "created_at",
    "found_at",
    "example",
    "before",
    "next",
    "seen",
}  # In any two runs.
_LIMIT = "/accounts/ada/limits/global/*"
_OWED = """SELECT DISTINCT ARRAY[d.name, s.name]
    FROM locks l JOIN dids d ON d.id = l.file JOIN stores s ON s.id = l.store
    WHERE NOT l.leaving AND NOT s.draining
        AND (SELECT bool_and(store <> l.store) FROM replicas WHERE file = l.file AND state = 'available')"""


def plain(answer):
    """Without the ids and dates, and in one order."""
    if isinstance(answer, dict):
        return {key: plain(value) for key, value in answer.items() if key not in UNLIKE}
    if isinstance(answer, list):
        return sorted(map(plain, answer), key=str)
    return re.sub("[0-9a-f]{32}", "ID", answer) if isinstance(answer, str) else answer


class Operated(World):
    def __init__(self, rigs, root):
        super().__init__(rigs)
        self._root = root

    async def call(self, method, path, body=None):
        """The status and the lines of the answer, be it a refusal."""
        reply = await asyncio.to_thread(self._root, method, path, body, {"Prefer": "wait"})
        assert reply.status_code < 500, reply.text
        lines = reply.iter_lines() if "json" in reply.headers.get("Content-Type", "") else ()
        return reply.status_code, [json.loads(line) for line in lines]

    async def answer(self, *call):
        status, lines = await self.call(*call)
        return status, plain(lines)

    async def dry_first(self, method, path, body, room=None):
        """With `room`, ada's limit leaves only so many bytes meanwhile."""
        if room is not None:
            _, [[quota]] = await self.call("GET", "/v1/quotas?account=ada")
            await self.call("POST", _LIMIT, {"bytes": max(0, quota["used"] + room)})
        tried, real = [await self.answer(method, path, body | {"dry_run": dry}) for dry in (True, False)]
        assert _verdict(tried) == _verdict(real), f"{body} got {real}, and its dry run {tried}"
        if room is not None:
            await self.call("POST", _LIMIT, {"bytes": -1})
        return real

    async def evaluate(self):
        """With the drains, the subscriptions, and the stuck rules."""
        await grid_changes.spread(self.db)
        await self.sql("UPDATE matches SET due = catalogue_now() WHERE due IS NOT NULL")
        for rig in self.rigs:
            await rig.db.refresh_grid()
            while await evaluator.apply_subscriptions(rig.db):
                pass
            await steps.retry(rig.db, evaluator.MATCHING[-1])  # A rule on a spread dataset gets a try of its own.
        await super().evaluate()
        for rig in self.rigs:
            await evaluator.retry_hopeful(rig.db, shortfalls.Outlooks({}, {}))
        await super().evaluate()

    async def go_on_draining(self):
        await self.advance(timedelta(minutes=2))
        for rig in self.rigs:
            while await draining.advance(rig.db):
                pass
            await expirer.end_moves(rig.db)

    async def outage(self, cell):
        """Its clock stands still for an hour."""
        for number, rig in enumerate(self.rigs):
            if number != cell:
                await rig.advance(timedelta(hours=1))

    async def deliver(self):
        """Each copy that a rule is owed, and that has a source."""
        for name, store in sorted(row for rows in await self.sql(_OWED) for row in rows):
            await self.upload(name, store)

    async def movable(self, name, store, other, cells):
        """A dataset whose rule allows a second store, and has taken the one at which its files are."""
        await self.create(name, cell=cells[0])
        for number, cell in enumerate(cells[1:]):
            await self.upload(f"{name}-{number}", store, dataset=name, cell=cell)
        await self.evaluate()
        await self.add_rule(name, f"{store}|{other}")

    async def rebalance(self, store, other):
        """All that can go, which a refusal tells."""
        refusal = await self.answer("PUT", path := f"/v1/stores/{store}/rebalance", {"bytes": 10**6, "to": other})
        most = re.search(r"only ([1-9]\d*) B can", str(refusal))
        return (
            await self.dry_first("PUT", path, {"bytes": int(most[1]), "to": other, "again": True}) if most else refusal
        )

    async def lose(self, name):
        stores = sorted(self.db.grid.stores[one.store].name for one in (await self.file(name)).available)
        lost = {"reason": "fire", "names": [f"t:{name}"]}
        return [await self.answer("POST", f"/v1/audit/{store}/declare-lost", lost) for store in stores]


def _verdict(answer):
    return re.sub("'dry_run': (True|False)", "", str(answer[1])), answer[0] < 400


@asynccontextmanager
async def operated(rigs, folder):
    folder.mkdir()
    with patch.object(Cluster, "cells", 1), running_api(rigs[0].config.database_url, folder) as root:
        await grid_changes.spread(rigs[0].db)
        yield Operated(rigs, root)


class Operating(History):
    ODDS = {  # noqa: RUF012
        "upload": 6, "attach": 2, "link": 2, "detach": 1, "rule": 5, "remove": 1, "revise": 2, "erase": 0.6,
        "undo": 0.5, "time": 0.5, "outage": 2, "drain": 1, "cancel": 1.2, "go_on": 1, "deliver": 1.5,
        "movable": 0.8, "rebalance": 1.2, "subscribe": 1.5, "dataset": 1.5, "lose": 0.6, "write_off": 0.5,
    }  # fmt: skip

    def __init__(self, seed):
        super().__init__(seed)
        self.drained, self.lost, self.movable_at, self.subscribed = [], [], [], set()

    def _new_name(self, start):
        return f"{start}{self.luck.getrandbits(24)}"

    def _terms(self, pick):
        stores = self.luck.sample(STORES, pick((1, 1, 2)))
        return {"where": "|".join(stores), "copies": len(stores)}

    def _room(self, pick):
        return pick((None, None, -SIZE, 0, SIZE, 3 * SIZE))

    def rule(self, pick):
        self.rules.append(uuid := UUID(int=self.luck.getrandbits(128), version=4))
        rule = {"id": uuid.hex, "did": f"t:{pick(DATASETS + CONTAINERS)}", "account": "ada"} | self._terms(pick)
        return Operated.dry_first, "POST", "/v1/rules", {"rules": [rule]}, self._room(pick)

    def revise(self, pick):
        return Operated.dry_first, "PUT", f"/v1/rules/{pick(self.rules).hex}", self._terms(pick), self._room(pick)

    def outage(self, pick):
        return Operated.outage, pick(range(3))

    def drain(self, pick):
        store, heir = self.luck.sample(STORES, 2)
        self.drained.append(store)
        return (
            Operated.answer,
            "PUT",
            f"/v1/stores/{store}/drain",
            {"to": heir, "move_rules": pick((True, True, False))},
        )

    def cancel(self, pick):
        return Operated.answer, "DELETE", f"/v1/stores/{self.drained.pop(0)}/drain"

    def go_on(self, pick):
        return (Operated.go_on_draining,)

    def deliver(self, pick):
        return (Operated.deliver,)

    def movable(self, pick):
        self.movable_at.append(stores := self.luck.sample(STORES, 2))
        return Operated.movable, self._new_name("m"), *stores, self.luck.choices(range(3), k=3)

    def rebalance(self, pick):
        return Operated.rebalance, *pick(self.movable_at)

    def subscribe(self, pick):
        method = "PUT" if (name := pick(("raw", "red"))) in self.subscribed else "POST"
        self.subscribed.add(name)
        options = {"filter": {"pattern": name}, "replication_rules": [{"copies": 1, "rse_expression": pick(STORES)}]}
        return Operated.answer, method, f"/subscriptions/ada/{name}", {"options": options}

    def dataset(self, pick):
        async def make(world, name, store, home, cell):
            await world.create(name, cell=home)
            await world.upload(f"{name}-0", store, dataset=name, cell=cell)

        return make, self._new_name(pick(sorted(self.subscribed))), pick(STORES), pick(range(3)), pick(range(3))

    def lose(self, pick):
        self.lost.append(name := pick(self.files))
        return Operated.lose, name

    def write_off(self, pick):
        return Operated.answer, "POST", "/v1/lost/write-off", {"dids": [f"t:{pick(self.lost)}"]}
