"""What joins a container after a drain has moved its rules gets as many copies as what was there before."""

from dataclasses import replace
from functools import partial
from itertools import product

import pytest

from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.policy import revision, rules, shortfalls
from kestrel.daemons import evaluator
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.rules import Clause, Grouping
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, revising, settle, sql
from tests.support.tapes import DATA, erase, undo


@pytest.fixture
async def rig(database_url, tmp_path):
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDE"}) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def drain(world, name, to="D|E", move_rules=True):
    rig = world.rig
    await rig.db.run(partial(draining.start, name=name, destination=to, move_rules=move_rules, dead=False))
    await rig.db.refresh_grid()
    await settle(rig)
    for _ in range(2):
        await sql(rig, "UPDATE drains SET pass_from = catalogue_now()")
        await draining.advance(rig.db)
    await world.copy()
    await world.reap()


async def copies_of_later_files(world, datasets):
    """Away from where they are uploaded."""
    world.ids = [(await world.rig.upload(f"{name}.f", "A", DATA, name)).id for name in datasets]
    await world.copy()
    return {len(stores - {"A"}) for stores in await world.copies()}


async def join(rig, prefix):
    for name in (names := [f"{prefix}{n}" for n in range(8)]):
        await rig.create(name)
        await rig.attach("box.set", name)
    return names


@pytest.mark.parametrize("groupings", [*product([Grouping.DATASET, Grouping.NONE], repeat=2)], ids="-".join)
@pytest.mark.parametrize("history", ["two drains", "one drain", "undone"])
async def test_later_datasets_get_both_copies(rig, groupings, history):
    world = await World(rig).fill(1)
    await rig.add_rule("box.set", "B", grouping=groupings[0])
    await change_store(rig, "E", can_write=False)
    await rig.add_rule("box.set", "D|E" if history == "one drain" else "C", grouping=groupings[1])
    await world.copy()
    await change_store(rig, "E", can_write=True)
    for name in "B" if history == "one drain" else "BC":
        await drain(world, name)
    assert (await world.copies())[0] - {"A"} == {"D", "E"}
    if history == "undone":
        await erase(rig, "box.set")
        await settle(rig)
        await undo(rig, "box.set")
        await settle(rig)
    assert await copies_of_later_files(world, await join(rig, "later")) == {2}


async def test_datasets_that_were_empty_during_the_drains_get_both_copies(rig):
    world = await World(rig).fill(1)
    empty = await join(rig, "empty")
    for name in "BC":
        await rig.add_rule("box.set", name)
    await world.copy()
    for name in "BC":
        await drain(world, name)
    assert await copies_of_later_files(world, empty) == {2}


@pytest.mark.parametrize("second", ["B", "C"])
async def test_two_accounts_keep_as_many_copies_as_before(rig, second):
    world = await World(rig).fill(1)
    await rig.add_rule("box.set", "B")
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "box.set", second)
    await world.copy()
    for name in "BC":
        await drain(world, name)
    assert await copies_of_later_files(world, await join(rig, "later")) == {len({"B", second})}


async def drained_while_empty(rig, grouping):
    world = await World(rig).fill(0)
    await rig.add_rule("box.set", "B", grouping=grouping)
    await add_as(rig, await new_account(rig, "bob", {"*": None}), "box.set", "C", grouping=grouping)
    for name in "BC":
        await drain(world, name)
    return world


async def copies_once_the_drains_have_looked_again(world, datasets):
    await copies_of_later_files(world, datasets)
    for name in "BC":
        await drain(world, name)
    return {len(stores - {"A"}) for stores in await world.copies()}


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_two_accounts_whose_rules_had_no_files_during_the_drains_keep_both_copies(rig, grouping):
    world = await drained_while_empty(rig, grouping)
    assert await copies_once_the_drains_have_looked_again(world, ["set"]) == {2}
    assert await copies_of_later_files(world, await join(rig, "later")) == {2}


