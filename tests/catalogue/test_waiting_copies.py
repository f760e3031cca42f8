"""The copies that stay while a rule waits for its own have a payer."""

from datetime import timedelta

import pytest

from kestrel.catalogue.copies import packer
from kestrel.catalogue.erasure import held
from kestrel.catalogue.filling import backfills, fills
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import keepers, rules
from kestrel.daemons import expirer
from kestrel.model.errors import InsufficientAccountLimit
from tests.catalogue.test_payers import TEN, bill
from tests.support import packing
from tests.support.rig import eventually
from tests.support.rule_steps import add_as, locked_at, new_account, revising, sql


async def left_at(rig, name, stores):
    """Returns the rules that brought it there. They stand until the caller removes them."""
    await rig.upload(name, stores[0], TEN)
    rules = [await rig.add_rule(name, store) for store in stores]
    await rig.evaluate()
    for store in stores[1:]:
        await rig.upload(name, store, TEN)
    return rules


async def remove(rig, rules):
    for rule in rules:
        await rig.remove_rule(rule)
    await rig.evaluate()


@pytest.mark.parametrize("stated", ["before the others end", "afterwards"])
async def test_a_rule_that_never_gets_its_copy_passes_no_limit_at_its_sources(rig, stated):
    await rig.set_quota("B", 10)
    old = await left_at(rig, "f", "AB")
    await remove(rig, old if stated == "afterwards" else [])
    await rig.add_rule("f", "C")
    await remove(rig, [] if stated == "afterwards" else old)
    assert await bill(rig) == (10, 20)
    with pytest.raises(InsufficientAccountLimit):
        await rig.start_upload("g", "B", TEN)
    await rig.upload("g", "A", TEN)
    with pytest.raises(InsufficientAccountLimit):
        await rig.add_rule("g", "B")
    await rig.upload("f", "C", TEN)
    assert await bill(rig) == (10, 10)  # That is `g`.
    await rig.add_rule("g", "B")


@pytest.mark.parametrize("end", ["its copy arrives", "it is removed"])
async def test_a_copy_that_a_stranger_made_and_keeps_takes_his_quota_and_none_of_the_owners(rig, end):
    async def settle():
        await rig.evaluate()
        await rig.db.run(keepers.review)
        return [(one.account, one.store) for one in await rig.db.read(lambda tx: held.totals(tx, None))]

    await rig.set_quota("*", 20)
    await left_at(rig, "f", "A")
    bob = await new_account(rig, "bob", {"B": 10, "C": 10})
    brought = await add_as(rig, bob, "f", "B")
    await rig.evaluate()
    await rig.upload("f", "B", TEN)
    waiting = await add_as(rig, bob, "f", "C", source_expression="B")  # No mover runs, so it is as if paused.
    await rig.evaluate()
    await rig.db.run(lambda tx: rules.remove(tx, brought, Author(bob)))
    assert await settle() == [("bob", "B")]
    listed, _ = await rig.db.read(lambda tx: held.page(tx, held.Selection(bob), 0))
    assert [(one.did, bool(one.kept_by)) for one in listed.values()] == [("t:f", True)]
    await rig.upload("g", "A", TEN)
    with pytest.raises(InsufficientAccountLimit):
        await add_as(rig, bob, "g", "B")
    if end == "it is removed":
        await rig.db.run(lambda tx: rules.remove(tx, waiting, Author(bob)))
    else:
        await rig.upload("f", "C", TEN)
    assert await settle() == [("ada", "A")]  # That is `g`.
    assert not await sql(rig, "SELECT FROM dids WHERE keeper IS NOT NULL")
    await add_as(rig, bob, "g", "B")


async def test_a_wait_for_others_files_does_not_stop_an_account_from_attaching_more(rig):
    old, bob = await left_at(rig, "f", "A"), await new_account(rig, "bob", {"C": 10})
    await add_as(rig, bob, "f", "C")
    await remove(rig, old)
    await rig.db.run(keepers.review)
    assert [one.account for one in await rig.db.read(lambda tx: held.totals(tx, None))] == ["bob"]
    assert not await rig.db.read(lambda tx: keepers.refusals(tx, [bob]))


