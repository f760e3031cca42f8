"""A rule whose dataset outgrows the store that was chosen for it."""

import asyncio
from functools import partial

import pytest

from kestrel.catalogue.policy import crowding, planning, revision, rules
from kestrel.daemons import evaluator
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.support.rig import eventually
from tests.support.rule_steps import locked_at, sql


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kp2-rooms-add-up")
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


@KEEPING_THEIR_TERMS
async def test_a_rule_that_cannot_be_divided_keeps_its_terms_and_copies_and_says_that_it_is_stuck(
    start, monkeypatch, top, terms, wide
):
    rig = await start()
    rule, stated = await outgrown(rig, monkeypatch, top, terms, wide)
    assert (await rig.db.read(lambda tx: rules.get(tx, [rule])))[rule].terms == stated
    assert {await locked_at(rig, f"f{n}") for n in range(10)} == {"B"} and len(rig.files_at("B")) == 4
    assert (await rig.progress(rule)).state == "STUCK"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="kp2-rooms-add-up")
@KEEPING_THEIR_TERMS
async def test_a_rule_that_keeps_its_terms_is_divided_if_a_dataset_fits_no_store_whole(
    start, monkeypatch, top, terms, wide
):
    await outgrown(rig := await start(), monkeypatch, top, terms, wide)
    if {await locked_at(rig, f"f{n}") for n in range(10)} != {"B", "C"}:
        pytest.fail("It stays at the full store.")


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kp2-rooms-add-up")
async def test_two_copies_are_divided_among_three_stores_whose_rooms_add_up(start):
    """The first two have filled with the same files by then, so each of the rest needs two stores and one has room."""
    rig = await start(D={})
    await rig.create("set")
    await grow(rig)
    for name in "BCD":
        await rig.change(name, capacity=800)
    rule = await rig.add_rule("set", "B|C|D", 2)

    async def met():
        return (await rig.progress(rule)).state == "OK"

    async with rig.running():
        await eventually(lambda: sql(rig, "SELECT FROM rules WHERE grouping = 'NONE'"))
        await eventually(met, timeout=5)