@pytest.mark.parametrize("order", ["BC", "CB"])
async def test_a_rule_on_an_empty_dataset_keeps_apart_from_its_containers(rig, order):
    world = await World(rig).fill(1)
    await rig.add_rule("box.set", "B")
    for name in (empty := await join(rig, "empty")):
        await rig.add_rule(name, "C")
    await world.copy()
    for name in order:
        await drain(world, name)
    assert await copies_once_the_drains_have_looked_again(world, empty) == {2}


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_rule_that_had_no_files_is_moved_before_its_store_is_removed(rig, grouping):
    world = await World(rig).fill(0)
    await rig.add_rule("box.set", "B|C", 2, grouping=grouping)
    for name in "BC":
        await drain(world, name)
    for name in "BC":
        await remove(rig, name)
    assert await copies_of_later_files(world, await join(rig, "later")) == {2}


async def kept_from_merging(rig):
    """The rules that are not met. Each must say that it would else share another's copy."""
    found = {rule: await rig.progress(rule) for (rule,) in await sql(rig, "SELECT uuid FROM rules WHERE NOT ended")}
    unmet = {rule for rule, progress in found.items() if progress.state != "OK"}
    assert all("would leave one fewer" in (found[rule].error or "") for rule in unmet), found
    return unmet


async def report_on(rig, name):
    return await rig.db.read(partial(drain_reports.report, name=name))


async def remove(rig, name):
    await store_removal.remove(rig.db, name, rig.db.run)
    await rig.db.refresh_grid()


@pytest.mark.parametrize("top", ["set", "box.set", "bare"])
@pytest.mark.parametrize("why", ["not asked to", "locked", "too few left"])
async def test_a_rule_with_no_files_that_is_left_is_named_and_keeps_its_store(rig, top, why):
    world = await World(rig).fill(0)
    await rig.create("bare", DidKind.CONTAINER)
    where, copies = ("B|C", 2) if why == "too few left" else ("B", 1)
    rule = await rig.add_rule(top, where, copies, locked=why == "locked")
    with pytest.raises(UnsupportedOperation, match="rules"):
        await remove(rig, "B")
    await drain(world, "B", "C" if why == "too few left" else "D|E", move_rules=why != "not asked to")
    report = await report_on(rig, "B")
    assert not report.done
    assert [(group.rule, group.example, group.blocked) for group in report.groups] == [(rule.hex, f"t:{top}", True)]
    with pytest.raises(UnsupportedOperation, match=f"{rule.hex} on t:{top}"):
        await remove(rig, "B")


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_one_clause_of_a_rule_with_no_files_is_moved_and_survives_an_undo(rig, grouping):
    world = await World(rig).fill(0)
    rule = await rig.add_rule("box.set", "B", grouping=grouping)
    clauses = (Clause(1, "C"), Clause(1, "B"))

    async def revise(tx):
        old = await rules.take(tx, rule, rig.author)
        await revision.revise(tx, old, replace(old.terms, clauses=clauses))

    await rig.db.run(revise)
    await drain(world, "B", "D")
    assert (await report_on(rig, "B")).done
    await remove(rig, "B")
    await erase(rig, "box.set")
    await settle(rig)
    await undo(rig, "box.set")
    await copies_of_later_files(world, ["set"])
    assert await world.copies() == [{"A", "C", "D"}]


@pytest.mark.parametrize("groupings", [*product(Grouping, repeat=2)], ids="-".join)
@pytest.mark.parametrize(("to", "order"), [("D", "BC"), ("D", "CB"), ("D|E", "BC"), ("D|E", "CB")])
async def test_a_rule_with_no_files_never_comes_to_share_a_copy(rig, groupings, to, order):
    world = await World(rig).fill(int(groupings[0] is not groupings[1]))
    await rig.create("empty")
    await rig.attach("box.set", "empty")
    await rig.add_rule("box.set", "B", grouping=groupings[0])
    await rig.add_rule("empty", "C", grouping=groupings[1])
    await world.copy()
    for name in order:
        await drain(world, name, to)
    await copies_of_later_files(world, ["empty"])
    if to == "D":
        assert len(await kept_from_merging(rig)) == 1
    else:
        assert (await world.copies())[0] - {"A"} == {"D", "E"}


