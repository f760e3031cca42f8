"""A write-off destroys nothing. The rescue goes on looking for good bytes, and the file comes back with them."""

import asyncio
import os
from contextlib import nullcontext, suppress
from dataclasses import replace
from datetime import timedelta

import pytest

from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.audit import findings
from kestrel.catalogue.copies import files
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.grid import markers
from kestrel.catalogue.lifecycle import collections, lost_files, replicas, write_offs
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.daemons import evaluator, expirer, reaper
from kestrel.daemons.verifier import WRITTEN_OFF_REST, Verifier
from kestrel.decisions.deletion.sparing import spare
from kestrel.decisions.uploads.attempts import Promised
from kestrel.model.errors import DataIdentifierNotFound, UnsupportedOperation
from kestrel.model.files import ReplicaState
from kestrel.model.markers import Roll
from kestrel.model.names import replica_path
from kestrel.model.tasks import Kept, Later
from kestrel.standin.faults import set_fault
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality
from kestrel.storage.webdav.tape import TapeApi
from kestrel.verification.tape import LONGEST_WAIT
from tests.support.old_data import migrate_again
from tests.support.rig import did, eventually, running_rig
from tests.support.rule_steps import expire, pass_time, sql
from tests.support.trust import Doubts

LARGE = os.urandom(3000)


@pytest.fixture
async def rig(database_url, tmp_path):
    stores = {"A": {}, "B": {}, "T": {"tape": TapeSpec(archive_delay=0.1)}, "U": {"tape": TapeSpec(archive_delay=0.1)}}
    async with running_rig(database_url, tmp_path, stores) as rig:
        await rig.set("verify.read_directly", "1kB")
        yield rig
        assert await rig.breaches() == []


async def step(rig, work, store, name="f"):
    """One try of a task of the verifier's."""
    file = await rig.file(name)
    with suppress(Later):
        await work(Doubts(rig).task("rescue", store, file), file.id)
    return await rig.file(name)


async def declare_bad(rig, store):
    file = await rig.file("f")
    await rig.db.run(lambda tx: replicas.declare_bad(tx, [(file.id, rig.store(store).id)], "a slip", None))


async def refusal(rig):
    [error] = await rig.write_off("f")
    return error and error.message


async def drain(rig, store, *, dead):
    await rig.db.run(lambda tx: draining.start(tx, store, None, move_rules=True, dead=dead))
    await rig.db.refresh_grid()


def rot(path):
    """Behind its cached checksum."""
    before = path.stat()
    path.write_bytes(bytes(before.st_size))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


async def listed(rig, *, written_off=False):
    page = await rig.db.read(lambda tx: findings.lost_page(tx, "ada", None, written_off, 0))
    return [loss.did for loss in page.values()]


async def counted_lost(rig):
    return (await sql(rig, "SELECT coalesce(sum(files), 0) FROM counters WHERE kind = 'lost'"))[0][0]


async def written_off(rig, data=b"physics"):
    """A file of a closed dataset, whose only copy is at A and is declared bad. Returns the dataset's rule."""
    await rig.create("set")
    await rig.upload("f", "A", data, dataset="set")
    await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, open=False))
    rule = await rig.add_rule("set", "B")
    await rig.evaluate()
    await declare_bad(rig, "A")
    assert await listed(rig) == ["t:f"] and await counted_lost(rig) == 1
    assert not await refusal(rig)
    assert await listed(rig) == [] and await listed(rig, written_off=True) == ["t:f"] and not await counted_lost(rig)
    assert (await rig.progress(rule)).state == "OK" and await rig.breaches() == []
    return rule


async def comes_back(rig, rule, store):
    assert (file := await step(rig, Verifier(rig.context).rescue, store)).available
    assert not spare(file) and await rig.breaches() == []
    await expire(rig)
    file = await rig.file("f")
    assert file.datasets and not file.written_off and (await rig.progress(rule)).state != "OK"
    assert await sql(rig, "SELECT FROM events WHERE kind = 'file.reinstated' AND detail LIKE '%t:set'")


