"""One account states many small rules at once, and others hardly notice."""

from dataclasses import replace
from functools import partial

import pytest

from kestrel.catalogue.policy import evaluation, pending, rules
from kestrel.model.files import DidKind
from kestrel.model.tasks import Urgency
from tests.support.rig import add_together, only
from tests.support.rule_steps import add_as, new_account

STORES = [f"S{n}" for n in range(20)]


@pytest.mark.parametrize("target", ["set", "container"])
async def test_a_newcomers_rule_is_evaluated_before_the_rest_of_a_flood(start, target):
    rig = await start(**{name: {} for name in STORES})
    await rig.fill("set", "A", 150)
    await rig.fill("small", "A", 3)
    await rig.create("container", DidKind.CONTAINER)
    await rig.attach("container", "set")
    await rig.evaluate()
    ben = await new_account(rig, "ben", {"*": None})

    async def in_one_instant(tx):
        """Turns are counted from `catalogue_now()`, which stands still in a transaction however slow the machine is."""
        for store in STORES:
            await rules.add(tx, [rig.request(target, store)])
        assert await evaluation.evaluate(tx, bulk=False) < pending.SMALL_AT_ONCE + pending.SMALL
        return only(await rules.add(tx, [replace(rig.request("small", "B"), account=ben)])).uuid

    rule = await rig.db.run(in_one_instant)
    queue = await rig.value("SELECT array_agg(account ORDER BY turn, id) FROM pending WHERE NOT bulk")
    assert queue.index(ben) <= 1
    assert len(queue) - queue.index(ben) > 3
    await rig.db.run(partial(evaluation.evaluate, bulk=False))
    assert not (await rig.progress(rule)).pending


async def test_most_of_a_burst_of_rules_is_evaluated_in_the_bulk_lane_but_copied_as_ordinary_work(start):
    rig = await start(**{name: {} for name in STORES})
    await rig.fill("set", "A", 150)
    await rig.evaluate()
    await rig.db.run(lambda tx: add_together(tx, [rig.request("set", store) for store in STORES]))
    assert await rig.value("SELECT count(*) FROM pending WHERE NOT bulk") == 7
    await rig.evaluate()
    assert await rig.value("SELECT array_agg(DISTINCT urgency) FROM tasks WHERE job = 'copy'") == [Urgency.ORDINARY]


async def test_a_flood_from_one_source_leaves_slots_there_for_another_account(start):
    rig = await start(A={"delay": 0.2}, **{name: {} for name in STORES})
    await rig.change("A", max_outbound=10)
    await rig.fill("small", "A", 10)
    for store in STORES:
        await rig.fill(store, "A", 20)
        await rig.add_rule(store, store)
    ben = await new_account(rig, "ben", {"*": None})
    async with rig.running():
        await rig.until_true(lambda: rig.events(STORES[0]))
        await rig.until_state(await add_as(rig, ben, "small", STORES[0]))
    ours = [event.time for event in rig.events(STORES[0]) if "small" in event.path]
    meanwhile = [event for store in STORES for event in rig.events(store) if ours[0] < event.time < ours[-1]]
    assert len(ours) == 10
    assert len(meanwhile) < 60  # Taking turns by link or by rule would let about 200 pass.


async def test_a_middling_rule_passes_a_huge_one_at_a_busy_evaluator(start, monkeypatch):
    monkeypatch.setattr(pending, "MOST_HELD", 10)
    monkeypatch.setattr(pending, "SMALL", 5)
    rig = await start()
    await rig.fill("huge", "A", 400)
    await rig.fill("middling", "A", 8)
    await rig.evaluate()
    step = partial(rig.db.run, partial(evaluation.evaluate, bulk=True))
    huge = await rig.add_rule("huge", "B")
    await step()
    middling = await rig.add_rule("middling", "B")
    # As if it had come 20 ms after the huge one was cut up, and nothing had been evaluated meanwhile.
    await rig.value("UPDATE pending SET turn = (SELECT min(turn) FROM pending) + '20 ms' WHERE account IS NOT NULL")
    while (await rig.progress(middling)).pending:
        await step()
    assert 0 < (await rig.progress(huge)).replicating < 100