@pytest.mark.parametrize("first", ["box.set", "empty"])
async def test_a_rule_with_no_files_goes_on_sharing_whichever_moves_first(rig, first):
    world = await World(rig).fill(1)
    await rig.create("empty")
    await rig.attach("box.set", "empty")
    for name in "box.set", "empty":
        await rig.add_rule(name, "B", locked=name != first)
    await world.copy()
    await drain(world, "B", "D")
    for (rule,) in await sql(rig, "SELECT uuid FROM rules"):
        await rig.db.run(revising(rule, locked=False))
    await drain(world, "B", "D")
    await copies_of_later_files(world, ["empty"])
    await drain(world, "B", "D")
    assert not await kept_from_merging(rig)
    assert (await world.copies())[0] - {"A"} == {"D"}


async def give_clauses(rig, rule, *clauses):
    async def revise(tx):
        old = await rules.take(tx, rule, rig.author)
        await revision.revise(tx, old, replace(old.terms, clauses=clauses))

    await rig.db.run(revise)


async def blocked_by(rig, name):
    """The rules that keep the drain from being done."""
    report = await report_on(rig, name)
    assert not report.done
    return {group.rule: group.why for group in report.groups if group.blocked}


@pytest.mark.parametrize("top", ["set", "box.set"])
@pytest.mark.parametrize("closed", ["", "E"])
async def test_rules_with_no_files_on_the_same_data_keep_apart_or_say_so(rig, top, closed):
    world = await World(rig).fill(0)
    for name in closed:
        await change_store(rig, name, can_write=False)
    stated = [await rig.add_rule(top, name) for name in "BC"]
    for name in "BC":
        await drain(world, name)
        await remove(rig, name)
    assert await copies_of_later_files(world, ["set"]) == {1 if closed else 2}
    assert await kept_from_merging(rig) == {*stated[1 : 1 + bool(closed)]}


async def test_a_rule_with_files_is_not_moved_onto_a_rule_on_an_empty_dataset_beneath_it(rig):
    world = await World(rig).fill(1)
    await rig.create("empty")
    await rig.attach("box.set", "empty")
    rule = await rig.add_rule("box.set", "B")
    await rig.add_rule("empty", "D")
    await world.copy()
    await drain(world, "B", "D")
    await copies_of_later_files(world, ["empty"])
    assert await kept_from_merging(rig) == {rule}
    await drain(world, "B")
    assert (await world.copies())[0] - {"A"} == {"D", "E"}


async def test_a_rule_with_no_files_that_allows_other_stores_keeps_from_another_rules(rig):
    world = await World(rig).fill(0)
    for name in "CD":
        await change_store(rig, name, can_write=False)
    for name in (empty := await join(rig, "empty")):
        await rig.add_rule(name, "B|C|D")
    for name in "CD":
        await change_store(rig, name, can_write=True)
    for name, other in zip(empty, "CD" * 4, strict=True):
        await rig.add_rule(name, other)
    await drain(world, "B", move_rules=False)
    assert await copies_of_later_files(world, empty) == {2}


async def moved_then_cornered(rig, top, to="D"):
    """The rule is left with C and D, of which a newer rule has D. Then C is drained."""
    world = await World(rig).fill(0)
    rule = await rig.add_rule(top, "B")
    await change_store(rig, "D", can_write=False)
    await drain(world, "B", "C|D")
    await change_store(rig, "D", can_write=True)
    await remove(rig, "B")
    newer = await rig.add_rule("set", "D")
    await drain(world, "C", to)
    return world, rule, newer


@pytest.mark.parametrize("top", ["set", "box.set"])
@pytest.mark.parametrize("to", ["D", "D|E"])
async def test_a_moved_rule_with_no_files_is_not_drained_onto_a_newer_rules_store(rig, top, to):
    world, rule, _ = await moved_then_cornered(rig, top, to)
    assert await copies_of_later_files(world, ["set"]) == {1 if to == "D" else 2}
    assert await kept_from_merging(rig) == ({rule} if to == "D" else set())


@pytest.mark.parametrize("way_out", ["moved", "cancelled", "other removed"])
async def test_a_moved_rule_that_waits_goes_on_once_it_has_a_way(rig, way_out):
    world, rule, newer = await moved_then_cornered(rig, "set")
    await copies_of_later_files(world, ["set"])
    await evaluator.retry_hopeful(rig.db, shortfalls.Outlooks({}, {}))
    await drain(world, "C", "D")
    assert await kept_from_merging(rig) == {rule}
    if way_out == "moved":
        await rig.db.run(revising(rule, "E"))
    elif way_out == "cancelled":
        await rig.db.run(partial(draining.cancel, name="C"))
        await rig.db.refresh_grid()
    else:
        await rig.remove_rule(newer)
    await settle(rig)
    await evaluator.retry_hopeful(rig.db, shortfalls.Outlooks({}, {}))
    await world.copy()
    assert await locked_at(rig, "set.f") == {"moved": "DE", "cancelled": "CD", "other removed": "D"}[way_out]
    if way_out != "cancelled":
        await remove(rig, "C")