async def test_good_bytes_survive_a_write_off_and_bring_the_file_back(rig):
    rule = await written_off(rig)
    assert not spare(await rig.file("f"))
    await comes_back(rig, rule, "A")
    async with rig.running():
        await rig.until_state(rule)
    assert "B" in rig.on_disk("f")


@pytest.mark.parametrize("forgotten", [False, True])
async def test_good_bytes_come_back_from_a_store_that_was_wrongly_declared_dead(rig, audit, forgotten):
    rule = await written_off(rig)
    set_fault(rig.sites["A"].state, "down")
    await drain(rig, "A", dead=True)
    if forgotten:
        await draining.advance(rig.db)
        assert not (await rig.file("f")).replicas and await rig.breaches() == []
    set_fault(rig.sites["A"].state, "ok")
    if forgotten:
        await audit.judge("A")
        await audit.clean("A")
    await comes_back(rig, rule, "A")


@pytest.mark.parametrize("case", ["bare dump", "dead store", "restore by 0.1", "other name"])
async def test_a_copy_that_a_restored_catalogue_does_not_list_brings_the_file_back(rig, audit, case):
    if case == "bare dump":
        await audit.judge("B", b"", hours_ago=6, name="dumps/bare")
    elif case == "restore by 0.1":
        await rig.set("deletion.restored_at", "2020-01-01T00:00:00Z")
    rule = await written_off(rig)
    rig.on_disk("f")["A"].unlink()
    file = await rig.file("f")
    rig.sites["B"].plant("moved/bytes" if case == "other name" else replica_path(*file.did, file.id, 7), b"physics")
    if case == "dead store":
        await drain(rig, "B", dead=True)
    await audit.sql("DELETE FROM losses")  # As time does.
    await audit.twice("B")
    await comes_back(rig, rule, "B")


async def test_an_upload_brings_it_back_and_no_copy_goes_before_its_rules_have_had_their_say(rig):
    await written_off(rig)
    for store in "AB":
        file = await rig.upload("f", store)
    assert len(file.available) == 2 and not spare(file)
    await expire(rig)
    assert (await rig.file("f")).datasets


@pytest.mark.parametrize("how", ["upload", "registration"])
async def test_it_can_be_sent_again_to_its_closed_dataset_and_to_no_other(rig, audit, how):
    async def send(dataset):
        if how == "upload":
            return await rig.upload("f", "B", dataset=dataset)
        rig.sites["B"].plant("found/f", b"physics")
        return await audit.register("f", "B", "found/f", b"physics", dataset)

    await written_off(rig)
    await rig.create("other")
    await rig.db.run(lambda tx: collections.set_status(tx, did("other"), rig.author, open=False))
    with pytest.raises(UnsupportedOperation, match="closed"):
        await send("other")
    await send("set")
    await expire(rig)
    assert (file := await rig.file("f")).available and len(file.datasets) == 1 and not file.written_off


async def test_a_file_that_is_lost_again_before_it_is_put_back_stays_written_off(rig):
    await written_off(rig)
    await step(rig, Verifier(rig.context).rescue, "A")
    await declare_bad(rig, "A")
    await expire(rig)
    assert (await rig.file("f")).forsaken and await listed(rig) == []


async def test_a_written_off_file_that_is_wanted_again_shows_as_lost(rig):
    rule = await written_off(rig)
    await rig.create("other")
    await rig.attach("other", "f")
    assert await listed(rig) == ["t:f"] and await counted_lost(rig) == 1 and await rig.breaches() == []
    assert not await refusal(rig)
    assert await listed(rig) == [] and not await counted_lost(rig)
    await comes_back(rig, rule, "A")
    assert len((await rig.file("f")).datasets) == 2


