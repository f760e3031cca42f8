"""A rule that Kestrel states or rewords by itself is lost neither to another of the same text, nor to its size."""

from dataclasses import replace
from datetime import timedelta

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import planning, rules, subscriptions, twins
from kestrel.model.errors import DuplicateRule, InvalidRSEExpression
from kestrel.model.expressions import MAX_LENGTH, MAX_NESTING
from kestrel.model.rules import Clause, Grouping, RuleRequest, Terms
from kestrel.model.subscriptions import Template
from tests.catalogue.test_nothing_missed import update
from tests.catalogue.test_subscriptions import ruled, subscribe
from tests.support.old_data import migrate_again
from tests.support.rig import did, only
from tests.support.rule_steps import add_as, expire, locked_at, pass_time, revising, settle, sql
from tests.support.tapes import DATA, erase, on_two_tapes, reap, rig_with_tapes, undo


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


async def add_clauses(rig, name, *expressions, **options):
    request = RuleRequest(did(name), 1, Terms(tuple(Clause(1, one) for one in expressions)), **options)
    return only(await rig.db.run(lambda tx: rules.add(tx, [request]))).uuid


async def terms_of(rig, uuid):
    return (await rig.db.read(lambda tx: rules.get(tx, [uuid])))[uuid].terms


def longest(name):
    return name + " " * (MAX_LENGTH - len(name))


@pytest.mark.parametrize("way", ["undo", "lapse"])
async def test_an_ended_rule_comes_back_beside_a_twin(rig, way):
    rule = await on_two_tapes(rig)
    await erase(rig, "set")
    await rig.add_rule("set", "T|U", 2, lifetime=600)
    if way == "undo":
        assert (await undo(rig, "set")).restored_rules == [rule.hex]
    else:
        await rig.db.run(lambda tx: accounts.change(tx, "ada", status="suspended"))
        await expire(rig)
    await pass_time(rig, 20)
    await expire(rig)
    await settle(rig)
    assert await locked_at(rig, "f") == "TU" and (await rig.progress(rule)).state == "OK"


@pytest.mark.parametrize(
    "twin", ["own", "own and shorter", "own and unlocked", "own and erases", "another's", "stated", "stuck"]
)
async def test_a_twin_stands_in_only_if_the_same_subscription_made_it_as_good(rig, twin):
    await rig.create("set")
    days, source = 1 if twin == "own and shorter" else 9, "B" if twin == "stuck" else None
    first = rig.request("set", longest("A"), lifetime=days * 86400, source_expression=source)
    first = replace(first, erases=twin == "own and erases")
    maker = 1 if twin.startswith("own") else 2 if twin == "another's" else None
    only(await rig.db.run(lambda tx: rules.add(tx, [replace(first, subscription=maker)])))
    request = rig.request("set", longest("A"), lifetime=5 * 86400, locked=twin == "own and unlocked")
    [outcome] = await rig.db.run(lambda tx: twins.add_unless_met(tx, [replace(request, subscription=1)]))
    assert isinstance(outcome, DuplicateRule if twin == "own" else rules.Accepted)


@pytest.mark.parametrize("grouping", Grouping)
async def test_an_undo_gives_back_the_rule_of_a_container_that_has_grown_too_wide(rig, grouping, monkeypatch):
    rule = await on_two_tapes(rig, "box", grouping=grouping)
    await rig.db.run(revising(rule, where="T|U|SLOW|A|B"))
    monkeypatch.setattr(planning, "MOST_UNITS", 0)
    await erase(rig, "box")
    await settle(rig)
    assert (await undo(rig, "box")).restored_rules == [rule.hex]
    await settle(rig)
    assert await locked_at(rig, "f") == "TU" and (await rig.progress(rule)).state == "OK"


async def test_a_stuck_rule_keeps_a_tape_copy_for_each_of_its_clauses(rig):
    await rig.create("set")
    await rig.upload("f", "A", DATA, "set")
    await rig.add_rule("f", "A")
    rule = await add_clauses(rig, "set", "T|U", "U|T")
    async with rig.running():
        await rig.until_state(rule)
        await rig.until_idle()  # The verifier ends its task a moment later, and the reaper alone never would.
    await erase(rig, "set")
    await settle(rig)
    await rig.set_quota("*", len(DATA))
    await undo(rig, "set")
    await settle(rig)
    assert (await rig.progress(rule)).state == "STUCK"
    await reap(rig)
    assert set(rig.on_disk("f")) == {"A", "T", "U"}


