"""Every byte has one payer, from the start of its upload."""

import asyncio
from dataclasses import replace
from datetime import timedelta
from functools import partial

import pytest

from kestrel.catalogue.lifecycle import early_paths, uploads
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import scopes
from kestrel.catalogue.policy import evaluation, limits, planning, quotas, rules
from kestrel.model.errors import (
    Duplicate,
    FileConsistencyMismatch,
    InsufficientAccountLimit,
    InvalidObject,
    ReplicaNotFound,
)
from kestrel.model.names import Did
from tests.catalogue.test_races import blocked_or_done, uncommitted
from tests.support.early_writes import register_early, write_early
from tests.support.rig import did, only
from tests.support.rule_steps import add_as, change_store, new_account, retire, sql

TEN = b"0123456789"


async def bill(rig, account=1):
    """The bytes of its locks and reservations, and of all else that it pays for."""
    standing = (await rig.db.read(lambda tx: limits.standings(tx, [account])))[account]
    return standing.bytes.total(), standing.held.total()


def starting(rig, name, store="A", size=10):
    return partial(uploads.start, uploads=[uploads.Upload(did(name), size, 1, store, rig.author)])


@pytest.mark.parametrize("where", ["*", "A|B"])
async def test_an_upload_is_paid_for_once_from_its_start_until_a_lock_takes_it_over(rig, where):
    await rig.set_quota(where, 19)
    await rig.create("set")
    await rig.start_upload("f", "A", TEN, "set")
    assert await bill(rig) == (0, 10)
    with pytest.raises(InsufficientAccountLimit, match="needs 10 B at A, and account 'ada' has 9 B of 19 B left"):
        await rig.start_upload("g", "A", TEN)
    await rig.upload("f", "A", TEN)  # A second attempt, beside the first.
    assert await bill(rig) == (0, 10)
    await rig.add_rule("set", "A")
    await rig.evaluate()
    assert await bill(rig) == (10, 0)


async def test_of_30_uploads_started_at_once_where_3_fit_exactly_3_are_opened(rig):
    await rig.set_quota("*", 39)
    outcomes = await asyncio.gather(*(rig.db.run(starting(rig, f"f{n}")) for n in range(30)))
    assert sum(isinstance(outcome, uploads.Opening) for [outcome] in outcomes) == 3
    assert await bill(rig) == (0, 30)


async def test_an_upload_is_refused_if_its_room_went_between_its_plan_and_its_commit(rig):
    await rig.set_quota("*", 19)
    async with uncommitted(rig, starting(rig, "slow")) as slow:
        quick = await blocked_or_done(rig, starting(rig, "quick"))
    assert {type(outcome) for [outcome] in (await slow, await quick)} == {uploads.Opening, InsufficientAccountLimit}
    assert await bill(rig) == (0, 10)


async def test_held_copies_leave_no_room_for_uploads_or_for_rules_on_other_files(rig):
    other = await new_account(rig, "bob", {"*": None})
    await rig.db.run(lambda tx: scopes.add(tx, "bob", "bob"))
    await rig.upload("f", "A", TEN)
    await rig.db.run(lambda tx: limits.set_limits(tx, {("bob", "*"): 10}))
    own, more = (uploads.Upload(Did("bob", name), 10, 1, "A", Author(other)) for name in ("own", "more"))
    only(await rig.db.run(lambda tx: uploads.start(tx, [own])))
    with pytest.raises(InsufficientAccountLimit, match="held copies count too"):
        await add_as(rig, other, "f", "A")
    assert await bill(rig, other) == (0, 10)
    with pytest.raises(InsufficientAccountLimit):
        only(await rig.db.run(lambda tx: uploads.start(tx, [more])))


async def test_what_is_written_before_its_registration_is_paid_for_from_then_or_refused(rig):
    await rig.set_quota("*", 10)

    for name in "large", "f":
        await write_early(rig, name, "A")
    with pytest.raises(InsufficientAccountLimit, match="needs 11 B"):
        await register_early(rig, "large", "A", bytes(11))
    await register_early(rig, "f", "A", bytes(10))
    assert await bill(rig) == (0, 10)
    with pytest.raises(InsufficientAccountLimit):  # With no room left, it gets no path to write to.
        await rig.db.run(lambda tx: early_paths.reserve(tx, did("g"), rig.store("A"), rig.author))


async def test_an_early_write_gets_an_answer_though_its_twin_at_another_store_fails_meanwhile(rig, monkeypatch):
    async def after_the_failure(tx, wanted, start=uploads.start):
        monkeypatch.undo()
        await rig.fail_upload(*at_a)
        return await start(tx, wanted)

    for store in "AB":
        await write_early(rig, "f", store)
    at_a = await register_early(rig, "f", "A", bytes(10))
    monkeypatch.setattr(uploads, "start", after_the_failure)
    opened = await register_early(rig, "f", "B", bytes(10))
    assert not await sql(rig, "SELECT FROM dids WHERE id = $1 AND state <> 'abandoned'", at_a.file.id)
    assert opened.is_to_be_written and opened.file.id != at_a.file.id


