"""A move that the owner did not ask for keeps each file's number of copies, their medium, and one payer for each."""

from contextlib import suppress
from dataclasses import replace
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.admin.rebalancing import choosing, starting
from kestrel.catalogue.copies import files
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import revision, rules
from kestrel.decisions.files import transitions
from kestrel.model.errors import InsufficientAccountLimit, InsufficientTargetRSEs
from kestrel.model.files import ReplicaState
from kestrel.model.rules import Clause, Grouping, RuleRequest, Terms
from kestrel.model.sentences import parse_sentence
from kestrel.standin.spec import TapeSpec
from tests.catalogue.test_later_data_stays_apart import drain, join
from tests.catalogue.test_undo_model import World
from tests.support.old_data import migrate_again
from tests.support.rig import did, only, running_rig
from tests.support.rule_steps import change_store, expire, new_account, revising, settle, sql
from tests.support.tapes import DATA

GROUPINGS = pytest.mark.parametrize("grouping", list(Grouping))


@pytest.fixture
async def world(database_url, tmp_path):
    """Its files are in the dataset `other` too, whose rules no planner of those on `set` can see."""
    stores = {name: {} for name in "ABCDE"} | {name: {"tape": TapeSpec()} for name in "TU"}
    async with running_rig(database_url, tmp_path, stores) as rig:
        await rig.set("upload.keep", "0s")
        world = await World(rig).fill(6)
        await rig.create("other")
        await rig.attach("other", *(f"set.{n}" for n in range(6)))
        yield world
        assert await rig.breaches() == []


async def keep(world, top, where, at, **options):
    """A rule that has its copy at that one of its stores."""
    rule = await world.rig.add_rule(top, at, **options)
    await world.copy()
    await world.rig.db.run(revising(rule, where))
    await rest(world)
    return rule


async def rest(world):
    """Returns the sets of stores that the files are at, as words."""
    await world.retry_stuck()
    await world.copy()
    await world.reap()
    await world.forget_discarded()
    return {"".join(sorted(stores)) for stores in await world.copies()}


async def give_up_on(world, rule, store):
    [(id_,)] = await sql(world.rig, "SELECT id FROM rules WHERE uuid = $1", rule)
    await world.rig.db.run(partial(revision.replace, id_=id_, avoid=[world.rig.store(store).id]))


@GROUPINGS
@pytest.mark.parametrize("rival", ["set", "other"])
async def test_a_drained_rule_takes_an_heir_rather_than_another_rules_copy(world, grouping, rival):
    rule = await keep(world, "box.set", "B|C", at="C", grouping=grouping)
    await keep(world, rival, "B", at="B")
    await drain(world, "C", to="D")
    assert await rest(world) == {"BD"} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
@pytest.mark.parametrize("rival", ["set", "other"])
async def test_with_no_heir_it_keeps_its_old_copy_until_the_other_rule_ends(world, grouping, rival):
    rule = await keep(world, "box.set", "B|C", at="C", grouping=grouping)
    other = await keep(world, rival, "B", at="B")
    await drain(world, "C", to="D", move_rules=False)
    assert await rest(world) == {"BC"} and "one fewer" in (await world.rig.progress(rule)).error
    await world.rig.remove_rule(other)
    await world.copy()
    assert (await world.rig.progress(rule)).state == "OK" and await rest(world) == {"B"}


@GROUPINGS
@pytest.mark.parametrize(("ends_at", "after"), [("D", "DE"), ("E", "CE")])
async def test_a_drain_takes_no_copy_that_another_rule_has_yet_to_leave(world, grouping, ends_at, after):
    await keep(world, "box.set", "C", at="C", grouping=grouping)
    other = await keep(world, "other", "E", at="E")
    await world.rig.db.run(revising(other, "D"))
    await settle(world.rig)
    await world.rig.db.run(partial(draining.start, name="C", destination="E", move_rules=True, dead=False))
    await world.rig.db.refresh_grid()
    for _ in range(2):
        await settle(world.rig)
        await world.retry_stuck()
        await world.reap()
        assert await world.copies() == [{"C", "E"}] * 6
    await world.rig.db.run(revising(other, ends_at))
    await rest(world)
    assert await rest(world) == {after}


