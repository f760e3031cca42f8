"""A subscription misses no collection, and a file's history no rule."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.api.routes.names.did_metadata import change_metadata
from kestrel.catalogue.db.migrate import MIGRATIONS
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.lifecycle.collections import NewCollection
from kestrel.catalogue.policy import matching, subscriptions
from kestrel.catalogue.views import history
from kestrel.model.files import DidKind
from kestrel.model.subscriptions import Template
from tests.catalogue.test_races import uncommitted
from tests.catalogue.test_subscriptions import ruled, subscribe
from tests.support.rig import did
from tests.support.rule_steps import expire, new_account, sql


async def test_the_first_subscription_sees_a_dataset_that_was_being_made(rig):
    async with uncommitted(rig, partial(collections.create, did=did("raw1"), kind=DidKind.DATASET, author=rig.author)):
        await subscribe(rig, retroactive=True)
        assert await ruled(rig) == {}
    assert list(await ruled(rig)) == ["raw1"]


@pytest.mark.parametrize("change", ["active = false", "expires_at = catalogue_now()"])
async def test_matches_wait_while_their_subscription_is_inactive(rig, change):
    await rig.set_quota("B", 1)
    await subscribe(rig)
    await rig.create("raw1")
    await rig.upload("f", "A", dataset="raw1")
    assert await ruled(rig) == {}
    await rig.set_quota("B", 7)
    for state, rules in ((change, 0), ("active = true, expires_at = NULL", 1)):
        await sql(rig, f"UPDATE subscriptions SET {state}")
        await sql(rig, "UPDATE matches SET due = catalogue_now()")
        assert len(await ruled(rig)) == rules


@pytest.mark.parametrize("how", ["inactive", "expired"])
@pytest.mark.parametrize("applied", [False, True])
async def test_a_backlog_is_matched_by_whether_the_subscription_was_live_at_the_time(rig, how, applied):
    await subscribe(rig)
    for n in range(3):
        await rig.create(f"raw_on{n}")
        await update(rig, **({"active": False} if how == "inactive" else {"lifetime": timedelta(0)}))
        if n:  # The first pause has nothing.
            await rig.create(f"raw_off{n}")
        await update(rig, active=True, lifetime=timedelta(days=1), retroactive=applied)
    await rig.create("raw_on3")
    assert set(await ruled(rig)) == {f"raw_on{n}" for n in range(4)} | ({"raw_off1", "raw_off2"} if applied else set())
    await update(rig, active=False)
    await update(rig, active=True)
    assert await sql(rig, "SELECT isempty(passed_over) FROM subscriptions") == [(True,)]


async def test_a_subscription_that_is_off_during_the_upgrade_keeps_its_backlog(rig):
    await subscribe(rig)
    await rig.create("raw_on")
    await update(rig, active=False)
    await rig.create("raw_off")
    await sql(rig, "UPDATE subscriptions SET active_until = NULL")
    await sql(rig, "UPDATE migrations SET applied_at = (SELECT created_at FROM subscriptions)")  # On one clock.
    await sql(rig, "ALTER TABLE subscriptions DROP passed_over CASCADE")
    [migration] = (one.read_text() for one in MIGRATIONS if one.stem == "0401_offers_passed_over")
    await rig.db.run(lambda tx: tx.connection.execute(migration))
    await sql(rig, "CREATE VIEW live_subscriptions AS SELECT * FROM subscriptions WHERE active")
    await update(rig, active=True)
    assert list(await ruled(rig)) == ["raw_on"]


@pytest.mark.parametrize("how", ["erased", "detached", "unlinked"])
async def test_a_file_keeps_the_history_of_the_rules_that_were_above_it(rig, how):
    async def rules_seen():
        pages = [page async for page in history.pages(rig.db, did("f"), with_files=False)]
        return {event.rule for page in pages for event in page if event.kind == "rule.added"}

    await rig.create("top", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("top", "set")
    await rig.remove_rule(await rig.add_rule("set", "C"))
    await rig.upload("f", "A", dataset="set")
    above = [await rig.add_rule(name, "A") for name in ("set", "top")]
    for rule in above:
        await rig.remove_rule(rule)
    await rig.evaluate()
    if how == "erased":
        await rig.set("erasure.window", "0s")
        await rig.db.run(lambda tx: erasures.erase(tx, did("set"), rig.author))
        await expire(rig)
        assert await sql(rig, "SELECT FROM contents") == []
    else:
        await (rig.detach("set", "f") if how == "detached" else rig.detach("top", "set"))
    await rig.add_rule("top", "B")
    assert await rules_seen() == {rule.hex for rule in above}
    await rig.set("audit.grace", "0s")
    await history.forget_findings(rig.db, timedelta())
    assert await sql(rig, "SELECT FROM former_parents") == []


@pytest.mark.parametrize("late", ["file", "dataset"])
@pytest.mark.parametrize("leaves", [False, True])
async def test_a_file_does_not_have_the_history_of_a_rule_that_ended_before_it_joined(rig, late, leaves):
    await rig.upload("f", "A")
    await rig.create("set")
    await rig.create("top", DidKind.CONTAINER)
    first, last = [("top", "set"), ("set", "f")][:: 1 if late == "file" else -1]
    await rig.attach(*first)
    await rig.remove_rule(await rig.add_rule("top", "C"))
    overlapping = await rig.add_rule("top", "A")
    await rig.attach(*last)
    await rig.remove_rule(overlapping)
    if leaves:
        await rig.detach(*last)
    pages = [page async for page in history.pages(rig.db, did("f"), with_files=False)]
    assert {event.rule for page in pages for event in page if event.rule} == {overlapping.hex}


async def update(rig, **fields):
    await rig.db.run(lambda tx: _update(tx, fields))


async def _update(tx, fields):
    await subscriptions.change(tx, await subscriptions.take(tx, 1, "raw"), **fields)


async def rules_of(rig):
    """Where each live rule is, and whether it has an end."""
    await ruled(rig)
    live = "SELECT clauses->0->>'expression', expires_at IS NOT NULL FROM rules WHERE NOT ended ORDER BY id"
    return [tuple(row) for row in await sql(rig, live)]


async def test_applying_a_changed_subscription_gives_its_old_matches_the_new_rules_only(rig):
    removed, brief = Template(copies=1, rse_expression="A"), Template(copies=1, rse_expression="B", lifetime=3600)
    await subscribe(rig, rules=[removed, brief])
    await rig.create("raw1")
    assert await rules_of(rig) == [("A", False), ("B", True)]
    await rig.remove_rule(*(await sql(rig, "SELECT uuid FROM rules WHERE expires_at IS NULL"))[0])
    await update(rig, rules=[removed, brief, Template(copies=1, rse_expression="C")])
    await describe(rig, stage="raw")
    assert await rules_of(rig) == [("B", True)]
    for _ in range(2):
        await update(rig, retroactive=True)
        assert await rules_of(rig) == [("B", True), ("C", False)]
    await update(rig, rules=[Template(copies=1, rse_expression="B")], retroactive=True)
    assert (await rules_of(rig))[2:] == [("B&*", False)]


async def test_a_waiting_match_is_dropped_if_the_filter_no_longer_takes_it(rig):
    await rig.set_quota("B", 1)
    await subscribe(rig)
    for name in ("raw1", "raw2"):
        await rig.create(name)
        await rig.upload(f"{name}.f", "A", dataset=name)
    assert await ruled(rig) == {}
    await update(rig, filter={"pattern": "raw2"})
    await rig.set_quota("B", 100)
    await sql(rig, "UPDATE matches SET due = catalogue_now()")
    assert list(await ruled(rig)) == ["raw2"]
    assert [one.waiting for one in await rig.db.read(subscriptions.listed)] == [0]
    await update(rig, filter={"pattern": "raw"})
    await describe(rig, stage="raw")
    assert sorted(await ruled(rig)) == ["raw1", "raw2"]


async def describe(rig, **values):
    await rig.db.run(lambda tx: change_metadata(tx, did("raw1"), values, rig.author))


@pytest.mark.parametrize("wanted", ["validated", None])
async def test_metadata_that_moved_on_while_no_evaluator_ran_is_matched(rig, wanted):
    await subscribe(rig, filter={"stage": wanted})
    await rig.create("raw1")
    for stage in ("validated", "published"):
        await describe(rig, stage=stage)
    assert list(await ruled(rig)) == ["raw1"]


async def test_a_collection_that_is_made_with_its_metadata_was_never_without(rig):
    await subscribe(rig, filter={"stage": None})
    made = NewCollection(did("raw1"), DidKind.DATASET, rig.author, described=True)

    async def create(tx):
        await collections.create_each(tx, [made])
        await change_metadata(tx, made.did, {"stage": "test"}, rig.author)

    await rig.db.run(create)
    assert await ruled(rig) == {}


async def test_a_subscription_takes_what_was_made_before_it_became_inactive(rig):
    await subscribe(rig)
    await rig.create("raw1")
    await update(rig, active=False)
    await rig.create("raw2")
    assert await ruled(rig) == {}
    await update(rig, active=True)
    await sql(rig, "UPDATE matches SET due = catalogue_now()")
    assert list(await ruled(rig)) == ["raw1"]


async def waiting_for_quota(rig, **fields):
    await rig.set_quota("B", 1)
    await subscribe(rig, **fields)
    await rig.create("raw1")
    await rig.upload("f", "A", dataset="raw1")


async def with_quota(rig):
    await rig.set_quota("B", 100)
    await sql(rig, "UPDATE matches SET due = catalogue_now() WHERE due IS NOT NULL")
    return [where for where, _ in await rules_of(rig)]


@pytest.mark.parametrize(
    ("old", "new", "kept"),
    [
        ({"stage": "valid"}, {"stage": ["valid", "checked"]}, True),
        ({"stage": "valid"}, {"stage": "valid", "pattern": "raw"}, True),
        ({"stage": "valid"}, {"stage": "valid", "stream": "muon"}, True),
        ({"stage": None}, {"stage": None, "pattern": "raw"}, True),
        ({"stage": ["valid", "checked"]}, {"stage": "checked"}, True),
        ({"stage": "valid"}, {"stage": "valid", "pattern": "sim"}, False),
        ({"stage": "valid"}, {"stage": "valid", "stream": None}, False),
        ({"stage": ["valid", "golden"]}, {"stage": "golden"}, False),
        ({"stage": "valid"}, {"stage": "published"}, True),
        ({"stage": "valid"}, {"excluded_pattern": "raw"}, False),
        ({"stage": "valid"}, {"scope": "other"}, False),
        ({"stage": "valid"}, {"did_type": "CONTAINER"}, False),
        ({"stage": "valid"}, {"account": "bob"}, False),
        ({"stage": "valid"}, {"account": "ada", "scope": "t", "did_type": "DATASET"}, True),
    ],
)
async def test_a_new_filter_drops_a_waiting_match_only_if_it_would_never_have_taken_it(rig, old, new, kept):
    await waiting_for_quota(rig, filter=old)
    for stage in ("valid", "checked", "published"):
        await describe(rig, stage=stage, stream="muon")
        assert await ruled(rig) == {}
    await update(rig, filter=new)
    assert await with_quota(rig) == ["B"] * kept


@pytest.mark.parametrize("why", ["long", "often changed", "upgraded"])
async def test_a_waiting_match_stands_if_its_metadata_is_not_all_on_record(rig, why):
    await waiting_for_quota(rig, filter={"stage": ["valid", "golden"]})
    await describe(rig, stage="golden", note="x" * (1990 if why == "long" else 1))
    await ruled(rig)
    if why == "upgraded":
        await sql(rig, "UPDATE matches SET on_record = false")
        await sql(rig, "DELETE FROM matched_states")
    for n in range(22 if why == "often changed" else 1):
        await describe(rig, stage="valid", note=str(n))
        await ruled(rig)
    await update(rig, filter={"stage": "golden"})
    assert await with_quota(rig) == ["B"]


@pytest.mark.parametrize(("length", "changes"), [(1990, 1), (1, 22)], ids=["long", "often changed"])
async def test_a_new_filter_drops_a_waiting_match_however_much_metadata_it_has_had(rig, length, changes):
    await waiting_for_quota(rig, filter={"stage": ["valid", "golden"]})
    for n in range(changes):
        await describe(rig, stage="valid", note=str(n) * length)
        await ruled(rig)
    await update(rig, filter={"stage": "golden"})
    assert await with_quota(rig) == []


async def test_metadata_is_kept_for_as_long_as_its_match_waits(rig):
    await waiting_for_quota(rig, filter={"stage": ["valid", "golden"]})
    for stage in ("golden", "valid"):
        await describe(rig, stage=stage)
        await ruled(rig)
    await update(rig, filter={"stage": "golden"})
    await rig.db.run(matching.forget_states)
    assert await with_quota(rig) == ["B"]
    await rig.db.run(matching.forget_states)
    await describe(rig, stage="golden")
    await ruled(rig)
    assert await sql(rig, "SELECT did FROM matched_states") == []


async def test_a_waiting_match_stands_if_the_new_filter_took_it_while_it_rested(rig):
    await waiting_for_quota(rig, filter={"stage": "valid"})
    await describe(rig, stage="valid")
    assert await ruled(rig) == {}
    await sql(rig, "UPDATE matches SET due = catalogue_now() + '1 minute'")
    await update(rig, filter={"stage": "checked"})
    for stage in ("checked", "published"):
        await describe(rig, stage=stage)
    await ruled(rig)
    assert await with_quota(rig) == ["B"]


async def test_a_waiting_match_stands_if_its_collection_was_handed_over_since(rig):
    await waiting_for_quota(rig, filter={"account": "ada"})
    assert await ruled(rig) == {}
    heir = await new_account(rig, "bob", {"*": None})
    await sql(rig, "UPDATE dids SET owner = $1, inherited = 1 WHERE kind = 'dataset'", heir)
    await update(rig, filter={"account": "ada", "pattern": "raw"})
    assert await with_quota(rig) == ["B"]


async def test_a_match_stands_if_filter_and_metadata_change_while_it_is_being_recorded(rig):
    await subscribe(rig)
    await rig.create("raw1")
    await describe(rig, stage="valid")
    async with uncommitted(rig, matching.match_new):
        await update(rig, filter={"pattern": "raw", "stage": "valid"})
        await describe(rig, stage="published")
    assert list(await ruled(rig)) == ["raw1"]


async def test_a_match_that_was_dropped_half_served_gets_the_rest_when_it_matches_again(rig):
    await waiting_for_quota(rig, rules=[Template(copies=1, rse_expression=store) for store in "ABC"])
    assert await rules_of(rig) == [("A", False), ("C", False)]
    await rig.remove_rule(*(await sql(rig, "SELECT uuid FROM rules ORDER BY id"))[0])
    await update(rig, filter={"pattern": "raw2"})
    assert await with_quota(rig) == ["C"]
    await update(rig, filter={"pattern": "raw"})
    await describe(rig, stage="raw")
    assert await with_quota(rig) == ["C", "B"]


@pytest.mark.parametrize("again", ["described", "applied"])
async def test_a_filter_that_is_narrowed_during_apply_brings_no_removed_rule_back(rig, again):
    await subscribe(rig)
    await rig.create("raw1")
    await rig.remove_rule((await ruled(rig))["raw1"])
    await update(rig, rules=[Template("one copy at B"), Template("one copy at C")], retroactive=True)
    await rig.db.run(matching.match_existing)
    await update(rig, filter={"pattern": "raw9"})
    assert await rules_of(rig) == []
    await update(rig, filter={"pattern": "raw"}, retroactive=again == "applied")
    if again == "described":
        await describe(rig, stage="raw")
    assert await rules_of(rig) == [("C", False)]


async def test_a_subscription_that_expired_and_is_extended_brings_no_removed_rule_back(rig):
    await waiting_for_quota(rig, rules=[Template(copies=1, rse_expression=store) for store in "BC"])
    await rig.remove_rule((await ruled(rig))["raw1"])
    await sql(rig, "UPDATE subscriptions SET expires_at = catalogue_now()")
    assert await with_quota(rig) == []
    await update(rig, lifetime=timedelta(days=1))
    await describe(rig, stage="raw")
    assert await with_quota(rig) == ["B"]


@pytest.mark.parametrize("tried_between", [True, False])
async def test_a_waiting_match_remembers_the_value_of_a_key_that_the_filter_gained(rig, tried_between):
    await waiting_for_quota(rig)
    await describe(rig, stage="valid")
    assert await ruled(rig) == {}
    await update(rig, filter={"pattern": "raw", "stage": "valid"})
    if tried_between:
        await sql(rig, "UPDATE matches SET due = catalogue_now()")
        assert await ruled(rig) == {}
    await describe(rig, stage="published")
    await update(rig, filter={"pattern": "raw|reco", "stage": "valid"})
    assert await with_quota(rig) == ["B"]


async def test_a_waiting_match_remembers_a_gained_key_though_an_older_one_has_moved_on(rig):
    await waiting_for_quota(rig, filter={"stream": "muon"})
    for stream in ("muon", "merged"):
        await describe(rig, stream=stream, stage="valid")
        await ruled(rig)
    await sql(rig, "UPDATE matches SET due = catalogue_now() + '1 hour'")
    await update(rig, filter={"stream": "muon", "stage": "valid"})
    await describe(rig, stage="published")
    assert await with_quota(rig) == ["B"]
