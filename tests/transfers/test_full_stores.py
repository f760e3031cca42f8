"""A rule whose dataset outgrows the store that was chosen for it."""

import asyncio
from functools import partial

import pytest

from kestrel.catalogue.policy import crowding, planning, revision, rules
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.support.rig import eventually
from tests.support.rule_steps import change_store, locked_at, new_account, revising, settle, sql
from tests.support.tapes import erase, undo


async def placed_at_b(rig, top, **terms):
    """An empty dataset under a rule for B or C, which has had to choose B."""
    await rig.create("top", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("top", "set")
    await rig.change("B", capacity=450)
    await rig.change("C", can_write=False)
    return await rig.add_rule(top, "B|C", **terms)


async def grow(rig):
    for n in range(10):
        await rig.upload(f"f{n}", "A", bytes(100), "set")
    await rig.evaluate()


@pytest.mark.parametrize(
    ("top", "grouping"), [("set", Grouping.DATASET), ("top", Grouping.DATASET), ("set", Grouping.NONE)]
)
async def test_a_rule_leaves_a_full_store_for_one_with_room(start, top, grouping):
    rig = await start()
    rule = await placed_at_b(rig, top, grouping=grouping)
    await grow(rig)
    await rig.change("C", can_write=True)
    async with rig.running():
        await rig.until_state(rule)
    assert len(rig.files_at("C")) >= (6 if grouping is Grouping.NONE else 10)


async def test_a_rule_waits_where_it_is_until_another_store_has_room(start):
    rig = await start()
    rule = await placed_at_b(rig, "set")
    await grow(rig)
    await rig.change("C", can_write=True, capacity=500)
    async with rig.running():
        await eventually(lambda: rig.db.read(crowding.stranded))
        await asyncio.sleep(3)
        assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"B"}
        await rig.change("C", capacity=1000)
        await rig.until_state(rule)


@pytest.mark.parametrize("only_for_now", [False, True])
async def test_a_dataset_that_fits_no_store_whole_is_divided(start, only_for_now):
    rig = await start()
    rule = await placed_at_b(rig, "set")
    await rig.change("C", can_write=True, capacity=1000 if only_for_now else 700)
    if only_for_now:
        await rig.fill("other", "C", 3)
    await grow(rig)
    async with rig.running():
        if only_for_now:
            [id_] = await eventually(lambda: rig.db.read(crowding.stranded))
            await rig.db.run(lambda tx: revision.replace(tx, id_, [rig.store("B").id]))
            assert (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].terms.grouping is Grouping.DATASET
            await sql(rig, "UPDATE tasks SET since = since - $1::interval", crowding.PATIENCE)
        await rig.until_state(rule)
    assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"B", "C"}


@pytest.mark.parametrize("when", ["together", "in turn", "evaluated", "moving"])
async def test_two_datasets_are_not_sent_to_the_same_room(start, when):
    """C is the worse choice for each, since B has a file of it."""
    rig = await start()
    for name in ("one", "two"):
        await rig.fill(name, "A", 4)
        await rig.upload(f"{name}-small", "B", b"x", name)
    await rig.change("B", capacity=450)
    await rig.change("C", capacity=450)
    requests = [rig.request(name, "*" if when == "moving" else "B|C") for name in ("one", "two")]
    for batch in [requests] if when == "together" else [[one] for one in requests]:
        await rig.db.run(partial(rules.add, requests=batch))
        if when == "evaluated":
            await rig.evaluate()
    await rig.evaluate()
    if when == "moving":
        await rig.change("A", draining=True)
        ids = [id_ for (id_,) in await sql(rig, "SELECT id FROM rules")]
        await evaluator.replace_all(rig.db, ids, dict.fromkeys(ids, (rig.store("A").id,)))
        await rig.evaluate()
    assert {await locked_at(rig, f"{name}-0") for name in ("one", "two")} == {"B", "C"}