@GROUPINGS
async def test_nor_one_that_a_rule_keeps_while_it_is_stuck_in_another_drain(world, grouping):
    await keep(world, "box.set", "C", at="C", grouping=grouping)
    other = await keep(world, "other", "E", at="E")
    await world.rig.db.run(revising(other, "D"))
    await settle(world.rig)
    for name, moves in ("D", False), ("C", True):
        await world.rig.db.run(partial(draining.start, name=name, destination="E", move_rules=moves, dead=False))
        await world.rig.db.refresh_grid()
        await settle(world.rig)
    assert await rest(world) == await rest(world) == {"CE"}
    await world.rig.db.run(revising(other, "B"))
    await rest(world)
    assert await rest(world) == {"BE"}


@pytest.mark.parametrize("freed", "BC")
async def test_a_stuck_rule_goes_to_whichever_heir_comes_free(world, freed):
    rule = await keep(world, "set", "D", at="D")
    others = {store: await keep(world, "other", store, at=store) for store in "BC"}
    await drain(world, "D", to="B|C")
    assert await rest(world) == {"BCD"}
    await world.rig.remove_rule(others[freed])
    await world.copy()
    assert (await world.rig.progress(rule)).state == "OK" and await rest(world) == {"BC"}


@pytest.mark.parametrize("rival", ["set", "other"])
@pytest.mark.parametrize(("source", "theirs"), ["BC", "CB"])
async def test_a_rebalance_whose_new_store_fails_goes_back(world, rival, source, theirs):
    rule = await keep(world, "set", "B|C|D", at=source)
    await keep(world, rival, theirs, at=theirs)
    db, store = world.rig.db, world.rig.store(source)
    assert await starting.start(lambda work, _: db.run(work), store.id, await choosing.choose(db, store, 1, "D"))
    await world.copy(lambda file, _: file.name == "set.0")
    await world.reap()
    await give_up_on(world, rule, "D")
    await settle(world.rig)
    await world.forget_discarded()
    assert await rest(world) == {"BC"} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_a_rule_whose_store_stops_matching_prefers_a_copy_of_its_own(world, grouping):
    for name in "BCD":
        await change_store(world.rig, name, attributes={"tier": "1"})
    await keep(world, "box.set", "tier=1", at="B", grouping=grouping)
    await keep(world, "other", "C", at="C")
    await change_store(world.rig, "B", attributes={"tier": "2"})
    assert await rest(world) == {"CD"}


async def test_a_rule_that_outgrows_its_store_prefers_a_copy_of_its_own(world):
    rule = await keep(world, "set", "B|C|D", at="B")
    await keep(world, "set", "C", at="C")
    world.ids.append((await world.rig.upload("late", "C", DATA, "set")).id)
    await settle(world.rig)
    await give_up_on(world, rule, "B")
    assert await rest(world) == {"CD"}


@pytest.mark.parametrize(("where", "to", "after"), [("T", "B|C|D|U", "U"), ("T", "B", "T"), ("B", "T|U|C", "C")])
async def test_an_heir_has_the_medium_of_the_store_for_which_it_stands(world, where, to, after):
    rule = await keep(world, "set", where, at=where, grouping=Grouping.NONE)
    await drain(world, where, to=to)
    assert await rest(world) == {after}
    assert (await world.rig.progress(rule)).state == ("STUCK" if after == where else "OK")


async def test_a_rule_that_leaves_a_disk_and_a_tape_at_once_gets_one_of_each(world):
    rig = world.rig
    await rig.add_rule("set", "B|T", 2, grouping=Grouping.NONE)
    await rest(world)
    for name in "BT":
        await rig.db.run(partial(draining.start, name=name, destination="C|D|E|U", move_rules=True, dead=False))
    await rig.db.refresh_grid()
    assert await rest(world) <= {"CU", "DU", "EU"}


async def drain_both(rig, to):
    for name in "BT":
        await rig.db.run(partial(draining.start, name=name, destination=to, move_rules=True, dead=False))
    await rig.db.refresh_grid()


@pytest.mark.parametrize("where", ["B|T", "B|T|C|D|U"], ids=["heirs", "own stores"])
async def test_the_wish_for_different_sites_costs_no_tape_copy(world, where):
    rig = world.rig
    for n in range(14):
        world.ids.append((await rig.upload(f"more.{n}", "A", DATA, "set")).id)
    for name in "CU":
        await change_store(rig, name, attributes={"site": "one"})
    await keep(world, "set", where, at="B|T", copies=2, grouping=Grouping.NONE)
    await drain_both(rig, "C|D|U")
    assert await rest(world) == {"DU"}


async def test_data_that_comes_after_a_disk_and_a_tape_were_drained_gets_one_of_each(world):
    rig = world.rig
    await rig.add_rule("set", "B|T", 2, grouping=Grouping.NONE)
    await rest(world)
    await drain_both(rig, "C|D|E|U")
    await rest(world)
    for n in range(8):
        world.ids.append((await rig.upload(f"more.{n}", "A", DATA, "set")).id)
    assert await rest(world) <= {"CU", "DU", "EU"}


