"""What an account could get by labelling or pausing its own rules."""

import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.policy import quotas, revision, rules
from kestrel.catalogue.queues import backlog
from kestrel.decisions import transitions
from kestrel.model.files import Lock, ReplicaState
from tests.catalogue.test_undo_model import World
from tests.support.rule_steps import add_as, new_account, settle, sql


async def test_a_weight_above_1_is_for_administrators_and_the_accounts_that_are_named(rig):
    await rig.create("set")
    await rig.set("transfer.activities", '{"Export": 4, "Tidying": 0.5}')
    await rig.set("transfer.activity_accounts", '{"Export": ["production"], "Other": ["eve"]}')
    ids = {name: await new_account(rig, name, {"*": None}) for name in ("operator", "production", "eve")}
    await sql(rig, "UPDATE accounts SET admin = true WHERE name = 'operator'")
    for account in ids.values():
        await add_as(rig, account, "set", "B", activity="Export")
    await add_as(rig, ids["eve"], "set", "C", activity="Tidying")
    stated = [id_ for (id_,) in await sql(rig, "SELECT id FROM rules ORDER BY id")]
    found = await rig.db.read(lambda tx: backlog.standings(tx, stated))
    shares = [(found[id_].share, found[id_].party) for id_ in stated]
    assert shares == [(4, "Export"), (4, "Export"), (1, ""), (0.5, "Tidying")]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="paused-rule-keeps-its-stops")
async def test_a_paused_rule_lets_its_stops_go_or_pays_for_them(rig):
    await rig.set_quota("B", limit := 10**6)
    world = await World(rig).fill(1)
    uuid = await rig.add_rule("set", "C")
    await settle(rig)
    rule, stop = (await rig.db.read(lambda tx: rules.get(tx, [uuid])))[uuid], rig.store("B")

    async def reach_stop(tx):
        async with files.hold(tx, world.ids) as held:
            for file in held.values():
                file.locks |= {Lock(rule.id, stop.id, 0, leaving=True)}
                transitions.admit(file, transitions.begin(file, stop.id, ReplicaState.COPYING), stop, on_tape=True)

    async def pause(tx):
        await revision.set_paused(tx, await revision.take(tx, rule.id), True)

    await rig.db.run(reach_stop)
    await rig.db.run(pause)
    await settle(rig)
    budget = (await rig.db.read(lambda tx: quotas.budgets(tx, [rule.account])))[rule.account]
    assert budget.room(stop.id) < limit or not any(lock.at_stop for lock in (await rig.file("set.0")).locks)
