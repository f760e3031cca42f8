"""What sets a rule's number of tapes, what changes it, and how a rule returns to it."""

from dataclasses import replace
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.erasure import ended_rules
from kestrel.catalogue.policy import planning, quotas, revision, rules
from kestrel.decisions.placing import media, planner
from kestrel.decisions.placing.placement import Unit
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause, Grouping, Terms
from kestrel.model.stores import Store
from tests.catalogue.test_later_data_stays_apart import drain, join
from tests.catalogue.test_unasked_moves import (
    GROUPINGS,
    declare_dead,
    giving,
    keep,
    one_dataset_on_each_medium,
    rest,
    set_tier,
    world,
)
from tests.support.rig import only
from tests.support.rule_steps import add_as, change_store, expire, new_account, revising, settle, sql
from tests.support.tapes import DATA, erase, undo

__all__ = ["world"]


async def number(world, rule):
    [(tapes,)] = await sql(world.rig, "SELECT tapes FROM rules WHERE uuid = $1", rule)
    return tapes


async def forget(world):
    """As an earlier release stored its rules."""
    await sql(world.rig, "UPDATE rules SET tapes = NULL")


def terms(text):
    return Terms(tuple(Clause(int(one[0]), one[2:]) for one in text.split(", ")))


@pytest.mark.parametrize(
    ("old", "tapes", "new", "after"),
    [
        ("1 T", 1, "1 B", 0),
        ("1 T", 1, "1 B|U", 1),
        ("1 B", 0, "1 B|U", 0),
        ("2 B|T", 1, "1 B|T", 1),
        ("2 T|U", 2, "1 T|U", 1),
        ("1 B|T", 1, "2 B|T", 1),
        ("1 T, 1 B|U", 1, "1 B|U", 0),
        ("1 B, 1 C|U", 1, "1 C|U", 1),
        ("1 B|T, 1 C", 1, "1 C", 0),
        ("2 T|U, 1 B|C", 2, "1 T|U, 2 B|C", 1),
        ("1 B|C", 1, "2 B|C", 1),  # Its tape has stopped matching.
        ("1 B|C", 1, "1 C", 0),
    ],
)
def test_the_number_falls_only_by_what_the_owner_gives_up(old, tapes, new, after):
    grid = Grid(Store(n, name, f"https://{name}/", tape=name in "TU") for n, name in enumerate("BCTU", 1))
    assert media.carried_over(grid, tapes, terms(old), terms(new)) == after


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
async def test_no_draw_sends_all_of_a_rule_to_tape(world, grouping):
    for name in await join(world.rig, "more"):
        world.ids.append((await world.rig.upload(f"{name}.f", "A", DATA, name)).id)
    rule = await world.rig.add_rule("box.set", "B|T|U", grouping=grouping)
    assert await rest(world) == {"B"} and await number(world, rule) == 0


@GROUPINGS
async def test_a_new_rule_keeps_the_tape_that_has_its_data(world, grouping):
    await world.rig.remove_rule(await keep(world, "set", "T", at="T"))
    rule = await world.rig.add_rule("box.set", "B|T|U", grouping=grouping)
    assert await rest(world) == {"T"} and await number(world, rule) == 1


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
async def test_a_new_rule_on_data_that_lies_on_both_media_moves_none(world, grouping):
    await world.rig.remove_rule(await one_dataset_on_each_medium(world, "B|T"))
    await change_store(world.rig, "T", can_write=True)
    before, rule = await world.copies(), await world.rig.add_rule("box.set", "B|T", grouping=grouping)
    await rest(world)
    assert await world.copies() == before and await number(world, rule) is None
    assert (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_a_new_rule_with_no_quota_on_disk_is_one_for_tape(world, grouping):
    await world.rig.set_quota("B", 0)
    rule = await world.rig.add_rule("box.set", "B|T", grouping=grouping)
    await world.rig.set_quota("B", None)
    assert await rest(world) == {"T"} and await number(world, rule) == 1


async def test_an_owner_may_name_a_tape_at_which_only_the_disk_is_paid_for(world):
    await world.rig.set_quota("U", 0)
    rule = await keep(world, "set", "B|U", at="T")
    assert await rest(world) == {"B"} and await number(world, rule) == 0


@GROUPINGS
@pytest.mark.parametrize("wide", [False, True])
async def test_a_disk_copy_returns_from_the_tape_that_took_it(world, monkeypatch, grouping, wide):
    rig = world.rig
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="B", grouping=grouping)
    if wide:
        monkeypatch.setattr(planning, "MOST_REPLACED", 0)
    await drain(world, "B", to=None, move_rules=False)
    for _ in range(3):
        assert await rest(world) == {"T"} and (await rig.progress(rule)).state == "OK"
    await rig.db.run(giving(rule, await new_account(rig, "heir", {"*": None})))
    assert await rest(world) == {"T"} and await number(world, rule) == 0
    await set_tier(world, "C", "1")
    assert await rest(world) == {"C"} and (await rig.progress(rule)).state == "OK"
    await rest(world)
    assert await sql(rig, "SELECT rule FROM extra_tapes") == []


