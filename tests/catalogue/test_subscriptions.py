"""Subscriptions, and the paged reads beside them."""

from functools import partial

import pytest

from kestrel.catalogue.erasure import held
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.names import dids, metadata, search
from kestrel.catalogue.policy import matching, subscriptions
from kestrel.daemons import evaluator
from kestrel.daemons.evaluator import apply_subscriptions
from kestrel.model.errors import InvalidObject
from kestrel.model.files import DidKind
from kestrel.model.metadata import condition
from kestrel.model.subscriptions import Template
from tests.catalogue.test_quota_promise import container_of
from tests.support.rig import did, eventually
from tests.support.rule_steps import change_store, locked_at, sql


async def subscribe(rig, **options):
    fields = {"filter": {"pattern": "raw"}, "rules": [Template("one copy at B")], **options}
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "raw", **fields))


async def ruled(rig):
    while await apply_subscriptions(rig.db):
        pass
    return dict(await sql(rig, "SELECT name, uuid FROM rules JOIN dids d ON d.id = did WHERE NOT ended"))


async def test_a_refused_rule_is_reported_and_made_once_there_is_room(rig):
    await rig.set_quota("B", 1)
    await subscribe(rig)
    await rig.create("raw1")
    await rig.upload("f", "A", dataset="raw1")
    assert await ruled(rig) == {}
    [standing] = await rig.db.read(subscriptions.listed)
    assert standing.waiting == 1 and "t:raw1: Not enough quota" in standing.error
    await rig.set_quota("B", 7)
    await sql(rig, "UPDATE matches SET due = catalogue_now()")
    assert list(await ruled(rig)) == ["raw1"]


@pytest.mark.parametrize(
    "template",
    [
        Template("one copy at B or C"),
        Template(copies=1, rse_expression="B|C", source_replica_expression="A|C"),
        Template(copies="*", rse_expression="B|C"),
    ],
)
async def test_a_subscription_outlives_a_store_that_it_names(rig, template):
    await subscribe(rig, rules=[template])
    await store_removal.remove(rig.db, "C", partial(rig.db.run, long=True))
    await rig.create("raw1")
    await rig.upload("f", "A", dataset="raw1")
    assert list(await ruled(rig)) == ["raw1"]
    await rig.evaluate()
    assert await locked_at(rig, "f") == "B"
    assert [one.error for one in await rig.db.read(subscriptions.listed)] == [None]


async def test_a_sentence_keeps_its_meaning_when_the_stores_would_give_it_another(rig):
    await change_store(rig, "B", attributes={"city": "Lyon"})
    await subscribe(rig, rules=[Template("one copy at Lyon")])
    await change_store(rig, "C", attributes={"campus": "Lyon"})
    for name, comment in (("raw1", None), ("raw2", "the same words, sent again")):
        await give_rules(rig, Template("one copy at Lyon", comment=comment))
        await rig.create(name)
        await ruled(rig)
    assert await sql(rig, "SELECT clauses -> 0 ->> 'expression' FROM rules") == [("city=Lyon",)] * 2
    await change_store(rig, "B", attributes={})
    [standing] = await rig.db.read(subscriptions.listed)
    assert standing.error == "No store matches 'city=Lyon'."
    await give_rules(rig, Template("one copy at Lyon"))
    [standing] = await rig.db.read(subscriptions.listed)
    assert (standing.error, standing.subscription.wishes) == (None, ["1 of campus=Lyon"])


async def give_rules(rig, *templates):
    async def change(tx):
        await subscriptions.change(tx, await subscriptions.take(tx, 1, "raw"), rules=list(templates))

    await rig.db.run(change)


@pytest.mark.parametrize(("first", "left"), [("forever", ["B"]), ("until 2090-01-01", [])])
async def test_a_date_that_has_passed_ends_only_its_own_clause(rig, first, left):
    await subscribe(rig, rules=[Template(f"one copy at B {first}, one at C until 2090-01-01")])
    await sql(
        rig, "UPDATE subscriptions SET readings = regexp_replace(readings::text, '20[89].-', '2020-', 'g')::jsonb"
    )
    await rig.create("raw1")
    await ruled(rig)
    made = await sql(rig, "SELECT clause ->> 'expression' FROM rules, jsonb_array_elements(clauses) clause")
    [standing] = await rig.db.read(subscriptions.listed)
    assert [where for (where,) in made] == left and ("has passed" in (standing.error or "")) == (not left)


