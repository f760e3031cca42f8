import asyncio
from datetime import timedelta

from kestrel.catalogue.erasure import pausing
from kestrel.catalogue.lifecycle import deletion
from kestrel.daemons import evaluator, mover
from kestrel.model.tasks import Later


async def test_no_deletion_can_land_after_the_time_that_a_pause_names(rig, monkeypatch):
    """The pause is slow to commit, and a deletion that begins just before that is slow to decide."""
    monkeypatch.setattr(pausing, "DEADLINE", 3)
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A")
    async with rig.running(evaluator, mover):
        await rig.until_state(await rig.add_rule("f", "B"))
    file = await rig.file("f")
    spare, witness = sorted(file.replicas, key=lambda replica: replica.store)
    intents = [deletion.Intent(file, spare, (witness,))]
    begun, deciding = asyncio.Event(), []

    async def decide(tx):
        begun.set()
        await tx.execute("SELECT pg_sleep(1.6)")
        return await deletion.commit(tx, intents)

    async def pause(tx):
        quiet_at = await pausing.pause(tx, None)
        await tx.execute("SELECT pg_sleep(1.6)")
        deciding.append(asyncio.create_task(rig.db.run(decide)))
        await begun.wait()
        return quiet_at

    quiet_at = await rig.db.run(pause)
    [warrant] = await deciding[0]
    assert warrant.expires <= rig.db.grid.timeline.to_wall(quiet_at)
    [refusal] = await rig.db.run(lambda tx: deletion.commit(tx, intents))
    assert isinstance(refusal, Later) and "paused" in refusal.reason


async def test_a_pause_allows_for_the_tokens_that_were_signed_before_their_life_was_shortened(rig):
    await rig.upload("f", "A")
    await rig.set("deletion.token_life", "10min")
    signed_until = await rig.db.read(lambda tx: tx.now()) + timedelta(minutes=10)
    await rig.set("deletion.token_life", "1s")
    assert await rig.db.run(lambda tx: pausing.pause(tx, None)) > signed_until
