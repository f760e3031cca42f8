"""A cell is away for longer than the undo windows and lifetimes that have just begun. Their owners act afterwards."""

import asyncio
from random import Random

from tests.faults.cases.case import Case, Story
from tests.faults.history import cell_in
from tests.faults.schedule import CELL_KILLED, Planned
from tests.faults.user import SCOPE

WAIT = 90  # Seconds of the undo window, and of the lifetimes.
BEGINS, LASTS = 70, 95
UNNOTICED_SECONDS = 10  # By docs/clocks.md.
HOMES = (0, 0, 1, 1)  # Of the datasets of each story and site. Their files' cells are a matter of chance.
WAITING = "waiting"  # Their names start so.
UNDO, EXTENSION = "An undo window stands still while a cell is away", "A lifetime stands still while a cell is away"


class Owners(Story):
    async def tell(self, start):
        stories = self._repent, self._prolong
        await asyncio.gather(*(story(start + BEGINS, home) for story in stories for home in HOMES))

    async def _repent(self, outage, home):
        name = await self._spread_dataset(outage, home)
        await self._user.erase(name)
        await self._outlast(outage, name)
        await self._user.undo_erasure(name)

    async def _prolong(self, outage, home):
        name = await self._spread_dataset(outage, home)
        if rule := await self._user.add_rule(name, self._disks[:2], copies=2, lifetime=WAIT):
            await self._outlast(outage, name)
            await self._user.extend(rule, 25)

    async def _spread_dataset(self, outage, home):
        names = iter(lambda: self._name(WAITING), None)  # Each seeds the draw of its own cell.
        name = next(name for name in names if Random(f"{SCOPE}:{name}").choice([0, 1]) == home)
        assert await self._user.create(name)
        await self._add_files(name, self._disks[0], 4)
        await self._until(outage - 20)
        return name

    async def _outlast(self, outage, name):
        """The daemons get a head start."""

        async def answers():
            return (await self._user.list_files(name)).status

        await self._until(outage + LASTS)
        await self._comes_true(answers)
        await asyncio.sleep(8)


def _usable_seconds(h, did, begun, acted):
    """At most so long could its owner act. None unless the DID needs the cell that was away in between."""
    cells = {0} | {cell_in(copy.path) for name in h.children[did] for copy in h.files[name].copies}
    for fault in (fault for fault in h.faults if fault.kind == CELL_KILLED and fault.cell in cells):
        if begun.done and acted.status and begun.answered < fault.began < fault.began + fault.seconds < acted.answered:
            return acted.answered - begun.sent - fault.seconds + UNNOTICED_SECONDS
    return None


def waits_stand_still(h):
    stated = {call.about["rule"]: call for call in h.calls["add rule"]}
    acts = [(UNDO, h.erasures[c.about["did"]], c, c.done and c.answer["cancelled"]) for c in h.calls["undo"]]
    acts += [(EXTENSION, stated[call.about["rule"]], call, call.done) for call in h.calls["extend"]]
    for promise, begun, acted, worked in (act for act in acts if act[1].about["did"].startswith(WAITING)):
        if (usable := _usable_seconds(h, begun.about["did"], begun, acted)) and usable < WAIT:
            yield promise, not worked and f"After at most {usable:.0f} s of {WAIT}: {acted}"


def of_cell(cell):
    return Case(
        seconds=BEGINS + LASTS + 15,
        promises=[UNDO, EXTENSION],
        faults=lambda _: [Planned(BEGINS, LASTS, CELL_KILLED, "cell", "cell", 0.0, cell)],
        story=Owners,
        cells=2,
        settings={"erasure.window": f"{WAIT}s"},
    )


CHECKS = [waits_stand_still]