async def test_the_only_source_of_a_waiting_rule_is_paid_for_although_another_rule_is_met(rig):
    _, at_b = await left_at(rig, "f", "AB")
    waiting = await rig.add_rule("f", "C", source_expression="B")
    await remove(rig, [at_b])
    assert await bill(rig) == (20, 10)
    await remove(rig, [waiting])
    assert await bill(rig) == (10, 0)


async def test_a_rules_own_sources_do_not_count_against_it(rig):
    await remove(rig, await left_at(rig, "f", "A"))
    await rig.set_quota("*", 10)
    rule = await rig.add_rule("f", "B")
    await rig.evaluate()
    assert (await locked_at(rig, "f"), await bill(rig)) == ("B", (10, 10))
    await rig.db.run(revising(rule, "C"))
    await rig.evaluate()
    assert await locked_at(rig, "f") == "C"


@pytest.mark.parametrize("ended", [False, True], ids=["live", "ended, with its lock"])
async def test_such_copies_are_listed_as_held_and_never_erased_as_that(rig, ended):
    old, waiting = await left_at(rig, "f", "AB"), await rig.add_rule("f", "C")
    await remove(rig, old)
    if ended:
        await rig.remove_rule(waiting)
    assert [one.store for one in await rig.db.read(lambda tx: held.totals(tx, 1))] == ["A", "B"]
    listed, _ = await rig.db.read(lambda tx: held.page(tx, held.Selection(1), 0))
    assert [bool(one.kept_by) for one in listed.values()] == [True]
    assert await rig.db.run(lambda tx: held.erase(tx, held.Selection(1), 0, rig.author)) == ({}, None)


async def test_what_05_kept_for_free_is_charged_once_by_a_change_or_by_the_walk(rig, monkeypatch):
    names, waiting = ["met", "released", "first", "plain", "last"], {}
    for name in names:
        old = await left_at(rig, name, "AB")
        if name != "plain":
            waiting[name] = await rig.add_rule(name, "C")
            await remove(rig, old)
    for as_05_left_it in (
        "UPDATE file_states SET counted = false",
        "DELETE FROM counters WHERE kind = 'held' OR (kind = 'charged' AND part = 1)",
        "SELECT fill_later('charges for waiting copies', 'file_states')",
    ):
        await sql(rig, as_05_left_it)
    assert not await rig.breaches()
    await rig.upload("met", "C", TEN)
    await remove(rig, [waiting["released"]])
    assert (await bill(rig), await rig.breaches()) == ((50, 10), [])
    name = "charges for waiting copies"
    monkeypatch.setitem(backfills.ALL, name, backfills.ALL[name]._replace(rows=2))
    for _ in range(2):
        assert await fills.advance(rig.db)
    await rig.db.run(keepers.review)
    assert (await bill(rig), await rig.breaches()) == ((50, 30), [])

    async def walked():
        return not await sql(rig, "SELECT FROM fills UNION ALL SELECT FROM keeper_doubts")

    async with rig.running(expirer):
        await eventually(walked)
    assert await bill(rig) == (50, 50)


@pytest.mark.loose
async def test_a_file_of_05_is_packed_unless_a_charge_for_it_is_still_to_come(rig):
    await left_at(rig, "plain", "AB")
    old = await left_at(rig, "waiting", "AB")
    await rig.add_rule("waiting", "C")
    await remove(rig, old)
    for as_05_left_it in (
        "UPDATE file_states SET counted = false",
        "DELETE FROM counters WHERE kind = 'held' OR (kind = 'charged' AND part = 1)",
        "SELECT fill_later('charges for waiting copies', 'file_states')",
    ):
        await sql(rig, as_05_left_it)
    assert await packer.pack_idle(rig.db, timedelta()) == 1
    assert await packing.pack_some(rig.db) == 0
    assert not await rig.breaches()
    await fills.finish(rig.db)
    await rig.db.run(keepers.review)
    assert (await bill(rig), await rig.breaches()) == ((30, 20), [])
