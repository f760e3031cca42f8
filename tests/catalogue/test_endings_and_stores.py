"""Where erasures, uploads and the list of problems meet quotas, tape and stores that mislead."""

import asyncio
import os
from dataclasses import replace
from datetime import timedelta
from functools import partial
from unittest.mock import Mock

import pytest

from kestrel.catalogue.erasure import held
from kestrel.catalogue.grid import store_removal
from kestrel.catalogue.lifecycle import reports
from kestrel.catalogue.people import accounts
from kestrel.catalogue.views import measures
from kestrel.daemons import reaper, verifier
from kestrel.decisions.reports.problems import problems
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.files import ReplicaState
from kestrel.model.rules import Grouping
from kestrel.model.tasks import STUCK_AFTER, Job, Later
from kestrel.standin.faults import set_fault
from tests.support.rig import did, eventually, only
from tests.support.rule_steps import change_store, expire, locked_at, pass_time, revising, settle, sql
from tests.support.tapes import DATA, erase, on_two_tapes, reap, rig_with_tapes, undo
from tests.support.trust import Doubts


@pytest.fixture
async def rig(database_url, tmp_path):
    async with rig_with_tapes(database_url, tmp_path) as rig:
        yield rig


async def all_problems(rig):
    async def read(tx):
        return problems(await measures.take(tx, await measures.survey(tx)))

    return await rig.db.read(read)


async def listed(rig):
    """The kinds of problem, but for the daemons that the test does not run."""
    return {problem.kind for problem in await all_problems(rig)} - {"part_missing"}


@pytest.mark.parametrize(("target", "grouping"), [("set", "DATASET"), ("box", "DATASET"), ("set", "NONE")])
async def test_an_undo_at_once_needs_no_quota_beside_that_of_the_ended_rule(rig, target, grouping):
    await rig.set_quota("*", 3 * len(DATA))
    rule = await on_two_tapes(rig, target, grouping=Grouping[grouping])
    await erase(rig, target)
    assert (await undo(rig, target)).restored_rules == [rule.hex]
    async with rig.running():
        await rig.until_state(rule)
        await rig.until_idle()
    assert set(rig.on_disk("f")) == {"T", "U"}


@pytest.mark.parametrize("obstacle", ["quota", "drain"])
async def test_an_erasure_that_lapses_gives_back_a_rule_that_no_longer_fits(rig, obstacle):
    rule = await on_two_tapes(rig)
    await erase(rig, "set")
    await settle(rig)
    if obstacle == "quota":
        await rig.set_quota("*", 1)
    else:
        await change_store(rig, "T", draining=True)
    await rig.db.run(lambda tx: accounts.change(tx, "ada", status="suspended"))
    await pass_time(rig, 2)
    await expire(rig)
    await settle(rig)
    assert (await rig.progress(rule)).state == "STUCK"
    await reap(rig)
    assert set(rig.on_disk("f")) == {"T", "U"}
    await rig.set_quota("*", None)
    await change_store(rig, "T", draining=False)
    async with rig.running():
        await rig.until_state(rule)


async def test_an_undo_gives_back_a_rule_that_names_a_store_which_has_gone(rig):
    rule = await on_two_tapes(rig, where="(T|U)\\B")
    await erase(rig, "set")
    await settle(rig)
    await store_removal.remove(rig.db, "B", rig.db.run)
    await rig.db.refresh_grid()
    assert (await undo(rig, "set")).restored_rules == [rule.hex]


async def test_a_stuck_rule_spares_the_tape_copies_that_would_meet_it(rig):
    rule = await on_two_tapes(rig)
    await erase(rig, "set")
    await settle(rig)
    await rig.upload("f", "A", DATA)
    await rig.add_rule("f", "A")
    await settle(rig)
    await rig.set_quota("*", len(DATA))
    await undo(rig, "set")
    await settle(rig)
    assert (await rig.progress(rule)).state == "STUCK"
    await reap(rig)
    assert set(rig.on_disk("f")) == {"A", "T", "U"}


