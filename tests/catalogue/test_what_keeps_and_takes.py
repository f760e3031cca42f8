"""Every way of erasing waits for the same things, and every undo leaves the copies and says what is still to come."""

from datetime import timedelta

import pytest

from kestrel.catalogue.erasure import campaigns, erasures, forecast, held, scratch
from kestrel.catalogue.names import dids
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import rules
from kestrel.model.files import DidKind
from kestrel.model.subscriptions import Template
from tests.catalogue.test_subscriptions import ruled, subscribe
from tests.catalogue.test_twins import unsubscribe
from tests.support.orders import DAY, give_lifetime, under_way, wait_months
from tests.support.rig import did
from tests.support.rule_steps import add_as, expire, pass_time, settle, sql
from tests.support.tapes import DATA, erase, on_two_tapes, reap, rig_with_tapes, undo


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


async def erase_held(rig):
    await rig.db.run(lambda tx: held.erase(tx, held.Selection(1), 0, rig.author))


async def mark(rig):
    await rig.set("erasure.scratch", "scope:t=1d")
    await scratch.sweep(rig.db)


async def delete_after(rig):
    await add_as(rig, 1, "set", "A", lifetime=60, erases=True)


WAYS = {"held": erase_held, "scratch": mark, "delete after": delete_after, "file": lambda rig: erase(rig, "f")}


async def boxed(rig):
    await rig.create("box", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("box", "set")
    await rig.upload("f", "A", DATA, "set")


async def awaited(rig, target):
    await rig.set_quota("T", 1)
    await boxed(rig)
    await subscribe(rig, filter={"pattern": target}, rules=[Template("one copy at T")], retroactive=True)
    assert await ruled(rig) == {}


@pytest.mark.parametrize("target", ["set", "box"])
@pytest.mark.parametrize("way", WAYS)
async def test_a_rule_that_a_subscription_owes_keeps_the_data_as_if_it_were_made(rig, way, target):
    await awaited(rig, target)
    await WAYS[way](rig)
    await wait_months(rig)
    assert rig.on_disk("f")
    assert all("subscription raw" in one.waits_for[0] for one in await under_way(rig))
    await unsubscribe(rig)
    if way in ("held", "scratch"):
        await WAYS[way](rig)
    await wait_months(rig)
    assert not rig.on_disk("f")


async def test_it_does_not_hold_up_an_erasure_that_would_have_ended_it(rig):
    await awaited(rig, "set")
    await erase(rig, "set")
    await wait_months(rig)
    assert not rig.on_disk("f")


@pytest.mark.parametrize("way", ["undo", "lifetime", "lapse"])
async def test_a_delete_after_that_is_taken_back_leaves_its_rule_with_its_copies_and_no_end(rig, way):
    rule = await on_two_tapes(rig)
    await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(minutes=1), rig.author, erases=True))
    await pass_time(rig, 2)
    await expire(rig)
    await settle(rig)
    assert [one.stage for one in await under_way(rig)] == ["window"]
    if way == "undo":
        assert (await undo(rig, "set")).endless_rules == [rule.hex]
    elif way == "lifetime":
        await give_lifetime(rig, "set", rig.author)
    else:
        await rig.db.run(lambda tx: accounts.change(tx, "ada", status="suspended"))
    await pass_time(rig, 10 * DAY)
    await expire(rig)
    await settle(rig)
    await reap(rig)
    assert set(rig.on_disk("f")) == {"T", "U"}
    assert await sql(rig, "SELECT uuid, expires_at, erases FROM rules WHERE NOT ended") == [(rule, None, False)]


@pytest.mark.parametrize("way", [*WAYS, "unswept mark", "none"])
async def test_a_container_is_told_of_all_that_will_take_its_files(rig, way):
    await boxed(rig)
    if way in WAYS:
        await WAYS[way](rig)
    elif way != "none":
        await rig.set("erasure.scratch", "scope:t=1d")
    box = (await rig.db.read(lambda tx: dids.find(tx, [did("box")])))[did("box")]
    told = await forecast.to_keep(rig.db, box.id, "t:box")
    await scratch.sweep(rig.db)
    await wait_months(rig)
    assert len(told) == (way != "none") == (not rig.on_disk("f"))


async def test_an_undo_in_scratch_space_says_that_the_file_will_go_all_the_same(rig):
    await boxed(rig)
    await mark(rig)
    [threat] = (await undo(rig, "f")).threats
    assert "scratch space" in threat
    id_ = (await rig.file("f")).id
    assert [one.stage for one in await rig.db.read(lambda tx: erasures.of(tx, [id_]))] == ["scheduled"]
    await scratch.sweep(rig.db)
    await rig.set("erasure.scratch", "")
    assert (await undo(rig, "f")).threats == []


@pytest.mark.parametrize("undone", [False, True])
async def test_a_subscription_to_existing_data_passes_over_what_is_being_erased(rig, undone):
    await boxed(rig)
    await ruled(rig)
    await erase(rig, "set")
    await subscribe(rig, filter={"pattern": "set"}, retroactive=True)
    assert await ruled(rig) == {}
    if undone:
        await undo(rig, "set")
    assert list(await ruled(rig)) == ["set"] * undone
    await pass_time(rig, 4 * DAY)
    await expire(rig)
    assert await sql(rig, "SELECT state::text FROM all_dids WHERE name = 'f'") == [
        ("registered" if undone else "erased",)
    ]
    async with rig.running():
        await wait_months(rig)
    assert bool(rig.on_disk("f")) == undone


async def test_a_campaign_passes_over_a_dataset_whose_owner_has_said_delete_after(rig):
    await boxed(rig)
    await add_as(rig, 1, "set", "A", lifetime=3000 * 86400, erases=True)
    added = await rig.db.run(lambda tx: campaigns.add(tx, [did("set")], "cold", "old", timedelta(1), rig.author))
    assert added == {did("set"): "has its own lifetime or erasure"}
