"""A store or an account that leaves takes nothing with it that others need, however often that is tried."""

import pytest

from kestrel.catalogue.admin import draining, handover
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import subscriptions
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.subscriptions import Template
from tests.catalogue.test_nothing_missed import update
from tests.catalogue.test_subscriptions import ruled
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, new_scope, retire, revising, sql


async def drain(rig, name, destination, *, move_rules=True):
    await rig.db.run(lambda tx: draining.start(tx, name, destination, move_rules=move_rules, dead=False))


async def test_a_removal_that_is_cut_short_is_cancelled_like_a_drain(rig):
    steps = []

    async def first_step_only(work):
        if steps:
            raise ConnectionError
        steps.append(await rig.db.run(work))

    with pytest.raises(ConnectionError):
        await store_removal.remove(rig.db, "B", first_step_only)
    with pytest.raises(UnsupportedOperation, match="not open for writing"):
        await rig.start_upload("f", "B", b"physics")
    await rig.db.run(lambda tx: draining.cancel(tx, "B"))
    await rig.start_upload("f", "B", b"physics")


async def test_a_store_is_not_removed_while_it_is_a_rules_only_source(rig):
    await rig.create("set")
    rule = await rig.add_rule("set", "A", source_expression="B")
    with pytest.raises(UnsupportedOperation, match=f"{rule.hex} --source"):
        await store_removal.remove(rig.db, "B", rig.db.run)
    await rig.db.run(revising(rule, source_expression="B|C"))
    await store_removal.remove(rig.db, "B", rig.db.run)


async def test_a_drain_that_moves_rules_lets_them_copy_from_where_the_data_went(rig):
    await rig.create("set")
    await rig.upload("f", "B", dataset="set")
    await rig.add_rule("set", "B")
    rule = await rig.add_rule("set", "A", source_expression="B")
    async with rig.running():
        await rig.until_state(rule)
        await drain(rig, "B", "C")
        await rig.until_on_disk("f", "AC")
        await eventually(lambda: sql(rig, "SELECT FROM drains WHERE emptied"))
        await rig.upload("later", "C", dataset="set")
        await rig.until_on_disk("later", "AC")


async def subscribe(rig, source):
    templates = [Template("one at A"), Template("one at C", source_replica_expression=source)]
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "raw", filter={"pattern": "raw"}, rules=templates))


async def test_a_subscriptions_only_source_is_removed_only_once_it_has_heirs(rig):
    await subscribe(rig, "B")
    with pytest.raises(UnsupportedOperation, match="subscription 'raw'"):
        await store_removal.remove(rig.db, "B", rig.db.run)
    await drain(rig, "B", "A")
    await draining.advance(rig.db)
    await store_removal.remove(rig.db, "B", rig.db.run)
    await rig.create("raw1")
    await ruled(rig)
    assert set(await sql(rig, "SELECT source_expression FROM rules")) == {(None,), ("B",)}


async def test_a_rule_whose_source_has_heirs_is_not_new_to_its_subscription(rig):
    await subscribe(rig, "B")
    await rig.create("raw1")
    await ruled(rig)
    await rig.remove_rule(*(await sql(rig, "SELECT uuid FROM rules WHERE source_expression = 'B'"))[0])
    await drain(rig, "B", "A")
    await draining.advance(rig.db)
    await update(rig, retroactive=True)
    await ruled(rig)
    assert await sql(rig, "SELECT source_expression FROM rules WHERE NOT ended") == [(None,)]


async def test_a_subscription_makes_no_rule_whose_source_matches_no_store(rig):
    await change_store(rig, "B", attributes={"fast": "true"})
    await subscribe(rig, "fast")
    await change_store(rig, "B", attributes={})
    await rig.create("raw1")
    await ruled(rig)
    assert await sql(rig, "SELECT source_expression FROM rules") == [(None,)]
    [standing] = await rig.db.read(subscriptions.listed)
    assert standing.waiting == 1 and "source 'fast'" in standing.error