@GROUPINGS
async def test_until_then_it_follows_that_tapes_heirs_and_so_does_later_data(world, grouping):
    rule = await keep(world, "box.set", "B|T", at="B", grouping=grouping)
    await drain(world, "B", to=None, move_rules=False)
    assert await rest(world) == {"T"}
    await drain(world, "T", to="U")
    assert await rest(world) == {"U"}
    for name in await join(world.rig, "later"):
        world.ids.append((await world.rig.upload(f"{name}.f", "A", DATA, name)).id)
    assert await rest(world) == {"U"} and (await world.rig.progress(rule)).state == "OK"
    await drain(world, "B", to="C")
    assert await rest(world) == {"C"}


@GROUPINGS
async def test_no_disk_copy_goes_to_the_heir_of_a_tape_that_it_never_had(world, grouping):
    await keep(world, "box.set", "B|T", at="B", grouping=grouping)
    await drain(world, "T", to="U")
    await drain(world, "B", to=None, move_rules=False)
    assert await rest(world) == {"B"}


@GROUPINGS
@pytest.mark.parametrize("snag", ["has another rule's copy", "is full"])
async def test_it_stays_on_tape_while_the_disk_is_of_no_use(world, grouping, snag):
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="B", grouping=grouping)
    await drain(world, "B", to=None, move_rules=False)
    await rest(world)
    await (change_store(world.rig, "C", capacity=1) if snag == "is full" else keep(world, "other", "C", at="C"))
    before = await rest(world)
    await set_tier(world, "C", "1")
    assert await rest(world) == before and (await world.rig.progress(rule)).state == "OK"
    await set_tier(world, "D", "1")
    assert await rest(world) == {stores.replace("T", "D") for stores in before}


@GROUPINGS
async def test_a_dead_tapes_copy_gets_a_stopgap_and_a_live_ones_gets_none(world, grouping):
    await set_tier(world, "BCDTU", "1")
    rule = await keep(world, "box.set", "tier=1", at="T|U", copies=2, grouping=grouping)
    await declare_dead(world, "T")
    await drain(world, "U", to="B", move_rules=False)
    for _ in range(2):
        assert {stores.replace("T", "") for stores in await rest(world)} in [{f"{disk}U"} for disk in "BCD"]
        assert (await world.rig.progress(rule)).state == "STUCK"


@GROUPINGS
async def test_a_stopgap_never_meets_its_rule(world, grouping):
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    await keep(world, "other", "C", at="C")
    await declare_dead(world, "T")
    for _ in range(3):
        assert all("B" in stores for stores in await rest(world))
        assert (await world.rig.progress(rule)).state == "STUCK"


@GROUPINGS
@pytest.mark.parametrize(("at", "tapes"), [("B|C", 0), ("B|T", 1), ("T|U", 2)])
async def test_an_older_rule_gets_its_number_when_it_is_placed_again(world, grouping, at, tapes):
    await change_store(world.rig, "E", tape=True)
    rule = await keep(world, "box.set", "B|C|D|E|T|U", at=at, copies=2, grouping=grouping)
    await forget(world)
    await drain(world, at[-1], to=None, move_rules=False)
    assert {sum(name in "ETU" for name in stores) for stores in await rest(world)} == {tapes}
    assert await number(world, rule) == tapes and (await world.rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("change", ["drains", "changes", "changes within an erasure"])
async def test_older_files_that_are_too_many_to_count_keep_their_tapes(world, monkeypatch, change):
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=Grouping.NONE)
    await forget(world)
    monkeypatch.setattr(planner, "MOST_COUNTED_UNASKED", 0)
    if erased := "erasure" in change:
        await erase(world.rig, "box.set")
        await settle(world.rig)
    await (drain(world, "T", to=None, move_rules=False) if change == "drains" else set_tier(world, "T", "2"))
    if erased:
        await undo(world.rig, "box.set")
    for _ in range(2):
        assert await rest(world) == {"T"} and await number(world, rule) is None
    await set_tier(world, "U", "1")
    assert await rest(world) == {"U"}