async def test_a_clause_ends_although_the_rest_is_a_twin_of_the_greatest_length(rig):
    await rig.create("set")
    await add_clauses(rig, "set", longest("T"))
    rule = await add_clauses(rig, "set", "A", longest("T"), clause_lifetimes=(timedelta(0), None))
    await expire(rig)
    assert (await terms_of(rig, rule)).copies == 1


async def test_clauses_that_are_each_within_the_limits_can_be_read_together(rig):
    nested = "(" * MAX_NESTING + "A" + ")" * MAX_NESTING
    index = rig.db.grid.index
    for clause in (nested, longest("A")):
        together = Terms((Clause(1, clause), Clause(1, "B"))).expression
        assert index.matching(together) == index.checked(clause) | index.checked("B")
        with pytest.raises(InvalidRSEExpression):
            index.checked(together)


async def test_a_drain_moves_rules_that_become_twins_and_each_stays_the_uploads(rig):
    await rig.upload("f", "A")
    both = [await add_as(rig, 1, "f", where, by_upload=True) for where in ("A", "A|A")]
    await settle(rig)
    await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=True, dead=False))
    for _ in both:
        await sql(rig, "UPDATE drains SET pass_from = catalogue_now()")
        await draining.advance(rig.db)
        await settle(rig)
    assert await locked_at(rig, "f") == "BB"
    assert await sql(rig, "SELECT by_upload FROM rules WHERE uuid = ANY($1::uuid[])", both) == [(True,), (True,)]


async def uploaded_and_subscribed(rig, *templates):
    await subscribe(rig, rules=list(templates))
    await rig.create("raw1")
    await rig.upload("f", "A", DATA, "raw1")
    await add_as(rig, 1, "raw1", "A", by_upload=True)
    await ruled(rig)


async def unsubscribe(rig):
    async def remove(tx):
        await subscriptions.remove(tx, await subscriptions.take(tx, 1, "raw"))

    await rig.db.run(remove)


async def upgrade_with_only_the_uploads_rule(rig):
    await sql(rig, "UPDATE rules SET by_upload = subscription IS NULL")
    for (own,) in await sql(rig, "SELECT uuid FROM rules WHERE NOT by_upload"):
        await rig.remove_rule(own)
    await upgrade(rig)


async def upgrade(rig):
    await migrate_again(rig, "all_uploads_that_may_have_stood_in")


async def locks_after_delete_after(rig):
    await add_as(rig, 1, "raw1", "A|A", lifetime=60, erases=True)
    await pass_time(rig, 2)
    await expire(rig)
    await settle(rig)
    return await locked_at(rig, "f")


@pytest.mark.parametrize("words", ["forever", "for 1 hour"])
async def test_delete_after_waits_as_long_as_a_subscription_keeps_the_copy_of_the_upload(rig, words):
    await uploaded_and_subscribed(rig, Template(f"one copy at A {words}"))
    assert await locks_after_delete_after(rig) == "A"
    await pass_time(rig, 60)
    await expire(rig)
    await settle(rig)
    assert await locked_at(rig, "f") == "A" * (words == "forever")


@pytest.mark.parametrize("how", ["spaced", "repointed", "shrunk", "pointed away", "namesake"])
async def test_the_upgrade_marks_the_rule_of_an_upload_that_may_have_stood_in(rig, how):
    a, b = Template("one copy at A"), Template("one copy at B")
    first = {"spaced": [Template("one copy at A_")], "shrunk": [a, b], "pointed away": [a, b]}.get(how, [b])
    await uploaded_and_subscribed(rig, *first)
    if how == "namesake":
        await unsubscribe(rig)
        await subscribe(rig, rules=[a], retroactive=True)
    elif how != "spaced":
        await update(rig, rules=[b if how == "pointed away" else a], retroactive=True)
    await ruled(rig)
    await upgrade_with_only_the_uploads_rule(rig)
    assert await locks_after_delete_after(rig) == "A"
    await rig.remove_rule((await ruled(rig))["raw1"])
    await settle(rig)
    assert await locked_at(rig, "f") == ""


