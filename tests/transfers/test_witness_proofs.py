"""However a witness is proven, no copy goes on a proof that a report, a probe or a pause has followed."""

import asyncio
import os
from contextlib import suppress
from datetime import timedelta

import pytest

from kestrel.catalogue.lifecycle import replicas
from kestrel.daemons import reaper, verifier
from kestrel.decisions.deletion.sparing import LATELY
from kestrel.model.tasks import Later
from kestrel.verification.scratch import Scratches
from kestrel.verification.witnesses import Readings
from tests.audit.test_lone_witness import rot
from tests.support.slow_readings import SlowReadings
from tests.support.trust import Doubts
from tests.transfers.test_witnesses import SYNCED

DATA = os.urandom(3000)
WAYS = {  # The last step of each proof, and what makes the reaper choose it.
    "small": (Readings, "check", "1MB", {}),
    "read here": (Readings, "on_disk", "1kB", {"max_inbound": 5}),
    "by a copy": (Scratches, "proof_of", "1kB", {}),
    "fresh sums": (Readings, "check", "1kB", {"fresh_sums": True}),
}


@pytest.fixture
async def rig(start, way):
    return await start(**({"B": SYNCED} if way == "fresh sums" else {}))


class Story:
    """A copy at A is spare, and its only witness is at B."""

    def __init__(self, rig, monkeypatch):
        self.rig, self._monkeypatch, self._slow = rig, monkeypatch, SlowReadings(rig, monkeypatch)

    async def begin(self, way, after_proof):
        owner, name, small, changes = WAYS[way]
        await self.rig.set("verify.read_directly", small)
        await Doubts(self.rig).change("B", **changes)
        await self.rig.upload("f", "B", DATA)
        await self.rig.add_rule("f", "B")
        await self.rig.evaluate()
        self.file, step, events = await Doubts(self.rig).leave_spare("f", "A", "", DATA), getattr(owner, name), [1]

        async def followed(*arguments, **options):
            outcome = await step(*arguments, **options)
            if events and events.pop():
                await after_proof()
            return outcome

        self._monkeypatch.setattr(owner, name, followed)
        return events

    async def go_on_slowly(self):
        await self._slow.go_on_for(LATELY + timedelta(seconds=10))

    async def reap(self):
        with suppress(Later):
            await reaper.Reaper(self.rig.context).reap(Doubts(self.rig).task("reap", "A", self.file), self.file.id)


@pytest.mark.parametrize("event", ["report", "probe", "pause"])
@pytest.mark.parametrize("way", WAYS)
async def test_no_copy_goes_on_a_proof_that_a_doubt_or_a_pause_has_followed(rig, monkeypatch, way, event):
    async def after_proof():
        rot(rig.sites["B"].root / story.file.path(story.file.verified(rig.store("B").id)[0]))
        if event == "pause":
            await rig.advance(2 * LATELY)
            await asyncio.sleep(0.2)
        elif event == "probe":
            await rig.db.run(lambda tx: replicas.suspect(tx, [(story.file.id, rig.store("B").id)]))
        else:  # Its look is over, and has only asked for the checksum.
            await Doubts(rig).report("f", "B")
            await rig.db.run(lambda tx: tx.execute("DELETE FROM probes"))

    story = Story(rig, monkeypatch)
    to_come = await story.begin(way, after_proof)
    for _ in range(2):  # The second try may not use what the first has recorded.
        await story.reap()
    assert not to_come and DATA in [path.read_bytes() for path in rig.files_at("A")]


@pytest.mark.parametrize("way", ["read here", "by a copy", "fresh sums"])
async def test_a_reading_counts_however_slow_it_is(rig, monkeypatch, way):
    story = Story(rig, monkeypatch)
    to_come = await story.begin(way, story.go_on_slowly)
    await story.reap()
    assert not to_come and not rig.files_at("A")


@pytest.mark.parametrize(("way", "reported"), [("by a copy", False), ("by a copy", True)])
async def test_so_does_the_verifiers_unless_it_was_reported_meanwhile(rig, monkeypatch, way, reported):
    async def after_proof():
        if reported:
            await Doubts(rig).report("f", "B")
        await story.go_on_slowly()

    story = Story(rig, monkeypatch)
    await story.begin(way, after_proof)
    with suppress(Later):
        await verifier.Verifier(rig.context).probe(Doubts(rig).task("probe", "B", story.file), story.file.id)
    [witness] = (file := await rig.file("f")).verified(rig.store("B").id)
    assert (file.seen_at - witness.read_at < LATELY) != reported