@pytest.mark.parametrize("order", ["BT", "TB"])
async def test_blocked_drains_that_get_their_heirs_in_turn_keep_the_tape_copy(world, order):
    rig = world.rig
    clauses = Clause(2, "B|T"), Clause(1, "A")
    only(await rig.db.run(lambda tx: rules.add(tx, [RuleRequest(did("set"), 1, Terms(clauses))])))
    await rest(world)
    for move_rules in False, True:
        for name in order:
            await drain(world, name, to="C|D|E|U", move_rules=move_rules)
    assert await rest(world) <= {"ACU", "ADU", "AEU"}


@pytest.mark.parametrize("where", ["B|T", "B|T|C|D|E|U"], ids=["heirs", "own stores"])
async def test_a_tapes_drain_during_a_disks_keeps_the_tape_copy(world, where):
    rig = world.rig
    await keep(world, "set", where, at="B|T", copies=2, grouping=Grouping.NONE)
    for name in "BT":
        await rig.db.run(partial(draining.start, name=name, destination="C|D|E|U", move_rules=True, dead=False))
        await rig.db.refresh_grid()
        await settle(rig)
    assert await rest(world) <= {"CU", "DU", "EU"}


async def block_and_then_name_heirs(world, order, to):
    for name in order:
        await world.rig.db.run(partial(draining.start, name=name, destination=to, move_rules=False, dead=False))
    await world.rig.db.refresh_grid()
    await rest(world)
    for name in order:
        await drain(world, name, to=to)
        await rest(world)


@GROUPINGS
@pytest.mark.parametrize(("at", "order", "after"), [("T", "BT", "U"), ("B", "TB", "C")])
async def test_no_copy_follows_the_heir_of_a_store_of_the_other_medium(world, grouping, at, order, after):
    rule = await keep(world, "box.set", "B|T", at=at, grouping=grouping)
    await block_and_then_name_heirs(world, order, "C|U")
    assert await rest(world) == {after} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_nor_does_it_for_lack_of_quota(world, grouping):
    await world.rig.set_quota("U", 0)
    await keep(world, "box.set", "B|T", at="T", grouping=grouping)
    await drain_both(world.rig, "C|U")
    for _ in range(2):
        assert await rest(world) == {"T"}
    await world.rig.set_quota("U", None)
    assert await rest(world) == {"U"}


@GROUPINGS
async def test_a_tapes_heirs_take_no_disks_copy_of_old_or_later_data(world, grouping):
    rig = world.rig
    await change_store(rig, "E", tape=True)
    await rig.add_rule("box.set", "B|T", 2, grouping=grouping)
    await rest(world)
    await block_and_then_name_heirs(world, "TB", "C|E|U")
    for name in await join(rig, "later"):
        world.ids.append((await rig.upload(f"{name}.f", "A", DATA, name)).id)
    assert await rest(world) <= {"CE", "CU"}


async def one_dataset_on_each_medium(world, where):
    """As an earlier release could leave a rule."""
    rig = world.rig
    rule = await keep(world, "box.set", where, at="T")
    await sql(rig, "UPDATE rules SET tapes = NULL")
    await change_store(rig, "T", can_write=False)
    [name, *_] = await join(rig, "later")
    world.ids.append((await rig.upload("later.f", "A", DATA, name)).id)
    assert await rest(world) == {"B", "T"}
    return rule


@pytest.mark.parametrize("snag", [None, "cached on disk", "no quota"])
async def test_each_dataset_of_an_older_rule_keeps_its_own_medium(world, snag):
    rig = world.rig
    await one_dataset_on_each_medium(world, "B|T")
    if snag == "cached on disk":
        await rig.remove_rule(await keep(world, "other", "B", at="B"))
    await rig.set_quota("U", 0 if snag == "no quota" else None)
    await block_and_then_name_heirs(world, "BT", "C|U")
    await rig.set_quota("U", None)
    await rest(world)
    assert await world.copies() == [{"U"}] * 6 + [{"C"}]


async def test_a_disks_heirs_take_no_later_copy_from_a_tape_that_stays(world):
    await world.rig.add_rule("set", "B|T", 2, grouping=Grouping.NONE)
    await rest(world)
    await change_store(world.rig, "T", can_write=False)
    await drain(world, "B", to="C|D")
    world.ids.append((await world.rig.upload("late", "A", DATA, "set")).id)
    await rest(world)
    await change_store(world.rig, "T", can_write=True)
    assert await rest(world) <= {"CT", "DT"}