async def test_simultaneous_write_offs_of_one_file_all_succeed(rig):
    await rig.upload("f", "A")
    await declare_bad(rig, "A")

    async def first(tx):
        outcome = await write_offs.write_off(tx, [did("f")], rig.author)
        others.extend(asyncio.create_task(rig.write_off("f")) for _ in range(2))
        await eventually(lambda: tx.value("SELECT count(*) = 2 FROM pg_locks WHERE NOT granted AND objid = $1", id_))
        return outcome

    others, id_ = [], (await rig.file("f")).id
    assert [await rig.db.run(first), *await asyncio.gather(*others)] == [[None]] * 3
    assert await sql(rig, "SELECT count(*) FROM events WHERE kind = 'file.written_off'") == [(1,)]


async def test_only_an_erasure_deletes_what_is_left(rig):
    await written_off(rig)
    rot(rig.on_disk("f")["A"])
    async with rig.running():
        await eventually(lambda: sql(rig, "SELECT FROM tasks WHERE error = 'It is written off.'"))
        assert "A" in rig.on_disk("f")
        await rig.set("erasure.window", "1s")
        await rig.db.run(lambda tx: erasures.erase(tx, did("f"), rig.author))
        await rig.until_on_disk("f", "")
    assert not await sql(rig, "SELECT FROM write_offs")


async def outlast_windows(rig):
    for _ in range(3):
        await expire(rig)
        await rig.evaluate()
        await pass_time(rig, 4 * 24 * 60)


@pytest.mark.parametrize("keeper", ["monotonic dataset", "locked rule on its dataset", "locked rule"])
@pytest.mark.parametrize("lifetime", [None, timedelta(days=1)])
async def test_a_write_off_lets_no_earlier_order_erase_the_file(rig, keeper, lifetime):
    admin = Author(1, admin=True)
    await rig.create("set")
    await rig.upload("f", "A", dataset="set")
    if keeper == "monotonic dataset":
        await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, monotonic=True))
    else:
        await rig.add_rule("f" if keeper == "locked rule" else "set", "A", locked=True)
    await rig.evaluate()
    entry = (await rig.db.read(lambda tx: dids.find(tx, [did("f")])))[did("f")]
    if lifetime:
        await rig.db.run(lambda tx: erasures.set_lifetime(tx, entry, lifetime, rig.author))
    else:
        await rig.db.run(lambda tx: erasures.erase(tx, did("f"), rig.author))
    await declare_bad(rig, "A")
    assert await rig.write_off("f", author=admin) == [None]
    await outlast_windows(rig)
    assert not spare(await rig.file("f"))
    [[obstacle]] = (await rig.db.read(lambda tx: erasures.obstacles(tx, [entry.id]))).values()
    assert "written off" in obstacle
    await rig.db.run(lambda tx: erasures.erase(tx, did("f"), rig.author))
    await outlast_windows(rig)
    assert await sql(rig, "SELECT state::text FROM dids WHERE name = 'f'") == [("erased",)]


@pytest.mark.parametrize("upgraded", [False, True])
@pytest.mark.parametrize("case", ["it comes back", "the grid has a revision"])
async def test_an_earlier_order_waits_until_it_is_given_again(rig, case, upgraded):
    if "revision" in case:  # As it has with a second cell.
        await sql(rig, "SELECT enter_revision(1)")
    await rig.upload("f", "A")
    await rig.add_rule("f", "A", locked=True)
    await rig.evaluate()
    await rig.db.run(lambda tx: erasures.erase(tx, did("f"), rig.author))
    await declare_bad(rig, "A")
    assert await rig.write_off("f", author=Author(1, admin=True)) == [None]
    if case == "it comes back":
        assert (await step(rig, Verifier(rig.context).rescue, "A")).available
        await rig.db.run(write_offs.reinstate)
    if upgraded:
        await sql(rig, "UPDATE write_offs SET serial = nextval('orders_and_rights')")
        await sql(rig, "DROP TABLE past_write_offs")
        await migrate_again(rig, "past_write_offs")
    await outlast_windows(rig)
    assert await sql(rig, "SELECT state::text FROM dids WHERE name = 'f'") == [("registered",)]
    await rig.db.run(lambda tx: erasures.erase(tx, did("f"), rig.author))
    await outlast_windows(rig)
    assert await sql(rig, "SELECT state::text FROM dids WHERE name = 'f'") == [("erased",)]


