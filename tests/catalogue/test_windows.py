"""Data ends only after a whole undo window, which an expirer watched, and in which nothing kept it."""

from datetime import timedelta

import pytest

from kestrel.catalogue.erasure import erasing, erasures, restore
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.people import scopes
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from tests.support.orders import DAY, attach_as, erase, give_lifetime, second_account, under_way, without_an_api
from tests.support.rig import did, only
from tests.support.rule_steps import END_WINDOWS, add_as, expire, new_account, pass_time, retire, sql


@pytest.fixture(autouse=True)
async def bob(rig):
    yield await second_account(rig)
    assert await rig.breaches() == []


BOBS = Did("bob", "set")


async def after(rig, minutes):
    """The files that are left."""
    await pass_time(rig, minutes)
    await expire(rig)
    return {name for (name,) in await sql(rig, "SELECT name FROM names WHERE kind = 'file'")}


async def go_unwatched(rig, minutes):
    """As after an outage, or a jump of the clock in either direction."""
    await rig.leap(timedelta(minutes=minutes))


async def put_in_bobs_dataset(rig, bob):
    await rig.db.run(lambda tx: collections.create(tx, BOBS, DidKind.DATASET, bob))
    await attach_as(rig, bob, BOBS, did("f"))


@pytest.mark.parametrize("gap", [10 * DAY, -10 * DAY])
async def test_unwatched_time_does_not_count_for_a_file_that_was_released_late(rig, gap):
    await rig.create("set")
    for name in ("early", "late"):
        await rig.upload(name, "A", dataset="set")
    rule = await rig.add_rule("late", "A")
    await erase(rig, "set", rig.author)
    await pass_time(rig, 2 * DAY)
    await rig.remove_rule(rule)
    await go_unwatched(rig, gap)
    assert await after(rig, DAY - 10) == {"early", "late"}
    assert await after(rig, 20) == {"late"}
    left = only(await under_way(rig)).due - only(await sql(rig, "SELECT catalogue_now()"))[0]
    assert timedelta(days=2, minutes=-12) < left < timedelta(days=2)
    assert await after(rig, 2 * DAY - 20) == {"late"}
    assert await after(rig, 20) == set()


async def test_an_outage_changes_no_erasure_so_their_number_does_not_matter(rig):
    await rig.upload("f", "A")
    await erase(rig, "f", rig.author)
    await go_unwatched(rig, 4 * DAY)
    before = await sql(rig, "SELECT xmin FROM erasures")
    await rig.db.run(erasing.make_final)
    assert await sql(rig, "SELECT xmin FROM erasures") == before != []


@pytest.mark.parametrize("order", ["set", "f"])
async def test_a_file_gets_a_window_when_another_accounts_dataset_ends_at_the_same_time(rig, bob, order):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set" if order == "set" else None)
    await erase(rig, order, rig.author)
    await pass_time(rig, 1)
    await put_in_bobs_dataset(rig, bob)
    await rig.db.run(lambda tx: erasures.erase(tx, BOBS, bob))
    if order == "f":  # His goes just before her window would have ended.
        await sql(rig, f"{END_WINDOWS} WHERE account = $1", bob.account)
        await pass_time(rig, 3 * DAY - 10)
        await expire(rig)
    else:
        await pass_time(rig, 4 * DAY)
        await rig.db.run(erasing.make_final)
        await sql(rig, "UPDATE erasures SET due = due - interval '1 day' WHERE account = 1")  # Hers is emptied first.
    assert await after(rig, 20) == {"f"}
    assert await after(rig, 3 * DAY - 60) == {"f"}
    assert await after(rig, 120) == set()


@pytest.mark.parametrize("gain", ["inheritance", "scope"])
async def test_a_window_starts_anew_when_the_owner_gains_what_held_it_up(rig, bob, gain):
    await rig.upload("f", "A")
    await erase(rig, "f", rig.author)
    await put_in_bobs_dataset(rig, bob)
    if gain == "inheritance":  # Of the dataset alone.
        await new_account(rig, "cho", {})
        await rig.db.run(lambda tx: scopes.assign(tx, {"bob": "cho"}))
    await pass_time(rig, 3 * DAY - 10)
    await (rig.db.run(lambda tx: scopes.assign(tx, {"bob": "ada"})) if gain == "scope" else retire(rig, "bob", "ada"))
    assert await after(rig, 3 * DAY - 10) == {"f"}
    assert await after(rig, 20) == set()


async def test_a_window_starts_anew_when_a_monotonic_container_that_held_it_up_is_erased(rig):
    await rig.db.run(lambda tx: collections.create(tx, did("box"), DidKind.CONTAINER, rig.author, monotonic=True))
    await erase(rig, "box", rig.author)
    await pass_time(rig, 60)
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    await erase(rig, "set", rig.author)
    await rig.attach("box", "set")
    assert await after(rig, 3 * DAY - 30) == {"f"}
    assert await after(rig, 3 * DAY - 10) == {"f"}
    assert await after(rig, 20) == set()


async def test_a_restore_starts_every_window_anew(rig):
    await rig.upload("f", "A")
    await erase(rig, "f", rig.author)
    await pass_time(rig, 3 * DAY - 10)
    await rig.db.run(restore.pause_deletion)
    await pass_time(rig, 3 * DAY - 10)
    await rig.db.run(erasing.make_final)
    assert [one.stage for one in await under_way(rig)] == ["window"]
    await pass_time(rig, 20)
    await rig.db.run(erasing.make_final)
    assert await under_way(rig) == []


@pytest.mark.parametrize(("window", "days"), [("9d", 9), ("1d", 3)])
async def test_an_open_window_grows_with_the_setting_and_ends_when_it_is_shown_to(rig, window, days):
    await rig.upload("f", "A")
    await erase(rig, "f", rig.author)
    await rig.set("erasure.window", window)
    left = only(await under_way(rig)).due - only(await sql(rig, "SELECT catalogue_now()"))[0]
    assert abs(left - timedelta(days=days)) < timedelta(minutes=5)
    assert await after(rig, days * DAY - 10) == {"f"}
    assert await after(rig, 20) == set()


@pytest.mark.parametrize("order", ["lifetime", "delete after"])
async def test_a_fast_clock_begins_no_erasure(rig, order):
    await rig.create("set")
    if order == "lifetime":
        await give_lifetime(rig, "set", rig.author)
    else:
        await add_as(rig, 1, "set", "A", lifetime=30 * 86400, erases=True)
    await rig.leap(timedelta(days=365))
    await rig.advance(timedelta(days=4))
    await expire(rig)
    assert await sql(rig, "SELECT FROM erasures WHERE stage <> 'scheduled'") == []
    await rig.advance(timedelta(days=26))
    await expire(rig)
    assert await sql(rig, "SELECT stage::text FROM erasures") == [("window",)]


@pytest.mark.parametrize("wait", ["window", "rule"])
async def test_time_without_an_api_process_does_not_count(rig, wait):
    async def lasts():
        await expire(rig)
        return bool(await sql(rig, "SELECT FROM erasures UNION ALL SELECT FROM rules WHERE NOT ended"))

    await rig.upload("f", "A")
    await (erase(rig, "f", rig.author) if wait == "window" else rig.add_rule("f", "A", lifetime=3 * DAY * 60))
    async with without_an_api(rig):
        await rig.advance(timedelta(days=4))
        assert await lasts()
    await rig.advance(timedelta(days=3, minutes=-10))
    assert await lasts()
    await rig.advance(timedelta(minutes=20))
    assert not await lasts()
