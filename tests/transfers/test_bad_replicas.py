"""A store may be wrong about its own bytes, so a replica that a rule wants stays until it has been replaced."""

import pytest

from kestrel.catalogue.lifecycle import replicas
from kestrel.daemons import evaluator, mover, reaper, verifier
from tests.support.rule_steps import revising


async def misjudged(rig):
    """A good, locked replica at B that has been condemned, because B sent wrong bytes for a while."""
    [file] = await rig.fill("set", "A", 1)
    async with rig.running(evaluator, mover):
        await rig.place("set", "A")
        await rig.until_state(rule := await rig.add_rule("set", "B"))
    rig.fault("B", "corrupt")
    await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("B").id)]))
    async with rig.running(verifier):
        await rig.until("SELECT count(*) FROM replicas WHERE state = 'bad'")
    rig.fault("B", "ok")
    return rule, rig.on_disk("set-0")["B"]


async def test_a_condemned_replica_of_a_moved_rule_stays_until_the_new_copy_is_there(start):
    rig = await start()
    rule, path = await misjudged(rig)
    await rig.db.run(revising(rule, "C"))
    await rig.evaluate()
    async with rig.running(evaluator, reaper):
        await rig.until("SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'reap')")
        assert path.exists()
        assert await rig.breaches() == []
        queued = await rig.db.read(lambda tx: tx.column("SELECT store FROM tasks WHERE job = 'copy'"))
        assert rig.store("C").id in queued
        async with rig.running(mover):
            await rig.until_state(rule)
            await rig.until_true(lambda: not path.exists())
    assert (len(rig.files_at("B")), len(rig.files_at("C"))) == (0, 1)
    assert await rig.breaches() == []


@pytest.mark.parametrize("until", ["it is replaced", "its rule ends"])
async def test_a_locked_replica_that_was_condemned_stays(start, until):
    rig = await start()
    rule, path = await misjudged(rig)
    async with rig.running(evaluator, reaper):
        await rig.until("SELECT NOT EXISTS (SELECT FROM tasks WHERE job = 'reap')")
        assert path.exists()
        assert await rig.breaches() == []
        if until == "its rule ends":
            await rig.remove_rule(rule)
        async with rig.running(mover):
            await rig.until_true(lambda: not path.exists())
    assert len(rig.files_at("B")) == (until == "it is replaced")


async def test_a_store_that_is_full_of_bad_replicas_is_repaired_one_at_a_time(start):
    rig = await start()
    found = await rig.fill("set", "A", 3)
    await rig.change("B", capacity=300)
    async with rig.running():
        await rig.place("set", "A")
        await rig.until_state(rule := await rig.add_rule("set", "B"))
        old = rig.files_at("B")
        await rig.db.run(lambda tx: replicas.declare_bad(tx, [(f.id, rig.store("B").id) for f in found], "rot", None))
        await rig.until_state(rule)
        await rig.until_true(lambda: not any(path.exists() for path in old))
    order = sorted(rig.events("B") + rig.events("B", "delete"), key=lambda event: event.time)
    assert [event.op for event in order[3:]] == ["copy", "delete"] * 3
