"""A rule that is placed again and stays where it is gets no walk. What it has reserved must come back all the same."""

import asyncio
from functools import partial

from kestrel.catalogue.policy import evaluation, progress, revision
from kestrel.model.files import DidKind
from tests.support.rig import eventually
from tests.support.rule_steps import sql

RESERVED = "SELECT bytes FROM reservations"
BLOCKED = "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"


async def rule_on_a_shared_file(rig):
    """The totals count it twice, so half of the reservation is left when the rule has its lock."""
    await rig.set_quota("*", 10_000)
    await rig.create("top", DidKind.CONTAINER)
    await rig.upload("f", "A", bytes(100))
    for name in "one", "two":
        await rig.create(name)
        await rig.attach(name, "f")
        await rig.attach("top", name)
    await rig.evaluate()
    [(id_,)] = await sql(rig, "SELECT id FROM rules WHERE uuid = $1", await rig.add_rule("top", "B"))
    while await rig.db.run(partial(evaluation.evaluate, bulk=False)):
        pass
    assert await sql(rig, RESERVED) == [(100,)]
    return id_


async def test_a_reservation_that_is_carried_over_during_its_refund_is_refunded(rig):
    rule, announcing = await rule_on_a_shared_file(rig), []
    await rig.set_quota("*", None)  # So that its files are not counted anew.

    async def replace(tx):
        assert not await revision.replace(tx, rule)
        announcing.append(asyncio.create_task(rig.db.run(partial(progress.announce, limit=100))))
        await eventually(lambda: sql(rig, BLOCKED))

    await rig.db.run(replace)
    await asyncio.gather(*announcing)
    await rig.evaluate()
    assert await sql(rig, RESERVED) == []


async def test_a_reservation_for_files_that_have_just_joined_awaits_its_refund(rig):
    rule = await rule_on_a_shared_file(rig)
    await rig.evaluate()
    await rig.upload("new", "A", bytes(200), "one")
    assert not await rig.db.run(partial(revision.replace, id_=rule))
    assert await sql(rig, RESERVED) == [(200,)]
    assert await rig.breaches() == []
    await rig.evaluate()
    assert await sql(rig, RESERVED) == []