async def test_a_rule_leaves_a_store_that_says_it_has_no_room_and_new_rules_pass_it_over(start):
    rig = await start(B={"capacity": 50})
    await rig.fill("set", "A", 2)
    await rig.change("C", can_write=False)
    rule = await rig.add_rule("set", "B|C")
    await rig.evaluate()
    await rig.change("C", can_write=True)
    async with rig.running():
        await rig.until_state(rule)
    assert len(rig.files_at("C")) == 2
    for n in range(10):
        await rig.upload(f"new{n}", "A")
        await rig.add_rule(f"new{n}", "B|C")
    await rig.evaluate()
    assert {await locked_at(rig, f"new{n}") for n in range(10)} == {"C"}


@pytest.mark.parametrize(("first", "second"), [("top", "set"), ("set", "top")])
async def test_rules_that_ask_the_same_share_their_store_though_another_has_opened_in_between(start, first, second):
    rig = await start()
    await rig.change("C", can_write=False)
    for n in range(10):  # Each has luck of its own.
        await rig.create(f"top{n}", DidKind.CONTAINER)
        await rig.create(f"set{n}")
        await rig.attach(f"top{n}", f"set{n}")
        await rig.add_rule(f"{first}{n}", "B|C")
    await rig.change("C", can_write=True)
    for n in range(10):
        await rig.add_rule(f"{second}{n}", "B|C")
        await rig.upload(f"f{n}", "A", dataset=f"set{n}")
    await rig.evaluate()
    assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"BB"}


async def test_a_dataset_that_fits_no_store_whole_is_divided_under_a_containers_rule(start):
    rig = await start()
    await placed_at_b(rig, "top")
    await rig.change("C", can_write=True, capacity=700)
    await grow(rig)
    [(id_,)] = await sql(rig, "SELECT id FROM rules")
    await rig.db.run(lambda tx: revision.replace(tx, id_, [rig.store("B").id]))
    await rig.evaluate()
    assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"B", "C"}


KEEPING_THEIR_TERMS = pytest.mark.parametrize(
    ("top", "terms", "wide"),
    [
        ("top", {}, False),
        ("top", {}, True),
        ("set", {"locked": True}, False),
        ("top", {"grouping": Grouping.ALL, "locked": True}, True),
    ],
)


async def outgrown(rig, monkeypatch, top, terms, wide):
    """A rule that has tried to leave B, and its terms at the start. B and C have room only together."""
    rule = await placed_at_b(rig, top, **terms)
    stated = (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].terms
    await rig.change("C", can_write=True, capacity=700)
    await grow(rig)
    if wide:
        monkeypatch.setattr(planning, "MOST_REPLACED", 0)
    async with rig.running():
        stranded = await eventually(lambda: rig.db.read(crowding.stranded))
        await eventually(lambda: sql(rig, "SELECT FROM replicas WHERE state = 'available' OFFSET 13"))
    await sql(rig, "UPDATE tasks SET since = since - $1::interval", crowding.PATIENCE)
    await evaluator.replace_all(rig.db, list(stranded), dict.fromkeys(stranded, (rig.store("B").id,)))
    await rig.evaluate()
    return rule, stated


async def places(rig):
    return [await locked_at(rig, f"f{n}") for n in range(10)]


@KEEPING_THEIR_TERMS
async def test_a_rule_that_keeps_its_terms_is_divided_if_a_dataset_fits_no_store_whole(
    start, monkeypatch, top, terms, wide
):
    rule, stated = await outgrown(rig := await start(), monkeypatch, top, terms, wide)
    copies = rig.files_at("B")
    async with rig.running():
        await rig.until_state(rule)
    assert (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].terms == stated
    assert sorted(await places(rig)) == [*"BBBBCCCCCC"] and rig.files_at("B") == copies


async def divided(rig, monkeypatch, top, **terms):
    """A rule that is met, and where it has each file."""
    rule, _ = await outgrown(rig, monkeypatch, top, terms, wide=False)
    async with rig.running():
        await rig.until_state(rule)
    return rule, await places(rig)