async def test_an_older_rule_on_both_media_keeps_each_datasets_medium_without_a_sweep(world):
    await set_tier(world, "BT", "1")
    rule = await one_dataset_on_each_medium(world, "tier=1")
    await set_tier(world, "T", "2")
    await sql(world.rig, "DELETE FROM drifts")  # It is placed again before the sweep comes.
    await sql(world.rig, "UPDATE rules SET shortfall = 'some reason'")
    for _ in range(3):
        assert await rest(world) == {"B", "T"}
    await set_tier(world, "U", "1")
    assert await rest(world) == {"B", "U"} and await number(world, rule) is None


@pytest.mark.parametrize(("tape", "after"), [("stays", {"B", "T"}), ("changes", {"U"})])
async def test_an_undo_costs_such_a_rule_no_tape_copy(world, tape, after):
    await set_tier(world, "BT", "1")
    await one_dataset_on_each_medium(world, "tier=1")
    await erase(world.rig, "box.set")
    await settle(world.rig)
    await set_tier(world, "T", "1" if tape == "stays" else "2")
    await undo(world.rig, "box.set")
    await rest(world)
    await rest(world)
    await set_tier(world, "U", "1")
    assert await rest(world) == after


@GROUPINGS
async def test_an_older_rule_that_is_stuck_for_a_disk_asks_for_no_tape(world, grouping):
    await keep(world, "other", "T", at="T")
    rule = await keep(world, "box.set", "B", at="B", grouping=grouping)
    await drain(world, "B", to=None, move_rules=False)
    await forget(world)
    await rest(world)
    await drain(world, "B", to="C")
    assert await rest(world) == {"CT"} and (await world.rig.progress(rule)).state == "OK"


@pytest.mark.parametrize(("tape", "after"), [("stays", {"B", "T"}), ("changes", {"U"})])
async def test_an_undo_costs_no_tape_copy_of_the_datasets_beyond_those_on_record(world, monkeypatch, tape, after):
    rig = world.rig
    await set_tier(world, "BT", "1")
    await keep(world, "box.set", "tier=1", at="B")
    await forget(world)
    await change_store(rig, "B", can_write=False)
    [name, *_] = await join(rig, "later")
    world.ids.append((await rig.upload("later.f", "A", DATA, name)).id)
    assert await rest(world) == {"B", "T"}
    await change_store(rig, "B", can_write=True)
    monkeypatch.setattr(ended_rules, "MOST_PLACEMENTS", 1)
    await erase(rig, "box.set")
    await settle(rig)
    await set_tier(world, "T", "1" if tape == "stays" else "2")
    await undo(rig, "box.set")
    for _ in range(2):
        assert await rest(world) == {"B", "T"}
    await set_tier(world, "U", "1")
    assert await rest(world) == after


@pytest.mark.parametrize("grouping", [Grouping.ALL, Grouping.DATASET])
async def test_a_new_file_gets_a_stopgap_while_an_older_rule_waits_for_a_tape(world, grouping):
    rule = await keep(world, "box.set", "B|T", at="T", grouping=grouping)
    await drain(world, "T", to=None, move_rules=False)
    await forget(world)
    world.ids.append((await world.rig.upload("late", "A", DATA, "set")).id)
    await rest(world)
    assert "B" in (await world.copies())[-1]
    for _ in range(2):
        assert await rest(world) == {"B", "T"} and (await world.rig.progress(rule)).state == "STUCK"
    await drain(world, "T", to="U")
    assert await rest(world) == {"U"} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_so_does_a_file_whose_tape_has_died(world, grouping):
    await set_tier(world, "BT", "1")
    await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    await set_tier(world, "T", "2")
    await rest(world)
    await forget(world)
    await declare_dead(world, "T")
    assert all("B" in stores for stores in await rest(world))


