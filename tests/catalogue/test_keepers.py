"""Whoever keeps a file that its owner has let go pays for it."""

from functools import partial

import pytest

from kestrel.catalogue.admin import handover
from kestrel.catalogue.erasure import erasures, held
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import scopes
from kestrel.catalogue.policy import keepers
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from tests.catalogue.test_payers import bill
from tests.support.rig import did, only
from tests.support.rule_steps import expire, new_account, new_scope


async def borrow(rig, account, scope, name):
    request = collections.Attachment(Did(scope, "picks"), [did(name)], Author(account))
    only(await rig.db.run(partial(collections.attach, requests=[request])))


async def borrower(rig, name):
    """An account with no quota, whose dataset holds the file `f`."""
    account = await new_account(rig, name, {})
    await new_scope(rig, name)
    await rig.db.run(lambda tx: collections.create(tx, Did(name, "picks"), DidKind.DATASET, Author(account)))
    await borrow(rig, account, name, "f")
    return account


@pytest.fixture
async def mei(rig):
    await rig.set("erasure.window", "0s")
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    account = await borrower(rig, "mei")
    assert await payers(rig, 1, account) == [7, 0]
    return account


async def payers(rig, *accounts):
    await expire(rig)
    await rig.evaluate()
    return [(await bill(rig, account))[1] for account in accounts]


async def erase(rig, name):
    await rig.db.run(lambda tx: erasures.erase(tx, did(name), rig.author))


@pytest.mark.parametrize("how", ["set", "f", "detach"])
async def test_the_bill_goes_to_whoever_keeps_a_file_that_its_owner_lets_go(rig, mei, how):
    await (rig.detach("set", "f") if how == "detach" else erase(rig, how))
    assert await payers(rig, 1, mei) == [0, 7]
    for account, listed in ((1, []), (mei, ["t:f"])):
        found, _ = await rig.db.read(partial(held.page, selection=held.Selection(account), after=0))
        assert [file.did for file in found.values()] == listed


async def test_the_owner_pays_again_after_an_undo(rig, mei):
    await erase(rig, "f")
    assert await payers(rig, 1, mei) == [0, 7]
    await rig.db.run(lambda tx: erasures.undo(tx, did("f"), rig.author))
    assert await payers(rig, 1, mei) == [7, 0]


async def test_the_bill_passes_from_keeper_to_keeper_and_to_an_heir(rig, mei):
    raj, heir = await borrower(rig, "raj"), await new_account(rig, "heir", {})
    await erase(rig, "set")
    assert await payers(rig, 1, mei, raj) == [0, 7, 0]
    await rig.db.run(lambda tx: collections.detach(tx, Did("mei", "picks"), [did("f")], Author(mei)))
    assert await payers(rig, 1, mei, raj) == [0, 0, 7]
    who = await rig.db.read(lambda tx: handover.parties(tx, "raj", "heir"))
    await rig.db.run(lambda tx: handover.shut_out(tx, who))
    async for _ in handover.hand_over(rig.db, who, rig.db.run):
        pass
    assert await payers(rig, 1, raj, heir) == [0, 0, 7]


async def test_an_account_that_cannot_pay_for_what_it_keeps_takes_no_more(rig, mei):
    await rig.upload("g", "A")
    await erase(rig, "set")
    assert await payers(rig, 1, mei) == [7, 7]
    with pytest.raises(InsufficientAccountLimit, match="keeps files that their owners have let go"):
        await borrow(rig, mei, "mei", "g")


@pytest.mark.parametrize(("scope", "to", "back"), [("t", "mei", "ada"), ("mei", "ada", "mei")])
async def test_the_bill_follows_a_scope_to_its_new_owner(rig, mei, scope, to, back, monkeypatch):
    monkeypatch.setattr(keepers, "WALKED_AT_ONCE", 1)
    await rig.create("earlier")
    await rig.detach("set", "f")
    assert await payers(rig, 1, mei) == [0, 7]
    for account, bills in ((to, [7, 0]), (back, [0, 7])):
        await rig.db.run(partial(scopes.assign, wanted={scope: account}))
        assert await payers(rig, 1, mei) == bills
