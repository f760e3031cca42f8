"""A listing of rules reads few, and misses none. benchmarks/own_size.py counts what it reads."""

import pytest

from kestrel.catalogue.filling import fills
from kestrel.catalogue.policy import drift, rule_search
from kestrel.catalogue.policy.rule_search import Among, Wanted
from kestrel.model.files import DidKind
from tests.support.rule_steps import change_store, settle, sql


async def listed(rig, **wanted):
    pages_of = await rule_search.matching(rig.db, Wanted(**wanted))
    return [rule.uuid async for page in pages_of(rig.db) for rule in page]


async def labelled(rig, store, **attributes):
    """Whether that begins a sweep."""
    await change_store(rig, store, attributes={**rig.store(store).attributes, **attributes})
    swept = bool(await rig.db.read(drift.next_pages))
    await settle(rig)
    return swept


async def test_a_rule_is_unsettled_before_that_is_announced(rig):
    await change_store(rig, "A", attributes={"tier": "1"})
    await rig.create("all", DidKind.CONTAINER)
    for name in "de":
        await rig.create(name)
    await rig.attach("all", "d")
    await rig.upload("f", "B")
    above, other = await rig.add_rule("all", "C"), await rig.add_rule("e", "tier=1")
    assert await listed(rig, among=Among.UNSETTLED) == [above, other]
    await settle(rig)
    assert await listed(rig, among=Among.UNSETTLED) == []
    await rig.attach("d", "f")
    assert await listed(rig, among=Among.UNSETTLED) == [above]
    await settle(rig)
    assert await listed(rig, among=Among.UNSETTLED) == [above]
    await change_store(rig, "A", attributes={"tier": "2"})
    assert (await rig.progress(other)).state == "REPLICATING"
    assert await listed(rig, among=Among.UNSETTLED) == [above, other]


@pytest.mark.parametrize("filling", [False, True])
async def test_each_condition_and_pair_finds_its_rules_over_several_pages(rig, monkeypatch, filling):
    monkeypatch.setattr(rule_search, "PAGE", 2)
    made = []
    for n in range(12):
        await rig.create(f"d{n}")
        made.append(await rig.add_rule(f"d{n}", "AB"[n % 2], activity=f"a{n % 3}"))
    await rig.remove_rule(made[0])
    [(scope,)] = await sql(rig, "SELECT DISTINCT scope FROM rule_scopes")
    if filling:
        await sql(rig, "DELETE FROM rule_scopes")
        await sql(rig, "SELECT fill_later('the scopes of rules', 'rules')")
    for _ in range(2):
        assert await listed(rig, expression="A") == made[2::2]
        assert await listed(rig, activity="a1") == made[1::3]
        assert await listed(rig, expression="B", activity="a0", scope=scope, account=1) == made[3::6]
        assert await listed(rig, scope=f"{scope[:2]}*") == made[1:]
        await fills.finish(rig.db)
        monkeypatch.setattr(rule_search, "MOST_MERGED", 0)
    assert await listed(rig, scope="other") == await listed(rig, subscription=1) == []


async def test_only_an_attribute_that_a_rule_names_begins_a_sweep(rig):
    for store in "AB":
        await change_store(rig, store, attributes={"tier": "1", "share": "1"})
    await rig.create("d")
    assert not await labelled(rig, "A", tier="2")
    await rig.add_rule("d", "tier=1|tier=2")
    await rig.add_rule("d", "A|B", weight="share")
    await settle(rig)
    assert [await labelled(rig, "B", **{key: "2"}) for key in ("rack", "tier", "share", "site")] == [False, *[True] * 3]
    apart = {"distinct_sites": True, "apart_by": "rack"}
    await sql(rig, "UPDATE rules SET clauses = jsonb_set(clauses, '{0}', clauses -> 0 || $1::jsonb)", apart)
    assert await labelled(rig, "B", rack="3")


async def test_a_sweep_stirs_no_rule_that_it_leaves_as_it_is(rig):
    await change_store(rig, "A", attributes={"tier": "1"})
    await rig.create("d")
    await rig.add_rule("d", "A")
    concerned = await rig.add_rule("d", "tier=1")
    await settle(rig)
    await change_store(rig, "A", attributes={"tier": "2"})
    [page] = await rig.db.read(drift.next_pages)
    await rig.db.run(lambda tx: drift.pass_page(tx, page))
    assert await sql(rig, "SELECT uuid FROM stirred, rules WHERE rules.id = ANY(rules)") == [(concerned,)]


@pytest.mark.parametrize("filling", [False, True])
async def test_rules_are_found_by_the_kind_of_their_dids(rig, filling):
    await rig.create("c", DidKind.CONTAINER)
    await rig.create("d")
    await rig.upload("f", "B")
    made = {kind: await rig.add_rule(kind.name[0].lower(), "A") for kind in DidKind}
    if filling:
        await sql(rig, "UPDATE rule_scopes SET kind = NULL")
        await sql(rig, "SELECT fill_later('the scopes of rules', 'rules')")
        assert await listed(rig, kind=DidKind.FILE) == list(made.values())  # The route sifts them.
        await fills.finish(rig.db)
    for kind, rule in made.items():
        assert await listed(rig, kind=kind) == await listed(rig, kind=kind, expression="A") == [rule]
