"""Random histories of what users do to a `World`."""

import random
from contextlib import suppress
from dataclasses import replace
from datetime import timedelta
from uuid import UUID

from kestrel.model.rules import Grouping
from tests.support.cells import change_grid
from tests.support.world import World

STORES, DATASETS, CONTAINERS = "ABCD", [f"d{n}" for n in range(5)], [f"k{n}" for n in range(3)]


class History:
    """Draws steps, each a name and a function of a world. It remembers what may exist, and not what was refused."""

    ODDS = {  # noqa: RUF012
        "upload": 7, "attach": 3, "link": 4, "detach": 2, "rule": 5, "remove": 1, "lifetime": 1.5, "revise": 2,
        "close": 0.4, "erase": 1.2, "undo": 1, "zone": 0.6, "time": 1.5,
    }  # fmt: skip

    def __init__(self, seed):
        self.luck = random.Random(seed)
        self.files, self.rules, self.members, self.erased = [], [], [], []

    def __iter__(self):
        for name in DATASETS + CONTAINERS:
            make, cell = World.create if name in DATASETS else World.container, self.luck.randrange(3)
            yield f"create {name} {cell}", lambda world, make=make, name=name, cell=cell: make(world, name, cell=cell)
        while True:
            [kind] = self.luck.choices(list(self.ODDS), list(self.ODDS.values()))
            with suppress(IndexError):  # There is nothing to choose from yet.
                act, *arguments = getattr(self, kind)(self.luck.choice)
                yield " ".join(map(str, (kind, *arguments))), lambda world, a=act, b=arguments: a(world, *b)

    def upload(self, pick):
        self.files.append(name := f"f{len(self.files)}")
        self.members.append((dataset := pick(DATASETS), name))
        return World.upload, name, pick(STORES), b"physics", dataset, pick(range(3))

    def attach(self, pick):
        self.members.append(pair := (pick(DATASETS), pick(self.files)))
        return World.attach, *pair

    def link(self, pick):
        self.members.append(pair := (pick(CONTAINERS), pick(DATASETS + CONTAINERS)))
        return World.attach, *pair

    def detach(self, pick):
        return World.detach, *pick(self.members)

    def _clause(self, pick):
        return pick([(pick(STORES), 1), ("A|B|C", pick((1, 2))), ("zone=x", 1)])

    def rule(self, pick):
        def state(world, uuid, name, expression, copies, grouping):
            return world.state(replace(world.request(name, expression, copies, grouping=grouping), uuid=uuid))

        self.rules.append(uuid := UUID(int=self.luck.getrandbits(128), version=4))
        return state, uuid, pick(DATASETS + CONTAINERS + self.files[-1:]), *self._clause(pick), pick(list(Grouping))

    def remove(self, pick):
        return World.remove_rule, pick(self.rules)

    def lifetime(self, pick):
        return World.set_lifetime, pick(self.rules), pick([0, 86400, 86400, None]), pick([None, True])

    def revise(self, pick):
        return World.revise, pick(self.rules), *self._clause(pick)

    def close(self, pick):
        return World.close, pick(DATASETS + CONTAINERS)

    def erase(self, pick):
        self.erased.append(name := pick(DATASETS + CONTAINERS + self.files[-2:]))
        return World.erase, name

    def undo(self, pick):
        return World.undo, pick(self.erased[-3:])

    def zone(self, pick):
        return set_zone, self.luck.sample(STORES, 2)

    def time(self, pick):
        return (let_time_pass,)


async def set_zone(world, stores):
    zone = """UPDATE stores SET attributes = CASE WHEN name = ANY($1) THEN '{"zone": "x"}' ELSE '{}' END::jsonb"""
    await change_grid(world.rigs, lambda tx: tx.execute(zone, list(stores)))


async def let_time_pass(world):
    """Two thirds of an undo window. What one step begins in one cell, another cell's next takes up."""
    await world.advance(timedelta(days=2))
    for _ in range(3):
        await world.expire()
        await world.evaluate()
        await world.advance(timedelta(minutes=11))
