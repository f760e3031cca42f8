"""A site's operator announces downtimes and writes files off. The checks of both are here too."""

import asyncio
import os
import time
import zlib
from collections import defaultdict
from contextlib import suppress

from tests.faults.history import Contradiction, file_of
from tests.faults.record import NEVER
from tests.faults.side_stories import SideStories
from tests.faults.user import SCOPE
from tests.support.stored import glob_at

WRITE_OFFS_A_SECOND = 0.4


class OperatorStories(SideStories):
    async def act(self, until, without):
        async with asyncio.TaskGroup() as tasks:
            if "downtime" not in without:
                tasks.create_task(self._downtimes(until))
            with suppress(TimeoutError):
                async with asyncio.timeout(until - time.time() + 20), asyncio.TaskGroup() as stories:
                    if "write-off" not in without:
                        await self._at_rate(WRITE_OFFS_A_SECOND, self._write_off, until, stories)

    def _name(self, kind):
        return super()._name(f"{kind}-operator")

    async def _downtimes(self, until):
        while time.time() + (rest := self._rng.uniform(10, 30)) + 15 < until:
            await asyncio.sleep(rest)
            path = f"/v1/stores/{(store := self._rng.choice(list(self._roots)))}/downtime"
            downtime = await self._call("downtime", "PUT", path, {}, store=store)
            await asyncio.sleep(self._rng.uniform(2, 15))
            while not (await self._call("cancel downtime", "DELETE", path, downtime=downtime.id)).status:
                pass

    async def _write_off(self):
        """A sole copy is declared lost, rightly or by mistake, and the operator then keeps trying to write it off."""
        name, store, content = self._name("sole"), self._rng.choice(list(self._roots)), os.urandom(1000)
        if not (path := await self._upload_sole_copy(name, store, content)):
            return
        if not (intact := self._rng.random() < 0.6):
            for written in glob_at((self._roots[store] / path).parent, f"{name}.*"):
                written.unlink(missing_ok=True)
        did = f"{SCOPE}:{name}"
        about = {"file": name, "store": store, "intact": intact, "facts": [len(content), zlib.adler32(content)]}
        for _ in range(6):
            await asyncio.sleep(self._rng.uniform(0, 4))
            await self._call("declare", "POST", f"/v1/audit/{store}/declare-lost", {"reason": "test", "names": [did]})
            if _written_off(await self._call("write off", "POST", "/v1/lost/write-off", {"dids": [did]}, **about)):
                await self._list_lost(name)
                return


def _written_off(call):
    return call.done and not call.answer[0]["error"]


def write_offs_destroy_nothing(h):
    """Good bytes stay, and their file is back at the end.

    A store that has lost its mount, or sends wrong bytes for a while, is no excuse.
    """
    sound = {(file_of(c.path), c.on_disk.bytes, c.on_disk.adler32) for c in h.copies.values() if c.on_disk}
    tries, listings = defaultdict(list), defaultdict(list)
    for call in h.calls["write off"]:
        tries[call.about["file"]].append(call)
    for call in (call for call in h.calls["lost files"] if call.done):
        listings[call.about["file"]].append(call)
    final = [call for call in h.calls["written off"] if call.done and call.about.get("final")]
    copied = {row["name"] for call in h.final("sole copies") if call.done for row in call.answer or [] if row["rses"]}
    for name, calls in tries.items():
        last = calls[-1]
        if last.about["intact"]:
            gone = (name, *last.about["facts"]) not in sound
            yield "P4 a write-off leaves good bytes", gone and f"{last}"
            back = final and f"{SCOPE}:{name}" not in {row["did"] for row in final[-1].answer or []}
            yield "P4 a written-off file with good bytes comes back", not (back and name in copied) and f"{last}"
        elif _written_off(last):
            for call in (call for call in listings[name] if last.answered <= call.sent):
                listed = f"{SCOPE}:{name}" in {row["did"] for row in call.answer or []}
                complaint = listed and Contradiction(f"{last}, yet {call}", call, ("write off", name))
                yield "P2 an acknowledged write-off stays", complaint


def downtimes_are_kept(h):
    """Copies that began before one may still land, so only those of newer files are judged."""
    for downtime, cancellations in h.downtimes:
        if not downtime.done or h.clock_was_wrong(downtime):  # It begins at the catalogue's "now".
            continue
        store, start = downtime.about["store"], downtime.answered
        end = min((call.sent for call in cancellations), default=NEVER)
        for call in (call for call in h.calls["look up"] if call.done and start <= call.sent and call.answered < end):
            offered = any(store in row["rses"] for row in call.answer)
            yield "Downtimes hide a store's replicas", offered and f"{call}, after {downtime}"
        older = {call.about["file"] for call in h.calls["upload"] if call.sent < start}
        for file in {call.about["file"] for call in h.calls["upload"] if call.sent < end} - older:
            copies = h.files[file].copies + h.files[file].sent
            written = [copy for copy in copies if copy.store == store and -NEVER < copy.written < end - h.slack]
            yield "Downtimes keep new files from a store", written and f"{written[0]}, after {downtime}"


CHECKS = [write_offs_destroy_nothing, downtimes_are_kept]
