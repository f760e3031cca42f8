"""The nearest source, which is also a witness, answers 429 to everything. A healthy store has the same files."""

import asyncio

from tests.faults.cases.case import Case, Story
from tests.faults.schedule import BUSY, Planned

CROWDED, WELL, SPARE, WANTED = "DISK0", "DISK1", "DISK2", "DISK3"
BEGINS, LASTS = 35, 100
DUE_SECONDS = 75  # The manual has a source left after 10 s, and a witness sooner. A 429 can be sat out for 120.
BESIDE = "beside"  # The datasets' names start so.
COPIES, DELETIONS = "A busy source holds up no copy", "A busy witness holds up no deletion"


class Neighbours(Story):
    async def tell(self, start):
        await self._set_link(CROWDED, WANTED, cost=0)
        await asyncio.gather(self._copy(start + BEGINS + 3), self._release(start + BEGINS + 3))

    async def _copy(self, moment):
        name = await self._at_both()
        await self._until(moment)
        await self._user.wait(await self._user.add_rule(name, [WANTED]), DUE_SECONDS)

    async def _release(self, moment):
        rule = await self._keep(await self._at_both(), [SPARE])
        await self._until(moment)
        await self._user.remove(rule)

    async def _at_both(self):
        """Either store has the later copy of some files."""
        name = await self._new_dataset(BESIDE)
        await asyncio.gather(*(self._add_files(name, store, 4) for store in (CROWDED, WELL)))
        await asyncio.gather(*(self._keep(name, [store]) for store in (CROWDED, WELL)))
        return name


def work_goes_round_a_busy_store(h):
    for spell in (fault for fault in h.faults if (fault.kind, fault.detail) == (BUSY, CROWDED)):
        for call in h.calls["add rule"] + h.calls["remove rule"]:
            rule, due = h.rules[call.about["rule"]], call.answered + DUE_SECONDS
            during = call.done and spell.began < call.sent and due < spell.began + spell.seconds
            for name in h.children[rule.did] if during and rule.did.startswith(BESIDE) else []:
                copies = [copy for copy in h.files[name].copies if copy.store in rule.stores]
                there = any(copy.there(due, due) for copy in copies)
                if call.op == "remove rule":
                    yield DELETIONS, there and f"{copies} is there {DUE_SECONDS} s after {call}"
                elif rule.stores == [WANTED]:
                    yield COPIES, not there and f"{name} is not there {DUE_SECONDS} s after {call}"


CASE = Case(
    seconds=BEGINS + LASTS,
    promises=[COPIES, DELETIONS],
    faults=lambda layout: [Planned(BEGINS, LASTS, BUSY, "store", layout["stores"][0], 0.0)],
    story=Neighbours,
)
CHECKS = [work_goes_round_a_busy_store]
