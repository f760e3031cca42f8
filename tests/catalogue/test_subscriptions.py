"""Subscriptions, and the paged reads beside them."""

from functools import partial

from kestrel.catalogue.erasure import held
from kestrel.catalogue.names import dids, metadata, search
from kestrel.catalogue.policy import subscriptions
from kestrel.daemons.evaluator import apply_subscriptions
from kestrel.model.metadata import condition
from kestrel.model.subscriptions import Template
from tests.support.rig import did
from tests.support.rule_steps import sql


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
    await sql(rig, "UPDATE matches SET due = now()")
    assert list(await ruled(rig)) == ["raw1"]


async def test_a_wrong_clock_does_not_decide_what_is_new(rig):
    await rig.create("raw1")
    await subscribe(rig)
    await rig.create("raw2")
    await sql(rig, "UPDATE dids SET created_at = now() + CASE name WHEN 'raw1' THEN 2 ELSE -2 END * interval '1 hour'")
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
    for module, name in ((subscriptions, "MATCHED_AT_ONCE"), (search, "PAGE"), (held, "PAGE")):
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
