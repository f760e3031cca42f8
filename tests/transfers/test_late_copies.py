"""A mover that was paused between committing a path and sending its COPY."""

import asyncio
from datetime import timedelta

from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.decisions import transitions
from kestrel.model.files import ReplicaState
from kestrel.storage.driver import Driver
from tests.support.rig import eventually


async def test_a_copy_that_lands_after_its_path_was_cleaned_up_leaves_nothing_dark(start, monkeypatch):
    monkeypatch.setattr(transitions, "STRAGGLING", timedelta(0))
    rig = await start()
    await rig.upload("f", "A")
    copy, paused, woken = Driver.copy, asyncio.Event(), asyncio.Event()

    async def first_is_late(*arguments):
        if not paused.is_set():
            paused.set()
            await woken.wait()
        await copy(*arguments)

    async def forgotten():
        return all(one.incarnation != attempt.incarnation for one in (await rig.file("f")).replicas)

    monkeypatch.setattr(Driver, "copy", first_is_late)
    async with rig.running():
        await rig.place("f", "A")
        rule = await rig.add_rule("f", "B")
        await paused.wait()
        file = await rig.file("f")
        [attempt] = file.at(rig.store("B").id, ReplicaState.COPYING)
        # As its successor does on finding nothing there.
        await rig.db.run(lambda tx: replicas.record(tx, [Observation(file.id, attempt, Verdict.FAULTY)]))
        await eventually(forgotten)
        woken.set()
        await rig.until_state(rule)
        assert len(rig.events("B")) == 2
        await rig.until_true(lambda: len(rig.files_at("B")) == 1)
        await eventually(forgotten)
    assert rig.files_at("B") == [rig.on_disk("f")["B"]]
