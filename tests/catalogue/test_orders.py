"""An order to erase has force only while whoever gave it has the right, and every other end of a file asks as much."""

from contextlib import nullcontext

import pytest

from kestrel.catalogue.erasure import erasing, erasures, held
from kestrel.catalogue.lifecycle import collections, reports
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts, scopes
from kestrel.catalogue.policy import rules
from kestrel.launcher.restoring import backup
from kestrel.model.errors import AccessDenied, UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.rules import Grouping
from tests.support.orders import DAY, attach_as, erase, give_lifetime, second_account, under_way, upload_as, wait_months
from tests.support.restoring import restored_beside
from tests.support.rig import did, only
from tests.support.rule_steps import add_as, expire, new_account, pass_time, retire, revising, sql


@pytest.fixture(autouse=True)
async def bob(rig):
    return await second_account(rig)


async def test_a_leavers_lifetime_does_not_end_the_heirs_own_rule(rig, bob):
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    await give_lifetime(rig, "set", rig.author)
    rule = await add_as(rig, bob.account, "set", "A")
    await retire(rig, "ada", "bob")
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ["A"] and (await rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("stage", ["scheduled", "final"])
async def test_a_leavers_erasure_does_not_take_the_heirs_own_files(rig, bob, stage):
    await upload_as(rig, bob, Did("bob", "thesis"))
    await rig.create("scratch")
    await attach_as(rig, rig.author, did("scratch"), Did("bob", "thesis"))
    await give_lifetime(rig, "scratch", rig.author)
    for step in (erasing.begin_due, erasing.make_final) if stage == "final" else ():
        await pass_time(rig, 40 * DAY)
        await rig.db.run(step)
    assert [one.stage for one in await under_way(rig)] == [stage]
    await retire(rig, "ada", "bob")
    await wait_months(rig)
    assert list(rig.on_disk("thesis")) == ["A"]


async def test_the_heir_gets_the_rules_that_the_leavers_erasure_had_ended(rig, bob):
    await rig.upload("f", "A")
    rule = await rig.add_rule("f", "A")
    await erase(rig, "f", rig.author)
    await retire(rig, "ada", "bob")
    assert (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].account == bob.account


@pytest.mark.parametrize("loss", ["scope", "suspension", "administration"])
@pytest.mark.parametrize("noticed", ["at once", "when it is due"])
async def test_an_order_lapses_with_the_right_to_give_it(rig, bob, loss, noticed):
    await upload_as(rig, bob._replace(admin=True), did("f"))  # Ada owns it only through her scope.
    giver = rig.author
    if loss == "administration":
        giver = Author(await new_account(rig, "boss", {}), admin=True)
        await rig.db.run(lambda tx: accounts.change(tx, "boss", admin=True))
    await give_lifetime(rig, "f", giver)
    await expire(rig)
    assert len(await under_way(rig)) == 1
    await rig.db.run(
        {
            "scope": lambda tx: scopes.assign(tx, {"t": "bob"}),
            "suspension": lambda tx: accounts.change(tx, "ada", status="suspended"),
            "administration": lambda tx: accounts.change(tx, "boss", admin=False),
        }[loss]
    )
    if noticed == "at once":
        await expire(rig)
    else:
        await pass_time(rig, 40 * DAY)
        await rig.db.run(erasing.begin_due)
    assert await under_way(rig) == []
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ["A"]


@pytest.mark.parametrize("asked_again", [False, True])
@pytest.mark.parametrize(
    ("lost", "back"), [({"status": "suspended"}, {"status": "active"}), ({"admin": False}, {"admin": True})]
)
async def test_a_right_that_is_given_back_before_the_expirer_looks_revives_no_order(rig, lost, back, asked_again):
    await rig.upload("f", "A")
    giver = Author(await new_account(rig, "boss", {}), admin=True)
    await rig.db.run(lambda tx: accounts.change(tx, "boss", admin=True))
    await give_lifetime(rig, "f", giver)
    await rig.db.run(lambda tx: accounts.change(tx, "boss", **lost))
    await rig.db.run(lambda tx: accounts.change(tx, "boss", **back))
    if asked_again:
        await give_lifetime(rig, "f", giver)
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ([] if asked_again else ["A"])


@pytest.mark.parametrize("case", ["left alone", "asked again", "made by the giver"])
async def test_a_scope_that_is_given_back_before_the_expirer_looks_revives_no_order(rig, bob, case):
    await upload_as(rig, rig.author if case == "made by the giver" else bob._replace(admin=True), did("f"))
    await give_lifetime(rig, "f", rig.author)
    await rig.db.run(lambda tx: scopes.assign(tx, {"t": "bob"}))
    await rig.db.run(lambda tx: scopes.assign(tx, {"t": "ada"}))
    if case == "asked again":
        await give_lifetime(rig, "f", rig.author)
    await expire(rig)
    await pass_time(rig, 40 * DAY)
    await rig.db.run(erasing.begin_due)
    assert len(await under_way(rig)) == (0 if case == "left alone" else 1)


@pytest.mark.parametrize("gain", ["scope given back", "scope given", "inherited"])
@pytest.mark.parametrize("asked_again", [False, True])
async def test_a_dataset_takes_only_the_files_that_were_its_owners_when_it_was_asked_for(rig, bob, gain, asked_again):
    await rig.create("set")
    await rig.upload("mine", "A", dataset="set")
    theirs = did("theirs") if gain == "scope given back" else Did("bob", "theirs")
    await upload_as(rig, bob._replace(admin=True), theirs)
    await attach_as(rig, rig.author, did("set"), theirs)
    await give_lifetime(rig, "set", rig.author)
    if gain == "inherited":
        await retire(rig, "bob", "ada")
    else:
        await rig.db.run(lambda tx: scopes.assign(tx, {theirs.scope: "bob"}))
        await rig.db.run(lambda tx: scopes.assign(tx, {theirs.scope: "ada"}))
    if asked_again:
        await give_lifetime(rig, "set", rig.author)
    await wait_months(rig)
    assert not rig.on_disk("mine") and list(rig.on_disk("theirs")) == ([] if asked_again else ["A"])


@pytest.mark.parametrize("kind", ["file", "dataset"])
async def test_inheriting_it_revives_no_order_that_rested_on_a_scope(rig, bob, kind):
    maker = bob._replace(admin=True)
    await upload_as(rig, maker, did("f"))
    if kind == "dataset":
        await rig.db.run(lambda tx: collections.create(tx, did("set"), DidKind.DATASET, maker))
        await rig.attach("set", "f")
    await give_lifetime(rig, "f" if kind == "file" else "set", rig.author)
    await rig.db.run(lambda tx: scopes.assign(tx, {"t": "bob"}))
    await retire(rig, "bob", "ada")
    await expire(rig)
    assert await under_way(rig) == []
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ["A"]


@pytest.mark.parametrize("release", ["its rule ends", "it is detached", "another account's dataset goes"])
@pytest.mark.parametrize("then", ["nothing", "undo", "attach"])
async def test_a_file_that_is_released_late_in_its_datasets_window_gets_its_own(rig, bob, release, then):
    other = Did("bob", "other")
    await rig.create("set")
    for name in ("early", "late"):
        await rig.upload(name, "A", dataset="set")
    if "rule" in release:
        rule = await rig.add_rule("late", "A")
    else:
        await rig.db.run(lambda tx: collections.create(tx, other, DidKind.DATASET, bob))
        await attach_as(rig, bob, other, did("late"))
    if "goes" in release:
        await rig.db.run(lambda tx: erasures.erase(tx, other, bob))
    await pass_time(rig, 60)
    await erase(rig, "set", rig.author)
    await pass_time(rig, 3 * DAY - 30)
    if "rule" in release:
        await rig.remove_rule(rule)
    elif "detached" in release:
        await rig.db.run(lambda tx: collections.detach(tx, other, [did("late")], bob))
    for minutes in (0, 60, 2 * DAY):
        await pass_time(rig, minutes)
        await expire(rig)
    assert [(one.did, one.stage) for one in await under_way(rig)] == [("t:late", "window")]
    if then == "undo":
        await rig.db.run(lambda tx: erasures.undo(tx, did("late"), rig.author))
    elif then == "attach":
        await rig.create("saved")
        await rig.attach("saved", "late")
    await wait_months(rig)
    assert await under_way(rig) == []
    assert not rig.on_disk("early") and list(rig.on_disk("late")) == ([] if then == "nothing" else ["A"])


@pytest.mark.parametrize("demoted", [True, False])
async def test_a_scope_does_not_revive_the_order_of_a_former_administrator(rig, demoted):
    await rig.upload("f", "A")
    giver = Author(await new_account(rig, "boss", {}), admin=True)
    await rig.db.run(lambda tx: accounts.change(tx, "boss", admin=True))
    await give_lifetime(rig, "f", giver)
    await rig.db.run(lambda tx: accounts.change(tx, "boss", admin=not demoted))
    await rig.db.run(lambda tx: scopes.assign(tx, {"t": "boss"}))
    await pass_time(rig, 40 * DAY)
    await rig.db.run(erasing.begin_due)
    assert len(await under_way(rig)) == (0 if demoted else 1)


async def test_all_of_an_accounts_orders_lapse_however_many_they_are(rig, monkeypatch):
    monkeypatch.setattr(erasing, "BATCH", 2)
    for name in "abcde":
        await rig.create(name)
        await give_lifetime(rig, name, rig.author)
    await rig.db.run(lambda tx: accounts.change(tx, "ada", status="suspended"))
    await expire(rig)
    assert await under_way(rig) == []


async def test_an_order_in_another_owners_name_gets_a_whole_window(rig, bob):
    await rig.db.run(lambda tx: collections.create(tx, did("set"), DidKind.DATASET, bob._replace(admin=True)))
    await rig.upload("f", "A", dataset="set")
    await erase(rig, "set", bob)  # It would leave Ada's file.
    await pass_time(rig, 3 * DAY - 1)
    await erase(rig, "set", rig.author)
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    assert (await rig.file("f")).available


@pytest.mark.parametrize("gain", ["scope", "inheritance"])
async def test_asking_again_with_more_rights_starts_the_window_anew(rig, bob, gain):
    await rig.create("set")
    await upload_as(rig, bob, Did("bob", "f"))
    await attach_as(rig, rig.author, did("set"), Did("bob", "f"))
    await new_account(rig, "cho", {})
    await rig.db.run(lambda tx: scopes.assign(tx, {"bob": "cho"}))  # So that only the file is inherited.
    await erase(rig, "set", rig.author)  # It would leave Bob's file.
    await pass_time(rig, 3 * DAY - 1)
    await (rig.db.run(lambda tx: scopes.assign(tx, {"bob": "ada"})) if gain == "scope" else retire(rig, "bob", "ada"))
    await erase(rig, "set", rig.author)
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    assert [(one.did, one.stage) for one in await under_way(rig)] == [("t:set", "window")]


@pytest.mark.parametrize("store", [None, "A"])
async def test_undoing_a_held_erasure_works_after_a_rule_has_moved_the_file(rig, store):
    await rig.upload("f", "A")
    mine = held.Selection(1, store and rig.store(store).id)
    await rig.db.run(lambda tx: held.erase(tx, mine, 0, rig.author))
    await expire(rig)
    rule = await rig.add_rule("f", "B")
    async with rig.running():
        await rig.until_on_disk("f", "B")
    undone, _ = await rig.db.run(lambda tx: held.undo(tx, mine, 0, rig.author))
    assert [file.did for file in undone.values()] == ["t:f"]
    await rig.remove_rule(rule)
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ["B"]


async def test_a_file_whose_rule_has_no_lock_yet_is_not_erased_as_held(rig):
    await rig.upload("f", "A")
    await rig.add_rule("f", "A")
    await rig.db.run(lambda tx: held.erase(tx, held.Selection(1), 0, rig.author))
    assert await under_way(rig) == []


@pytest.mark.parametrize("keeper", ["another account's dataset", "monotonic dataset", "locked rule"])
async def test_declaring_bad_and_writing_off_does_not_do_what_an_erasure_may_not(rig, bob, keeper):
    await rig.upload("f", "A")
    if keeper == "locked rule":
        await rig.add_rule("f", "A", locked=True)
    else:
        monotonic = keeper == "monotonic dataset"
        maker, paper = (rig.author, did("paper")) if monotonic else (bob, Did("bob", "paper"))
        await rig.db.run(lambda tx: collections.create(tx, paper, DidKind.DATASET, maker, monotonic=monotonic))
        await attach_as(rig, maker, paper, did("f"))
    await rig.db.run(lambda tx: reports.declare_bad(tx, [reports.Report(did("f"), "A", rig.author)]))
    rig.on_disk("f")["A"].write_bytes(b"rotten")
    with pytest.raises(AccessDenied, match="Only an administrator"):
        only(await rig.write_off("f"))
    await wait_months(rig)
    assert list(rig.on_disk("f")) == ["A"]


@pytest.mark.parametrize("change", [{"weight": "speed"}, {"grouping": Grouping.NONE}, {"where": "B"}])
async def test_nothing_that_places_a_locked_rule_can_be_changed(rig, change):
    await rig.create("set")
    rule = await rig.add_rule("set", "A|B", locked=True)
    with pytest.raises(UnsupportedOperation, match="is locked"):
        await rig.db.run(revising(rule, **change))
    await rig.db.run(revising(rule, comment="Only words.", priority=5))


@pytest.mark.parametrize("reprieve", ["its scope is given away", "its rule is made permanent", "it is detached"])
async def test_a_file_that_its_datasets_erasure_would_no_longer_take_outlives_a_restore(
    rig, bob, reprieve, postgres_server, tmp_path
):
    await rig.create("set")
    await upload_as(rig, bob._replace(admin=True) if "scope" in reprieve else rig.author, did("f"))
    await rig.attach("set", "f")
    await give_lifetime(rig, "set", rig.author)
    if "rule" in reprieve:
        rule = await add_as(rig, 1, "f", "A", lifetime=86400, erases=True)
    elif "detached" in reprieve:  # It stays in a dataset that goes first, and gives no right over it.
        await rig.db.run(lambda tx: collections.create(tx, Did("bob", "copy"), DidKind.DATASET, bob))
        await attach_as(rig, bob, Did("bob", "copy"), did("f"))
        await rig.db.run(lambda tx: erasures.erase(tx, Did("bob", "copy"), bob))
    await backup.back_up(rig.config.database_url, tmp_path / "backup")
    if "scope" in reprieve:
        await rig.db.run(lambda tx: scopes.assign(tx, {"t": "bob"}))
    elif "rule" in reprieve:
        await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, None, rig.author))
    else:
        await rig.detach("set", "f")
    async with restored_beside(rig, postgres_server, tmp_path / "backup") as restored:
        for each in (rig, restored):
            await wait_months(each)
            assert await under_way(each) == [] and list(rig.on_disk("f")) == ["A"]


