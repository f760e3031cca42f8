"""Clauses that end before their rule does."""

from dataclasses import replace
from datetime import timedelta

from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.policy import rules
from kestrel.model.rules import RuleRequest, Terms
from kestrel.model.sentences import parse_sentence
from tests.support.rig import did, only
from tests.support.rule_steps import expire, locked_at, revising, sql


async def state(rig, text, **options):
    sentence = parse_sentence(text, rig.db.grid.index)
    request = RuleRequest(did("set"), 1, Terms(sentence.clauses, **options), sentence.lifetime)
    request = replace(request, clause_lifetimes=sentence.clause_lifetimes)
    return only(await rig.db.run(lambda tx: rules.add(tx, [request]))).uuid


async def filled(rig):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")


async def after(rig, days):
    """The stores at which the file is wanted, so many days on."""
    earlier = "ARRAY(SELECT at - $1::interval FROM unnest(clause_ends) at)"
    await sql(rig, f"UPDATE rules SET clause_ends = {earlier} WHERE clause_ends IS NOT NULL", timedelta(days=days))
    await expire(rig)
    await rig.evaluate()
    return await locked_at(rig, "f")


async def test_each_clause_ends_in_its_own_time(rig):
    await filled(rig)
    rule = await state(rig, "one at A for 30 days, one at B forever, one at C for 7 days")
    assert [await after(rig, days) for days in (6, 2, 21, 2, 999)] == ["ABC", "AB", "AB", "B", "B"]
    assert await locked_at(rig, "f", leaving=True) == "A"  # Until the copy at B is made.
    assert (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].wish(rig.db.grid.timeline) == "1 of B"
    assert await rig.breaches() == []


async def test_a_clause_ends_though_what_is_left_is_the_twin_of_another_rule(rig):
    await filled(rig)
    other = await state(rig, "one at B, for 90 days")
    await state(rig, "one at C for 7 days and one at B")
    assert await after(rig, 8) == "BB"
    await rig.remove_rule(other)
    assert await after(rig, 0) == "B"


async def test_no_clause_of_a_locked_rule_ends(rig):
    await filled(rig)
    await state(rig, "one at C for 7 days and one at B", locked=True)
    assert await after(rig, 8) == "BC"


async def test_new_clauses_do_not_inherit_the_ends_of_the_old(rig):
    await filled(rig)
    rule = await state(rig, "one at C for 7 days and one at B")
    await rig.db.run(revising(rule, "C", 1))
    assert await after(rig, 8) == "C"


async def test_an_undone_erasure_brings_back_the_ends_of_clauses(rig):
    await filled(rig)
    await state(rig, "one at C for 7 days and one at B")
    assert await after(rig, 4) == "BC"
    await rig.db.run(lambda tx: erasures.erase(tx, did("set"), rig.author))
    assert await after(rig, 0) == ""
    await rig.db.run(lambda tx: erasures.undo(tx, did("set"), rig.author))
    assert [await after(rig, 2), await after(rig, 2)] == ["BC", "B"]
