"""Drains that cross a rebalance, another rule's copy and a closed link. Their stores have no other use."""

import asyncio

from tests.faults.cases.case import Case, Story
from tests.faults.record import NEVER

FIRST, SECOND, WALLED, FENCED = STORES = ["FIRST", "SECOND", "WALLED", "FENCED"]
NEIGHBOUR, HEIR = "DISK1", "DISK2"
FILES, SIZE, DATASETS = 5, 5000, 3
DUE_SECONDS = 120
TWICE = "twice"  # A dataset whose name starts so has two rules, with a copy each.
APART, REBALANCES = "Drains and rebalances keep two copies apart", "A rebalance that is accepted finishes"
DRAINS = "Drains finish past rebalances and closed links"


class Moves(Story):
    async def tell(self, start):
        if FIRST in self._roots:
            await self._until(start + 5)
            await asyncio.gather(self._drain_both_ends_of_a_rebalance(), self._wall_in(), self._drain_round_a_link())

    async def _drain_both_ends_of_a_rebalance(self):
        """The only store that is left of the rule's own has another rule's copy."""

        async def keep_twice():
            await self._add_files(name := await self._new_dataset(TWICE), FIRST, FILES, SIZE)
            await self._keep(name, [FIRST, SECOND, NEIGHBOUR, HEIR], at=f"{FIRST}|{SECOND}|{NEIGHBOUR}")
            await self._keep(name, [NEIGHBOUR])

        await asyncio.gather(*(keep_twice() for _ in range(DATASETS)))
        await self._set_link("*", SECOND, rate=f"{SIZE}B/s")  # A file a second.
        assert await self._rebalance(FIRST, DATASETS * FILES * SIZE)
        await asyncio.sleep(FILES + 2)
        await self._drain(SECOND)
        await self._drain(FIRST)
        await asyncio.gather(self._end("drain", SECOND), self._end("drain", FIRST))
        await self._end("rebalance", FIRST)  # Until now, the drains could turn its files round.

    async def _wall_in(self):
        """No link leads out, so the rebalance may be refused. The drain must go on once one is opened."""
        await self._add_files(name := await self._new_dataset("set"), WALLED, FILES, SIZE)
        await self._keep(name, [WALLED, NEIGHBOUR, HEIR], at=f"{WALLED}|{NEIGHBOUR}")
        await self._set_link(WALLED, f"*\\{WALLED}", off=True)
        await asyncio.sleep(3)
        if await self._rebalance(WALLED, FILES * SIZE):
            await self._end("rebalance", WALLED)
        await self._drain(WALLED)
        await asyncio.sleep(10)
        await self._set_link(WALLED, HEIR, off=False)
        await self._end("drain", WALLED)

    async def _drain_round_a_link(self):
        """Of a rule's copies, and of last copies that no rule wants."""
        for is_kept in (True, False):
            await self._add_files(name := await self._new_dataset("set"), FENCED, FILES, SIZE)
            rule = await self._keep(name, [FENCED, HEIR], at=FENCED)
            if not is_kept:
                await self._user.remove(rule)
        await self._set_link(FENCED, HEIR, off=True)
        await self._drain(FENCED)
        await self._end("drain", FENCED)

    async def _rebalance(self, store, size):
        return (await self._call("rebalance", "PUT", f"/v1/stores/{store}/rebalance", {"bytes": size})).done

    async def _drain(self, store):
        call = await self._call("staged drain", "PUT", f"/v1/stores/{store}/drain", {"to": HEIR, "move_rules": True})
        assert call.done, call

    async def _end(self, work, store):
        async def is_done(**about):
            call = await self._call("move status", "GET", f"/v1/stores/{store}/{work}", work=work, **about)
            return call.done and call.answer["done"]

        await self._comes_true(is_done, DUE_SECONDS)
        await is_done(final=True)


def moves_finish(h):
    for call in h.final("move status"):
        promise = DRAINS if call.about["work"] == "drain" else REBALANCES
        yield promise, not (call.done and call.answer["done"]) and f"{call}"


def copies_stay_apart(h):
    """Judged at each deletion, once the file has had two."""
    for file in (h.files[name] for did, names in h.children.items() if did.startswith(TWICE) for name in names):
        for copy in (copy for copy in file.copies if copy.written <= copy.deleted < NEVER):
            left = {c.store for c in file.copies if c is not copy and c.there(copy.deleted, copy.deleted + h.slack)}
            if len(left | {copy.store}) > 1:
                yield APART, len(left) < 2 and f"{copy} went, and left only {left}"


CASE = Case(seconds=50, promises=[APART, REBALANCES, DRAINS], story=Moves, stores=STORES)
CHECKS = [moves_finish, copies_stay_apart]
