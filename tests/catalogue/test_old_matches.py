"""Before 0.3 a match did not keep which rules it had had. The upgrade works that out, once."""

import pytest

from kestrel.model.subscriptions import Template
from tests.catalogue.test_nothing_missed import rules_of, update, waiting_for_quota, with_quota
from tests.catalogue.test_subscriptions import ruled, subscribe
from tests.support.old_data import migrate_again
from tests.support.rule_steps import add_as, expire, pass_time, revising, sql

AS_BEFORE = (
    "ALTER TABLE subscriptions RENAME readings TO later",
    "ALTER TABLE subscriptions ADD former_stores jsonb DEFAULT '[]', ADD former_digests jsonb DEFAULT '{}'",
    "ALTER TABLE matches ADD stated text[] DEFAULT '{}'",
    "UPDATE matches SET made = '{}'",
)


async def upgrade(rig, *more):
    for statement in (*AS_BEFORE, *more):
        await sql(rig, statement)
    await migrate_again(rig, "readings")


def at(store, words=""):
    return Template(f"one copy at {store} {words}".strip())


async def served(rig, *templates):
    await subscribe(rig, rules=list(templates))
    await rig.create("raw1")
    return (await ruled(rig))["raw1"]


@pytest.mark.parametrize("history", ["whole", "trimmed"])
async def test_going_back_to_a_sentence_of_an_old_release_brings_no_removed_rule_back(rig, history):
    await rig.remove_rule(await served(rig, at("B")))
    if history == "trimmed":
        await sql(rig, "DELETE FROM event_batches")
    await upgrade(rig)
    for store in "CB":
        await update(rig, rules=[at(store)], retroactive=True)
        assert await rules_of(rig) == [("C", False)]


@pytest.mark.parametrize("template", [at("B"), Template(copies="*", rse_expression="B")])
@pytest.mark.parametrize("fate", ["removed", "moved", "removed later"])
async def test_nor_if_the_subscription_had_been_changed_before_the_upgrade(rig, template, fate):
    rule = await served(rig, template)
    if fate != "removed later":
        await (rig.remove_rule(rule) if fate == "removed" else rig.db.run(revising(rule, "A")))
    await update(rig, rules=[at("C")])
    await upgrade(rig)
    if fate == "removed later":
        await rig.remove_rule(rule)
    await update(rig, rules=[template, at("C")], retroactive=True)
    assert await rules_of(rig) == [("A", False)] * (fate == "moved") + [("C", False)]


@pytest.mark.parametrize("expired", [False, True])
async def test_a_rule_that_ends_does_not_pass_for_one_that_lasts(rig, expired):
    await served(rig, at("B", "for 1 minute"))
    if expired:
        await pass_time(rig, 2)
        await sql(rig, "UPDATE subscriptions SET created_at = created_at - interval '2 minutes'")
        await expire(rig)
    await update(rig, rules=[at("B")])
    await upgrade(rig)
    await update(rig, rules=[at("B", "for 1 minute")], retroactive=True)
    assert await rules_of(rig) == [("B", True)] * (not expired)
    await update(rig, rules=[at("B")], retroactive=True)
    assert [ends for _, ends in await rules_of(rig)] == [True] * (not expired) + [False]


async def test_nor_does_another_that_stood_in_though_it_erases(rig):
    await rig.remove_rule(await served(rig, at("B")))
    await add_as(rig, 1, "raw1", "B", lifetime=86400, erases=True)
    await upgrade(rig, "DELETE FROM event_batches")
    await update(rig, retroactive=True)
    assert await rules_of(rig) == [("B", True), ("B&*", False)]


async def test_a_match_that_waited_at_the_upgrade_does_not_remake_a_removed_rule(rig):
    await waiting_for_quota(rig, rules=[at("B"), at("C")])
    await rig.remove_rule((await ruled(rig))["raw1"])
    await upgrade(rig, "UPDATE matches SET stated = '{1 of C}'")
    assert await with_quota(rig) == ["B"]
