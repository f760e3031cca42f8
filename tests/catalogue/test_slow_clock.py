"""The catalogue's clock is two hours behind, or ahead of, the time that this process trusts."""

from datetime import UTC, datetime, timedelta

import pytest

from kestrel.catalogue.db import database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rules
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.subscriptions import Template
from kestrel.net.clock import HAND_OVER, Skips, Trust, clock, steady
from tests.catalogue.test_subscriptions import ruled, subscribe
from tests.support.orders import give_lifetime
from tests.support.rig import only
from tests.support.rule_steps import add_as, sql
from tests.support.tapes import erase, undo

SLOW = timedelta(hours=2)
HOUR = timedelta(hours=1)


@pytest.fixture
def fall_behind(rig, monkeypatch):
    async def fall(seconds_ago):
        now = await rig.db.read(Tx.now)
        monkeypatch.setattr(clock, "trust", Trust((now + SLOW).timestamp() - steady()))
        monkeypatch.setattr(clock, "_behind_since", None)
        monkeypatch.setattr(clock, "_skips", Skips())  # Or later tests in this process would see a leap.
        clock.note_catalogue(now, steady() - 3600, steady() - seconds_ago)
        return now + SLOW

    return fall


async def test_nothing_is_written_while_a_hand_over_may_come(rig, fall_behind, monkeypatch):
    monkeypatch.setattr(database, "PATIENCE", 0.1)
    await fall_behind(-600)
    with pytest.raises(ServiceUnavailable, match="clock has gone back"):
        await rig.create("set")
    assert not await rig.db.read(lambda tx: tx.rows("SELECT FROM dids"))
    monkeypatch.setattr(clock, "trust", None)
    await rig.create("set")


