"""An order keeps its giver and its age wherever it is recorded, and yields to what its owner does afterwards."""

from datetime import timedelta

import pytest

from kestrel.catalogue.erasure import erasing, erasures, held
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import rules
from kestrel.launcher.restoring import backup
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.verification.adoption import adopt
from tests.support.orders import DAY, attach_as, erase, give_lifetime, second_account, under_way, upload_as, wait_months
from tests.support.restoring import restored_beside
from tests.support.rig import did, only
from tests.support.rule_steps import add_as, expire, new_account, pass_time, retire, sql


@pytest.fixture(autouse=True)
async def bob(rig):
    yield await second_account(rig)
    assert await rig.breaches() == []


async def undo(rig, name):
    return await rig.db.run(lambda tx: erasures.undo(tx, did(name), rig.author))


async def erase_held(rig):
    await rig.db.run(lambda tx: held.erase(tx, held.Selection(1), 0, rig.author))
    await expire(rig)


async def delete_after(rig, name):
    return await add_as(rig, 1, name, "A", lifetime=30 * 86400, erases=True)


async def set_status(rig, account, *statuses):
    for status in statuses:
        await rig.db.run(lambda tx, status=status: accounts.change(tx, account, status=status))


@pytest.mark.parametrize("noticed", ["at once", "when it is due"])
@pytest.mark.parametrize("then", ["nothing", "the date is moved", "it is said again"])
async def test_delete_after_lapses_with_a_suspension_that_is_lifted(rig, noticed, then):
    await rig.upload("f", "A")
    rule = await delete_after(rig, "f")
    await set_status(rig, "ada", "suspended", "active")
    if noticed == "at once":
        await expire(rig)
        assert not (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].erases
    if then != "nothing":
        erases = True if then == "it is said again" else None
        await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(days=9), rig.author, erases=erases))
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ([] if then == "it is said again" else ["A"])


@pytest.mark.parametrize("suspended", [True, False])
async def test_delete_after_is_the_order_of_the_administrator_who_said_it(rig, suspended):
    await rig.upload("f", "A")
    boss = Author(await new_account(rig, "boss", {}), admin=True, person="the boss")
    await rig.db.run(lambda tx: accounts.change(tx, "boss", admin=True))
    rule = await rig.add_rule("f", "A")
    await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(days=9), boss, erases=True))
    await set_status(rig, "boss", *["suspended"] * suspended)
    await wait_months(rig)
    assert await sql(rig, "SELECT actor FROM events WHERE kind = 'file.erased'") == [("the boss",)] * (not suspended)


async def test_delete_after_takes_no_file_that_was_inherited_since(rig, bob):
    await rig.create("set")
    await rig.upload("mine", "A", dataset="set")
    await upload_as(rig, bob, Did("bob", "theirs"))
    await attach_as(rig, rig.author, did("set"), Did("bob", "theirs"))
    await delete_after(rig, "set")
    await retire(rig, "bob", "ada")
    await wait_months(rig)
    assert not rig.on_disk("mine") and list(rig.on_disk("theirs")) == ["A"]


@pytest.mark.parametrize("order", ["held", "erase"])
@pytest.mark.parametrize("change_of_mind", ["upload", "attach"])
async def test_a_file_that_is_confirmed_again_outlives_an_earlier_order(rig, order, change_of_mind):
    await rig.create("final")
    await rig.upload("f", "A")
    await (erase_held(rig) if order == "held" else erase(rig, "f", rig.author))
    await (rig.start_upload("f", "A", b"physics") if change_of_mind == "upload" else rig.attach("final", "f"))
    await pass_time(rig, 4 * DAY)
    await rig.db.run(erasing.make_final)  # Before any review.
    await wait_months(rig)
    assert await under_way(rig) == [] and list(rig.on_disk("f")) == ["A"]


async def test_a_file_that_is_registered_again_outlives_an_earlier_order(rig):
    file = await rig.upload("f", "A")
    await erase_held(rig)
    rig.sites["B"].plant("site/f", b"physics")
    lying = Existing(Upload(file.did, file.bytes, file.adler32, "B", rig.author, afresh=True), "site/f")
    assert await adopt(rig.context, rig.store("B"), [lying], rig.db.run) == [True]
    await pass_time(rig, 4 * DAY)
    await rig.db.run(erasing.make_final)
    await expire(rig)
    assert await under_way(rig) == [] and len((await rig.file("f")).available) == 2


@pytest.mark.parametrize("order", ["held", "erase"])
async def test_an_order_that_follows_an_upload_at_once_holds_and_has_a_whole_window(rig, order):
    await rig.upload("f", "A")
    await erase_held(rig)
    await pass_time(rig, 3 * DAY - 1)
    await rig.start_upload("f", "A", b"physics")
    await (erase_held(rig) if order == "held" else erase(rig, "f", rig.author))
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    assert [one.stage for one in await under_way(rig)] == ["window"]


