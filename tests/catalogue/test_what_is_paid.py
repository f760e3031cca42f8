"""A plan, the evaluator and the check at the commit mean the same by "paid", and held bytes count in all three."""

import asyncio
import random
from dataclasses import replace
from functools import partial
from importlib.resources import files
from unittest.mock import AsyncMock, patch

import pytest

from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import adoption
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import limits, planning, quotas, revision, rules, shortfalls
from kestrel.catalogue.views import measures
from kestrel.daemons import evaluator, mover
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.catalogue.test_quota_promise import accepted, container_of, fill, usage
from tests.support.old_data import migrate_again
from tests.support.rig import did
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, retire, revising, settle, sql

EVERY_GROUPING = pytest.mark.parametrize("grouping", list(Grouping))


async def two_files(rig):
    """14 bytes at A, in the dataset `one` of the container `top`."""
    await container_of(rig, one="fg")
    await rig.attach("top", "one")


async def place_again(rig, avoid=""):
    for (id_,) in await sql(rig, "SELECT id FROM rules WHERE NOT ended"):
        await rig.db.run(partial(revision.replace, id_=id_, avoid=[rig.store(name).id for name in avoid]))
    await rig.evaluate()


async def state(rig, rule):
    return (await rig.progress(rule)).state


@EVERY_GROUPING
async def test_a_rule_recovers_on_its_own_copies_when_a_drain_is_cancelled(rig, grouping):
    await two_files(rig)
    rule = await add_as(rig, await new_account(rig, "mei", {"*": 20}), "top", "A", grouping=grouping)
    await rig.evaluate()
    await change_store(rig, "A", draining=True)
    await settle(rig)
    assert await state(rig, rule) == "STUCK"
    await change_store(rig, "A", draining=False)
    await settle(rig)
    assert await state(rig, rule) == "OK"


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.ALL])
async def test_it_recovers_so_even_if_counting_it_takes_too_long_for_a_transaction(rig, monkeypatch, grouping):
    await two_files(rig)
    rule = await add_as(rig, await new_account(rig, "mei", {"*": 20}), "top", "A", grouping=grouping)
    await rig.evaluate()
    await change_store(rig, "A", draining=True)
    await settle(rig)
    await change_store(rig, "A", draining=False)
    monkeypatch.setattr(planning, "rows_in_time", AsyncMock(return_value=None))
    async with rig.running(evaluator):
        await rig.until_state(rule)


async def test_a_stuck_rule_whose_walk_begins_during_a_look_is_found_by_the_next(rig):
    async def overtaken(tx):
        async def budgets_after_a_try(*arguments):
            await rig.db.run(partial(revision.replace, id_=id_))
            return await budgets(*arguments)

        with patch.object(quotas, "budgets_within_reach", budgets_after_a_try):
            return await shortfalls.hopeful(tx, shortfalls.Outlooks({}, {}))

    await two_files(rig)
    await rig.add_rule("top", "A")
    await rig.evaluate()
    await change_store(rig, "A", draining=True)
    await settle(rig)
    [(id_,)], budgets = await sql(rig, "SELECT id FROM rules"), quotas.budgets_within_reach
    first, outlooks = await rig.db.read(overtaken)
    await rig.evaluate()
    second, _ = await rig.db.read(partial(shortfalls.hopeful, earlier=outlooks))
    assert first + second == [id_]


@EVERY_GROUPING
async def test_a_rule_moves_back_to_the_copies_that_it_still_pays_for(rig, grouping):
    await two_files(rig)
    rule = await add_as(rig, mei := await new_account(rig, "mei", {"A": 14, "B": 14}), "top", "A", grouping=grouping)
    for where in "BA":
        await rig.evaluate()
        await rig.db.run(revising(rule, where))
    await rig.evaluate()
    assert (await state(rig, rule), await usage(rig, mei)) == ("OK", {"A": 14, "B": 0})


@EVERY_GROUPING
@pytest.mark.parametrize("by_hand", [False, True])
async def test_the_quota_of_copies_that_were_never_made_moves_with_the_rule(rig, grouping, by_hand):
    await two_files(rig)
    await change_store(rig, "C", can_write=False)
    rule = await add_as(rig, mei := await new_account(rig, "mei", {"*": 15}), "top", "B|C", grouping=grouping)
    await rig.evaluate()
    await change_store(rig, "C", can_write=True)
    await (rig.db.run(revising(rule, "C")) if by_hand else place_again(rig, avoid="B"))
    await rig.evaluate()
    assert (await state(rig, rule), await usage(rig, mei)) == ("REPLICATING", {"B": 0, "C": 14})


