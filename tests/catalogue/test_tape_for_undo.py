"""Copies on tape stay for as long as an erasure can be undone, cost nothing meanwhile, and go when it is final."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.erasure import erasing, held
from kestrel.catalogue.policy import planning, rules
from kestrel.daemons import evaluator, reaper
from kestrel.model.errors import DataIdentifierAlreadyExists
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.support.orders import DAY
from tests.support.rig import eventually
from tests.support.rule_steps import (
    add_as,
    change_store,
    expire,
    locked_at,
    new_account,
    pass_time,
    revising,
    settle,
    sql,
)
from tests.support.tapes import DATA, erase, on_two_tapes, reap, rig_with_tapes, undo


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


async def until_looked_at(rig):
    """Runs the reaper until it has done or put off each deletion."""

    async def looked_at():
        return not await sql(rig, "SELECT FROM tasks WHERE job = 'reap' AND (error IS NULL OR due <= catalogue_now())")

    async with rig.running(reaper):
        await eventually(looked_at)


async def test_delete_after_keeps_its_tape_copies_while_it_waits(rig):
    rule = await on_two_tapes(rig)
    await rig.upload("f", "A", DATA)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "set", "A")
    await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, timedelta(days=1), rig.author, erases=True))
    await pass_time(rig, 2 * DAY)
    await expire(rig)
    await settle(rig)
    await reap(rig)
    assert set(rig.on_disk("f")) == {"A", "T", "U"}


async def test_they_stay_while_a_final_dataset_has_yet_to_give_the_file_its_own_window(rig):
    rule = await on_two_tapes(rig, "f")
    await erase(rig, "set")
    await pass_time(rig, 2 * DAY)
    await rig.remove_rule(rule)
    await settle(rig)
    await pass_time(rig, 2 * DAY)
    await rig.db.run(erasing.make_final)
    await until_looked_at(rig)
    assert set(rig.on_disk("f")) == {"T", "U"}


async def test_they_are_not_billed_as_uploads_and_go_at_once_when_it_is_final(rig):
    await on_two_tapes(rig)
    await erase(rig, "set")
    await settle(rig)
    await reap(rig)
    assert await sql(rig, "SELECT kind::text, bytes FROM totals WHERE kind IN ('held', 'fresh') AND bytes > 0") == [
        ("held", len(DATA))
    ]
    await pass_time(rig, 4 * DAY)
    await expire(rig)
    await rig.evaluate()
    await reap(rig)
    assert not rig.on_disk("f")


async def test_a_deletion_that_is_put_off_for_an_undo_no_longer_counts_as_failing(rig):
    await on_two_tapes(rig)
    await erase(rig, "set")
    await settle(rig)
    await sql(rig, "UPDATE tasks SET attempts = 5, error = 'It answered 503.', blamed = store WHERE job = 'reap'")
    await reap(rig)
    assert set(await sql(rig, "SELECT attempts, blamed FROM tasks WHERE job = 'reap' AND due > catalogue_now()")) == {
        (0, None)
    }
    assert set(rig.on_disk("f")) == {"T", "U"}


async def test_a_copy_in_a_tape_buffer_counts_when_held_copies_are_chosen_by_store(rig):
    for name, store in (("alone", "A"), ("twice", "A"), ("twice", "SLOW")):
        await rig.upload(name, store)
    found, _ = await rig.db.run(lambda tx: held.erase(tx, held.Selection(1, rig.store("A").id), 0, rig.author))
    assert [file.did for file in found.values()] == ["t:alone"]


async def test_the_name_of_a_file_that_was_erased_in_a_tape_buffer_is_not_used_again(rig):
    await rig.upload("f", "SLOW")
    await erase(rig, "f")
    await pass_time(rig, 4 * DAY)
    await expire(rig)

    async def forgotten():
        return not await sql(rig, "SELECT FROM replicas")

    async with rig.running(reaper):
        await eventually(forgotten)
    with pytest.raises(DataIdentifierAlreadyExists, match="never used again"):
        await rig.start_upload("f", "A", b"other")


async def undo_and_let_the_reaper_look(rig, name):
    await undo(rig, name)
    await settle(rig)
    await sql(rig, "UPDATE tasks SET due = catalogue_now(), error = NULL WHERE job = 'reap'")
    await until_looked_at(rig)


@pytest.mark.parametrize("stage", ["window", "waiting"])
async def test_a_rule_that_was_moving_keeps_its_old_copy_until_it_has_the_new_one(rig, stage):
    await rig.create("box", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("box", "set")
    await rig.upload("f", "A", DATA, "set")
    await rig.add_rule("set" if stage == "window" else "box", "A")
    rule = await rig.add_rule("set", "T")
    async with rig.running():
        await rig.until_state(rule)
    await rig.db.run(revising(rule, where="U"))
    await settle(rig)
    await erase(rig, "set")
    await settle(rig)
    if stage == "waiting":
        await until_looked_at(rig)
    await undo_and_let_the_reaper_look(rig, "set")
    assert "T" in rig.on_disk("f")
    async with rig.running():
        await rig.until_state(rule)
        await sql(rig, "UPDATE tasks SET due = catalogue_now() WHERE job = 'reap'")
        await rig.until_on_disk("f", "AU")


@pytest.mark.parametrize("way", ["ALL", "DATASET", "NONE", "too wide", "at once, with a full quota"])
async def test_rules_come_back_to_their_own_copies_and_do_not_share_one(rig, way, monkeypatch):
    names = [f"f{n}" for n in range(8)]  # Each is placed by luck of its own.
    grouping = Grouping.__members__.get(way, Grouping.DATASET)
    for name in names:
        await rig.create(f"box.{name}", DidKind.CONTAINER)
        await rig.create(f"set.{name}")
        await rig.attach(f"box.{name}", f"set.{name}")
        await rig.upload(name, "T", DATA, f"set.{name}")
    async with rig.running():
        for where, options in (("T|U", {"grouping": grouping}), ("U", {"grouping": Grouping.ALL})):
            await eventually(
                partial(sql, rig, "SELECT WHERE NOT EXISTS (SELECT FROM replicas WHERE state <> 'available')")
            )
            for rule in [await rig.add_rule(f"box.{name}", where, **options) for name in names]:
                await rig.until_state(rule)
    if way == "too wide":
        monkeypatch.setattr(planning, "MOST_UNITS", 0)
    elif "quota" in way:
        await rig.set_quota("T", len(names) * len(DATA))
    for name in names:
        await erase(rig, f"box.{name}")
        if "quota" not in way:
            await settle(rig)
        await undo(rig, f"box.{name}")
    async with rig.running(evaluator):
        for (rule,) in await sql(rig, "SELECT uuid FROM rules WHERE NOT ended"):
            await rig.until_state(rule)
    await settle(rig)
    assert {await locked_at(rig, name) for name in names} == {"TU"}


@pytest.mark.parametrize("source", ["B", "T", None])
async def test_a_copy_on_disk_stays_only_if_its_rule_would_have_no_source_for_it(rig, source):
    await rig.create("set")
    await rig.upload("f", "A", DATA, "set")
    await rig.add_rule("set", "A", source_expression=source)
    rule = await rig.add_rule("set", "T")
    async with rig.running():
        await rig.until_state(rule)
    await erase(rig, "set")
    await settle(rig)
    await reap(rig)
    assert set(rig.on_disk("f")) == ({"A", "T"} if source == "B" else {"T"})


@pytest.mark.parametrize(("first", "second"), ["TU", "UT"])
async def test_rules_that_place_each_file_alone_come_back_to_their_own_copies(rig, first, second):
    await rig.create("set")
    await rig.upload("f", first, DATA, "set")
    async with rig.running():
        await eventually(partial(sql, rig, "SELECT FROM replicas WHERE state = 'available'"))
        for where in ("T|U", second):
            await rig.until_state(await rig.add_rule("set", where, grouping=Grouping.NONE))
    await erase(rig, "set")
    await settle(rig)
    await undo(rig, "set")
    await settle(rig)
    assert await locked_at(rig, "f") == "TU"
    assert not await sql(rig, "SELECT FROM moves WHERE reason = 'undo'")


@pytest.mark.parametrize("undone", [False, True])
async def test_a_rule_that_is_leaving_a_draining_store_keeps_the_same_copies_after_an_undo(rig, undone):
    await rig.create("set")
    for store in "AB":
        await rig.upload("f", store, DATA, "set")
    await rig.add_rule("set", "B")
    unmet = await rig.add_rule("set", "A")
    await settle(rig)
    await rig.db.run(revising(unmet, where="T"))
    await settle(rig)
    if undone:
        await erase(rig, "set")
        await undo(rig, "set")
    await change_store(rig, "A", draining=True)
    await settle(rig)
    await until_looked_at(rig)
    assert set(rig.on_disk("f")) == {"A", "B"}


@pytest.mark.parametrize("why", ["it never moved", "it left another store", "the store is draining"])
async def test_an_unmet_rule_that_came_back_lets_a_spare_copy_go(rig, why):
    await rig.create("set")
    for store in "AB":
        await rig.upload("f", store, DATA, "set")
    spare, _ = [await rig.add_rule("set", store) for store in "AB"]
    unmet = await rig.add_rule("set", "T" if why == "it never moved" else "B|B")
    await settle(rig)
    if why != "it never moved":
        await rig.db.run(revising(unmet, where="T"))
        await settle(rig)
    await erase(rig, "set")
    await undo(rig, "set")
    await rig.remove_rule(spare)
    await change_store(rig, "A", draining=why == "the store is draining")
    await settle(rig)
    await until_looked_at(rig)
    assert set(rig.on_disk("f")) == {"B"}