async def state_clauses(world, first, second, grouping, lifetimes=None):
    request = world.rig.request("box.set", "B", grouping=grouping)
    request = replace(request, terms=replace(request.terms, clauses=(Clause(1, first), Clause(1, second))))
    request = replace(request, clause_lifetimes=lifetimes)
    return only(await world.rig.db.run(lambda tx: rules.add(tx, [request]))).uuid


async def end_first_clause(world, rule):
    await sql(world.rig, "UPDATE rules SET clause_ends[1] = catalogue_now() - '1s'::interval WHERE uuid = $1", rule)
    await expire(world.rig)


@GROUPINGS
@pytest.mark.parametrize(("at", "after"), [("C|T", "C"), ("B|U", "U"), ("T|U", "U")])
async def test_a_clause_that_ends_moves_no_other_clauses_copy(world, grouping, at, after):
    other = await keep(world, "other", at, at=at, copies=2)
    rule = await state_clauses(world, "B|T", "C|U", grouping, (timedelta(days=1), None))
    await world.rig.remove_rule(other)
    assert await rest(world) == {at.replace("|", "")}
    await end_first_clause(world, rule)
    assert await rest(world) == {after} and await number(world, rule) == (after == "U")


@GROUPINGS
async def test_it_takes_no_tape_copy_from_a_clause_whose_tape_has_just_changed(world, grouping):
    await set_tier(world, "T", "1")
    other = await keep(world, "other", "T|U", at="T|U", copies=2)
    rule = await state_clauses(world, "B|T|U", "tier=1", grouping, (timedelta(days=1), None))
    await world.rig.remove_rule(other)
    assert await rest(world) == {"TU"}
    await set_tier(world, "C", "1")
    await set_tier(world, "T", "2")
    await sql(world.rig, "DELETE FROM drifts")  # The clause ends before the sweep comes.
    await end_first_clause(world, rule)
    assert all("T" in stores for stores in await rest(world)) and await number(world, rule) == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="rule-without-number-waits-for-needless-tape")
async def test_an_older_rule_asks_for_no_tape_for_a_disk_that_dies_during_a_move_between_tapes(world, monkeypatch):
    await set_tier(world, "T", "1")
    await world.rig.set_quota("C", 0)
    rule = await state_clauses(world, "B|C", "type=tape&tier=1", Grouping.NONE)
    assert await rest(world) == {"BT"}
    await forget(world)
    monkeypatch.setattr(planner, "MOST_COUNTED_UNASKED", 0)
    await set_tier(world, "U", "1")
    await world.rig.db.run(partial(draining.start, name="T", destination=None, move_rules=False, dead=False))
    await world.rig.db.refresh_grid()
    await draining.advance(world.rig.db)
    await settle(world.rig)
    await declare_dead(world, "B")
    await rest(world)
    await world.rig.set_quota("C", None)
    assert await rest(world) == {"CU"} and (await world.rig.progress(rule)).state == "OK"


async def on_both_media(world, grouping):
    """A new rule, as after an import."""
    await set_tier(world, "BT", "1")
    await world.rig.remove_rule(await one_dataset_on_each_medium(world, "tier=1"))
    await change_store(world.rig, "T", can_write=True)
    await world.rig.add_rule("box.set", "tier=1", grouping=grouping)
    await rest(world)


CHANGES_MEDIUM = pytest.mark.xfail(raises=AssertionError, strict=True, reason="rule-without-number-changes-medium")


@pytest.mark.parametrize("grouping", [Grouping.DATASET, pytest.param(Grouping.NONE, marks=CHANGES_MEDIUM)])
async def test_a_rule_on_both_media_returns_to_tape(world, grouping):
    await on_both_media(world, grouping)
    await keep(world, "other", "C", at="C")
    await declare_dead(world, "T")
    for _ in range(3):
        await rest(world)
        await world.rig.db.run(partial(draining._look_at, store=world.rig.store("T").id, ids=world.ids, dead=True))
    await set_tier(world, "U", "1")
    assert await rest(world) == {"B", "CU"}


@CHANGES_MEDIUM
@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
async def test_a_rule_on_both_media_returns_to_disk(world, grouping):
    await on_both_media(world, grouping)
    await drain(world, "B", to=None, move_rules=False)
    await rest(world)
    await set_tier(world, "C", "1")
    assert await rest(world) == {"C", "T"}


async def restate(world, rule, text):
    async def work(tx):
        taken = await rules.take(tx, rule, world.rig.author)
        await revision.revise(tx, taken, replace(taken.terms, clauses=terms(text).clauses))

    await world.rig.db.run(work)


