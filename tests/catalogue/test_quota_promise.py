"""A rule is accepted if it fits its account's limits, and one that was accepted is never stuck for them."""

import asyncio
import itertools
import random
from functools import partial

import pytest

from kestrel.catalogue.policy import planning, revision, rules
from kestrel.catalogue.policy.limits import set_limits
from kestrel.catalogue.policy.stating import writing
from kestrel.decisions.files import locking
from kestrel.decisions.placing import planner
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.catalogue.test_races import blocked_or_done, uncommitted
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, revising, settle, sql


async def fill(rig, dataset, sizes):
    await rig.create(dataset)
    for n, size in enumerate(sizes):
        await rig.start_upload(f"{dataset}.{n}", "A", b"x" * size, dataset)


async def accepted(rig, *arguments, **options):
    try:
        return await add_as(rig, *arguments, **options)
    except InsufficientAccountLimit:
        return None


async def usage(rig, account):
    statement = "SELECT name, bytes FROM totals JOIN stores ON id = part WHERE totals.kind = 'usage' AND subject = $1"
    return dict(await sql(rig, statement, account))


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_of_20_rules_sent_at_once_where_5_fit_exactly_5_are_accepted(rig, grouping):
    account = await new_account(rig, "mei", {"B|C": 5 * 30 + 29})
    for n in range(20):
        await fill(rig, f"set{n}", [10, 20])
    async with rig.running():
        outcomes = await asyncio.gather(
            *(accepted(rig, account, f"set{n}", "B|C", grouping=grouping) for n in range(20))
        )
    await rig.evaluate()
    assert [(await rig.progress(rule)).stuck for rule in outcomes if rule] == [0] * 5
    assert sum((await usage(rig, account)).values()) == 150


async def test_failure_22_a_rule_is_refused_before_any_of_its_locks_exist(rig):
    account = await new_account(rig, "mei", {"B": 100})
    await fill(rig, "first", [30, 30])
    await fill(rig, "second", [30, 30])
    await add_as(rig, account, "first", "B")
    with pytest.raises(InsufficientAccountLimit, match="needs 60 B at B, and account 'mei' has 40 B of 100 B left"):
        await add_as(rig, account, "second", "B")
    assert await sql(rig, "SELECT count(*) FROM locks") == [(0,)]


async def test_files_that_go_alone_are_refused_if_only_their_sum_fits(rig):
    account = await new_account(rig, "mei", {"B": 10, "C": 10})
    await fill(rig, "set", [15, 5])
    assert not await accepted(rig, account, "set", "B|C", grouping=Grouping.NONE)


async def test_files_that_go_alone_are_spread_though_one_limit_is_exactly_full(rig, monkeypatch):
    monkeypatch.setattr(planner, "CHANCE", random.Random(1))
    account = await new_account(rig, "mei", {"B|C": 30})
    await fill(rig, "set", [1] * 30)
    await add_as(rig, account, "set", "B|C", grouping=Grouping.NONE)
    await rig.evaluate()
    used = await usage(rig, account)
    assert sum(used.values()) == 30 and min(used["B"], used["C"]) >= 5


async def test_a_huge_rule_whose_files_go_in_lots_still_fills_tight_limits_exactly(rig, monkeypatch):
    monkeypatch.setattr(locking, "LOTS", 10)
    monkeypatch.setattr(planning, "RUNS", 6)
    account = await new_account(rig, "mei", {"A": 20, "B": 40, "C": 60})
    await fill(rig, "set", [1] * 120)
    rule = await add_as(rig, account, "set", "A|B|C", grouping=Grouping.NONE)
    await rig.evaluate()
    assert await usage(rig, account) == {"A": 20, "B": 40, "C": 60}
    assert (await rig.progress(rule)).stuck == 0


def fits(units, sizes, limits, copies):
    """Tries every way to give each unit, a set of files, its stores."""
    for choice in itertools.product(itertools.combinations(limits, copies), repeat=len(units)):
        at = {
            s: set().union(*(unit for unit, stores in zip(units, choice, strict=True) if s in stores)) for s in limits
        }
        if all(sum(sizes[file] for file in at[store]) <= limit for store, limit in limits.items()):
            return True
    return False


@pytest.mark.parametrize(("grouping", "runs"), [*((grouping, 1024) for grouping in Grouping), (Grouping.NONE, 2)])
async def test_tight_limits_give_the_verdict_of_an_exhaustive_search(rig, monkeypatch, grouping, runs):
    chance = random.Random(7)
    monkeypatch.setattr(planner, "CHANCE", chance)
    monkeypatch.setattr(planning, "RUNS", runs)
    verdicts = []
    for case in range(25):
        sizes, copies = [chance.choice([1, 2, 3, 5, 8, 20]) for _ in range(5)], chance.choice([1, 2])
        datasets = [set(chance.sample(range(5), chance.randint(1, 3))) for _ in range(3)]
        files = set().union(*datasets)
        total = sum(sizes[file] for file in files)
        limits = {store: round(total * chance.uniform(0.3, 0.6 + 0.3 * copies + 0.3)) for store in "ABC"}
        await fill(rig, f"c{case}", sizes)
        await rig.create(f"top{case}", DidKind.CONTAINER)
        for n, members in enumerate(datasets):
            await rig.create(f"d{case}-{n}")
            await rig.attach(f"d{case}-{n}", *(f"c{case}.{file}" for file in members))
            await rig.attach(f"top{case}", f"d{case}-{n}")
        account = await new_account(rig, f"user{case}", limits)
        rule = await accepted(rig, account, f"top{case}", "*", copies, grouping=grouping)
        units = {Grouping.ALL: [files], Grouping.DATASET: datasets, Grouping.NONE: [{file} for file in files]}
        if runs > len(files):  # Coarser runs may refuse what would just fit, but must never accept what does not.
            assert bool(rule) == fits(units[grouping], sizes, limits, copies), (sizes, datasets, limits, copies)
        verdicts.append(bool(rule))
        await rig.evaluate()
        assert not rule or (await rig.progress(rule)).stuck == 0
        assert all(size <= limits[store] for store, size in (await usage(rig, account)).items())
    assert set(verdicts) == {True, False}