async def test_a_written_off_file_does_not_go_with_a_dataset_that_it_joined_later(rig):
    rule = await written_off(rig)
    await rig.create("scratch")
    await rig.attach("scratch", "f")
    await rig.db.run(lambda tx: erasures.erase(tx, did("scratch"), rig.author))
    await outlast_windows(rig)
    assert await sql(rig, "SELECT state::text FROM dids WHERE name = 'scratch'") == [("erased",)]
    await comes_back(rig, rule, "A")


@pytest.mark.parametrize("fault", ["ok", "unmounted"])
async def test_the_rescue_of_a_written_off_file_rests_and_is_no_problem(rig, fault):
    await written_off(rig)
    rig.on_disk("f")["A"].unlink()
    set_fault(rig.sites["A"].state, fault)
    task = Doubts(rig).task("rescue", "A", file := await rig.file("f"))
    with pytest.raises(Kept) as rest:
        await Verifier(rig.context).rescue(replace(task, since=file.seen_at - timedelta(days=9)), file.id)
    assert rest.value.delay == WRITTEN_OFF_REST


async def test_the_rescue_of_a_written_off_file_does_not_rest_in_the_middle_of_a_recall(rig):
    verifier = Verifier(rig.context)
    await rig.upload("f", "T")
    while not (await step(rig, verifier.confirm_on_tape, "T")).available:
        await asyncio.sleep(0.1)
    await declare_bad(rig, "T")
    assert not await refusal(rig)
    task = Doubts(rig).task("rescue", "T", file := await rig.file("f"))
    waits = 0
    while not (await rig.file("f")).available:
        try:
            await verifier.rescue(replace(task, since=file.seen_at - timedelta(days=9)), file.id)
        except Kept as rest:
            assert rest.delay <= LONGEST_WAIT
            waits += 1
            await asyncio.sleep(rest.delay)
    assert waits


async def test_a_lost_file_comes_back_from_the_tape_of_a_dcache(rig):
    verifier = Verifier(rig.context)
    await rig.upload("f", "T")
    while not (await step(rig, verifier.confirm_on_tape, "T")).available:
        await asyncio.sleep(0.1)
    await Doubts(rig).state_kind("T", "dcache")
    await declare_bad(rig, "T")

    async def is_back():
        return (await step(rig, verifier.rescue, "T")).available

    await eventually(is_back)


async def is_forgotten(rig):
    await draining.advance(rig.db)
    return not (await step(rig, Verifier(rig.context).rescue, "A")).replicas


@pytest.mark.parametrize(
    ("kind", "fault"),
    [("other", "server-away"), ("xrootd", "server-away"), ("dcache", "dead-disks"), (None, "corrupt")],
)
async def test_a_drain_forgets_the_remains_only_once_a_passing_trouble_has_lasted_and_deletes_nothing(rig, kind, fault):
    await Doubts(rig).state_kind("A", kind or "standin")
    await written_off(rig)
    set_fault(rig.sites["A"].state, fault)
    await drain(rig, "A", dead=False)
    assert not await is_forgotten(rig)
    await rig.set("verify.patience", "0s")
    assert await is_forgotten(rig)
    set_fault(rig.sites["A"].state, "ok")
    assert "A" in rig.on_disk("f")


@pytest.mark.parametrize("trouble", ["down", "unmounted", "bare server"])
async def test_a_drain_never_forgets_the_remains_at_a_store_that_cannot_tell(rig, audit, trouble):
    await written_off(rig)
    await rig.set("verify.patience", "0s")
    await drain(rig, "A", dead=False)
    if trouble == "bare server":
        await Doubts(rig).state_kind("A", "xrootd-cluster")
        rig.on_disk("f")["A"].unlink()
        await audit.sql("UPDATE stores SET marked_at = '{a/m}', unmarked = '{a/m}'")
        await rig.db.refresh_grid()
    else:
        set_fault(rig.sites["A"].state, trouble)
    with suppress(StorageError):
        await is_forgotten(rig)
    assert (await rig.file("f")).replicas