async def test_moved_rules_keep_later_datasets_apart_after_a_clause_has_ended(rig):
    world = await World(rig).fill(1)
    for name in "BC":
        await give_clauses(rig, await rig.add_rule("box.set", name), Clause(1, name), Clause(1, "A"))
    await world.copy()
    for name in "BC":
        await drain(world, name)
    await sql(rig, "UPDATE rules SET clause_ends = ARRAY[NULL, catalogue_now() - interval '1 day']")
    assert [await rig.db.run(revision.end_clauses) for _ in range(3)] == [True, True, False]
    await settle(rig)
    assert await copies_of_later_files(world, await join(rig, "later")) == {2}


async def test_a_rule_that_lacks_one_store_does_not_keep_those_that_it_can_do_without(rig):
    world = await World(rig).fill(0)
    rule = await rig.add_rule("box.set", "B")
    await give_clauses(rig, rule, Clause(1, "B"), Clause(1, "C|D|E"))
    await drain(world, "B", move_rules=False)
    await remove(rig, "E")
    await drain(world, "D", "C", move_rules=False)
    assert (await report_on(rig, "D")).done
    await remove(rig, "D")
    for name in "BC":
        with pytest.raises(UnsupportedOperation, match=rule.hex):
            await remove(rig, name)


async def test_a_rule_that_needs_two_draining_stores_keeps_both_until_it_is_moved_as_advised(rig):
    world = await World(rig).fill(0)
    rule = await rig.add_rule("box.set", "B|C", 2)
    for name in "BC":
        await drain(world, name, move_rules=False)
    for name in "BC":
        assert "kestrel rule move" in (await blocked_by(rig, name))[rule.hex]
        with pytest.raises(UnsupportedOperation, match=rf"{rule.hex} on t:box.set\. Give each other stores"):
            await remove(rig, name)
    await give_clauses(rig, rule, Clause(2, "D|E"))
    await settle(rig)
    for name in "BC":
        await remove(rig, name)


async def test_a_rule_with_no_files_for_both_of_two_stores_is_moved_when_one_is_drained(rig):
    world = await World(rig).fill(0)
    await rig.add_rule("set", "B|C", 2)
    await drain(world, "B", "D")
    assert (await report_on(rig, "B")).done


async def with_an_empty_dataset(rig):
    world = await World(rig).fill(1)
    await rig.create("empty")
    await rig.attach("box.set", "empty")
    return world


async def add_while_closed(rig, closed, *arguments, **options):
    await change_store(rig, closed, can_write=False)
    rule = await rig.add_rule(*arguments, **options)
    await settle(rig)
    await change_store(rig, closed, can_write=True)
    return rule


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
@pytest.mark.parametrize("to", ["D", "D|E"])
async def test_an_empty_datasets_rule_that_shared_the_store_does_not_block_its_drain(rig, grouping, to):
    world = await with_an_empty_dataset(rig)
    rule = await rig.add_rule("box.set", "B")
    await add_while_closed(rig, "D", "empty", "B|D", grouping=grouping)
    await world.copy()
    await drain(world, "B", to)
    assert not any(group.blocked for group in (await report_on(rig, "B")).groups)
    assert (await rig.progress(rule)).state == "OK" and "B" not in (await world.copies())[0]