@pytest.mark.parametrize("removed", [False, True])
@pytest.mark.parametrize(
    "template", [Template("one copy at B"), Template(copies="*", rse_expression="B")], ids=["1", "*"]
)
async def test_a_subscription_that_names_only_a_drained_store_goes_on_at_its_heirs(rig, template, removed):
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "raw", filter={"pattern": "raw"}, rules=[template]))
    await drain(rig, "B", "C")
    if removed:
        await store_removal.remove(rig.db, "B", rig.db.run)
    await rig.create("raw1")
    await ruled(rig)
    assert await sql(rig, "SELECT clauses -> 0 ->> 'expression', stores FROM rules") == [("B", [rig.store("C").id])]


async def test_the_last_heir_of_a_removed_source_is_not_removed_without_heirs_of_its_own(rig):
    await rig.create("set")
    await rig.add_rule("set", "A", source_expression="B")
    await drain(rig, "B", "C")
    await store_removal.remove(rig.db, "B", rig.db.run)
    with pytest.raises(UnsupportedOperation, match="only from C"):
        await store_removal.remove(rig.db, "C", rig.db.run)
    await drain(rig, "C", "A")
    await store_removal.remove(rig.db, "C", rig.db.run)
    await rig.db.refresh_grid()
    assert rig.db.grid.sources_for("B") == {rig.store("A").id}


async def test_a_cached_copy_that_a_drain_moves_a_rule_to_is_no_longer_the_caches_to_evict(rig):
    await rig.set("upload.keep", "0s")
    await change_store(rig, "C", cache=True, capacity=1000)
    await rig.upload("f", "B")
    await rig.add_rule("f", "B")
    async with rig.running():
        await rig.until_state(passing := await rig.add_rule("f", "C"))
        await rig.remove_rule(passing)
        await eventually(lambda: sql(rig, "SELECT FROM replicas WHERE cached_at IS NOT NULL"))
        await drain(rig, "B", "C")
        await rig.until_on_disk("f", "C")
    assert await locked_at(rig, "f") == "C"
    assert not await sql(rig, "SELECT FROM replicas WHERE cached_at IS NOT NULL")


async def test_a_deleted_account_can_be_retired_and_stays_deleted(rig):
    bob = await new_account(rig, "bob", {"A": 100})
    await new_scope(rig, "bob")
    await rig.create("set")
    await add_as(rig, bob, "set", "A")
    await rig.db.run(lambda tx: accounts.change(tx, "bob", status="deleted"))
    await retire(rig, "bob", "ada")
    owners = "SELECT account FROM rules UNION SELECT account FROM scopes UNION SELECT account FROM limits"
    assert await sql(rig, owners) == [(1,)]
    assert await sql(rig, "SELECT status FROM accounts WHERE name = 'bob'") == [("deleted",)]


async def test_no_heir_gains_a_limit_twice_whoever_was_tried_in_between(rig):
    await rig.create("set")
    for name in ("bob", "eve", "max"):  # They all have one rule, so no heir can take the leaver's.
        await add_as(rig, await new_account(rig, name, {"A": 100}), "set", "A")
    for heir in ("eve", "max", "eve", "eve"):
        await retire(rig, "bob", heir)
    assert await sql(rig, "SELECT bytes FROM limits WHERE account > 1 ORDER BY account") == [(100,), (200,), (200,)]


async def test_a_retirement_that_was_held_up_takes_nothing_from_an_account_that_has_been_let_in_again(rig):
    bob = await new_account(rig, "bob", {"A": 100})
    await rig.create("set")
    rule = await add_as(rig, bob, "set", "A")
    who = await rig.db.read(lambda tx: handover.parties(tx, "bob", "ada"))
    await rig.db.run(lambda tx: handover.shut_out(tx, who))
    await rig.db.run(lambda tx: accounts.change(tx, "bob", status="active"))
    with pytest.raises(UnsupportedOperation, match="active again"):
        async for _ in handover.hand_over(rig.db, who, rig.db.run):
            pass
    assert await sql(rig, "SELECT account FROM rules WHERE uuid = $1", rule) == [(bob,)]
