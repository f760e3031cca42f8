"""The search for orders beneath a collection finds all, or says that it may not have."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.api.rules.rule_wording import other_orders
from kestrel.catalogue.erasure import forecast
from kestrel.catalogue.policy import rules
from kestrel.model.files import DidKind
from tests.support.orders import erase


async def said(rig):
    return " ".join(await rig.db.read(lambda tx: other_orders(tx, rig.request("set", "A"))))


@pytest.mark.parametrize(("searched", "words"), [((2, 4), "t:f4 is to be ERASED"), ((2,), "some may be ERASED")])
async def test_an_order_on_one_of_many_files_is_not_lost_among_many_orders(rig, monkeypatch, searched, words):
    monkeypatch.setattr(forecast, "SEARCHED", searched)
    for name in "other", "another":
        await rig.create(name)
        await erase(rig, name, rig.author)
    await rig.create("set")
    for n in range(5):
        await rig.upload(f"f{n}", "A", dataset="set")
    await erase(rig, "f4", rig.author)
    assert words in await said(rig)


async def test_orders_that_have_lost_their_force_hide_none_that_has_it(rig):
    await rig.create("set")
    for name in (names := [f"f{n}" for n in range(12)]):
        await rig.upload(name, "A")
        await erase(rig, name, rig.author)
    await rig.attach("set", *names)
    await rig.upload("last", "A", dataset="set")
    await erase(rig, "last", rig.author)
    assert (await said(rig)).count("is to be ERASED") == 1


@pytest.mark.parametrize("page", [1, 2, 100])
async def test_an_order_is_found_however_many_members_and_orders_there_are(rig, monkeypatch, page):
    await test_an_order_on_one_of_many_files_is_not_lost_among_many_orders(rig, monkeypatch, (2,), "some may be ERASED")
    monkeypatch.setattr(forecast, "ORDERS_A_PAGE", page)
    monkeypatch.setattr(forecast, "JUDGED_AT_ONCE", page)
    top = await rig.create("all", DidKind.CONTAINER)
    await rig.create("outside")
    inner = await rig.create("inner")
    await rig.attach("all", "set", "inner")
    for name in "outside", "inner":
        uuid = await rig.add_rule(name, "A")
        await rig.db.run(partial(rules.set_lifetime, uuid=uuid, lifetime=timedelta(1), author=rig.author, erases=True))
    found = {id_ async for some in forecast.all_beneath(rig.db, top) for id_ in some}
    assert found == {inner, (await rig.file("f4")).id}