class TestAnUploadThatNeverArrives:
    @pytest.fixture
    async def attempt(self, rig):
        await rig.create("set")
        await rig.upload("whole", "A", dataset="set")
        return await rig.start_upload("killed", "A", b"physics", "set")

    async def close(self, rig):
        await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, open=False))

    @pytest.mark.parametrize("remedy", ["upload", "detach"])
    async def test_keeps_its_dataset_from_being_closed(self, rig, attempt, remedy):
        with pytest.raises(UnsupportedOperation, match="1 of its files have not arrived, such as t:killed"):
            await self.close(rig)
        await (rig.upload("killed", "A", dataset="set") if remedy == "upload" else rig.detach("set", "killed"))
        await self.close(rig)

    async def test_is_named_in_its_datasets_history(self, rig, attempt):
        await rig.fail_upload(attempt.file, attempt.replica, "gone")
        named = "SELECT detail FROM events e JOIN dids d ON d.id = did WHERE (name, e.kind) = ('set', 'file.abandoned')"
        assert await sql(rig, named) == [("t:killed never arrived",)]
        await self.close(rig)


@pytest.mark.parametrize("admin", [False, True])
@pytest.mark.parametrize("order", [1, -1], ids=["attached last", "made monotonic last"])
async def test_only_those_who_may_erase_a_collection_may_hold_it_in_a_monotonic_container(rig, bob, order, admin):
    box, author = Did("bob", "inputs"), bob._replace(admin=admin)
    await rig.create("run")
    await rig.db.run(lambda tx: collections.create(tx, box, DidKind.CONTAINER, bob))
    first, last = [
        lambda: rig.db.run(lambda tx: collections.set_status(tx, box, author, monotonic=True)),
        lambda: attach_as(rig, author, box, did("run")),
    ][::order]
    await first()
    with nullcontext() if admin else pytest.raises(AccessDenied, match="t:run could never be erased"):
        await last()
    assert bool((await erase(rig, "run", rig.author)).waits_for) == admin


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="old-monotonic-links-hold-up-erasure")
async def test_a_strangers_old_monotonic_container_holds_up_no_erasure(rig, bob):
    box = Did("bob", "inputs")
    await rig.create("run")
    await rig.db.run(lambda tx: collections.create(tx, box, DidKind.CONTAINER, bob))
    await attach_as(rig, bob, box, did("run"))
    await sql(rig, "UPDATE collections SET monotonic = true WHERE id IN (SELECT parent FROM links)")  # As 0.4 let him.
    assert not (await erase(rig, "run", rig.author)).waits_for