@pytest.mark.parametrize("dead", [False, True])
@pytest.mark.parametrize("state", ["bad", "deleting"])
async def test_a_sites_path_that_a_drain_forgot_can_be_registered_again_unless_it_was_to_be_deleted(
    rig, audit, dead, state
):
    path = rig.sites["A"].plant("old/001.root", b"physics")
    await audit.register("f", "A", "old/001.root", b"physics")
    await declare_bad(rig, "A")
    path.unlink()

    async def leave(tx):
        async with files.hold(tx, [(await rig.file("f")).id]) as held:
            for file in held.values():
                file.change(file.replicas[0], state=ReplicaState(state))

    await rig.db.run(leave)
    assert not await refusal(rig)
    await drain(rig, "A", dead=dead)
    assert await is_forgotten(rig)
    await rig.db.run(lambda tx: draining.cancel(tx, "A"))
    rig.sites["A"].plant("old/001.root", b"physics")
    with pytest.raises(UnsupportedOperation, match="handed to deletion") if state == "deleting" else nullcontext():
        await audit.register("f", "A", "old/001.root", b"physics")
    assert (await rig.file("f")).lost == (state == "deleting")


async def test_a_drain_does_not_wait_for_a_rescue_that_rests(rig):
    await written_off(rig)
    rig.on_disk("f")["A"].unlink()
    await sql(rig, "UPDATE tasks SET due = due + '1 day' WHERE job = 'rescue'")
    await drain(rig, "A", dead=False)
    async with rig.running():
        await eventually(lambda: sql(rig, "SELECT FROM drains WHERE emptied"))


@pytest.mark.parametrize(("trouble", "copies"), [("rotten", 0), ("corrupt", 2)])
async def test_a_rescue_from_deletion_does_not_fill_the_store(rig, monkeypatch, trouble, copies):
    async def copy_badly(*arguments):
        rig.sites["A"].plant(arguments[3], bytes(len(LARGE)))

    file = await Doubts(rig).leave_spare("f", "A", keep="B", data=LARGE)
    set_fault(rig.sites["A"].state, "down")
    with pytest.raises(StorageError):
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    set_fault(rig.sites["A"].state, "ok")
    await declare_bad(rig, "B")
    if trouble == "rotten":
        rot(rig.on_disk("f")["A"])
    else:
        monkeypatch.setattr(rig.context.driver, "copy", copy_badly)
    verifier = Verifier(rig.context)
    for _ in range(5):
        file = await step(rig, verifier.rescue, "A")
    assert file.lost and len(file.at(rig.store("A").id, ReplicaState.LEFTOVER)) == copies


async def test_a_dead_stores_unfinished_writes_end(rig):
    await rig.start_upload("open", "T", b"physics")
    file, replica = await rig.start_upload("pending", "T", b"physics")
    await rig.step(file, replica, Promised())
    await rig.upload("buffered", "T")
    set_fault(rig.sites["T"].state, "down")
    await drain(rig, "T", dead=True)

    async def done():
        return (await rig.db.read(lambda tx: drain_reports.report(tx, "T"))).done

    await draining.advance(rig.db)
    with pytest.raises(DataIdentifierNotFound):
        await rig.file("open")
    assert (await rig.file("pending")).lost and (await rig.file("buffered")).lost
    assert await rig.write_off("pending", "buffered") == [None, None]
    async with rig.running(expirer, evaluator):
        await eventually(done)


@pytest.mark.parametrize("sole", [False, True])
async def test_a_drain_does_not_wait_for_ever_for_what_failed_to_reach_tape(rig, sole):
    await rig.set("verify.archive_deadline", "0s")
    [stranded] = (await rig.upload("f", "T")).replicas
    os.utime(rig.on_disk("f")["T"], (2**32, 2**32))  # To a stand-in, it never reaches tape.
    if not sole:
        await rig.upload("f", "A")
    await drain(rig, "T", dead=False)

    async def given_up():
        return not (await step(rig, Verifier(rig.context).confirm_on_tape, "T")).still(stranded)

    await eventually(given_up, timeout=20)
    assert len((await rig.file("f")).at(stranded.store, ReplicaState.ARCHIVING)) == sole
    if not sole:
        async with rig.running(reaper):
            await rig.until_on_disk("f", "A")