@GROUPINGS
async def test_a_rule_keeps_its_old_tape_until_it_can_pay_for_the_new_one(world, grouping):
    rig = world.rig
    await rig.set_quota("U", 0)
    rule = await rig.add_rule("box.set", "B|T", 2, grouping=grouping)
    await rest(world)
    await drain_both(rig, "C|D|U")
    for _ in range(2):
        assert all("T" in stores for stores in await rest(world))
    assert "quota" in (await rig.progress(rule)).error
    await rig.set_quota("U", None)
    assert await rest(world) <= {"CU", "DU"}


async def test_the_upgrade_brings_a_rule_back_to_tape(world):
    rig = world.rig
    rule = await keep(world, "set", "T", at="T")
    await change_store(rig, "B", tape=True)
    await change_store(rig, "U", can_write=False)
    await drain(world, "T", to="B|U")
    await change_store(rig, "U", can_write=True)
    await sql(rig, "UPDATE stores SET tape = false WHERE name = 'B'")
    await sql(rig, "DELETE FROM drifts")
    assert await rest(world) == {"B"} and (await rig.progress(rule)).state == "OK"  # As version 0.4 could leave it.
    await migrate_again(rig, "heirs_of_another_medium")
    assert await rest(world) == {"U"} and (await rig.progress(rule)).state == "OK"


async def test_a_last_copy_that_no_rule_wants_keeps_to_its_medium(world):
    await world.rig.remove_rule(await keep(world, "set", "T", at="T"))
    await begin_to_drain(world.rig, "T", to="B|C|D|U")
    await world.rig.db.run(partial(draining.end_moves, after=0))
    assert await rest(world) == {"U"}


async def test_the_last_copies_of_a_dataset_stay_together(world):
    await drain(world, "A", to="B|C|D|E", move_rules=False)
    assert await rest(world) in [{store} for store in "BCDE"]


async def begin_to_drain(rig, name, to):
    await rig.db.run(partial(draining.start, name=name, destination=to, move_rules=False, dead=False))
    await rig.db.refresh_grid()
    await settle(rig)
    await draining.advance(rig.db)


async def test_the_rule_that_carried_a_last_copy_does_not_block_the_next_drain(world):
    await begin_to_drain(rig := world.rig, "A", to="B")
    await world.copy()
    await begin_to_drain(rig, "B", to="C")
    assert await rest(world) == {"B"}
    await rig.db.run(partial(draining.end_moves, after=0))
    await drain(world, "B", to="C", move_rules=False)
    assert await rest(world) == {"C"}


@GROUPINGS
async def test_among_its_own_stores_a_drained_rule_keeps_to_its_medium(world, grouping):
    await keep(world, "box.set", "*", at="T", grouping=grouping)
    await drain(world, "T", to="U", move_rules=False)
    assert await rest(world) == {"U"}


@GROUPINGS
@pytest.mark.parametrize(("brief", "lasting"), ["BT", "TB"])
async def test_the_copy_that_goes_is_that_of_the_clause_that_ended(world, grouping, brief, lasting):
    rig = world.rig
    sentence = parse_sentence(f"one at {brief} for 7 days plus one at B or T forever", rig.db.grid.index)
    request = RuleRequest(did("box.set"), 1, Terms(sentence.clauses, grouping=grouping))
    only(await rig.db.run(lambda tx: rules.add(tx, [replace(request, clause_lifetimes=sentence.clause_lifetimes)])))
    assert await rest(world) == {"BT"}
    await sql(rig, "UPDATE rules SET clause_ends[1] = catalogue_now()")
    await expire(rig)
    assert await rest(world) == {lasting}
    assert await sql(rig, "SELECT moves FROM rules") == [(None,)]


async def test_so_it_is_for_a_second_clause_that_ends_before_the_rule_is_met_again(world):
    rig = world.rig
    for name in await join(rig, "more"):
        world.ids.append((await rig.upload(f"{name}.f", "A", DATA, name)).id)
    sentence = parse_sentence(
        "one at C for 1 day plus one at B for 2 days plus one at B or T forever", rig.db.grid.index
    )
    request = RuleRequest(did("box.set"), 1, Terms(sentence.clauses), clause_lifetimes=sentence.clause_lifetimes)
    only(await rig.db.run(lambda tx: rules.add(tx, [request])))
    await rig.start_upload("open", "A", DATA, "set")
    for left in "BCT", "BT":
        assert await rest(world) == {left}
        await sql(rig, "UPDATE rules SET clause_ends[1] = catalogue_now()")
        await expire(rig)
    assert await rest(world) == {"T"}


