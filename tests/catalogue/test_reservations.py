"""A reservation is spent only on the files that its rule was accepted for, and a refusal gives the true figures."""

from dataclasses import replace
from functools import partial

import pytest

from kestrel.api.rules.plan_views import placed
from kestrel.catalogue.policy import quotas, revision, rules
from kestrel.decisions.placing import planner
from kestrel.model.errors import InsufficientAccountLimit
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.catalogue.test_quota_promise import container_of, fill, usage
from tests.catalogue.test_races import uncommitted
from tests.support.rig import add_together, only
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, revising, settle, sql


async def older_and_newer_file(rig):
    """The evaluator meets the newcomer first, since it has the lower id."""
    await rig.upload("newcomer", "A")
    await container_of(rig, one="f", two=["newcomer"])
    await rig.attach("top", "one")
    await rig.evaluate()


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize(("target", "parent", "child"), [("one", "one", "newcomer"), ("top", "top", "two")])
@pytest.mark.parametrize("overlapping", [False, True])
async def test_a_newcomer_does_not_spend_the_reservation(rig, grouping, target, parent, child, overlapping):
    account = await new_account(rig, "mei", {"B": 7})
    await older_and_newer_file(rig)
    if overlapping:
        async with uncommitted(rig, rig.attaching(parent, child)):
            rule = await add_as(rig, account, target, "B", grouping=grouping)
    else:
        rule = await add_as(rig, account, target, "B", grouping=grouping)
        await rig.attach(parent, child)
    await rig.evaluate()
    assert (await locked_at(rig, "f"), await locked_at(rig, "newcomer")) == ("B", "")
    assert (await rig.progress(rule)).state == "STUCK"


@pytest.mark.parametrize("grouping", list(Grouping))
@pytest.mark.parametrize("how", ["revised", "drained"])
async def test_a_newcomer_does_not_spend_what_is_reserved_for_a_move(rig, grouping, how):
    account = await new_account(rig, "mei", {"A": 7, "B": 7})
    await older_and_newer_file(rig)
    rule = await add_as(rig, account, "top", "A|B", grouping=grouping)
    await rig.evaluate()
    if how == "revised":
        await rig.db.run(revising(rule, "B"))
    else:
        await change_store(rig, "A", draining=True)
        await rig.db.run(partial(revision.replace, id_=(await rig.db.read(partial(rules.get, uuids=[rule])))[rule].id))
    await rig.attach("one", "newcomer")
    await rig.evaluate()
    locked = await locked_at(rig, "f"), await locked_at(rig, "newcomer")
    # When each file goes alone, a drain reserves nothing, so either may get the room.
    assert locked == ("B", "") or (locked == ("", "B") and (how, grouping) == ("drained", Grouping.NONE))


@pytest.mark.parametrize("together", [False, True])
async def test_a_file_that_joined_just_before_the_rule_spends_the_reservation(rig, together):
    account = await new_account(rig, "mei", {"B": 14})
    await older_and_newer_file(rig)

    async def attach_and_state(tx):
        await rig.attaching("one", "newcomer")(tx)
        await tx.flush()
        await add_together(tx, [replace(rig.request("top", "B"), account=account)])

    if together:
        await rig.db.run(attach_and_state)
    else:
        await rig.attach("top", "two")
        await add_as(rig, account, "top", "B")
    await rig.evaluate()
    assert await usage(rig, account) == {"B": 14}


async def test_a_reservation_still_pays_once_every_row_has_been_written_anew_as_by_a_restore(rig):
    account = await new_account(rig, "mei", {"B": 7})
    await older_and_newer_file(rig)
    await add_as(rig, account, "top", "B")
    for table, column in (("dids", "name"), ("contents", "file"), ("links", "child")):
        await sql(rig, f"UPDATE {table} SET {column} = {column}")
    await rig.evaluate()
    assert await locked_at(rig, "f") == "B"