@pytest.mark.parametrize(
    ("other", "own"),
    [
        ("one at B for 30 days", "one at B"),
        ("one at B for 30 days", "one at B for 1 year"),
        ("one at B for 30 days, one at C", "one at B, one at C"),
        ("one at B for 30 days", "one at B for 30 days"),
        ("one at B", "one at B for 30 days"),
    ],
)
async def test_each_subscription_makes_a_rule_of_its_own_and_only_one(rig, other, own):
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "other", filter={"pattern": "raw"}, rules=[Template(other)]))
    await rig.create("raw1")
    await ruled(rig)
    await subscribe(rig, rules=[Template(own)], retroactive=True)
    await ruled(rig)
    entry = (await rig.db.read(partial(dids.find, names=[did("raw1")])))[did("raw1")]
    await rig.db.run(lambda tx: metadata.offer_anew(tx, entry, rig.author))
    await ruled(rig)
    assert await sql(rig, "SELECT count(*) FROM rules") == [(2,)]


async def test_a_wrong_clock_does_not_decide_what_is_new(rig):
    await rig.create("raw1")
    await subscribe(rig)
    await rig.create("raw2")
    await sql(
        rig,
        "UPDATE dids SET created_at = catalogue_now() + CASE name WHEN 'raw1' THEN 2 ELSE -2 END * interval '1 hour'",
    )
    assert list(await ruled(rig)) == ["raw2"]


async def test_a_removed_rule_is_made_again_only_on_request(rig):
    await subscribe(rig)
    await rig.create("raw1")
    await rig.remove_rule((await ruled(rig))["raw1"])
    entry = (await rig.db.read(partial(dids.find, names=[did("raw1")])))[did("raw1")]
    await rig.db.run(lambda tx: metadata.put(tx, entry, {"colour": "red"}, rig.author))
    assert await ruled(rig) == {}
    await rig.db.run(lambda tx: metadata.offer_anew(tx, entry, rig.author))
    assert list(await ruled(rig)) == ["raw1"]


async def test_existing_data_search_results_and_held_copies_come_in_pages_with_none_missed(rig, monkeypatch):
    for module, name in ((matching, "MATCHED_AT_ONCE"), (search, "PAGE"), (held, "PAGE")):
        monkeypatch.setattr(module, name, 2)
    names = [f"raw{n}" for n in range(7)]
    for name in names:
        await rig.create(name)
        await rig.upload(f"loose-{name}", "A")
    await subscribe(rig, retroactive=True)
    assert sorted(await ruled(rig)) == names

    overlapping = [[condition("name", "raw*")], [condition("name", "*3")]]
    pages = search.pages(rig.db, search.Search("t", "dataset", overlapping))
    assert [one.name async for page in pages for one in page] == names

    listed, after = [], 0
    while after is not None:
        found, after = await rig.db.read(partial(held.page, selection=held.Selection(1), after=after))
        listed += [file.did for file in found.values()]
    assert listed == [f"t:loose-{name}" for name in names]


async def describe(rig, name, **values):
    async def put(tx):
        await metadata.put(tx, (await dids.find(tx, [did(name)]))[did(name)], values, rig.author)

    await rig.db.run(put)


async def test_a_removed_rule_stays_removed_while_another_of_its_subscription_is_refused(rig):
    await rig.set_quota("C", 1)
    await subscribe(rig, rules=[Template("one copy at B"), Template("one copy at C")])
    await rig.create("raw1")
    await rig.upload("f", "A", dataset="raw1")
    await rig.remove_rule((await ruled(rig))["raw1"])
    await sql(rig, "UPDATE matches SET due = catalogue_now()")
    assert await ruled(rig) == {}
    await rig.set_quota("C", 7)
    await sql(rig, "UPDATE matches SET due = catalogue_now()")
    await ruled(rig)
    await rig.evaluate()
    assert await locked_at(rig, "f") == "C"


@pytest.mark.parametrize("uploaded_to", ["A", "C"])
async def test_a_container_and_its_datasets_that_all_match_share_their_copies(rig, uploaded_to):
    await subscribe(rig, rules=[Template("two copies")])
    await rig.create("raw", DidKind.CONTAINER)
    names = [f"raw{n}" for n in range(12)]
    for name in names:
        await rig.create(name)
    await rig.attach("raw", *names[:6])
    assert len(await ruled(rig)) == 13
    for name in names:
        await rig.upload(f"{name}-file", uploaded_to, dataset=name)
    await rig.evaluate()
    await rig.attach("raw", *names[6:])
    await rig.evaluate()
    assert [len(set(await locked_at(rig, f"{name}-file"))) for name in names] == [2] * 12


async def test_a_pattern_that_would_backtrack_holds_up_nobody(rig):
    await subscribe(rig, filter={"pattern": r"(\w+\.?)+\.RAW$"})
    for name in ("a" * 200, "data.run7.RAW"):
        await rig.create(name)
    assert list(await ruled(rig)) == ["data.run7.RAW"]