@pytest.mark.parametrize("given", ["rule", "extension", "clause", "dataset"])
async def test_a_lifetime_that_is_given_after_that_ends_by_the_trusted_time(rig, fall_behind, given):
    await rig.create("set")
    right = await fall_behind(HAND_OVER + 1)
    await add_as(rig, 1, "set", "A", lifetime=3600 if given == "rule" else None)
    id_, uuid = only(await sql(rig, "SELECT id, uuid FROM rules"))
    if given == "extension":
        await rig.db.run(lambda tx: rules.set_lifetime(tx, uuid, HOUR, rig.author))
    elif given == "clause":
        await rig.db.run(lambda tx: rules.set_clause_lifetimes(tx, id_, (HOUR,)))
    elif given == "dataset":
        await give_lifetime(rig, "set", rig.author)
        right += timedelta(days=30) - HOUR
    ends = "SELECT coalesce(expires_at, clause_ends[1], (SELECT due FROM erasures)) FROM rules"
    assert only(await sql(rig, ends))[0] - right == pytest.approx(HOUR, abs=timedelta(minutes=5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="clock-put-right-ends-settling")
async def test_so_does_the_time_for_which_an_upload_is_kept(rig, fall_behind):
    await rig.set("upload.keep", "1h")
    right = await fall_behind(HAND_OVER + 1)
    file = await rig.upload("f", "A")
    assert only(file.available).keep_until > right


async def leap_ahead(rig, monkeypatch):
    """Returns the right time."""
    right = await rig.db.read(Tx.now) - SLOW
    monkeypatch.setattr(clock, "trust", Trust(right.timestamp() - steady(), steady()))
    return right


async def made_at(rig, moment):
    return await rig.db.run(lambda tx: tx.rows("UPDATE rules SET created_at = $1 RETURNING uuid", moment))


async def ends_of_rules(rig):
    return [end for (end,) in await sql(rig, "SELECT expires_at FROM rules WHERE NOT ended ORDER BY expires_at")]


@pytest.mark.parametrize("ahead", [True, False])
async def test_an_undo_gives_a_rule_the_time_that_it_had_left(rig, fall_behind, monkeypatch, ahead):
    await rig.create("set")
    await add_as(rig, 1, "set", "A")
    right = await (leap_ahead(rig, monkeypatch) if ahead else fall_behind(HAND_OVER + 1))
    await rig.db.run(lambda tx: tx.execute("UPDATE rules SET expires_at = $1", right + HOUR))
    await erase(rig, "set")
    monkeypatch.setattr(clock, "trust", None)
    await undo(rig, "set")
    [end] = await ends_of_rules(rig)
    assert end - await rig.db.read(Tx.now) == pytest.approx(HOUR, abs=timedelta(minutes=5))


async def test_a_date_is_not_stretched(rig, fall_behind):
    await subscribe(rig, rules=[Template("one copy at B until 2090-01-28")])
    await fall_behind(HAND_OVER + 1)
    await rig.create("raw1")
    await ruled(rig)
    [end] = await ends_of_rules(rig)
    assert abs(end - datetime(2090, 1, 29, tzinfo=UTC)) < timedelta(minutes=5)


async def test_a_rule_that_ends_sooner_by_the_trusted_time_does_not_stand_in(rig, fall_behind):
    await subscribe(rig, rules=[Template("one copy at B for 2 hours")])
    await rig.create("raw1")
    await add_as(rig, 1, "raw1", "B")
    right = await fall_behind(HAND_OVER + 1)
    await rig.db.run(lambda tx: tx.execute("UPDATE rules SET expires_at = $1", right + HOUR / 12))
    await ruled(rig)
    assert (await ends_of_rules(rig))[-1] - right > HOUR


@pytest.mark.parametrize(("made", "taken"), [("in time", True), ("in a leap", True), ("too late", False)])
async def test_a_subscription_takes_what_was_made_before_its_end_whenever_that_is_looked_at(
    rig, monkeypatch, made, taken
):
    await subscribe(rig)
    if made == "in a leap":
        await leap_ahead(rig, monkeypatch)
    await rig.create("raw1")
    await sql(rig, f"UPDATE subscriptions SET expires_at = now() - interval '{int(made != 'in time')} h'")
    await ruled(rig)
    await sql(rig, "UPDATE subscriptions SET expires_at = now() + '1h'")
    await sql(rig, "UPDATE matches SET due = now()")
    assert bool(await ruled(rig)) == taken


async def test_an_inactive_subscription_takes_nothing_in_a_leap(rig, monkeypatch):
    await subscribe(rig)
    await leap_ahead(rig, monkeypatch)
    await sql(rig, "UPDATE subscriptions SET active = false, active_until = now() - interval '1 minute'")
    await rig.create("raw1")
    await ruled(rig)
    assert not await sql(rig, "SELECT FROM matches")


@pytest.mark.parametrize("given", ["rule", "extension"])
async def test_an_undo_adds_nothing_to_a_lifetime_that_was_given_after_a_leap(rig, monkeypatch, given):
    await rig.create("set")
    right = await leap_ahead(rig, monkeypatch)
    await add_as(rig, 1, "set", "A", lifetime=3600)
    if given == "extension":
        [(uuid,)] = await made_at(rig, right)
        await rig.db.run(lambda tx: rules.set_lifetime(tx, uuid, HOUR, rig.author))
    await erase(rig, "set")
    await undo(rig, "set")
    [end] = await ends_of_rules(rig)
    assert end - await rig.db.read(Tx.now) == pytest.approx(HOUR, abs=timedelta(minutes=5))


async def test_a_clause_from_before_the_leap_keeps_its_time_beside_such_a_lifetime(rig, monkeypatch):
    await rig.create("set")
    right = await leap_ahead(rig, monkeypatch)
    await add_as(rig, 1, "set", "A")
    [(uuid,)] = await made_at(rig, right)
    await rig.db.run(lambda tx: tx.execute("UPDATE rules SET clause_ends = $1", [right + HOUR]))
    await rig.db.run(lambda tx: rules.set_lifetime(tx, uuid, 5 * HOUR, rig.author))
    await erase(rig, "set")
    await undo(rig, "set")
    left = only(await sql(rig, "SELECT clause_ends[1] - now(), expires_at - now() FROM rules WHERE NOT ended"))
    assert [one / HOUR for one in left] == pytest.approx([1, 5], abs=0.1)


async def test_a_date_that_was_given_in_a_leap_comes_no_sooner_for_an_undo_after_it(rig):
    await rig.create("set")
    await add_as(rig, 1, "set", "A", lifetime=5 * 3600)
    await made_at(rig, await rig.db.read(Tx.now) + SLOW)
    [before] = await ends_of_rules(rig)
    await erase(rig, "set")
    await undo(rig, "set")
    assert only(await ends_of_rules(rig)) - before == pytest.approx(timedelta(), abs=timedelta(minutes=5))