async def test_a_rebalance_of_one_dataset_lets_no_drain_merge_anothers_copies(world):
    rig = world.rig
    await keep(world, "set", "B", at="B")
    await keep(world, "box.set", "B|C|D", at="C")
    await rig.create("second")
    await rig.attach("box.set", "second")
    await rig.upload("second.f", "B", DATA, "second")
    await settle(rig)
    store = rig.store("B")
    assert await starting.start(
        lambda work, _: rig.db.run(work), store.id, await choosing.choose(rig.db, store, 1, "D")
    )
    await drain(world, "C", move_rules=False)
    assert await rest(world) == {"BD"}


async def test_a_last_copy_changes_its_medium_once_nothing_else_is_left(world):
    await begin_to_drain(rig := world.rig, "A", to="B|T")
    await begin_to_drain(rig, "B", to="T")
    await rig.db.run(partial(draining.end_moves, after=0))
    await drain(world, "A", to="B|T", move_rules=False)
    assert await rest(world) == {"T"}


async def test_a_removed_disk_whose_only_heirs_are_tapes_keeps_them(world):
    """As version 0.4 could leave it. Nobody can name other heirs for it now."""
    rig = world.rig
    await change_store(rig, "B", tape=True)
    rule = await keep(world, "box.set", "B", at="B")
    await drain(world, "B", to="T")
    await rest(world)
    await store_removal.remove(rig.db, "B", rig.db.run)
    await sql(rig, "UPDATE former_stores SET tape = false")
    await change_store(rig, "E", can_write=False)  # So that the grid is read again.
    [name, *_] = await join(rig, "later")
    world.ids.append((await rig.upload("later.f", "A", DATA, name)).id)
    assert await rest(world) == {"T"} and (await rig.progress(rule)).state == "OK"


def giving(uuid, account):
    async def work(tx):
        return await revision.revise(tx, await rules.take(tx, uuid, Author(1, admin=True)), account=account)

    return work


async def payers(world):
    return {lock.account for file in await world.look() for lock in file.locks}


@GROUPINGS
async def test_whoever_gets_a_moving_rule_pays_for_its_old_copies_too(world, grouping):
    rig, size = world.rig, 6 * len(DATA)
    rule = await keep(world, "box.set", "B", at="B", grouping=grouping)
    await rig.db.run(revising(rule, "C"))
    await settle(rig)
    with pytest.raises(InsufficientAccountLimit, match="at B"):
        await rig.db.run(giving(rule, await new_account(rig, "poor", {"B": size - 1, "C": size})))
    await rig.db.run(giving(rule, heir := await new_account(rig, "heir", {"B": size, "C": size})))
    await settle(rig)
    assert await payers(world) == {heir} and await world.copies() == [{"B"}] * 6
    assert await rest(world) == {"C"}