@pytest.mark.parametrize("hopeless_sibling", [False, True])
async def test_a_dataset_that_outgrows_one_limit_moves_under_another(rig, hopeless_sibling):
    await two_files(rig)
    await rig.create("huge")
    await rig.attach("top", "huge")
    await add_as(rig, await new_account(rig, "mei", {"A": 14, "B": 21}), "top", "A|B")
    await rig.evaluate()
    await rig.upload("h", "A", dataset="one")
    if hopeless_sibling:
        await rig.upload("big", "A", bytes(99), dataset="huge")
    await rig.evaluate()
    await place_again(rig)
    assert await locked_at(rig, "h") == "B"


async def test_a_second_rule_of_one_transaction_is_not_credited_with_what_the_first_pays(rig):
    await container_of(rig, one="fg", two="fg")
    await rig.attach("top", "one", "two")
    mei = await new_account(rig, "mei", {"A": 14, "B": 14})
    requests = [replace(rig.request("top", where), account=mei) for where in ("A", "A|B", "B|A")]
    outcomes = await rig.db.run(partial(rules.add, requests=requests))
    assert [isinstance(one, InsufficientAccountLimit) for one in outcomes] == [False, False, True]
    await rig.evaluate()
    assert [(await rig.progress(one.uuid)).stuck for one in outcomes[:2]] == [0, 0]


async def test_a_tight_fit_is_found_though_all_the_data_lies_at_one_store(rig):
    await rig.create("top", DidKind.CONTAINER)
    for name, size in {"a": 40, "b": 30, "c": 30}.items():
        await rig.create(name)
        await rig.upload(f"{name}.0", "A", bytes(size), name)
        await rig.attach("top", name)
    await add_as(rig, mei := await new_account(rig, "mei", {"A": 69, "B": 59}), "top", "A|B")
    await rig.evaluate()
    assert await usage(rig, mei) == {"A": 60, "B": 40}


async def test_an_exact_fit_of_many_datasets_is_found(rig):
    sizes = random.Random(1).sample(range(10**6, 4 * 10**6), 30)
    await rig.create("top", DidKind.CONTAINER)
    for size in sizes:
        await rig.create(f"set{size}")
        await rig.upload(f"file{size}", "C", bytes(size), f"set{size}")
        await rig.attach("top", f"set{size}")
    await add_as(rig, await new_account(rig, "mei", {"A": sum(sizes[:15]), "B": sum(sizes[15:])}), "top", "A|B")


async def test_a_rule_whose_files_go_alone_keeps_no_store_in_use_by_its_plan(rig):
    await two_files(rig)
    await rig.add_rule("top", "A|B", grouping=Grouping.NONE)
    await rig.evaluate()
    assert [await sql(rig, store_removal.SQL.rules_using, rig.store(name).id) for name in "AB"] == [[(0,)]] * 2


async def holding(rig, limit):
    """Ada holds `one` and `two`, of 10 bytes each, at A."""
    for name in ("one", "two"):
        await rig.create(name)
        await rig.upload(f"{name}.0", "A", bytes(10), name)
    await rig.evaluate()
    await rig.set_quota("*", limit)


@EVERY_GROUPING
@pytest.mark.parametrize("limit", [20, 29, 30])
@pytest.mark.parametrize("when", ["together", "in turn", "evaluated"])
async def test_held_bytes_make_room_once_for_the_rules_that_take_them_over(rig, grouping, limit, when):
    await holding(rig, limit)
    requests = [rig.request(*wish, grouping=grouping) for wish in (("one", "A"), ("one", "B"))]
    outcomes = []
    for batch in [requests] if when == "together" else [[one] for one in requests]:
        outcomes += await rig.db.run(partial(rules.add, requests=batch))
        if when == "evaluated":
            await rig.evaluate()
    assert [isinstance(one, rules.Accepted) for one in outcomes] == [True, limit == 30]
    if limit < 30:
        await rig.add_rule("two", "A", grouping=grouping)
    await rig.evaluate()
    assert sum((await usage(rig, 1)).values()) == 20


