"""A rule that is stuck for quota goes on saying which quota, whatever the evaluators do meanwhile."""

from functools import partial

import pytest

from kestrel.catalogue.policy import evaluation, progress, revision, rules

REASON = "3 B of 10 B left"


@pytest.fixture
async def outgrown(rig):
    """A rule whose dataset has gained a file, not yet evaluated, for which there is no quota."""
    await rig.set_quota("B", 10)
    await rig.create("set")
    await rig.upload("first", "B", dataset="set")
    rule = await rig.add_rule("set", "B")
    await rig.evaluate()
    await rig.upload("second", "A", dataset="set")
    return (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule]


async def test_the_reason_stays_while_the_rule_is_tried_again(rig, outgrown):
    await rig.evaluate()
    await rig.db.run(lambda tx: revision.replace(tx, outgrown.id))
    assert REASON in (await rig.progress(outgrown.uuid)).error


async def test_an_announcement_does_not_wipe_a_reason_that_came_after_it_looked(rig, outgrown, monkeypatch):
    async def stir(tx):
        tx.stirred.add(outgrown.id)

    async def read_and_be_overtaken(tx, ids, read=progress._read):
        seen = await read(tx, ids)
        await rig.db.run(partial(evaluation.evaluate, bulk=False))
        return seen

    await rig.db.run(stir)
    with monkeypatch.context() as patch:
        patch.setattr(progress, "_read", read_and_be_overtaken)
        await rig.db.run(partial(progress.announce, limit=100))
    assert REASON in (await rig.progress(outgrown.uuid)).error