async def test_whoever_gets_a_divided_rule_needs_quota_where_its_copies_lie(world):
    rig, size = world.rig, 4 * len(DATA)
    for name in "BC":
        await change_store(rig, name, capacity=size)
    rule = await rig.add_rule("box.set", "B|C")
    await world.copy(lambda file, _: file.name < "set.4")
    [home] = (await world.copies())[0] - {"A"}
    [other] = {*"BC"} - {home}
    await give_up_on(world, rule, home)
    assert await rest(world) == {"B", "C"}
    before = await world.copies()
    with pytest.raises(InsufficientAccountLimit, match=f"at {other}"):
        await rig.db.run(giving(rule, await new_account(rig, "poor", {home: None, other: 0})))
    await rig.db.run(giving(rule, heir := await new_account(rig, "heir", {home: size, other: size // 2})))
    await settle(rig)
    assert await payers(world) == {heir} and (await rig.progress(rule)).state == "OK"
    assert await world.copies() == before


@GROUPINGS
@pytest.mark.parametrize(("at", "other", "heir"), ["TBU"])
async def test_a_drained_copy_waits_for_its_medium_though_its_rule_allows_the_other(world, grouping, at, other, heir):
    rule = await keep(world, "box.set", "B|T", at=at, grouping=grouping)
    await drain(world, at, to=other, move_rules=False)
    assert await rest(world) == {at} and "medium" in (await world.rig.progress(rule)).error
    await drain(world, at, to=heir)
    assert await rest(world) == {heir} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
@pytest.mark.parametrize(("move_rules", "after"), [(True, "C"), (False, "T")])
async def test_a_drained_disk_copy_goes_to_its_rules_tape_only_for_lack_of_a_disk(world, grouping, move_rules, after):
    rule = await keep(world, "box.set", "B|T", at="B", grouping=grouping)
    await drain(world, "B", to="C", move_rules=move_rules)
    assert await rest(world) == {after} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_its_owner_may_move_it_to_the_other_medium(world, grouping):
    rule = await keep(world, "box.set", "B|T", at="T", grouping=grouping)
    await drain(world, "T", to="B", move_rules=False)
    await world.rig.db.run(revising(rule, "B"))
    assert await rest(world) == {"B"}


@pytest.mark.parametrize("full_from_the_start", [True, False])
async def test_last_copies_go_to_the_drains_tape_if_its_disk_is_full(world, full_from_the_start):
    await change_store(rig := world.rig, "B", capacity=1 if full_from_the_start else 10**9)
    await begin_to_drain(rig, "A", to="B|T")
    await change_store(rig, "B", capacity=1)
    await rig.db.run(partial(draining.end_moves, after=0))
    await drain(world, "A", to="B|T", move_rules=False)
    assert await rest(world) == {"T"}


async def test_last_copies_that_have_filled_the_disk_stay_there(world):
    await begin_to_drain(rig := world.rig, "A", to="B|T")
    await world.copy()
    await change_store(rig, "B", capacity=1)
    await rig.db.run(partial(draining.end_moves, after=0))
    assert await sql(rig, "SELECT count(*) FROM drain_moves") == [(6,)] and await rest(world) == {"B"}


async def set_tier(world, names, tier):
    for name in names:
        await change_store(world.rig, name, attributes={"tier": tier})


async def declare_dead(world, name):
    await world.rig.db.run(partial(draining.start, name=name, destination=None, move_rules=False, dead=True))
    await world.rig.db.refresh_grid()
    await draining.advance(world.rig.db)


@GROUPINGS
@pytest.mark.parametrize(("way_out", "after"), [("another tape", "U"), ("it matches again", "T"), ("its owner", "B")])
async def test_a_tape_copy_stays_on_tape_when_its_store_stops_matching(world, grouping, way_out, after):
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    await set_tier(world, "T", "2")
    for _ in range(2):
        assert await rest(world) == {"T"} and "no other tape" in (await world.rig.progress(rule)).error
    if way_out == "its owner":
        await world.rig.db.run(revising(rule, "B"))
    else:
        await set_tier(world, after, "1")
    assert await rest(world) == {after} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_so_it_does_when_a_draining_tape_stops_matching(world, grouping):
    await set_tier(world, "BT", "1")
    await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    await drain(world, "T", to=None, move_rules=False)
    await set_tier(world, "T", "2")
    for _ in range(2):
        assert await rest(world) == {"T"}


@GROUPINGS
async def test_two_tapes_that_stop_matching_at_once_need_two_others(world, grouping):
    await change_store(world.rig, "E", tape=True)
    await set_tier(world, "BCETU", "1")
    await keep(world, "box.set", "tier=1", at="T|U", copies=2, grouping=grouping)
    await set_tier(world, "TU", "2")
    for _ in range(2):
        assert all({"T", "U"} <= set(stores) for stores in await rest(world))


@GROUPINGS
@pytest.mark.parametrize("order", ["drain first", "death first", "no quota at first"])
async def test_a_dead_disks_copy_is_replaced_while_a_draining_tapes_copy_waits(world, grouping, order):
    rig = world.rig
    rule = await keep(world, "box.set", "B|C|D|T", at="B|T", copies=2, grouping=grouping)
    for name in "CD" * (order == "no quota at first"):
        await rig.set_quota(name, 0)
    if order == "death first":
        await declare_dead(world, "B")
    await drain(world, "T", to=None, move_rules=False)
    if order != "death first":
        await declare_dead(world, "B")
    await rest(world)
    for name in "CD":
        await rig.set_quota(name, None)
    for _ in range(2):
        assert {stores.replace("B", "") for stores in await rest(world)} <= {"CT", "DT"}
    await drain(world, "T", to="U")
    assert {stores.replace("B", "") for stores in await rest(world)} <= {"CU", "DU"}
    assert (await rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_a_dataset_that_fills_its_tape_goes_on_at_another_and_not_on_disk(world, grouping):
    rule = await keep(world, "box.set", "B|T|U", at="T", grouping=grouping)
    world.ids.append((await world.rig.upload("late", "A", DATA, "set")).id)
    await settle(world.rig)
    await give_up_on(world, rule, "T")
    await rest(world)
    *others, last = await world.copies()
    assert (await world.rig.progress(rule)).state == "OK"
    assert others == [{"T"} if grouping is Grouping.NONE else {"U"}] * 6
    assert last == {"U"}


@GROUPINGS
async def test_what_is_on_a_full_tape_stays_on_tape_and_the_rest_gets_its_copy(world, grouping):
    await change_store(rig := world.rig, "T", capacity=6 * len(DATA))
    rule = await keep(world, "box.set", "B|T", at="T", grouping=grouping)
    world.ids.append((await rig.upload("late", "A", DATA, "set")).id)
    await settle(rig)
    await give_up_on(world, rule, "T")
    await settle(rig)
    assert "a disk has one for now" in (await rig.progress(rule)).error
    await world.copy(lambda _, store: store.name != "T")
    for _ in range(2):
        await world.retry_stuck()
        await world.reap()
        assert await world.copies() == [{"T"}] * 6 + [{"B"}] and (await rig.progress(rule)).state != "OK"
    await change_store(rig, "T", capacity=None)
    assert await rest(world) == {"T"} and (await rig.progress(rule)).state == "OK"


@GROUPINGS
@pytest.mark.parametrize("drained", [True, False], ids=["drained", "changed"])
async def test_a_new_file_gets_its_copy_while_the_older_ones_wait_on_tape(world, grouping, drained):
    await set_tier(world, "BT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    await (drain(world, "T", to=None, move_rules=False) if drained else set_tier(world, "T", "2"))
    await rest(world)
    world.ids.append((await world.rig.upload("late", "A", DATA, "set")).id)
    await rest(world)
    assert "B" in (await world.copies())[-1]
    for _ in range(2):
        await rest(world)
        assert await world.copies() == [{"T"}] * 6 + [{"B"}] and (await world.rig.progress(rule)).state == "STUCK"
    await set_tier(world, "U", "1")
    assert await rest(world) == {"U"}
    assert (await world.rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.ALL])
@pytest.mark.parametrize("drained", [True, False], ids=["drained", "changed"])
async def test_a_new_file_gets_the_disk_that_its_waiting_dataset_has(world, grouping, drained):
    await set_tier(world, "BT", "1")
    await keep(world, "box.set", "tier=1", at="B|T", copies=2, grouping=grouping)
    await (drain(world, "T", to=None, move_rules=False) if drained else set_tier(world, "T", "2"))
    await rest(world)
    world.ids.append((await world.rig.upload("late", "A", DATA, "set")).id)
    await rest(world)
    *others, last = await world.copies()
    assert others == [{"B", "T"}] * 6 and "B" in last


@GROUPINGS
async def test_a_tape_whose_drain_is_cancelled_stands_for_no_other(world, grouping):
    await keep(world, "box.set", "B|C|T|U", at="T|U", copies=2, grouping=grouping)
    for name in "TU":
        await drain(world, name, to="B", move_rules=False)
    assert await rest(world) == {"TU"}
    await world.rig.db.run(partial(draining.cancel, name="T"))
    await world.rig.db.refresh_grid()
    for _ in range(2):
        assert await rest(world) == {"TU"}


@GROUPINGS
async def test_asking_for_more_copies_costs_no_waiting_tape_copy(world, grouping):
    await set_tier(world, "BCT", "1")
    rule = await keep(world, "box.set", "tier=1", at="T", grouping=grouping)
    await set_tier(world, "T", "2")
    await rest(world)
    with suppress(InsufficientTargetRSEs):
        await world.rig.db.run(revising(rule, "tier=1", copies=2))
    for _ in range(2):
        assert all("T" in stores for stores in await rest(world))


@GROUPINGS
@pytest.mark.parametrize("trouble", ["full", "changed"])
async def test_a_tape_copy_waits_if_its_new_tape_is_of_no_use(world, grouping, trouble):
    rig = world.rig
    await set_tier(world, "BCTU", "1")
    rule = await keep(world, "box.set", "tier=1", at="B|T", copies=2, grouping=grouping)
    await rig.db.run(partial(draining.start, name="T", destination=None, move_rules=False, dead=False))
    await rig.db.refresh_grid()
    await settle(rig)
    await (give_up_on(world, rule, "U") if trouble == "full" else set_tier(world, "U", "2"))
    await world.retry_stuck()
    await world.copy(lambda _, store: store.name != "U")
    await world.reap()
    assert await world.copies() == [{"B", "T"}] * 6
    await set_tier(world, "U", "1")
    assert await rest(world) == {"BU"} and (await rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_one_tapes_heir_does_not_stand_for_the_next_tape_too(world, grouping):
    await change_store(world.rig, "E", tape=True)
    await keep(world, "box.set", "B|T|U", at="T|U", copies=2, grouping=grouping)
    await drain(world, "T", to="E")
    assert await rest(world) == {"EU"}
    await drain(world, "U", to="B", move_rules=False)
    for _ in range(2):
        assert await rest(world) == {"EU"}


@GROUPINGS
async def test_a_copy_that_is_lost_on_a_waiting_tape_is_made_on_disk(world, grouping):
    async def lose(tx):
        async with files.hold(tx, world.ids[-1:]) as held:
            [file] = held.values()
            transitions.condemn(file, *file.at(world.rig.store("T").id, ReplicaState.AVAILABLE))

    await set_tier(world, "BCT", "1")
    await keep(world, "box.set", "tier=1", at="B|T", copies=2, grouping=grouping)
    await set_tier(world, "T", "2")
    await rest(world)
    await world.rig.db.run(lose)
    await world.retry_stuck()
    await world.copy(lambda _, store: store.name != "T")  # No mover copies to a store that the rule is leaving.
    await world.reap()
    assert await world.copies() == [{"B", "T"}] * 5 + [{"B", "C"}]


async def test_a_dead_tapes_copy_returns_to_tape_once_there_is_one(world):
    await set_tier(world, "BT", "1")
    await keep(world, "set", "tier=1", at="T")
    await keep(world, "other", "C", at="C")
    await declare_dead(world, "T")
    assert all("B" in stores for stores in await rest(world))
    await set_tier(world, "U", "1")
    assert {stores.replace("T", "") for stores in await rest(world)} == {"CU"}


async def test_a_file_that_is_evaluated_before_the_sweep_keeps_its_tape_copy(world):
    rig = world.rig
    await set_tier(world, "BT", "1")
    await keep(world, "set", "tier=1", at="T", grouping=Grouping.NONE)
    await set_tier(world, "T", "2")
    await rig.create("third")
    await rig.attach("third", "set.0")
    await rig.detach("third", "set.0")
    await rig.evaluate()
    assert await rest(world) == {"T"}


@GROUPINGS
@pytest.mark.parametrize(("left", "after"), ["TU", "BC"])
async def test_a_store_that_a_stuck_rule_has_left_can_be_drained(world, grouping, left, after):
    await set_tier(world, left, "1")
    rule = await keep(world, "box.set", "tier=1", at=left, grouping=grouping)
    await world.rig.set_quota(after, 0)
    await set_tier(world, after, "1")
    await set_tier(world, left, "2")
    await rest(world)
    await drain(world, left, to=after)
    assert await rest(world) == {left}
    await world.rig.set_quota(after, None)
    assert await rest(world) == {after} and (await world.rig.progress(rule)).state == "OK"


@GROUPINGS
async def test_a_drain_takes_no_copy_that_a_stuck_rule_has_left(world, grouping):
    await set_tier(world, "B", "1")
    await set_tier(world, "D", "1")
    await keep(world, "other", "tier=1", at="B", grouping=grouping)
    await world.rig.set_quota("D", 0)
    await keep(world, "box.set", "C", at="C", grouping=grouping)
    await set_tier(world, "B", "2")
    await rest(world)
    await drain(world, "C", to="B")
    assert await rest(world) == {"BC"}
    await set_tier(world, "B", "1")
    assert await rest(world) == {"BC"}


async def test_a_dataset_with_no_quota_on_tape_does_not_join_its_sibling_on_disk(world):
    rig = world.rig
    await rig.set_quota("U", 0)
    await one_dataset_on_each_medium(world, "B|T|U")
    await drain(world, "T", to=None, move_rules=False)
    for _ in range(2):
        assert await rest(world) == {"B", "T"}
    await rig.set_quota("U", None)
    assert await rest(world) == {"B", "U"}


async def test_a_disk_that_comes_late_replaces_one_that_died_during_a_move_between_tapes(world):
    rig = world.rig
    rule = await keep(world, "set", "B|T|U", at="B|T", copies=2)
    await begin_to_drain(rig, "T", to=None)
    await world.copy(lambda file, _: file.name == "set.0")
    await declare_dead(world, "B")
    await rest(world)
    await rig.db.run(partial(draining.start, name="B", destination="C", move_rules=True, dead=True))
    await rig.db.refresh_grid()
    await rest(world)
    assert (await rig.progress(rule)).state == "OK"