@GROUPINGS
@pytest.mark.parametrize(
    ("at", "old", "new", "closed", "after"),
    [
        ("T", "1 B|T", "1 B|T, 1 U", "", "TU"),
        ("T", "1 B|T", "1 B|T, 1 C", "", "CT"),
        ("T", "1 B|T", "1 B|T, 1 T|U", "U", "BT"),
        ("B", "1 B|T", "1 B|T, 1 U", "", "BU"),
        ("C|T", "1 B|T, 1 C", "1 B|T, 1 U", "", "TU"),
        ("C|T", "1 B|T, 1 C|U", "1 B|T, 1 U", "", "TU"),
        ("C|T", "1 B|T, 1 C|U", "1 C|U, 1 T", "", "CT"),
    ],
)
async def test_a_change_keeps_each_copy_whose_clause_stays(world, grouping, at, old, new, closed, after):
    other = await keep(world, "other", at, at=at, copies=at.count("|") + 1)
    rule = await state_any(world, old, grouping)
    await world.rig.remove_rule(other)
    assert await rest(world) == {at.replace("|", "")}
    for name in closed:
        await change_store(world.rig, name, can_write=False)
    await restate(world, rule, new)
    assert await rest(world) == {after} and await number(world, rule) == len({*after} & {*"TU"})


async def state_any(world, text, grouping):
    request = world.rig.request("box.set", "*", grouping=grouping)
    request = replace(request, terms=replace(request.terms, clauses=terms(text).clauses))
    rule = only(await world.rig.db.run(lambda tx: rules.add(tx, [request]))).uuid
    await rest(world)
    return rule


@GROUPINGS
async def test_a_move_that_is_short_of_one_tape_keeps_the_other(world, grouping):
    rule = await keep(world, "box.set", "T|U", at="T|U", copies=2, grouping=grouping)
    await drain(world, "U", to="T", move_rules=False)
    await restate(world, rule, "2 B|C|T|U")
    assert all("T" in stores for stores in await rest(world)) and await number(world, rule) == 1


async def test_a_new_rule_on_data_that_all_lies_on_one_tape_gets_that_number(world):
    for name in await join(world.rig, "more") + await join(world.rig, "yet"):
        world.ids.append((await world.rig.upload(f"{name}.f", "A", DATA, name)).id)
    await keep(world, "box.set", "T", at="T")
    rule = await world.rig.add_rule("box.set", "B|T|U", 2)
    assert await number(world, rule) == 1 and await rest(world) == {"BT"}


async def test_a_rule_that_waits_for_closed_stores_takes_each_open_one_first(world):
    for name in "CDE":
        await change_store(world.rig, name, can_write=False)
    rule = await world.rig.add_rule("box.set", "B|C|D|E", 2, ignore_availability=True)
    placer = planning.placer_for((await world.rig.db.read(lambda tx: rules.get(tx, [rule])))[rule], world.rig.db.grid)
    [budget] = (await world.rig.db.read(lambda tx: quotas.budgets(tx, [1]))).values()
    assert all(world.rig.store("B").id in placer.place(Unit(id_, 1, 1), budget) for id_ in range(1, 50))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="stopgap-uses-up-quota-of-tape-copy")
async def test_stopgaps_give_their_quota_to_the_tape_and_stay_until_it_has_the_files(world):
    rig = world.rig
    for name in "BCT":
        await set_tier(world, name, "1")
    await keep(world, "other", "A", at="A")
    mei = await new_account(rig, "mei", {"*": 2 * 9 * len(DATA)})
    rule = await add_as(rig, mei, "box.set", "B|T", 2)
    await rest(world)
    await rig.db.run(revising(rule, "tier=1"))
    await set_tier(world, "T", "2")
    await rest(world)
    world.ids = [(await rig.upload(f"late.{n}", "A", DATA, "set")).id for n in range(3)]
    await rig.attach("other", *(f"late.{n}" for n in range(3)))
    await rest(world)
    assert await rest(world) == {"ABC"}
    await set_tier(world, "T", "1")
    for _ in range(2):
        await settle(rig)
        await world.reap()
        assert await world.copies() == [{"A", "B", "C"}] * 3
        await world.retry_stuck()
    assert await rest(world) <= {"ABT", "ACT"} and (await rig.progress(rule)).state == "OK"