async def test_a_dcache_that_says_tape_is_believed_only_of_a_file_that_is_online_too(rig, monkeypatch):
    await Doubts(rig).state_kind("T", "dcache")
    await rig.upload("f", "T")
    answer = Locality.TAPE

    async def localities(_, store, paths):
        return dict.fromkeys(paths, answer)

    monkeypatch.setattr(TapeApi, "localities", localities)
    verifier = Verifier(rig.context)
    for answer in (Locality.TAPE, Locality.DISK, Locality.TAPE, Locality.DISK_AND_TAPE):
        assert bool((await step(rig, verifier.confirm_on_tape, "T")).available) == (answer is Locality.DISK_AND_TAPE)


@pytest.mark.parametrize("online", [Locality.DISK, Locality.DISK_AND_TAPE])
async def test_a_file_adopted_at_a_dcache_is_no_witness_until_it_was_seen_online_and_on_tape(
    rig, audit, monkeypatch, online
):
    doubts, answer, really = Doubts(rig), Locality.TAPE, TapeApi.localities

    async def localities(_, store, paths):
        return dict.fromkeys(paths, answer)

    async def spare_goes():
        with suppress(Later):
            await reaper.Reaper(rig.context).reap(deletion, deletion.files[0])
        return "A" not in rig.on_disk("f")

    monkeypatch.setattr(TapeApi, "localities", localities)
    await doubts.state_kind("T", "dcache")
    await rig.set("upload.keep", "0s")
    await rig.upload("f", "A", b"physics")
    (rig.sites["T"].root / "old").write_bytes(b"physics")
    await audit.register("f", "T", "old", b"physics")
    await rig.add_rule("f", "T")
    await rig.evaluate()
    deletion = doubts.task("reap", "A", await rig.file("f"))
    assert not await spare_goes()
    verifier, file = Verifier(rig.context), await rig.file("f")
    with pytest.raises(Later, match="recalled"):
        await verifier.probe(doubts.task("probe", "T", file), file.id)
    while not (await really(rig.context.driver.tape(tape := rig.store("T")), tape, ["old"]))["old"].readable:
        await asyncio.sleep(0.05)  # Its bytes are read too, so the recall must have ended.
    answer = online
    await verifier.probe(doubts.task("probe", "T", file), file.id)
    answer = Locality.TAPE
    assert await spare_goes() == (online is Locality.DISK_AND_TAPE)
    assert bool((await rig.file("f")).at(rig.store("T").id, ReplicaState.BAD)) == (online is Locality.DISK)


async def test_a_tape_copy_that_has_rotted_behind_its_checksum_is_no_witness(rig):
    doubts = Doubts(rig)
    await rig.upload("f", "T", LARGE)
    while not (await step(rig, Verifier(rig.context).confirm_on_tape, "T")).available:
        await asyncio.sleep(0.1)
    file = await doubts.leave_spare("f", "A", keep="T", data=LARGE)
    before = (path := rig.on_disk("f")["T"]).stat()
    path.write_bytes(bytes(len(LARGE)))
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(doubts.task("reap", "A", file), file.id)
    assert "A" in rig.on_disk("f")


async def test_accepting_a_cluster_forgets_its_servers_and_no_late_roll_call_brings_them_back(rig, audit):
    store, marker = rig.store("A"), ".kestrel-old"
    await audit.sql(f"UPDATE stores SET marker = '{marker}', marked_at = '{{a/{marker}}}', unmarked = '{{b/{marker}}}'")
    await rig.db.run(lambda tx: lost_files.accept_as_it_is(tx, store))
    await rig.db.run(lambda tx: markers.note_servers(tx, store, Roll(marker, [], [f"a/{marker}"])))
    await rig.db.refresh_grid()
    assert not (rig.store("A").marker or rig.store("A").marked_at or rig.store("A").unmarked)