async def container_of(rig, **datasets):
    """Makes `top`, and datasets outside it with these one-letter files of 7 bytes at A."""
    await rig.create("top", DidKind.CONTAINER)
    for name in {name for names in datasets.values() for name in names}:
        await rig.upload(name, "A")
    for dataset, names in datasets.items():
        await rig.create(dataset)
        await rig.attach(dataset, *names)
    await rig.evaluate()


async def grown_under_a_rule(rig, limits, grouping):
    account = await new_account(rig, "mei", limits)
    await container_of(rig, one="f")
    await rig.attach("top", "one")
    rule = await add_as(rig, account, "top", "A", grouping=grouping)
    await rig.evaluate()
    await rig.upload("g", "A", dataset="one")
    return account, rule


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("limit", [27, 28])
async def test_a_change_must_have_room_for_files_that_await_their_locks(rig, grouping, limit):
    account, rule = await grown_under_a_rule(rig, {"*": limit}, grouping)
    if limit < 28:
        with pytest.raises(InsufficientAccountLimit):
            await rig.db.run(revising(rule, "A|B", 2))
    else:
        await rig.db.run(revising(rule, "A|B", 2))
    await rig.evaluate()
    assert await usage(rig, account) == ({"A": 14} if limit < 28 else {"A": 14, "B": 14})


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_rule_that_outgrew_its_quota_can_be_changed_only_so_that_it_fits(rig, grouping):
    _, rule = await grown_under_a_rule(rig, {"A": 7, "B": 14}, grouping)
    await rig.evaluate()
    assert (await rig.progress(rule)).state == "STUCK"
    with pytest.raises(InsufficientAccountLimit):
        await rig.db.run(revising(rule, "A|B", 2))
    await rig.db.run(revising(rule, "A|B"))
    await rig.evaluate()
    assert await locked_at(rig, "g") == "B"


async def test_datasets_that_are_linked_together_are_not_given_the_same_room(rig):
    account = await new_account(rig, "mei", {"A": 7, "B": 7})
    await container_of(rig, one="f", two="g")
    await add_as(rig, account, "top", "A|B")
    await rig.evaluate()
    await rig.attach("top", "one", "two")
    await rig.evaluate()
    assert await usage(rig, account) == {"A": 7, "B": 7}


async def test_a_linked_dataset_whose_files_are_paid_for_needs_no_more_quota(rig):
    account = await new_account(rig, "mei", {"A": 7})
    await container_of(rig, one="f", two="f")
    await rig.attach("top", "one")
    rule = await add_as(rig, account, "top", "A")
    await rig.evaluate()
    await rig.attach("top", "two")
    await rig.evaluate()
    [(id_,)] = await sql(rig, "SELECT id FROM rules")
    await rig.db.run(partial(revision.replace, id_=id_))  # As the evaluator does for a rule that is short.
    await rig.evaluate()
    assert (await rig.progress(rule)).state == "OK"


@pytest.mark.parametrize("grouping", list(Grouping))
async def test_a_rule_that_leaves_a_draining_store_pays_once_for_a_shared_file(rig, grouping):
    account = await new_account(rig, "mei", {"A": 7, "B": 7})
    await container_of(rig, one="f", two="f")
    await rig.attach("top", "one", "two")
    await change_store(rig, "B", can_write=False)
    rule = await add_as(rig, account, "top", "A|B", grouping=grouping)
    await rig.evaluate()
    await change_store(rig, "B", can_write=True)
    await change_store(rig, "A", draining=True)
    await settle(rig)
    assert (await locked_at(rig, "f"), (await rig.progress(rule)).state) == ("B", "REPLICATING")


async def test_a_first_limit_waits_for_a_rule_that_is_being_accepted_without_one(rig):
    await rig.upload("f", "A")
    async with uncommitted(rig, partial(rules.add, requests=[rig.request("f", "B")])):
        limiting = await blocked_or_done(rig, partial(set_limits, wanted={("ada", "B"): 10}))
        assert not limiting.done()
    await limiting


async def test_a_rule_that_was_planned_before_a_first_limit_does_not_pass_it(rig, monkeypatch):
    await container_of(rig, one="f", two="g")
    store = writing._store

    async def limit_and_fill_first(tx, planned):
        monkeypatch.undo()
        await rig.set_quota("B", 10)
        await rig.add_rule("two", "B")
        await store(tx, planned)

    monkeypatch.setattr(writing, "_store", limit_and_fill_first)
    with pytest.raises(InsufficientAccountLimit):
        await rig.add_rule("one", "B")