async def test_neither_a_repeated_upload_nor_a_stranger_cancels_what_the_owner_ordered(rig, bob):
    await rig.upload("dated", "A")
    await give_lifetime(rig, "dated", rig.author)
    await rig.start_upload("dated", "A", b"physics")
    await rig.upload("f", "A")
    await erase(rig, "f", rig.author)
    await rig.db.run(lambda tx: collections.create(tx, Did("bob", "set"), DidKind.DATASET, bob))
    await attach_as(rig, bob, Did("bob", "set"), did("f"))
    await expire(rig)
    assert [one.stage for one in await under_way(rig)] == ["scheduled", "waiting"]


async def test_an_undo_names_the_rule_that_will_still_erase_it(rig):
    await rig.create("set")
    rule = await delete_after(rig, "set")
    await give_lifetime(rig, "set", rig.author)
    undone = await undo(rig, "set")
    assert undone.cancelled and rule.hex in only(undone.threats) and await under_way(rig) == []


@pytest.mark.parametrize("kept", [False, True])
async def test_a_file_shows_the_erasure_of_the_dataset_with_which_it_goes(rig, kept):
    await rig.create("set")
    file = await rig.upload("f", "A", dataset="set") and await rig.file("f")
    if kept:
        await rig.create("other")
        await rig.attach("other", "f")
    await erase(rig, "set", rig.author)
    concerned = await rig.db.read(lambda tx: erasures.concerning(tx, file.id))
    listed = await rig.db.read(lambda tx: erasures.of(tx, concerned))
    found, _ = await rig.db.read(lambda tx: held.page(tx, held.Selection(1), 0))
    assert [one.did for one in listed] == ["t:set"] * (not kept) and found[file.id].erasing is not kept
    assert ["t:set" in threat for threat in (await undo(rig, "f")).threats] == [True] * (not kept)


@pytest.mark.parametrize("way", ["its own window lapses", "a held erasure is undone", "everything is undone"])
async def test_a_lifetime_outlasts_an_order_that_took_its_place(rig, way):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    await give_lifetime(rig, "f", rig.author)
    if way == "its own window lapses":
        rule = await rig.add_rule("f", "A")
        await erase(rig, "set", rig.author)
        await pass_time(rig, 2 * DAY)
        await rig.remove_rule(rule)
        await pass_time(rig, 2 * DAY)
        await expire(rig)
        assert [one.cause for one in await under_way(rig)] == ["with its dataset", "lifetime"]
        await rig.add_rule("f", "A")
        await pass_time(rig, 2 * DAY)
        await expire(rig)
        await pass_time(rig, 60)
    else:
        await erase_held(rig)
        await (
            rig.db.run(lambda tx: held.undo(tx, held.Selection(1), 0, rig.author)) if "held" in way else undo(rig, "f")
        )
    await expire(rig)
    left = [(one.cause, one.stage) for one in await under_way(rig)]
    assert left == [("lifetime", "scheduled")] * ("everything" not in way)


@pytest.mark.parametrize("order", ["lifetime", "delete after"])
async def test_a_restore_revives_no_order_whose_lapse_the_expirer_had_yet_to_see(rig, order, postgres_server, tmp_path):
    await rig.upload("f", "A")
    await (give_lifetime(rig, "f", rig.author) if order == "lifetime" else delete_after(rig, "f"))
    await backup.back_up(rig.config.database_url, tmp_path / "backup")
    await set_status(rig, "ada", "suspended", "active")
    async with restored_beside(rig, postgres_server, tmp_path / "backup") as restored:
        await wait_months(restored)
    assert list(rig.on_disk("f")) == ["A"]


@pytest.mark.parametrize("asked_again", [False, True])
async def test_an_order_does_not_end_a_rule_that_its_owner_has_inherited_since(rig, bob, asked_again):
    await rig.upload("f", "A")
    await add_as(rig, bob.account, "f", "A")
    await give_lifetime(rig, "f", rig.author)
    await retire(rig, "bob", "ada")
    if asked_again:
        await give_lifetime(rig, "f", rig.author)
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ([] if asked_again else ["A"])


async def test_an_upload_also_calls_off_a_displaced_lifetime_that_is_over(rig):
    await rig.upload("f", "A")
    await give_lifetime(rig, "f", rig.author)
    await pass_time(rig, 29 * DAY)
    await erase_held(rig)
    await pass_time(rig, 2 * DAY)
    await rig.start_upload("f", "A", b"physics")
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ["A"]
