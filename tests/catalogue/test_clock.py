"""The catalogue's own clock, which leaves out outages and jumps of the time of day."""

import asyncio
from datetime import UTC, datetime, timedelta
from itertools import cycle, islice

import pytest

from kestrel.api import dates
from kestrel.catalogue.db import database, timekeeping
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import revision, rules
from kestrel.model.subscriptions import Template
from kestrel.net.clock import steady
from tests.catalogue.test_subscriptions import ruled, subscribe
from tests.support.orders import give_lifetime
from tests.support.rig import only
from tests.support.rule_steps import add_as, expire, sql
from tests.support.tapes import erase, undo

HOUR, NEARLY = timedelta(hours=1), timedelta(minutes=2)
JUMPS = pytest.mark.parametrize("jump", [2 * HOUR, -2 * HOUR], ids=["ahead", "back"])
READERS = r"""
    SELECT name FROM (
        SELECT adrelid::regclass::text, pg_get_expr(adbin, adrelid) FROM pg_attrdef
        UNION ALL SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'
        UNION ALL SELECT proname, pg_get_functiondef(oid) FROM pg_proc
            WHERE pronamespace = 'public'::regnamespace AND prokind = 'f'
        UNION ALL SELECT tgrelid::regclass::text, pg_get_triggerdef(oid) FROM pg_trigger) defined (name, text)
    WHERE text ~* '\m(now|wall_now|wall_clock|(clock|statement|transaction)_timestamp)\(\)|current_timestamp'"""


async def test_the_schema_reads_the_time_of_day_only_where_it_is_meant(rig):
    assert {name for (name,) in await sql(rig, READERS)} == {
        *("wall_now", "wall_clock", "catalogue_clock", "keep_time", "raise_grid_version"),
        *("change_access_version", "signing_keys", "revoke_sign_ins"),
        *("backups", "restores", "note_last_change"),
    }


async def test_it_runs_with_the_time_of_day_and_stands_within_a_transaction(rig):
    both = "SELECT catalogue_now(), catalogue_clock(), wall_clock()"

    async def twice(tx):
        first = await tx.row(both)
        await tx.execute("SELECT pg_sleep(0.3)")
        return [after - before for before, after in zip(first, await tx.row(both), strict=True)]

    now, running, wall = await rig.db.run(twice)
    assert now == timedelta() and abs(running - wall) < timedelta(seconds=0.2) < running


@JUMPS
@pytest.mark.parametrize("noticed", [False, True])
async def test_a_jump_counts_as_ten_seconds_at_most(rig, jump, noticed):
    async def across(tx):
        before = await tx.now()
        await tx.execute("UPDATE clock SET moment = $2, reading = wall_clock() - $1::interval", jump, before)
        return (await tx.value("SELECT keep_time()") if noticed else await tx.now()) - before

    assert timedelta() <= await rig.db.run(across) < timedelta(seconds=15)


@JUMPS
@pytest.mark.parametrize("given", ["rule", "extension", "clause", "dataset", "upload"])
async def test_what_is_given_under_a_wrong_clock_lasts_as_long_once_that_is_put_right(rig, jump, given):
    await rig.set("upload.keep", "1h")
    await rig.create("set")
    await rig.leap(jump)
    await add_as(rig, 1, "set", "A", lifetime=3600 if given == "rule" else None)
    id_, uuid = only(await sql(rig, "SELECT id, uuid FROM rules"))
    if given == "extension":
        await rig.db.run(lambda tx: rules.set_lifetime(tx, uuid, HOUR, rig.author))
    elif given == "clause":
        await rig.db.run(lambda tx: rules.set_clause_lifetimes(tx, id_, (HOUR,)))
    elif given == "dataset":
        await give_lifetime(rig, "set", rig.author)
    elif given == "upload":
        await rig.upload("f", "B")
    await rig.leap(-jump)
    ends = "expires_at, clause_ends[1], (SELECT due FROM erasures), (SELECT keep_until FROM replicas)"
    [(left,)] = await sql(rig, f"SELECT coalesce({ends}) - catalogue_now() FROM rules")
    assert left == pytest.approx(timedelta(days=30) if given == "dataset" else HOUR, abs=NEARLY)


@JUMPS
async def test_a_rule_ends_when_its_time_has_passed_whatever_the_time_of_day_did(rig, jump):
    await rig.create("set")
    await add_as(rig, 1, "set", "A", lifetime=3600)
    await rig.leap(jump)
    for passing, left in ((HOUR - NEARLY, 1), (2 * NEARLY, 0)):
        await rig.advance(passing)
        await expire(rig)
        assert len(await sql(rig, "SELECT FROM rules WHERE NOT ended")) == left


@JUMPS
async def test_an_undo_gives_a_rule_the_time_that_it_had_left(rig, jump):
    await rig.create("set")
    await add_as(rig, 1, "set", "A", lifetime=3600)
    await rig.leap(jump)
    await erase(rig, "set")
    await rig.leap(-jump)
    await undo(rig, "set")
    [(left,)] = await sql(rig, "SELECT expires_at - catalogue_now() FROM rules WHERE NOT ended")
    assert left == pytest.approx(HOUR, abs=NEARLY)