async def test_a_rule_stays_with_the_upload_that_fills_its_limit_there(rig):
    await holding(rig, None)
    await rig.set_quota("A", 20)
    await rig.add_rule("one", "A|B")
    await rig.evaluate()
    assert await locked_at(rig, "one.0") == "A"


async def test_an_account_that_holds_too_much_may_still_protect_what_it_holds(rig):
    await holding(rig, 15)
    await rig.add_rule("one", "A")
    await rig.evaluate()
    assert await locked_at(rig, "one.0") == "A"


async def test_a_rule_that_is_handed_to_an_account_must_fit_beside_what_that_holds(rig):
    await fill(rig, "set", [10])
    rule = await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "A")
    await holding(rig, 29)
    with pytest.raises(InsufficientAccountLimit):
        await rig.db.run(revising(rule, account=1))


async def test_an_upload_that_a_rule_keeps_elsewhere_counts_against_uploads_and_no_rule(rig):
    for name in ("other", "third"):
        await fill(rig, name, [10])
        await add_as(rig, await new_account(rig, name, {"*": None}), name, "A")
    await rig.upload("own", "A", bytes(10))
    await rig.set_quota("*", 20)
    async with rig.running(evaluator, mover):
        await rig.until_state(await rig.add_rule("own", "B"))
    with pytest.raises(InsufficientAccountLimit):
        await rig.start_upload("more", "A", bytes(1))
    assert [bool(await accepted(rig, 1, name, "B")) for name in ("other", "third")] == [True, False]
    await sql(rig, "DELETE FROM counters WHERE kind = 'spare'")
    upgrade = (files("kestrel.catalogue") / "migrations/0172_spare_uploads.sql").read_text()
    await sql(rig, upgrade[upgrade.index("INSERT INTO counters") :])
    assert await rig.breaches() == []


async def test_the_survey_of_quotas_counts_what_is_held(rig):
    await holding(rig, 21)
    assert [(one.used, one.limit) for one in (await rig.db.read(measures.survey)).quotas] == [(20, 21)]


async def test_of_rules_sent_at_once_only_as_many_as_fit_beside_the_held_bytes_are_accepted(rig):
    await holding(rig, None)
    bob = await new_account(rig, "bob", {"*": None})
    for n in range(8):
        await fill(rig, f"set{n}", [10])
    await asyncio.gather(*(add_as(rig, bob, f"set{n}", "A") for n in range(8)))
    await rig.evaluate()
    await rig.set_quota("*", 59)
    assert sum(map(bool, await asyncio.gather(*(accepted(rig, 1, f"set{n}", "B") for n in range(8))))) == 3


async def test_a_rule_is_planned_again_if_an_upload_takes_its_room_first(rig, monkeypatch):
    await holding(rig, 30)
    confirm = quotas.confirm

    async def upload_first(*arguments, **options):
        monkeypatch.undo()
        await rig.start_upload("more", "A", bytes(1))
        await confirm(*arguments, **options)

    monkeypatch.setattr(quotas, "confirm", upload_first)
    assert not await accepted(rig, 1, "one", "A|B", 2)


@EVERY_GROUPING
async def test_a_move_and_a_file_that_joins_must_fit_beside_what_is_held_there(rig, grouping):
    await rig.set_quota("B", 10)
    await rig.create("set")
    await rig.add_rule("set", "B", grouping=grouping)
    await rig.upload("old", "B", bytes(10), "set")
    await rig.evaluate()
    await rig.detach("set", "old")
    await rig.upload("new", "A", bytes(10))
    moved = await rig.add_rule("new", "A")
    await rig.attach("set", "new")
    await rig.evaluate()
    await place_again(rig)
    with pytest.raises(InsufficientAccountLimit):
        await rig.db.run(revising(moved, "B&*"))
    assert await locked_at(rig, "new") == "A"
    _, outlooks = await rig.db.read(partial(shortfalls.hopeful, earlier=shortfalls.Outlooks({}, {})))
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "old", "B")
    await rig.evaluate()
    await evaluator.replace_all(rig.db, (await rig.db.read(partial(shortfalls.hopeful, earlier=outlooks)))[0])
    await rig.evaluate()
    assert await locked_at(rig, "new") == "AB"


