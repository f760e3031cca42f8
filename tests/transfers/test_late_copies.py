"""A mover that was paused between committing a path and sending its COPY."""

import asyncio
from datetime import timedelta

import pytest
from msgspec import structs

from kestrel.catalogue.lifecycle import adoption, late_bytes, replicas
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.daemons.mover import strays
from kestrel.decisions.files import transitions
from kestrel.model.files import Replica, ReplicaState
from kestrel.standin.spec import TapeSpec
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import did, eventually


@pytest.mark.parametrize("medium", [{}, {"tape": TapeSpec(archive_delay=0.05)}], ids=["disk", "tape"])
async def test_a_copy_that_lands_after_its_path_was_cleaned_up_leaves_nothing_dark(start, monkeypatch, medium):
    monkeypatch.setattr(transitions, "STRAGGLING", timedelta(0))
    rig = await start(B=medium)
    await rig.create("run")  # At tape, the path is in this dataset's folder.
    await rig.upload("f", "A", dataset="run")
    copy, paused, woken = WebDav.copy, asyncio.Event(), asyncio.Event()

    async def first_is_late(*arguments):
        if not paused.is_set():
            paused.set()
            await woken.wait()
        await copy(*arguments)

    async def forgotten():
        return all(one.incarnation != attempt.incarnation for one in (await rig.file("f")).replicas)

    monkeypatch.setattr(WebDav, "copy", first_is_late)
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


@pytest.mark.parametrize("name", ["f", "other"])
async def test_a_late_copy_that_has_been_registered_meanwhile_is_kept(start, name):
    """It then has another incarnation, so it could bear witness to the deletion of its own bytes."""
    rig = await start()
    file, store = await rig.upload("f", "A", b"physics"), rig.store("B")
    attempt = Replica(1 << 40, store.id, ReplicaState.COPYING)
    rig.sites["B"].plant(path := file.path(attempt), b"physics")
    existing = adoption.Existing(Upload(did(name), file.bytes, file.adler32, "B", rig.author), path)
    assert await rig.db.run(lambda tx: adoption.register(tx, store, [existing])) == [True]
    await strays.hand_to_reaper(rig.context, file, attempt)
    assert (await rig.file("f")).at(store.id, ReplicaState.DELETING) == []


@pytest.mark.parametrize("folder", [None, "run.1"])
async def test_a_late_copy_is_not_listed_for_another_file_that_has_its_id_since_a_restore(start, folder):
    rig = await start()
    file = await rig.upload("f", "A")
    written = structs.replace(file, name="undone")
    attempt = transitions.begin(written, rig.store("B").id, ReplicaState.COPYING, folder=folder)
    await rig.db.run(lambda tx: late_bytes.hand_over(tx, attempt.store, [written.path(attempt)]))
    assert (await rig.file("f")).replicas == file.replicas