async def test_the_other_datasets_of_a_divided_rule_stay_whole(start, monkeypatch):
    await divided(rig := await start(), monkeypatch, "top")
    for name in "BC":
        await rig.change(name, capacity=10**6)
    for name in "ghij":
        await rig.fill(name, "A", 4)
        await rig.attach("top", name)
        await rig.evaluate()
        assert len({await locked_at(rig, f"{name}-{n}") for n in range(4)}) == 1


async def test_a_divided_rule_changes_hands_with_just_enough_quota_and_no_copy_moves(start, monkeypatch):
    rule, before = await divided(rig := await start(), monkeypatch, "top")
    with pytest.raises(InsufficientAccountLimit):
        await rig.db.run(revising(rule, account=await new_account(rig, "poor", {"*": 999})))
    await rig.db.run(revising(rule, account=await new_account(rig, "ben", {"*": 1000})))
    await rig.evaluate()
    assert await places(rig) == before and (await rig.progress(rule)).state == "OK" and not await rig.breaches()


async def test_an_undo_leaves_a_divided_rules_files_where_they_were(start, monkeypatch):
    rule, before = await divided(rig := await start(), monkeypatch, "top")
    for step in erase, undo:
        await step(rig, "top")
        await rig.evaluate()
    assert await places(rig) == before and (await rig.progress(rule)).state == "OK"


async def test_a_divided_rule_can_be_widened(start, monkeypatch):
    rule, before = await divided(rig := await start(), monkeypatch, "top")
    await rig.db.run(revising(rule, "A|B|C", 2))
    await rig.evaluate()
    assert await places(rig) == [f"A{store}" for store in before]


async def test_a_divided_rule_leaves_a_draining_store_that_it_never_chose(start, monkeypatch):
    _, before = await divided(rig := await start(), monkeypatch, "set", locked=True)
    await rig.change("B", capacity=10**6)
    await change_store(rig, "C", draining=True)
    await settle(rig)
    assert set(await places(rig)) == {"B"} and await locked_at(rig, f"f{before.index('C')}", leaving=True) == "C"


@pytest.mark.parametrize("capacity", [500, 1000], ids=["full", "nearly full"])
async def test_rules_that_ask_the_same_share_their_store_though_it_was_full_in_between(start, capacity):
    rig = await start()
    await rig.upload("filler", "B", bytes(990))
    await rig.change("C", can_write=False)
    await rig.create("top", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("top", "set")
    await rig.add_rule("top", "B|C")
    await rig.change("C", can_write=True)
    await rig.change("B", capacity=capacity)
    await rig.add_rule("set", "B|C")
    await rig.change("B", capacity=10**6)
    await rig.upload("f", "A", dataset="set")
    await rig.evaluate()
    assert await locked_at(rig, "f") in ("BB", "CC")


async def test_rules_that_ask_the_same_leave_a_full_store_together(start):
    rig = await start()
    first = await placed_at_b(rig, "top")
    await rig.change("C", can_write=True)
    await grow(rig)
    second = await rig.add_rule("set", "B|C")
    await rig.evaluate()
    assert await locked_at(rig, "f9") == "BB"
    async with rig.running():
        for rule in (first, second):
            await rig.until_state(rule)
    assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"CC"}


@pytest.mark.parametrize("locked", [False, True])
async def test_two_copies_are_divided_among_three_stores_whose_rooms_add_up(start, monkeypatch, locked):
    """The first two have filled with the same files by then, so each of the rest needs two stores and one has room."""
    monkeypatch.setattr(evaluator, "FIRST_REST", 0.5)
    monkeypatch.setattr(evaluator, "LONGEST_REST", 1)
    rig = await start(D={})
    await rig.fill("set", "A", 8, size=100)
    await rig.change("D", can_write=False)
    for name in "BCD":
        await rig.change(name, capacity=800)
    rule = await rig.add_rule("set", "B|C|D", 2, locked=locked)
    async with rig.running():
        await rig.until_state(rule)
    await rig.change("D", can_write=True)
    for name in "ninth", "tenth":
        await rig.upload(name, "A", bytes(100), "set")
    async with rig.running(evaluator, mover, verifier, reaper):
        await rig.until_state(rule)
    assert len(rig.files_at("D")) >= 4