@pytest.mark.parametrize("also_at_the_store", [False, True])
async def test_an_empty_datasets_rule_that_chose_the_destination_keeps_it_to_itself(rig, also_at_the_store):
    world = await World(rig).fill(1)
    rule = await rig.add_rule("box.set", "B")
    await rig.create("inner", DidKind.CONTAINER)
    await rig.attach("box.set", "inner")
    await rig.create("empty")
    await rig.attach("inner", "empty")
    other = await add_while_closed(rig, "B", "inner", "B|D")
    if also_at_the_store:
        await rig.create("second")
        await rig.attach("inner", "second")
        await sql(
            rig,
            "INSERT INTO placements (rule, dataset, stores) SELECT r.id, d.id, ARRAY[$2::int] FROM rules r, dids d "
            "WHERE r.uuid = $1 AND d.name = 'second'",
            other,
            rig.db.grid.store_named("B").id,
        )
    await world.copy()
    await drain(world, "B", "D")
    await copies_of_later_files(world, ["empty"])
    assert await kept_from_merging(rig) == {rule}


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.ALL])
async def test_a_rule_with_files_that_allows_other_stores_keeps_from_an_empty_datasets_rule(rig, grouping):
    world = await with_an_empty_dataset(rig)
    await change_store(rig, "C", can_write=False)
    await add_while_closed(rig, "D", "box.set", "B|C|D", grouping=grouping)
    await change_store(rig, "C", can_write=True)
    await rig.add_rule("empty", "D")
    await world.copy()
    await drain(world, "B", move_rules=False)
    assert await copies_of_later_files(world, ["empty"]) == {2}


async def test_moved_rules_keep_later_datasets_apart_after_a_change_of_copies(rig):
    world = await World(rig).fill(1)
    stated = [await rig.add_rule("box.set", name) for name in "BC"]
    await world.copy()
    await drain(world, "B", "C|D|E")
    await drain(world, "C", "D|E")
    for copies in 2, 1:
        await rig.db.run(revising(stated[0], copies=copies))
    await rig.db.run(revising(stated[1], where="D|E"))
    await world.copy()
    assert await copies_of_later_files(world, await join(rig, "later")) == {2}


async def test_a_moved_rule_with_files_is_not_drained_onto_an_empty_datasets_rule(rig):
    world = await with_an_empty_dataset(rig)
    await rig.add_rule("box.set", "B", grouping=Grouping.ALL)
    await world.copy()
    await change_store(rig, "D", can_write=False)
    await drain(world, "B", "C|D")
    await change_store(rig, "D", can_write=True)
    await rig.add_rule("empty", "D")
    await drain(world, "C")
    assert await copies_of_later_files(world, ["empty"]) == {2}


async def test_a_rule_may_share_an_heir_with_one_that_could_have_shared_the_drained_store(rig):
    world = await with_an_empty_dataset(rig)
    await rig.add_rule("box.set", "B")
    await rig.add_rule("empty", "B|D", grouping=Grouping.NONE)
    await world.copy()
    await drain(world, "B", "D")
    assert await copies_of_later_files(world, ["empty"]) == {1}
    assert not await kept_from_merging(rig)


async def test_draining_two_stores_does_not_merge_a_rule_with_an_empty_one_at_the_other(rig):
    world = await with_an_empty_dataset(rig)
    await add_while_closed(rig, "B", "box.set", "B|C")
    rule = await add_while_closed(rig, "D", "empty", "B|D")
    await world.copy()
    for name in "BC":
        await rig.db.run(partial(draining.start, name=name, destination="D", move_rules=True, dead=False))
    for name in "BC":
        await drain(world, name, "D")
    await copies_of_later_files(world, ["empty"])
    assert await kept_from_merging(rig) == {rule}


async def test_an_empty_rule_that_its_owner_moved_during_a_drain_keeps_its_own_store(rig):
    world = await with_an_empty_dataset(rig)
    rule = await rig.add_rule("box.set", "B")
    other = await add_while_closed(rig, "D", "empty", "B|D")
    await world.copy()
    await drain(world, "B", move_rules=False)
    await rig.db.run(revising(other, "E"))
    await drain(world, "B", "E")
    await copies_of_later_files(world, ["empty"])
    assert await kept_from_merging(rig) == {rule}


async def test_a_moved_rule_that_waits_goes_on_as_soon_as_its_rival_is_removed(rig):
    world, _, newer = await moved_then_cornered(rig, "set")
    await copies_of_later_files(world, ["set"])
    seen = await evaluator.retry_hopeful(rig.db, shortfalls.Outlooks({}, {}))
    await rig.remove_rule(newer)
    await settle(rig)
    await evaluator.retry_hopeful(rig.db, seen)
    await world.copy()
    assert await locked_at(rig, "set.f") == "D" and not await kept_from_merging(rig)
