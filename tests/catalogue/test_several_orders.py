"""Each order on a DID stands until it is done or withdrawn, whatever becomes of the others."""

from datetime import timedelta

import pytest

from kestrel.catalogue.erasure import erasing, held
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import rules
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from tests.support.old_data import migrate_again
from tests.support.orders import DAY, attach_as, erase, give_lifetime, second_account, under_way, wait_months
from tests.support.rig import did
from tests.support.rule_steps import add_as, expire, pass_time, revising, sql
from tests.support.tapes import undo


@pytest.fixture
async def boss(rig):
    """An administrator. The dataset `set` has the file `f`, and both are ada's."""
    bob = await second_account(rig)
    await rig.db.run(lambda tx: accounts.change(tx, "bob", admin=True))
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    return Author(bob.account, admin=True)


async def suspend_boss(rig):
    await rig.db.run(lambda tx: accounts.change(tx, "bob", status="suspended"))
    await expire(rig)


async def delete_after(rig, days=0):
    await add_as(rig, 1, "set", "A|B", lifetime=days * DAY * 60, erases=True)
    await expire(rig)


async def test_a_lifetime_ends_its_rules_although_a_delete_after_came_first(rig, boss):
    await add_as(rig, 1, "set", "A")
    await give_lifetime(rig, "set", rig.author)
    await delete_after(rig)
    listed = [(one.cause, one.stage) for one in await under_way(rig)]
    await wait_months(rig)
    assert not rig.on_disk("f") and listed == [("delete after", "waiting"), ("lifetime", "scheduled")]


async def test_a_second_delete_after_ends_the_second_uploads_rule(rig, boss):
    for _ in range(2):
        await add_as(rig, 1, "set", "A", by_upload=True)
        await delete_after(rig)
    await wait_months(rig)
    assert not rig.on_disk("f")


OWNERS_ORDERS = {
    "lifetime": lambda rig: give_lifetime(rig, "set", rig.author),
    "delete after": lambda rig: delete_after(rig, 30),
    "erase": lambda rig: erase(rig, "set", rig.author),
}


@pytest.mark.parametrize("order", OWNERS_ORDERS)
@pytest.mark.parametrize("then", ["lapses", "lapses late", "is undone"])
async def test_the_owners_order_outlasts_anothers_that_lapses_but_not_an_undo(rig, boss, order, then):
    await add_as(rig, 1, "set", "A", by_upload=True)
    await add_as(rig, boss.account, "set", "A", lifetime=35 * DAY * 60)
    await OWNERS_ORDERS[order](rig)
    await erase(rig, "set", boss)
    await pass_time(rig, 31 * DAY * (then == "lapses late"))
    await expire(rig)
    await (undo(rig, "set") if then == "is undone" else suspend_boss(rig))
    await wait_months(rig)
    assert bool(rig.on_disk("f")) == (then == "is undone")


async def test_an_order_that_lapses_gives_back_the_rules_that_no_other_would_have_ended(rig, boss):
    older = await add_as(rig, 1, "set", "A")
    await erase(rig, "set", rig.author)
    newer = await add_as(rig, 1, "set", "A|B")
    await erase(rig, "set", boss)
    await suspend_boss(rig)
    await wait_months(rig)
    assert list(await rig.db.read(lambda tx: rules.get(tx, [older, newer]))) == [newer] and rig.on_disk("f")


async def test_so_does_one_that_had_joined_an_earlier_erasure(rig, boss):
    rule = await add_as(rig, 1, "set", "A")
    await give_lifetime(rig, "set", boss)
    await delete_after(rig)
    await pass_time(rig, 31 * DAY)
    await expire(rig)
    assert not await rig.db.read(lambda tx: rules.get(tx, [rule]))
    await pass_time(rig, 4 * DAY)
    await rig.db.run(lambda tx: accounts.change(tx, "bob", status="suspended"))
    await rig.db.run(erasing.make_final)  # Before the account's orders are reviewed.
    await wait_months(rig)
    assert await rig.db.read(lambda tx: rules.get(tx, [rule])) and rig.on_disk("f")


async def test_a_rule_that_comes_back_is_still_newer_than_the_lifetime_before_its_gift(rig, boss):
    rule = await add_as(rig, boss.account, "set", "A")
    await give_lifetime(rig, "set", rig.author)
    await rig.db.run(revising(rule, account=1))
    await erase(rig, "set", boss)
    assert not await rig.db.read(lambda tx: rules.get(tx, [rule]))
    await suspend_boss(rig)
    await wait_months(rig)
    assert await rig.db.read(lambda tx: rules.get(tx, [rule])) and rig.on_disk("f")


async def test_an_erase_that_is_repeated_in_a_pause_ends_the_rules_since_the_first(rig, boss):
    await erase(rig, "set", rig.author)
    await rig.set("deletion.paused", "true")
    rule = await add_as(rig, 1, "set", "A")
    await erase(rig, "set", rig.author)
    assert await rig.db.read(lambda tx: rules.get(tx, [rule]))
    await rig.set("deletion.paused", "false")
    await wait_months(rig)
    assert not rig.on_disk("f")