@pytest.mark.parametrize("paused", [False, True])
async def test_an_unmet_rule_spares_as_many_copies_at_its_stores_as_it_asks_for(rig, paused):
    await rig.create("set")
    await rig.upload("f", "A", DATA, "set")
    await change_store(rig, "B", can_write=False)
    rule = await rig.add_rule("set", "A|B|T", 2)
    await sql(rig, "UPDATE rules SET paused = $1", paused)
    await settle(rig)
    await change_store(rig, "B", can_write=True)
    await rig.upload("f", "B", DATA)
    await settle(rig)
    file = await rig.file("f")
    task = Mock(store=rig.store("B").id, since=file.seen_at, attempts=0)
    assert await locked_at(rig, "f") == "AT"
    with pytest.raises(Later, match="yet to get"):
        await reaper.Reaper(rig.context).reap(task, file.id)
    await sql(rig, "UPDATE rules SET paused = false")
    await rig.db.run(revising(rule, "A", 1))
    await settle(rig)
    await reaper.Reaper(rig.context).reap(task, file.id)
    assert set(rig.on_disk("f")) == {"A"}


async def test_erasing_the_held_copies_at_one_store_takes_no_file_that_another_has(rig):
    for name, store in (("alone", "A"), ("twice", "A"), ("twice", "B")):
        await rig.upload(name, store)
    found, _ = await rig.db.run(lambda tx: held.erase(tx, held.Selection(1, rig.store("A").id), 0, rig.author))
    assert [file.did for file in found.values()] == ["t:alone"]


async def overdue_upload(rig, store):
    await Doubts(rig).state_kind(store, "xrootd-cluster")
    await rig.set("upload.window", "0s")
    return await rig.start_upload("f", store, DATA)


async def test_an_unverified_upload_outlasts_a_data_server_that_is_away(rig):
    file, replica = await overdue_upload(rig, "A")
    rig.sites["A"].plant(file.path(replica), DATA)
    set_fault(rig.sites["A"].state, "server-away")
    task = Doubts(rig).task(Job.UPLOAD, "A", file)
    with pytest.raises(Later, match="may be away"):
        await rig.checker.unclaimed(task, file.id)
    set_fault(rig.sites["A"].state, "ok")
    await rig.checker.unclaimed(task, file.id)
    assert (await rig.file("f")).available


async def test_an_upload_that_stays_missing_for_the_patience_is_given_up(rig):
    await rig.set("verify.patience", "0s")
    file, _ = await overdue_upload(rig, "A")
    await rig.checker.unclaimed(Doubts(rig).task(Job.UPLOAD, "A", file), file.id)
    with pytest.raises(DataIdentifierNotFound):
        await rig.file("f")


async def test_an_owner_replaces_a_missing_upload_without_waiting_for_the_patience(rig):
    file, _ = await overdue_upload(rig, "A")
    assert await rig.checker.give_up(file, None)


async def test_an_upload_on_its_way_to_tape_outlasts_a_data_server_that_is_away(rig):
    await Doubts(rig).state_kind("T", None)
    file = await rig.upload("f", "T")
    os.utime(rig.on_disk("f")["T"], (1, 1))  # To a stand-in, it has reached tape.
    set_fault(rig.sites["T"].state, "server-away")
    task, checker = Doubts(rig).task(Job.ARCHIVE, "T", file), verifier.Verifier(rig.context)
    with pytest.raises(Later, match="may be away"):
        await checker.confirm_on_tape(task, file.id)
    set_fault(rig.sites["T"].state, "ok")
    await checker.confirm_on_tape(task, file.id)
    assert [replica.state for replica in (await rig.file("f")).replicas] == [ReplicaState.AVAILABLE]