async def test_a_large_rule_whose_datasets_share_their_files_moves_under_a_limit_that_fits(rig, monkeypatch):
    monkeypatch.setattr(planner, "MOST_COUNTED_UNASKED", 5)
    account = await new_account(rig, "mei", {"A": 14, "B": 14})
    await container_of(rig, one="fg", two="fg", three="fg")
    await rig.attach("top", "one", "two", "three")
    await change_store(rig, "B", can_write=False)
    rule = await add_as(rig, account, "top", "A|B")
    await rig.evaluate()
    await change_store(rig, "B", can_write=True)
    await change_store(rig, "A", draining=True)
    await settle(rig)
    assert ((await usage(rig, account))["B"], (await rig.progress(rule)).stuck) == (14, 0)


@pytest.mark.parametrize(("datasets", "needed"), [([78], 156), ([78, 50], 256), ([30, 30], 120)])
async def test_a_refusal_says_what_the_whole_rule_needs_and_what_the_account_has(rig, datasets, needed):
    account = await new_account(rig, "mei", {"B|C": 100})
    await rig.create("top", DidKind.CONTAINER)
    for size_index, size in enumerate(datasets):
        await fill(rig, f"set{size_index}", [size])
        await rig.attach("top", f"set{size_index}")
    with pytest.raises(InsufficientAccountLimit, match=f"needs {needed} B at B and C, .* has 100 B of 100 B left"):
        await add_as(rig, account, "top", "*", 2)


@pytest.mark.parametrize("grouping", [Grouping.ALL, Grouping.DATASET])
async def test_a_rule_gets_the_stores_that_its_dry_run_showed(rig, grouping):
    for n in range(12):
        await rig.create(f"top{n}", DidKind.CONTAINER)
        await fill(rig, f"set{n}", [1])
        await rig.attach(f"top{n}", f"set{n}")
    await rig.create("empty", DidKind.CONTAINER)
    for name, where in [*((f"top{n}", "*") for n in range(12)), *(("empty", "*" + "|A" * n) for n in range(8))]:
        plans = []
        for dry_run in (True, False):
            request = rig.request(name, where, 2, grouping=grouping)
            plans.append(only(await rig.db.run(partial(rules.add, requests=[request], dry_run=dry_run))).plan)
        assert len({(plan.stores, *plan.placements.items()) for plan in plans}) == 1


async def test_the_dry_run_of_a_rule_whose_files_go_alone_shows_every_store_that_they_go_to(rig):
    await fill(rig, "set", [1] * 20)
    request = rig.request("set", "B|C", grouping=Grouping.NONE)
    accepted = only(await rig.db.run(partial(rules.add, requests=[request], dry_run=True)))
    await rig.db.run(partial(rules.add, requests=[request]))
    await rig.evaluate()
    assert placed(rig.db.grid, accepted.uuid, accepted.plan).stores == sorted(await usage(rig, 1)) == ["B", "C"]


@pytest.mark.parametrize("store", "ABC")
async def test_a_limit_on_all_stores_counts_both_locks_and_reservations_at_each(rig, store):
    await rig.set_quota("*", 100)
    for name in ("locked", "reserved"):
        await rig.create(f"{name}-set")
        await rig.upload(name, "A", bytes(30), f"{name}-set")
        await rig.evaluate()
        await rig.add_rule(f"{name}-set", store)
    budgets = await rig.db.read(lambda tx: quotas.budgets(tx, [rig.author.account]))
    assert budgets[rig.author.account].room(rig.store(store).id) == 40


async def test_a_file_that_joins_after_a_restore_does_not_spend_the_reservation(rig):
    await older_and_newer_file(rig)
    await add_as(rig, await new_account(rig, "mei", {"B": 7}), "top", "B")
    for table, column in (("dids", "name"), ("contents", "file"), ("links", "child")):
        await sql(rig, f"UPDATE {table} SET {column} = {column}")
    await rig.db.run(quotas.count_anew)
    await rig.attach("one", "newcomer")
    await rig.evaluate()
    assert (await locked_at(rig, "f"), await locked_at(rig, "newcomer")) == ("B", "")