@pytest.mark.parametrize("history", ["whole", "begins later", "empty"])
async def test_the_upgrade_marks_a_rule_that_stood_in_for_a_removed_subscription(rig, history):
    await uploaded_and_subscribed(rig, Template("one copy at A"))
    await unsubscribe(rig)
    if history != "whole":
        await sql(rig, "DELETE FROM event_batches")
    if history == "begins later":
        await rig.create("later")
    await upgrade_with_only_the_uploads_rule(rig)
    assert await locks_after_delete_after(rig) == "A"


async def test_the_upgrade_marks_a_rule_that_stood_in_for_a_match_that_was_forgotten(rig):
    await uploaded_and_subscribed(rig, Template("one copy at A"), Template("one copy at B"))
    await update(rig, active=False)
    await sql(rig, "DELETE FROM matches")
    await upgrade_with_only_the_uploads_rule(rig)
    assert await locks_after_delete_after(rig) == "A"


@pytest.mark.parametrize("why", ["no subscription", "not matched", "removed before", "made under 0.3"])
async def test_the_upgrade_leaves_the_rule_of_an_upload_that_cannot_have_stood_in(rig, why):
    if why != "no subscription":
        await subscribe(rig, filter={"pattern": "other" if why == "not matched" else "raw"})
    if why == "removed before":
        await unsubscribe(rig)
    await rig.create("raw1")
    await rig.upload("f", "A", DATA, "raw1")
    await add_as(rig, 1, "raw1", "A", by_upload=True)
    await ruled(rig)
    if why == "made under 0.3":
        await unsubscribe(rig)
        await sql(rig, "UPDATE migrations SET applied_at = '2020-01-01' WHERE name < '0411'")
    await upgrade(rig)
    assert await sql(rig, "SELECT by_upload FROM rules WHERE subscription IS NULL") == [(True,)]


@pytest.mark.parametrize("erasure", ["delete after", "by hand"])
async def test_the_upgrade_marks_a_rule_that_stood_in_and_that_an_erasure_has_ended(rig, erasure):
    await uploaded_and_subscribed(rig, Template("one copy at A"))
    await rig.remove_rule((await sql(rig, "SELECT uuid FROM rules WHERE NOT by_upload"))[0][0])  # 0.2 made none.
    if erasure == "by hand":
        await erase(rig, "raw1")
    else:
        assert await locks_after_delete_after(rig) == ""
    await upgrade(rig)
    await (undo(rig, "raw1") if erasure == "by hand" else expire(rig))
    await settle(rig)
    assert await sql(rig, "SELECT FROM erasures") == []
    ran_out = await sql(rig, "SELECT uuid FROM rules WHERE NOT ended AND clauses -> 0 ->> 'expression' = 'A|A'")
    assert len(ran_out) == (erasure == "delete after")
    for (rule,) in ran_out:  # It is back too, and must not be what keeps the copy.
        await rig.remove_rule(rule)
    assert await locks_after_delete_after(rig) == "A"


async def test_a_drain_moves_an_uploads_rule_and_its_twin_from_an_empty_dataset(rig):
    await subscribe(rig, rules=[Template("one copy at A for 30 days")])
    await rig.create("raw1")
    await add_as(rig, 1, "raw1", "A", by_upload=True)
    await ruled(rig)
    await settle(rig)
    await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=True, dead=False))
    for _ in range(3):
        await sql(rig, "UPDATE drains SET pass_from = catalogue_now()")
        await draining.advance(rig.db)
        await settle(rig)
    assert await sql(rig, "SELECT stores FROM rules") == [([rig.store("B").id],)] * 2
    assert await sql(rig, "SELECT emptied FROM drains") == [(True,)]


@pytest.mark.parametrize("arrived", [False, True])
async def test_a_rule_that_was_stated_while_its_file_was_on_its_way_can_be_repeated(rig, arrived):
    file, upload = await rig.start_upload("f", "A", DATA)
    await rig.add_rule("f", "A")
    if arrived:
        await rig.arrive(file, upload, DATA)
    [refusal] = await rig.db.run(lambda tx: rules.add(tx, [rig.request("f", "A")]))
    assert refusal.details["same_request"]


async def test_the_rule_of_an_upload_does_not_pass_for_the_repeat_of_a_stated_one(rig):
    await rig.create("set")
    await add_as(rig, 1, "set", "A", by_upload=True)
    [refusal] = await rig.db.run(lambda tx: rules.add(tx, [rig.request("set", "A")]))
    assert not refusal.details["same_request"] and "delete after" in refusal.message
