"""A seed's story: steps drawn at random, with a look at the invariants after each."""

import asyncio
import logging
import random
from itertools import islice

from tests.simulation.carousels import Carousels
from tests.simulation.faults import Faults
from tests.simulation.judge import Judge
from tests.simulation.orders import Orders
from tests.simulation.terms import ALWAYS, ERASURE_WINDOW, THEMES, TOKEN_LIFE
from tests.simulation.users import Users

log = logging.getLogger(__name__)

# What is likely to come next, if the seed has it, because that is where bugs have been.
SEQUELS = {
    "damage": ("remove_rule", "move_rule", "drain"),
    "erase": ("drain", "rule", "upload_again", "attach", "undo"),
    "sicken": ("upload", "upload", "upload", "rule", "remove_rule"),
    "power_cut": ("upload", "upload", "move_rule"),
    "drain": ("undo", "upload", "drain"),
    "litter": ("audit",),
}
PAUSES = (0, 0, 0, 0, 0.05, 0.3, 1, 1, 3, 6)  # Seconds after a step.


class NothingToChoose(Exception):
    pass


class _Luck(random.Random):
    def choice(self, among):
        if not among:
            raise NothingToChoose
        return super().choice(among)


class Story:
    def __init__(self, cluster, seed, themes):
        self.cluster, self.luck, orders = cluster, _Luck(f"story {seed}"), Orders()
        self.judge = Judge(cluster, orders)
        self.users, self.faults = (kind(cluster, orders, self.judge, self.luck) for kind in (Users, Faults))
        self.carousels = Carousels(self.users)
        self.odds = dict(ALWAYS)
        for theme in themes or [one for one in THEMES if self.luck.random() < 0.65]:
            self.odds |= THEMES[theme]

    async def play(self, steps):
        """It stops at the first breach."""
        await self.cluster.open()
        log.info("The story has %s", ", ".join(self.odds))
        for kind in islice(self._kinds(), steps):
            await self._step(kind)
            if self.judge.breaches:
                break
        else:
            await self._end()
        return {"breaches": self.judge.breaches, "seen": self.judge.seen}

    def _kinds(self):
        yield from ["dataset", "upload", "rule", "rule"] * 2
        while True:
            yield (kind := self.luck.choices(list(self.odds), list(self.odds.values()))[0])
            while (sequels := [one for one in SEQUELS.get(kind, ()) if one in self.odds]) and self.luck.random() < 0.6:
                yield (kind := self.luck.choice(sequels))

    async def _step(self, kind):
        try:
            await next(getattr(one, kind) for one in (self.users, self.faults, self.carousels) if hasattr(one, kind))()
        except NothingToChoose:
            return
        await asyncio.sleep(self.luck.choice(PAUSES))
        await self.judge.look()
        if self.luck.random() < 0.04:
            await self.judge.check()

    async def _end(self):
        await self.faults.over()
        log.info("The faults are over")
        await asyncio.gather(*self.users.under_way)
        await asyncio.sleep(ERASURE_WINDOW + TOKEN_LIFE)  # Whatever was ordered last takes effect.
        for name, copies in list(self.judge.copies.items()):
            for copy in list(copies.values()):
                if copy.damaged and not copy.must_be_missed:
                    await self.users.suspect(name, copy.store)
        await asyncio.sleep(2)
        await self.carousels.finish()
        await self.judge.settle()
        await self.judge.check()