@pytest.mark.parametrize("undone", [False, True])
async def test_a_second_owners_erasure_leaves_the_firsts_its_files_and_them_a_window(rig, undone):
    bob = await second_account(rig)
    await rig.db.run(lambda tx: collections.create(tx, did("set"), DidKind.DATASET, Author(bob.account, admin=True)))
    await rig.upload("f", "A", dataset="set")
    for owner in rig.author, bob:
        await erase(rig, "set", owner)
    await pass_time(rig, 4 * DAY)
    await rig.db.run(erasing.make_final)
    assert (await undo(rig, "f")).threats
    await expire(rig)
    assert [(one.did, one.account, one.stage) for one in await under_way(rig)] == [("t:f", "ada", "window")]
    if undone:
        await undo(rig, "f")
    await wait_months(rig)
    assert bool(rig.on_disk("f")) == undone


@pytest.mark.parametrize("by", ["a rule", "another's dataset"])
async def test_a_file_that_was_saved_from_its_datasets_erasure_stays_so(rig, boss, by):
    await erase(rig, "set", rig.author)
    await rig.advance(timedelta(days=2))
    await add_as(rig, 1, "f", "A", lifetime=0)
    await expire(rig)
    await rig.advance(timedelta(days=2))
    await expire(rig)
    assert [one.cause for one in await under_way(rig)] == ["with its dataset"]
    if by == "a rule":
        await add_as(rig, 1, "f", "A", lifetime=0)
    else:
        await rig.db.run(lambda tx: collections.create(tx, Did("bob", "own"), DidKind.DATASET, boss))
        await attach_as(rig, boss, Did("bob", "own"), did("f"))
        await rig.db.run(lambda tx: collections.detach(tx, Did("bob", "own"), [did("f")], boss))
    await wait_months(rig)
    assert rig.on_disk("f")


async def test_a_file_that_an_erased_dataset_has_yet_to_take_is_not_called_safe(rig, boss):
    await erase(rig, "set", rig.author)
    await pass_time(rig, 4 * DAY)
    await rig.db.run(erasing.make_final)
    [threat] = (await undo(rig, "f")).threats
    assert "t:set" in threat and "rule" in threat
    await add_as(rig, 1, "f", "A")
    assert not (await undo(rig, "f")).threats
    await wait_months(rig)
    assert rig.on_disk("f")


async def test_undoing_held_erasures_cancels_one_that_stands_behind_another(rig, boss):
    await rig.db.run(lambda tx: held.erase(tx, held.Selection(1), 0, rig.author))
    await erase(rig, "f", boss)
    undone, _ = await rig.db.run(lambda tx: held.undo(tx, held.Selection(1), 0, rig.author))
    assert [file.erasing for file in undone.values()] == [True]
    await suspend_boss(rig)
    await wait_months(rig)
    assert rig.on_disk("f")


AS_IN_04 = """ALTER TABLE erasures ADD displaced jsonb;
    UPDATE erasures e SET displaced = to_jsonb(q) - 'begun' || '{"stage": "scheduled"}'
    FROM queued_orders q WHERE q.did = e.did;
    DROP TABLE queued_orders CASCADE; ALTER TABLE rules DROP awaits_upload"""


async def upgrade(rig):
    await rig.db.run(lambda tx: tx.connection.execute(AS_IN_04))
    await migrate_again(rig, "awaited_uploads", "queued_orders")


async def test_an_upgrade_brings_back_a_lifetime_that_was_put_aside(rig, boss):
    await add_as(rig, 1, "set", "A")
    await give_lifetime(rig, "set", rig.author)
    await delete_after(rig)
    queued = await sql(rig, "TABLE queued_orders")
    await upgrade(rig)
    assert await sql(rig, "SELECT * FROM queued_orders") == queued != []


async def test_an_upgrade_unmarks_the_uploads_rules_that_were_extended(rig, boss):
    extended, plain = [await add_as(rig, 1, "set", store, by_upload=True) for store in "AB"]
    await rig.db.run(lambda tx: rules.set_lifetime(tx, extended, None, rig.author))
    await upgrade(rig)
    assert await sql(rig, "SELECT uuid FROM rules WHERE by_upload") == [(plain,)]


@pytest.mark.parametrize("founded_by_05", [False, True])
async def test_an_upgrade_leaves_the_marks_of_a_lone_cell_that_never_had_one_in_doubt(rig, founded_by_05):
    await rig.upload("f", "A")
    await add_as(rig, 1, "f", "A", by_upload=True)
    if not founded_by_05:
        await sql(rig, "UPDATE migrations SET applied_at = applied_at - interval '1 day' WHERE name < '1340'")
    await migrate_again(rig, "marks_in_doubt")
    assert await sql(rig, "SELECT by_upload FROM rules") == [(founded_by_05,)]