@pytest.mark.parametrize(("kind", "fault"), [(None, "server-away"), ("dcache", "dead-disks")])
async def test_a_replica_that_cannot_be_read_is_a_problem_before_it_is_lost(rig, kind, fault):
    doubts = Doubts(rig)
    await doubts.state_kind("A", kind)
    await rig.upload("f", "A")
    set_fault(rig.sites["A"].state, fault)
    await doubts.report("f", "A")

    async def all_is_well():
        return not await listed(rig)

    async with rig.running(verifier):
        assert await doubts.obstacle("probe", "f")
        assert "audit_waiting" in await listed(rig)
        set_fault(rig.sites["A"].state, "ok")
        await eventually(all_is_well)


async def test_a_file_that_a_store_never_puts_on_tape_is_a_problem(rig):
    await rig.upload("f", "SLOW")
    await sql(
        rig,
        "UPDATE tasks SET since = since - $1::interval, due = catalogue_now() WHERE job = 'archive'",
        timedelta(days=2),
    )
    async with rig.running(verifier):
        assert "waiting for tape" in await Doubts(rig).obstacle("archive", "f")
    assert await listed(rig) == {"queue_old"}


async def test_a_deletion_that_waits_for_its_witness_to_be_read_is_no_problem(rig):
    await rig.set("verify.read_directly", "1B")
    await rig.set("deletion.witness_freshness", "0s")
    await Doubts(rig).leave_spare("f", "A", keep="B")
    await change_store(rig, "B", can_write=False)  # Else the reaper has it copied there, and waits for nobody.
    async with rig.running(reaper):
        await eventually(lambda: sql(rig, "SELECT id FROM tasks WHERE attempts >= $1", STUCK_AFTER))
    assert await listed(rig) == set()


async def test_a_file_that_has_long_been_in_a_tape_buffer_outlasts_a_data_server_that_is_away(rig):
    await Doubts(rig).state_kind("T", None)
    file = await rig.upload("f", "T")
    os.utime(rig.on_disk("f")["T"], (1, 1))
    set_fault(rig.sites["T"].state, "server-away")
    task = replace(Doubts(rig).task(Job.ARCHIVE, "T", file), since=file.seen_at - timedelta(days=2))
    with pytest.raises(Later, match="may be away"):
        await verifier.Verifier(rig.context).confirm_on_tape(task, file.id)


async def test_an_upload_whose_store_was_down_for_days_outlasts_a_data_server_that_comes_back_last(rig):
    file, replica = await overdue_upload(rig, "A")
    rig.sites["A"].plant(file.path(replica), DATA)
    await sql(rig, "UPDATE replicas SET keep_until = keep_until - interval '2 days'")
    set_fault(rig.sites["A"].state, "server-away")
    with pytest.raises(Later, match="may be away"):
        await rig.checker.unclaimed(Doubts(rig).task(Job.UPLOAD, "A", file), file.id)


async def test_only_an_unbroken_spell_of_not_being_found_uses_up_the_patience(rig):
    await rig.set("verify.patience", "1s")
    file, _ = await overdue_upload(rig, "A")
    look = partial(rig.checker.unclaimed, Doubts(rig).task(Job.UPLOAD, "A", file), file.id)
    for _ in range(2):
        await sql(rig, "UPDATE absences SET since = since - interval '1h', seen_at = seen_at - interval '1h'")
        with pytest.raises(Later, match="may be away"):
            await look()
    await asyncio.sleep(1)
    await look()
    with pytest.raises(DataIdentifierNotFound):
        await rig.file("f")


async def test_a_file_whose_every_copy_is_hidden_is_a_problem(rig):
    async def hide(store, seconds):
        report = reports.Report(did("f"), store, rig.author._replace(admin=True))
        until = rig.db.grid.timeline.to_wall(file.seen_at) + timedelta(seconds=seconds)
        only(await rig.db.run(lambda tx: reports.hide(tx, [report], until)))

    await rig.upload("f", "A")
    file = await rig.upload("f", "B")
    await hide("A", 3600)
    assert await listed(rig) == set()
    await hide("B", 3600)
    [problem] = [one for one in await all_problems(rig) if one.kind != "part_missing"]
    assert (problem.kind, problem.count) == ("files_hidden", 1)
    await hide("B", 0)
    assert await listed(rig) == set()