@EVERY_GROUPING
async def test_uploads_that_fill_a_limit_get_the_locks_of_their_dataset(rig, grouping):
    await rig.set_quota("*", 20)
    await rig.create("set")
    await rig.add_rule("set", "A", grouping=grouping)
    await rig.evaluate()
    for name, dataset in {"f": "set", "g": "set", "loose": None, "other": None}.items():
        await rig.upload(name, "A", bytes(5), dataset)
    await rig.evaluate()
    assert await usage(rig, 1) == {"A": 10}


@EVERY_GROUPING
async def test_held_bytes_do_not_hold_up_a_drain(rig, grouping):
    await two_files(rig)
    await rig.add_rule("top", "A|B", grouping=grouping)
    await rig.upload("loose", "B", bytes(10))
    await rig.evaluate()
    await rig.set_quota("B", 14)
    await change_store(rig, "A", draining=True)
    await settle(rig)
    assert (await locked_at(rig, "f"), await locked_at(rig, "g")) == ("B", "B")


@EVERY_GROUPING
@pytest.mark.parametrize("lowered", [False, True])
async def test_a_retirement_moves_no_copy(rig, grouping, lowered):
    await container_of(rig, one="f", two="f")
    await rig.attach("top", "one", "two")
    mei, heir = await new_account(rig, "mei", {"A": 10}), await new_account(rig, "heir", {"B": 99})
    await add_as(rig, mei, "top", "A|B", grouping=grouping, locked=True)
    await rig.evaluate()
    if lowered:
        await rig.db.run(lambda tx: limits.set_limits(tx, {("mei", "A"): 0}))
    done = await retire(rig, "mei", "heir")
    await rig.evaluate()
    assert any(item.kind == "refused" for item in done) == lowered
    assert [(x.store, x.account) for x in (await rig.file("f")).locks] == [
        (rig.store("A").id, mei if lowered else heir)
    ]


async def test_a_rule_that_the_heir_cannot_take_keeps_its_quota_and_the_heir_gains_that_once(rig):
    await two_files(rig)
    mei, heir = await new_account(rig, "mei", {"*": 30}), await new_account(rig, "heir", {"*": 100})
    rule, twin = await add_as(rig, mei, "one", "A"), await add_as(rig, heir, "one", "A")
    await retire(rig, "mei", "heir")
    await rig.upload("later", "A", dataset="one")
    await rig.evaluate()
    assert await state(rig, rule) == "OK"
    await rig.db.run(lambda tx: rules.remove(tx, twin, Author(heir)))
    await retire(rig, "mei", "heir")
    assert await rig.db.read(partial(limits.of, ids=[mei, heir])) == {mei: {}, heir: {"*": 130}}


@pytest.mark.parametrize("there", [False, True], ids=["second copies", "listed already"])
async def test_registrations_in_a_row_of_anothers_files_stay_within_the_quota_of_the_datasets_rule(rig, there):
    mei, store = await new_account(rig, "mei", {"B": 25}), rig.store("B")
    await rig.create("set")
    rule = await add_as(rig, mei, "set", "B")
    found = [await rig.upload(f"f{n}", "A", bytes(10)) for n in range(3)]
    await rig.evaluate()

    async def register(file, author, dataset):
        upload = Upload(file.did, file.bytes, file.adler32, "B", author, dataset, afresh=True)
        wanted = [adoption.Existing(upload, f"old/{file.id}")]
        return type((await rig.db.run(lambda tx: adoption.register(tx, store, wanted)))[0])

    for file in found if there else ():
        await register(file, rig.author, None)
    outcomes = [await register(file, Author(mei, admin=True), did("set")) for file in found]
    await rig.evaluate()
    assert outcomes == [bool, bool, InsufficientAccountLimit]
    assert (await rig.progress(rule)).state == "OK" and await usage(rig, mei) == {"B": 20}


async def test_an_upgrade_counts_a_spare_copy_beside_an_open_upload(rig):
    await rig.start_upload("own", "B", bytes(10))
    await rig.upload("own", "A", bytes(10))
    async with rig.running(evaluator, mover):
        for store in "AB":
            await rig.until_state(rule := await rig.add_rule("own", store))
    await rig.remove_rule(rule)
    await settle(rig)
    await sql(rig, "DELETE FROM counters WHERE kind = 'spare'")  # Migration 0172 found none.
    await sql(rig, "UPDATE migrations SET applied_at = applied_at - interval '1 day' WHERE name < '0172'")
    assert await rig.breaches()
    await migrate_again(rig, "spare_uploads_again")
    assert await rig.breaches() == []
