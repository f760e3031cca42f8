"""Users whose calls each need one known cell, and the check that a cell which is away does not stop the others'."""

import asyncio
import itertools
import os
import re
import time
import zlib
from collections import defaultdict

from tests.faults.history import cell_in
from tests.faults.lost_cell import Loss
from tests.faults.schedule import ABSENCES, LONG_ABSENCE_SECONDS
from tests.faults.session import PROBE, path_of
from tests.faults.user import OWNER, SCOPE

STORIES_A_SECOND = 3
NOTICED_SECONDS = 3  # Into an absence. What is done before may have been on its way.
JUDGED_SECONDS = 18  # Less than a transaction may last, or its end would pass for a cure.
STEPS = ("upload", "finish", "look up", "add rule", "copied", "remove rule")
BY_NAME = ("upload", "look up", "add rule")  # These may need the directory.


class Bystander:
    def __init__(self, session, rng, disks):
        """It needs a session of its own, whose connections do not all wait for the cell that is away."""
        self._session, self._rng, self._disks = session, rng, disks

    async def run(self, until):
        async with asyncio.TaskGroup() as tasks:
            for number in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
                tasks.create_task(self._story(f"probe-{self._session.recorder.name}-{number}"))
                await asyncio.sleep(1 / STORIES_A_SECOND)

    async def _story(self, name):
        """A file in no dataset, and a rule on it whose id the cell draws."""
        (home, away), content, did, cell = self._rng.sample(self._disks, 2), os.urandom(1000), f"{SCOPE}:{name}", None

        async def step(what, *request):
            call = await self._session.call(PROBE, *request, account=OWNER, step=what, cell=cell)
            return call.answer if call.done else None

        file = {"did": did, "bytes": len(content), "adler32": f"{zlib.adler32(content):08x}"}
        started = await step("upload", "POST", "/v1/uploads", {"store": home, "files": [file]})
        if not (started and (url := started[0]["url"])):
            return
        cell = cell_in(path_of(url))
        await self._session.at_store("PUT", url, content, file=name, store=home)
        finished = await step("finish", "POST", "/v1/uploads/finish", {"attempts": [started[0]["attempt"]]})
        if not (finished and finished[0]["state"] == "available"):
            return
        await step("look up", "POST", "/replicas/list", {"dids": [{"scope": SCOPE, "name": name}]})
        added = await step("add rule", "POST", "/v1/rules", {"rules": [{"did": did, "where": away}]})
        if not added or added[0]["error"]:
            return
        for pause in (0.5, 1, 2, 4):
            await asyncio.sleep(pause)
            if _all_ok(await step("copied", "POST", "/v1/rules/progress", {"ids": [added[0]["id"]]})):
                break
        await step("remove rule", "DELETE", f"/rules/{added[0]['id']}", {})


def _all_ok(progress):
    return bool(progress) and all(rule["state"] == "OK" for rule in progress.values())


def _cell_of(call):
    """An upload's is known only from its answer."""
    if call.about["step"] == "upload" and call.done and call.answer[0]["url"]:
        return cell_in(call.answer[0]["url"])
    return call.about["cell"]


def refusals_name_a_cell_that_is_needed(h):
    for call in (call for call in h.calls[PROBE] if call.status and call.about["cell"] is not None):
        blamed = {int(cell) for cell in re.findall(r"\b[Cc]ell (\d+)", str(call.answer))} - {0, call.about["cell"]}
        blamed -= h.directories if call.about["step"] in BY_NAME else set()
        yield "No call fails for a cell that has no share in it", blamed and f"{call}"


def _absences(h):
    """(cell, start, end) of the stretches to judge. Around them, no other cell's catalogue has a fault."""
    for fault in (fault for fault in h.faults if fault.kind in ABSENCES and fault.seconds > LONG_ABSENCE_SECONDS - 2):
        yield fault.cell, fault.began + NOTICED_SECONDS, fault.began + JUDGED_SECONDS
    if loss := Loss.of(h):
        until = min(loss.restored, max((c.sent for c in h.calls[PROBE] if c.about["step"] == "upload"), default=0))
        marks = range(NOTICED_SECONDS, int(until - loss.began), JUDGED_SECONDS - NOTICED_SECONDS)
        yield from ((loss.cell, loss.began + start, loss.began + end) for start, end in itertools.pairwise(marks))


def other_cells_work_on(h):
    cells = {_cell_of(call) for call in h.calls[PROBE]} - {None}
    for away, start, end in (each for each in _absences(h) if each[0] not in {0, *h.directories}):
        done = defaultdict(set)
        for call in (call for call in h.calls[PROBE] if call.done):
            during = start < call.sent and call.answered < end
            if during and (call.about["step"] != "copied" or _all_ok(call.answer)):
                done[_cell_of(call)].add(call.about["step"])
        for cell, step in itertools.product(cells - {away}, STEPS):
            stopped = step not in done[cell] and f"No {step!r} in cell {cell} from {start} to {end}, with {away} away"
            yield "The other cells work while one is away", stopped
