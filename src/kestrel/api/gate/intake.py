"""Puts each call into a line: one for each route and cell.

The end of an upload stands in no line, and neither do the daemons. They slow the calls that do, whose lines then
narrow. So work that has begun goes before new work. A relayed call keeps its place in the process that read it.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Hashable
from typing import TYPE_CHECKING

from kestrel.api.gate.lines import Aims, Line
from kestrel.api.gate.outages import would_rather_wait
from kestrel.api.gate.refusals import busy
from kestrel.api.table import Route
from kestrel.model.settings import API_CALLS_AT_ONCE
from kestrel.net.siblings import Relayed
from kestrel.runner.context import Context

if TYPE_CHECKING:
    from kestrel.api.call import Call


# A write may spend 0.3 s waiting for company.
READING, WRITING = Aims(inside=0.2, waiting=1.0, longest=1.5), Aims(inside=0.75, waiting=1.0)
RULING = Aims(inside=0.25, waiting=1.0)  # A rule brings the work of ten uploads, so this gives it a ninth of the width.
# A narrower line would leave batches empty. A wider one makes each turn of the loop long, and an upload needs dozens.
LOOKING_UP = READING._replace(inside=0.04, narrowest=200)
REVIEW_EVERY = 0.2
WAITING_SHARE = 0.25  # Of the room, for the calls that wait for one cell.
_PASSING = 0.002  # Seconds. A call that leaves for another cell so soon has asked nothing of this one.
_SEVERAL = -1  # In place of a cell, or one slow cell would fill the line of each that is asked together with it.


def _aims_of(route: Route) -> Aims:
    if route.adds and "rules" in route.segments:
        return RULING
    return WRITING if route.writes else READING


class Intake:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._lines: dict[tuple[object, int, bool], Line] = {}
        self._waiting: Counter[int] = Counter()  # By cell.
        self.swamped = False  # Some line is.
        self.someone_waits = asyncio.Event()

    def turns_away(self, route: Route, party: Hashable, now: float) -> bool:
        """Whether a look-up is a light one, which is never refused, is not known yet."""
        line = None if route.looks_up else self._lines.get((route.handler, 0, False))
        return line is not None and line.is_swamped(now) and line.turns_away(party, now)

    def enter(self, call: "Call", cell: int) -> bool:
        """Moves it to that cell's line. Returns False if it must `wait` there."""
        if call.route.finishes or not call.signed_in or isinstance(call.request, Relayed):
            return True
        if call.verdicts and (verdict := call.verdicts.get(cell)):
            return verdict.done() and verdict.result()
        if call.lined_up and (cell in call.lined_up or not (call.place and call.place.inside)):
            return True  # It has been there, has stood aside, or is waiting for another cell.
        line, now = self._line(call, cell), time.monotonic()
        if call.place and call.place.line is line:
            return True
        if not (place := line.enter(call.party, now)):
            return False
        if call.place:
            call.stand_aside(timed=now - call.place.since > _PASSING)
        call.place, call.lined_up = place, (*call.lined_up, cell)
        return True

    def verdict(self, call: "Call", cell: int) -> asyncio.Future[bool]:
        """Whether it is let in. All that a call does in that cell shares one. Work in others may go on meanwhile."""
        call.verdicts = call.verdicts or {}
        if cell not in call.verdicts:
            call.verdicts[cell] = self._join(call, cell)
        return call.verdicts[cell]

    async def wait(self, call: "Call", cell: int) -> None:
        begun, verdict = call.route.writes and bool(call.lined_up), self.verdict(call, cell)
        if not await (asyncio.shield(verdict) if cell else verdict):
            raise busy(cell, begun=begun)
        if not call.request.awaited:
            call.stand_aside(timed=False)
        call.require_caller()
        await call.confirm_access()

    def _join(self, call: "Call", cell: int) -> asyncio.Future[bool]:
        line = self._line(call, cell)
        if not line.is_swamped(time.monotonic()):
            line.distance = self._context.at(cell).db.pool.allowance
        call.stand_aside(timed=False)
        call.lined_up += (cell,)
        if self._waiting[cell] < WAITING_SHARE * call.grid[API_CALLS_AT_ONCE] or not cell:
            patient = call.light or bool(call.committed) or would_rather_wait(call.request)
            call.place = line.join(call.party, time.monotonic(), patient=patient)
        if call.place and (verdict := call.place.verdict):
            self._waiting[cell] += 1
            verdict.add_done_callback(lambda _: self._waiting.subtract([cell]))
            self.someone_waits.set()
        else:
            (verdict := asyncio.get_running_loop().create_future()).set_result(False)
            self.swamped |= line.is_swamped(time.monotonic())
        return verdict

    def _line(self, call: "Call", cell: int) -> Line:
        key = call.route.handler, cell if len(call.lined_up) < 2 else _SEVERAL, call.light
        if not (line := self._lines.get(key)):
            line = self._lines[key] = Line(LOOKING_UP if call.light else _aims_of(call.route))
        return line

    async def review(self) -> None:
        while self.swamped or any(self._waiting.values()):
            await asyncio.sleep(REVIEW_EVERY)
            now = time.monotonic()
            for (_, cell, _), line in self._lines.items():
                cells = {0, *self._context.db.grid.cells} if cell == _SEVERAL else {max(cell, 0)}
                if any(self._context.db.cell(one).may_be_failing_over for one in cells):
                    line.excuse(now)
                else:
                    line.review(now)
            self.swamped = any(line.is_swamped(now) for line in self._lines.values())