async def test_what_happens_just_after_a_jump_ahead_is_dated_by_the_new_clock(rig):
    async def before_it_is_noticed(tx):
        await tx.execute("UPDATE clock SET moment = catalogue_clock(), reading = wall_clock() - $1::interval", HOUR)
        await tx.execute("UPDATE clock_gaps SET wall = wall - $1::interval", HOUR)
        stamp = await tx.value("SELECT catalogue_clock()")
        await tx.execute("SELECT keep_time()")
        return stamp

    stamp = await rig.db.run(before_it_is_noticed)
    await rig.db.refresh_grid()
    assert abs(dates.shown(stamp, datetime) - datetime.now(UTC)) < NEARLY
    # What a deletion rests on is no later than it may have been.
    assert abs(rig.db.grid.timeline.to_wall(stamp) - (datetime.now(UTC) - HOUR)) < NEARLY


async def test_an_outage_moves_the_dates_to_come_and_not_those_that_are_past(rig):
    made = await rig.db.read(Tx.now)
    await rig.leap(timedelta(days=3))  # So all that came before was three days ago.
    timeline, now = rig.db.grid.timeline, datetime.now(UTC)
    assert abs(timeline.to_wall(made) - (now - timedelta(days=3))) < NEARLY
    assert abs(timeline.to_wall(made + HOUR) - (now + HOUR)) < NEARLY
    assert timeline.age(made, await rig.db.read(Tx.now)) > timedelta(days=3) - NEARLY


@pytest.mark.parametrize("words", ["one copy at B until {}", "one copy at B until {}, one at C forever"])
@pytest.mark.parametrize("fast", [True, False])
async def test_a_date_that_was_typed_needs_both_clocks(rig, words, fast):
    date = datetime.now(UTC) + (HOUR if fast else timedelta(seconds=4))
    await subscribe(rig, rules=[Template(words.format(f"{date:%FT%TZ}"))])
    await rig.create("raw1")
    await ruled(rig)
    await rig.advance(2 * HOUR)  # Had the clock been fast when the date was read, its time would be over so early.
    await asyncio.sleep(0 if fast else 4)
    await expire(rig)
    await rig.db.run(revision.end_clauses)
    assert bool(await sql(rig, "SELECT FROM rules WHERE NOT ended AND clauses::text LIKE '%B%'")) == fast


@pytest.mark.parametrize("words", ["one copy at B until {}", "one copy at B until {}, one at C forever"])
async def test_a_subscription_gives_its_rule_until_both_clocks_have_reached_its_date(rig, words):
    await subscribe(rig, rules=[Template(words.format(f"{datetime.now(UTC) + HOUR:%FT%TZ}"))])
    await rig.advance(2 * HOUR)
    await rig.create("raw1")
    await ruled(rig)
    await rig.advance(NEARLY)
    await expire(rig)
    await rig.db.run(revision.end_clauses)
    assert await sql(rig, "SELECT FROM rules WHERE NOT ended AND clauses::text LIKE '%B%'")


@pytest.mark.parametrize("words", ["one copy at B until {}", "one copy at B until {}, one at C forever"])
async def test_a_rule_that_comes_back_still_waits_for_its_date(rig, words):
    date = datetime.now(UTC) + HOUR
    await subscribe(rig, rules=[Template(words.format(f"{date:%FT%TZ}"))])
    await rig.create("raw1")
    await ruled(rig)
    await erase(rig, "raw1")
    await rig.advance(5 * HOUR)
    await undo(rig, "raw1")
    await rig.advance(2 * HOUR)
    await expire(rig)
    ends = "SELECT coalesce(expires_at, clause_ends[1]) + wall_ahead FROM rules WHERE NOT ended"
    [(end,)] = await sql(rig, f"{ends} AND clauses::text LIKE '%B%'")
    assert abs(end - date) < NEARLY


@pytest.mark.parametrize("steps", [[5], [10, -6], [3600, -3600]], ids=["fast", "wobbling", "swinging"])
async def test_a_clock_that_steps_ahead_again_and_again_gains_only_seconds_in_all(rig, monkeypatch, steps):
    """Each round takes two seconds by the steady clock, in which the time of day makes a step."""
    began, start, passed = await rig.db.read(Tx.now), steady(), 0
    for module in database, timekeeping:
        monkeypatch.setattr(module, "steady", lambda: steady() + passed)
    for step in islice(cycle(steps), 90):
        await sql(rig, "UPDATE clock SET reading = wall_clock() - $1::interval", timedelta(seconds=step))
        passed += timekeeping.KEPT_EVERY
        await rig.db.keep_time()
    counted = (await rig.db.read(Tx.now) - began).total_seconds()
    assert passed - 10 < counted < passed + (steady() - start) + 30