async def test_a_file_that_one_batch_names_twice_is_paid_for_once(rig):
    await rig.set_quota("*", 10)
    twice = [uploads.Upload(did("f"), 10, 1, "A", rig.author)] * 2
    assert [type(one) for one in await rig.db.run(partial(uploads.start, uploads=twice))] == [uploads.Opening] * 2


async def test_each_uploaded_copy_of_a_file_is_paid_for(rig):
    await rig.set_quota("*", 29)
    await rig.upload("f", "A", TEN)
    await rig.upload("f", "B", TEN)
    assert await bill(rig) == (0, 20)
    with pytest.raises(InsufficientAccountLimit):
        await rig.upload("f", "C", TEN)


async def test_repeated_and_failed_uploads_take_no_room_from_others(rig):
    await change_store(rig, "A", capacity=100)
    await rig.set_quota("*", 10)
    for n in range(12):
        file, replica = await rig.start_upload(f"wrong{n}", "A", TEN)
        rig.sites["A"].plant(file.path(replica), b"x")
        with pytest.raises(FileConsistencyMismatch):
            await rig.checker.claimed(file, replica, None)
    for _ in range(12):
        await rig.start_upload("f", "A", TEN)
    assert await rig.db.read(planning.free_space) == {rig.store("A").id: 80}  # One open upload, and its copy.


@pytest.mark.parametrize("verified", ["before", "afterwards"])
async def test_failed_uploads_of_a_file_that_has_a_good_copy_take_no_room_either(rig, verified):
    await change_store(rig, "B", capacity=100)
    await rig.set_quota("*", 30)
    await (rig.upload if verified == "before" else rig.start_upload)("f", "A", TEN)
    for _ in range(9):
        file, replica = await rig.start_upload("f", "B", TEN)
        rig.sites["B"].plant(file.path(replica), b"x")
        with pytest.raises(FileConsistencyMismatch):
            await rig.checker.claimed(file, replica, None)
    await rig.upload("f", "A", TEN)
    assert await rig.db.read(planning.free_space) == {rig.store("B").id: 100}
    assert await rig.breaches() == []


async def test_an_heir_gets_the_uploads_that_are_under_way_and_pays_for_them(rig):
    heir = await new_account(rig, "heir", {"*": 100})
    await rig.start_upload("f", "A", TEN)
    await retire(rig, "ada", "heir")
    assert (await rig.file("f")).owner == heir
    assert (await bill(rig), await bill(rig, heir)) == ((0, 0), (0, 10))
    assert await rig.breaches() == []


async def test_an_upload_that_is_given_up_during_its_check_is_not_called_a_success(rig):
    file, replica = await rig.start_upload("f", "A", TEN)
    rig.sites["A"].plant(file.path(replica), TEN)
    await rig.fail_upload(file, replica, "it is missing")
    with pytest.raises((FileConsistencyMismatch, ReplicaNotFound)):
        await rig.checker.claimed(file, replica, None)


@pytest.mark.parametrize("charge", ["locks", "upload"])
async def test_a_first_limit_waits_for_a_charge_that_is_being_made_without_one(rig, charge):
    await rig.create("set")
    await rig.add_rule("set", "B")
    await rig.evaluate()
    await rig.upload("f", "A", dataset="set")
    work = partial(evaluation.evaluate, bulk=False) if charge == "locks" else starting(rig, "g", "B")
    async with uncommitted(rig, work):
        limiting = await blocked_or_done(rig, partial(limits.set_limits, wanted={("ada", "B"): 1}))
        assert not limiting.done()
    await limiting


@pytest.mark.parametrize("change", ["set", "removed"])
async def test_locks_that_were_planned_under_no_limit_do_not_pass_a_change_of_it(rig, monkeypatch, change):
    await rig.create("set")
    await rig.add_rule("set", "B")
    await rig.evaluate()
    await rig.upload("f", "A", dataset="set")

    async def limit_first(*arguments, **options):
        monkeypatch.undo()
        await (rig.set_quota("B", 1) if change == "set" else rig.db.run(lambda tx: limits.remove(tx, "ada", "*")))
        await quotas.confirm(*arguments, **options)

    monkeypatch.setattr(quotas, "confirm", limit_first)
    await rig.evaluate()
    assert (await bill(rig))[0] == 0


@pytest.mark.parametrize("ended", [False, True])
async def test_a_rule_id_is_acknowledged_again_only_for_the_same_request(rig, ended):
    await rig.create("one")
    await rig.create("two")
    first = rig.request("one", "A")

    async def state(request):
        return only(await rig.db.run(lambda tx: rules.add(tx, [replace(request, uuid=first.uuid)])))

    assert (await state(first)).plan
    if ended:
        await rig.remove_rule(first.uuid)
        await rig.evaluate()
    assert await state(first) == rules.Accepted(first.uuid, None)
    with pytest.raises(InvalidObject, match="other data"):
        await state(rig.request("two", "A"))
    others = [rig.request("one", "A|B", 2), rig.request("one", "A", locked=True)]
    others += [replace(first, lifetime=timedelta(days=1)), replace(first, account=await new_account(rig, "mei", {}))]
    for other in others:
        with pytest.raises(Duplicate, match="other terms"):
            await state(other)