async def test_a_stored_pattern_that_cannot_be_run_is_reported_and_catches_up_once_mended(rig):
    await rig.create("raw0")
    await subscribe(rig)
    await sql(rig, """UPDATE subscriptions SET filter = '{"pattern": "raw(?!2)"}'""")  # As Kestrel 0.1 allowed.
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "other", filter={"pattern": "x"}, rules=[Template("1 at C")]))
    for name in ("raw1", "raw2", "x"):
        await rig.create(name)
    assert list(await ruled(rig)) == ["x"]
    [refused] = await rig.db.read(subscriptions.unable_to_match)
    [standing] = await rig.db.read(partial(subscriptions.listed, name="raw"))
    assert refused.name == "raw" and "look-around" in refused.error and standing.error == refused.error

    async def mend(tx):
        old = await subscriptions.take(tx, 1, "raw")
        await subscriptions.change(tx, old, filter={"pattern": "raw", "excluded_pattern": "raw2"})

    await rig.db.run(mend)
    assert sorted(await ruled(rig)) == ["raw1", "x"]
    assert await rig.db.read(subscriptions.unable_to_match) == []


async def test_a_mistyped_key_is_refused_and_a_new_one_is_pointed_out(rig):
    await rig.create("old")
    await describe(rig, "old", detector="muon")
    for key, meant in (("patern", "pattern"), ("Scope", "scope"), ("detectr", "detector"), ("data_type", "datatype")):
        with pytest.raises(InvalidObject, match=f"Did you mean {meant}"):
            await subscribe(rig, filter={key: "x"})
    await subscribe(rig, filter={"detector": "muon", "colour": "red"})
    assert [one.unused_keys for one in await rig.db.read(subscriptions.listed)] == [["colour"]]


async def test_many_matches_are_noted_over_several_transactions_with_none_missed(rig, monkeypatch):
    monkeypatch.setattr(matching, "MOST_MATCHES", 2)
    await subscribe(rig)
    for n in range(7):
        await rig.create(f"raw{n}")
    assert len(await ruled(rig)) == 7


@pytest.mark.parametrize(
    ("key", "value", "found"),
    [
        *(("v", text, [text]) for text in ("2024_06", "202406", "+5", ".5", "1.10")),
        ("v", "7.", ["7.", 7]),
        ("v", "007", ["007", 7]),
        ("v", "1.1", ["1.1"]),
        ("v", "7.0", [7]),
        ("v", 7.0, ["7.", "007", 7]),
        ("v.gt", "6.5", ["202406", "7.", "007", 7]),
        ("v.ne", "1.1", ["2024_06", "202406", "+5", ".5", "7.", "1.10", "007", 7]),
    ],
)
async def test_text_equals_only_itself_in_a_search_and_numbers_are_ordered(rig, key, value, found):
    values = ["2024_06", "202406", "+5", ".5", "7.", "1.1", "1.10", "007", 7]
    for position, one in enumerate(values):
        await rig.create(str(position))
        await describe(rig, str(position), v=one)
    wanted = search.Search("t", "collection", [[condition(key, value)]])
    hits = [values[int(name)] async for page in search.names(rig.db, wanted) for name in page]
    assert hits == found


async def test_a_match_that_comes_alone_passes_a_crowd(rig, monkeypatch):
    monkeypatch.setattr(matching, "APPLIED_AT_ONCE", 2)
    monkeypatch.setattr(matching, "STAGGER", 60)
    await subscribe(rig)
    for names in ([f"raw{n}" for n in range(6)], ["raw-late"]):
        for name in names:
            await rig.create(name)
        await rig.db.run(matching.match_new)
    await rig.db.run(matching.make_rules)
    assert await sql(rig, "SELECT name FROM rules JOIN dids d ON d.id = did ORDER BY 1") == [("raw-late",), ("raw0",)]


async def test_a_rule_that_is_quick_to_plan_does_not_take_the_quota_of_one_before_it(rig):
    """The first fits only when its files are counted, since the two datasets share them."""
    await container_of(rig, one="fg", two="fg")
    await rig.attach("top", "one", "two")
    await rig.set_quota("B", 14)
    await rig.set_quota("C", 14)
    templates = [Template(copies=1, rse_expression=where) for where in ("B", "B|C")]
    await subscribe(rig, filter={"pattern": "top"}, rules=templates, retroactive=True)
    async with rig.running(evaluator):
        await eventually(partial(sql, rig, "SELECT 1 FROM matches WHERE attempts > 0"))
    made = await sql(rig, "SELECT clauses->0->>'expression' FROM rules ORDER BY id")
    assert [row[0] for row in made] == ["B", "B|C"]


async def test_a_subscription_that_is_removed_during_the_matching_holds_up_no_other(rig, monkeypatch):
    async def remove(tx):
        await subscriptions.remove(tx, await subscriptions.take(tx, 1, "raw"))

    async def after_the_removal(tx, rows):
        await rig.db.run(remove)
        return {}

    await subscribe(rig)
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "all", filter={}, rules=[Template("one copy at A")]))
    await rig.create("raw1")
    with monkeypatch.context() as racing:
        racing.setattr(subscriptions, "ended_unheard", after_the_removal)
        await rig.db.run(matching.match_new)
    assert list(await ruled(rig)) == ["raw1"]
