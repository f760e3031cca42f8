"""An upload is listed as soon as a power cut at its store cannot lose it, and no sooner."""

import asyncio
import hashlib
import itertools
import os
import zlib
from datetime import timedelta
from functools import partial
from unittest.mock import Mock

import pytest

from kestrel.catalogue.copies import paths
from kestrel.catalogue.lifecycle import collections, replicas, upload_steps, uploads
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.views import measures
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.decisions.files.transitions import new_incarnation
from kestrel.decisions.uploads import saving
from kestrel.decisions.uploads.attempts import MoveUndone, Promised
from kestrel.decisions.uploads.uploading import open_at
from kestrel.model.attempts import Stage
from kestrel.model.errors import FileConsistencyMismatch, InvalidObject
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.standin.power import LOSSES, cut_power
from kestrel.standin.spec import TapeSpec
from kestrel.storage.errors import StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support.rig import did, eventually, only
from tests.support.standins import speaking
from tests.support.stored import name_first
from tests.support.watching import each_request
from tests.transfers.test_upload_copies import kinds, tickets_for
from tests.transfers.test_upload_troubles import free, unclaimed

SMALL, LARGE = os.urandom(10_000), os.urandom(4_000_000)
SETTLING = timedelta(minutes=10)
SYNCING = speaking("xrootd-synced") | {"kind": "xrootd"}


@pytest.fixture
def grid(start):
    """Stores that seal by a move and settle for ten minutes, each at a site of its own. Two sites are trusted."""

    async def grid(**options):
        rig = await start(**options)
        await rig.db.run(lambda tx: tx.execute("UPDATE stores SET moves_safely = true, settling = $1", SETTLING))
        await rig.set("upload.trust_two_sites", "true")
        return rig

    return grid


async def sent(rig, data=SMALL, store="A", dataset=None, announced=None):
    """Opened, and written as a client does it."""
    announced = announced or data
    facts = len(announced), zlib.adler32(announced), store, rig.author, dataset and did(dataset)
    wanted = uploads.Upload(did("f"), *facts, md5=hashlib.md5(announced).digest())
    file, upload = only(await rig.db.run(lambda tx: uploads.start(tx, [wanted])))
    url = rig.context.driver.sign(rig.store(store), "create", file.path(upload), 2e9)
    assert (await rig.context.driver.webdav.session.call(rig.store(store), "PUT", url, {}, data)).status == 201
    return file, upload


async def claimed(rig, *arguments, **options):
    return await rig.checker.claimed(*await sent(rig, *arguments, **options), None)


async def holders(rig):
    return {rig.db.grid.stores[id_].name for id_ in (await rig.file("f")).holders}


def cut(rig, store, loss):
    return cut_power(rig.sites[store].root, rig.sites[store].state, loss)


async def settle(rig):
    await rig.advance(SETTLING)
    await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET due = catalogue_now() WHERE job IN ('archive', 'reap')"))


async def settle_until_one_is_left(rig):
    """A task that is in the reaper's hands while the time passes is put off by what was left before."""
    await settle(rig)

    async def one_is_left():
        await rig.db.run(lambda tx: tx.execute("UPDATE tasks SET due = catalogue_now() WHERE error LIKE '%settling%'"))
        return await rig.value("SELECT count(*) = 1 FROM replicas")

    await eventually(one_is_left)


@pytest.fixture
def calls(monkeypatch):
    """The method and URL of each request to a store."""
    seen = []
    each_request(monkeypatch, lambda method, url, _: seen.append((method, url)))
    return seen


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])
@pytest.mark.parametrize("saved_by", ["its store's sync", "a second site", "settling"])
async def test_an_upload_is_written_once_for_at_most_five_calls(grid, calls, data, saved_by):
    rig = await grid(A=SYNCING if "sync" in saved_by else {})
    await rig.set("upload.guard_stores", "B" if saved_by == "a second site" else "")
    calls.clear()
    after = await claimed(rig, data)
    assert bool(after.available) == ("sync" in saved_by)
    for_writer = ["GET"] * ("sync" in saved_by)  # That store is XRootD.
    assert [method for method, _ in calls] == ["PUT", "MOVE", *for_writer, "PROPFIND", "GET"]
    if saved_by == "settling":
        await settle(rig)
    async with rig.running(verifier, mover, reaper):
        await eventually(lambda: holders(rig))
    about_it = [
        method for method, url in calls if url.startswith(rig.store("A").url) and name_first(url).startswith("f.")
    ]
    assert about_it == ["PUT", "MOVE", *for_writer, "GET", *["GET"] * (saved_by == "settling")]
    assert [event.op for event in rig.events("A", "put") + rig.events("A", "copy") + rig.events("A", "delete")] == [
        "put"
    ]
    assert [path.read_bytes() for path in rig.files_at("A")] == [data]


@pytest.mark.parametrize("locked", [False, True])
async def test_a_guard_copy_saves_an_upload_costs_its_owner_nothing_and_goes_once_that_has_settled(grid, locked):
    rig = await grid()
    await rig.set_quota("*", len(LARGE))
    assert not (await claimed(rig, LARGE)).available
    if locked:
        await rig.add_rule("f", "A")
    async with rig.running():
        [guard] = await eventually(lambda: holders(rig)) - {"A"}
        assert await holders(rig) == {"A", guard}
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'reap' AND error LIKE '%still settling%'")
        paid = "SELECT sum(bytes) FROM counters WHERE kind = 'charged'"
        assert await rig.value(paid) == len(LARGE) and rig.files_at(guard)
        await settle_until_one_is_left(rig)
    assert set(rig.on_disk("f")) == {"A"} and not rig.events("A", "copy")
    assert await kinds(rig) == ["replica.written", "replica.uploaded", "replica.copied", "replica.deleted"]


async def test_a_guard_copy_is_held_while_a_rule_lacks_its_copy(grid):
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await claimed(rig)
    async with rig.running(evaluator, verifier, mover):
        assert await eventually(lambda: holders(rig)) == {"A", "B"}
    held = "SELECT coalesce(sum(bytes), 0) FROM counters WHERE kind = 'held' AND part = $1"
    for store, size in ("A", 0), ("C", len(SMALL)):
        await rig.add_rule("f", store)
        await rig.evaluate()
        assert await rig.value(held, rig.store("B").id) == size


async def test_a_rules_copy_saves_an_upload_and_no_guard_is_made(grid):
    rig = await grid()
    await rig.create("set")
    await rig.add_rule("set", "A|C", copies=2)
    file, upload = await sent(rig, dataset="set")
    await rig.evaluate()
    await rig.checker.claimed(file, upload, None)
    await verifier.Verifier(rig.context)._guard(file.id)
    async with rig.running(mover):
        assert await eventually(lambda: holders(rig)) == {"A", "C"}
    assert not rig.files_at("B") and not await rig.value("SELECT count(*) FROM tasks WHERE rule < 0")


async def test_a_rule_whose_copy_does_not_begin_holds_up_no_upload(grid):
    rig = await grid()
    await rig.create("set")
    await rig.add_rule("set", "C", source_expression="B")
    await rig.set("upload.guard_stores", "B")
    await claimed(rig, dataset="set")
    async with rig.running(evaluator, verifier, mover):
        assert "B" in await eventually(lambda: holders(rig))


async def test_a_guard_store_that_hangs_is_passed_over(grid, monkeypatch):
    monkeypatch.setattr(saving, "TO_BEGIN", timedelta(seconds=0.3))
    rig = await grid()
    file = await claimed(rig)
    await rig.db.run(lambda tx: upload_steps.guard(tx, [file.id]))
    [first] = (await rig.file("f")).settling[0].attempt.guards
    rig.fault(rig.db.grid.stores[first].name, "down")
    async with rig.running(verifier, mover):
        assert await eventually(lambda: holders(rig)) == {"A", "B", "C"} - {rig.db.grid.stores[first].name}


async def test_a_copy_at_the_same_site_saves_nothing(grid):
    rig = await grid()
    await rig.set("upload.guard_stores", "")
    for name in "AB":
        await rig.change(name, attributes={"site": "geneva"})
    await rig.create("set")
    await rig.add_rule("set", "B")
    await claimed(rig, dataset="set")
    async with rig.running(evaluator, verifier, mover):
        await rig.until("SELECT count(*) = 2 FROM replicas WHERE state IN ('archiving', 'available')")
        assert not await holders(rig) and await kinds(rig) == ["replica.written"]
        await rig.set("upload.guard_stores", "*")
        assert "C" in await eventually(lambda: holders(rig))
        await rig.until("SELECT count(*) = 3 FROM replicas WHERE state = 'available'")  # The third is read first.
    assert sorted(await kinds(rig)) == ["replica.copied", "replica.copied", "replica.uploaded", "replica.written"]


@pytest.mark.parametrize(
    "unfit",
    [
        {"attributes": {"site": "A"}},
        {"cache": True, "capacity": 10**9},
        {"can_delete": False},
        {"can_write": False},
        {"can_read": False},
        {"capacity": len(SMALL)},
    ],
    ids=str,
)
async def test_a_guard_copy_goes_only_where_it_can_go_again_and_has_room(grid, unfit):
    rig = await grid(T={"tape": TapeSpec()})
    await rig.set("upload.guard_stores", "B|T")
    await rig.change("B", **unfit)
    file = await claimed(rig)
    await rig.db.run(lambda tx: upload_steps.guard(tx, [file.id]))
    assert not (await rig.file("f")).settling[0].attempt.guards


@pytest.mark.parametrize("doubt", ["awaits_marker", "overlaps"])
async def test_a_store_that_may_be_the_same_storage_takes_no_guard_copy(grid, monkeypatch, doubt):
    rig = await grid()
    file = await claimed(rig)
    monkeypatch.setattr(Store, doubt, True if doubt == "awaits_marker" else lambda *_: True)
    assert not saving.in_reach(file, file.settling[0], rig.db.grid)


async def test_a_guard_copy_stays_on_its_continent_if_it_can(grid):
    rig = await grid()
    for name, continent in {"A": "europe", "B": "asia", "C": "europe"}.items():
        await rig.change(name, attributes={"continent": continent})
    file = await claimed(rig)
    await rig.db.run(lambda tx: upload_steps.guard(tx, [file.id]))
    assert (await rig.file("f")).settling[0].attempt.guards == (rig.store("C").id,)
    with pytest.raises(InvalidObject, match=r"upload\.guard_stores"):
        await rig.set("upload.guard_stores", "A|(")


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])
@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("store", ["its own", "the guard's"])
async def test_a_power_cut_after_the_confirmation_loses_nothing(grid, store, loss, data):
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await rig.create("set")
    await rig.add_rule("set", "A")
    await claimed(rig, data, dataset="set")
    # A leap of the clock makes a witness's check stale, so leaps must come further apart than a check takes.
    pauses = (0.01 * 1.3**leaps for leaps in itertools.count())

    async def is_whole():
        await settle(rig)
        await asyncio.sleep(next(pauses))
        file = await rig.file("f")
        assert not file.lost  # So a loss is never taken for a slow repair.
        copies = [rig.sites["A"].root / file.path(one) for one in file.replicas]
        return len(copies) == 1 and copies[0].exists() and copies[0].read_bytes() == data

    async with rig.running():
        await eventually(lambda: holders(rig))
        assert cut(rig, "A" if store == "its own" else "B", loss)
        await eventually(is_whole)
    assert not await rig.value("SELECT count(*) FROM events WHERE kind = 'file.lost'")


@pytest.mark.parametrize(
    ("guard_syncs", "store", "loss", "data"),
    [
        (False, None, None, SMALL),
        (True, "A", "zeros", LARGE),
        (False, "A", "unmoved", SMALL),
        (False, "B", "empty", SMALL),
    ],
    ids=["no cut", "by default", "at its own store", "at the guard's"],
)
async def test_the_daemons_mend_a_power_cut_and_delete_the_guard_copy_unprompted(grid, guard_syncs, store, loss, data):
    """Time leaps once, while no daemon runs, and no task is made due."""
    rig = await grid(B=SYNCING if guard_syncs else {})
    await rig.set("upload.trust_two_sites", str(not guard_syncs).lower())
    await rig.set("upload.guard_stores", "B")
    if guard_syncs:
        await rig.change("B", settling=timedelta())
    await rig.create("set")
    await rig.add_rule("set", "A")
    await claimed(rig, data, dataset="set")
    async with rig.running():
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'reap' AND error LIKE '%still settling%'")
        assert await holders(rig) == {"A", "B"}
        assert not store or cut(rig, store, loss)
    await rig.advance(SETTLING)
    await rig.change("A", settling=timedelta(seconds=1))  # For the copy that repairs it.
    async with rig.running():
        await rig.until("SELECT count(*) = 1 FROM replicas")
    [replica] = (file := await rig.file("f")).available
    assert (rig.sites["A"].root / file.path(replica)).read_bytes() == data and not rig.files_at("B")
    assert not await rig.value("SELECT count(*) FROM events WHERE kind = 'file.lost'")


@pytest.mark.parametrize("data", [SMALL, LARGE], ids=["small", "large"])
@pytest.mark.parametrize("loss", LOSSES)
async def test_a_power_cut_before_the_second_copy_is_never_confirmed(grid, loss, data):
    rig = await grid()
    await claimed(rig, data)
    assert cut(rig, "A", loss)

    async def is_judged():
        await settle(rig)
        file = await rig.file("f")
        return file.lost or file.available

    async with rig.running():
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'copy' AND attempts > 0")
        assert not await holders(rig)
        await eventually(is_judged)
    file = await rig.file("f")
    assert file.lost == (loss != "unmoved") and ("replica.uploaded" in await kinds(rig)) == (loss == "unmoved")
    assert all((rig.sites["A"].root / file.path(one)).read_bytes() == data for one in file.available if one.store == 1)


async def test_a_synced_upload_survives_a_power_cut(grid):
    rig = await grid(A=SYNCING)
    assert (await claimed(rig, LARGE)).available and not cut(rig, "A", "missing")


class Killed(Exception):
    pass


@pytest.mark.parametrize("seal", ["move", "copy"])
@pytest.mark.parametrize("pending", [False, True])
@pytest.mark.parametrize("after", ["the write", "seal", "check"])
async def test_whoever_dies_after_any_step_leaves_an_upload_that_is_finished(grid, monkeypatch, after, pending, seal):
    rig = await grid()
    await rig.change("A", seal=seal)
    file, upload = await sent(rig)
    if pending:
        upload = (await rig.step(file, upload, Promised(written=True))).still(upload)
    if after != "the write":
        step = getattr(WebDav, after)

        async def dying(*arguments, **options):
            await step(*arguments, **options)
            raise Killed

        with monkeypatch.context() as patch, pytest.raises(Killed):
            patch.setattr(WebDav, after, dying)
            await rig.checker.claimed(file, upload, None)
        written = [path.relative_to(rig.sites["A"].root).as_posix() for path in rig.files_at("A")]
        assert await rig.db.run(lambda tx: paths.in_use(tx, upload.store, written)) == set(written)  # None is dark.
    await rig.advance(timedelta(seconds=30))
    async with rig.running():
        assert "A" in await eventually(lambda: holders(rig))
        await settle_until_one_is_left(rig)
    assert [path.read_bytes() for path in rig.files_at("A")] == [SMALL] and not rig.files_at("B") + rig.files_at("C")
    at_a = "SELECT array_agg(kind ORDER BY at) FROM events WHERE store = 1 AND kind LIKE 'replica.%'"
    assert await rig.value(at_a) == ["replica.written", "replica.uploaded"]


async def test_claims_that_race_move_it_once(grid):
    rig = await grid()
    file, upload = await sent(rig)
    checkers = [type(rig.checker)(rig.context) for _ in range(5)]
    after = await asyncio.gather(*(checker.claimed(file, upload, None) for checker in checkers))
    assert all(len(one.replicas) == len(one.settling) == 1 for one in after) and len(rig.events("A", "move")) == 1


async def test_what_a_client_writes_after_the_move_cannot_change_the_replica(grid):
    rig = await grid()
    file, upload = await sent(rig)
    [final] = (await rig.checker.claimed(file, upload, None)).settling
    rig.sites["A"].plant(file.path(upload), b"EVIL")
    await rig.checker.claimed(file, upload, None)  # As one that was held up.
    assert (rig.sites["A"].root / file.path(final)).read_bytes() == SMALL


@pytest.mark.parametrize("data", [SMALL[::-1], SMALL[:-1], SMALL + b"!"], ids=["other", "fewer", "more"])
async def test_wrong_bytes_that_were_moved_go_and_free_the_name(grid, data):
    rig = await grid()
    with pytest.raises(FileConsistencyMismatch):
        await claimed(rig, data, announced=SMALL)
    async with rig.running(reaper):
        await rig.until("SELECT NOT EXISTS (SELECT FROM dids)")
    assert not rig.files_at("A")


async def test_moved_bytes_with_another_md5_are_neither_listed_nor_rescued(grid):
    rig = await grid()
    file, upload = await sent(rig, b"cut=202\n", announced=b"cut=121\n")  # They have the same adler32.
    file = await rig.step(file, upload, Promised(written=True))
    with pytest.raises(FileConsistencyMismatch, match="MD5"):
        await rig.checker.claimed(file, file.still(upload), None)
    with pytest.raises(Later, match="No good bytes"):
        await verifier.Verifier(rig.context).rescue(Mock(store=upload.store, since=file.seen_at), file.id)


@pytest.mark.parametrize("moved", [False, True])
async def test_a_pending_upload_that_is_lost_takes_no_more_room_than_it_had(grid, moved):
    rig = await grid()
    await rig.change("A", capacity=3 * len(SMALL))
    file, upload = await sent(rig)
    upload = (await rig.step(file, upload, Promised(written=True))).still(upload)
    assert await free(rig) == 2 * len(SMALL)
    file = await rig.fail_upload(file, upload, lies_at=upload.attempt.final if moved else None)
    assert file.lost and {one.incarnation for one in file.replicas} == {upload.incarnation, upload.attempt.final}
    assert await free(rig) == 2 * len(SMALL)


async def test_a_store_that_refuses_the_move_has_the_upload_copied(grid, monkeypatch):
    rig = await grid()
    seal = WebDav.seal

    async def refusing(self, store, path, final, how, *arguments, **options):
        return await seal(self, store, path, final, how, *arguments, **options) if how == "copy" else None

    monkeypatch.setattr(WebDav, "seal", refusing)
    assert (await claimed(rig)).settling and len(rig.events("A", "copy")) == 1


async def test_a_move_that_lands_after_its_upload_was_given_up_is_deleted(grid):
    rig = await grid()
    file, upload = await sent(rig)
    await rig.fail_upload(file, upload)
    with pytest.raises(FileConsistencyMismatch):
        await rig.checker.claimed(file, upload, None)
    await rig.advance(timedelta(minutes=1))
    async with rig.running(reaper):
        await rig.until_true(lambda: not rig.files_at("A"))


async def test_an_upload_that_is_moved_needs_its_room_once_and_lies_once_where_nothing_is_deleted(grid):
    rig = await grid()
    await rig.change("A", capacity=len(SMALL), can_delete=False)
    file, upload = await sent(rig)
    assert await free(rig) == 0
    await rig.checker.claimed(file, upload, None)
    assert await free(rig) == 0 and len(rig.files_at("A")) == 1


async def test_a_repeat_at_a_tight_store_takes_the_room_of_a_path_that_is_empty(grid, monkeypatch):
    monkeypatch.setattr("kestrel.decisions.uploads.uploading.HOLD", timedelta())  # Each job has died.
    rig = await grid()
    await rig.change("A", capacity=3 * len(SMALL))
    for written in (1, 2, 3):
        first, second = await tickets_for(rig, SMALL, times=2)
        assert first.attempt.split("-")[1] != second.attempt.split("-")[1]
        file = await rig.file("f")
        rig.sites["A"].plant(file.path(file.replicas[-1]), SMALL[:-1])
        assert await free(rig) == (3 - written) * len(SMALL)
    [ticket] = await tickets_for(rig, SMALL)
    assert "making room" in ticket.error.message


async def test_a_cut_upload_that_fills_its_store_makes_way_for_its_repeat(grid, monkeypatch):
    monkeypatch.setattr("kestrel.decisions.uploads.uploading.HOLD", timedelta())  # Each job has died.
    rig = await grid()
    await rig.change("A", capacity=len(SMALL))
    await sent(rig, SMALL[:100], announced=SMALL)

    async def is_given_a_url():
        return (await tickets_for(rig, SMALL))[0].url

    async with rig.running(reaper):
        await eventually(is_given_a_url)
    assert not rig.files_at("A")


async def test_an_upload_that_outgrows_its_file_goes_at_the_first_look(grid):
    rig = await grid()
    file, _ = await sent(rig, SMALL * 2, announced=SMALL)
    await unclaimed(rig, file)
    async with rig.running(reaper):
        await rig.until_true(lambda: not rig.files_at("A"))


@pytest.mark.parametrize("closed", [False, True])
async def test_the_owner_may_replace_a_lost_file_that_no_store_has_ever_shown(grid, closed):
    rig = await grid()
    await rig.create("set")
    file, upload = await sent(rig, SMALL[:-1], dataset="set", announced=SMALL)
    await rig.step(file, upload, Promised(written=True))
    await rig.advance(timedelta(hours=2))
    await unclaimed(rig, file)
    assert (await rig.file("f")).lost
    await rig.db.run(lambda tx: tx.execute("UPDATE collections SET open = $1", not closed))
    [ticket] = await tickets_for(rig, SMALL[:-1])
    assert bool(ticket.url) != closed


async def test_a_file_that_was_once_verified_is_never_replaced(grid):
    rig = await grid()
    file = await claimed(rig)
    cut(rig, "A", "missing")
    await settle(rig)
    await verifier.Verifier(rig.context).confirm_on_tape(Mock(store=1, since=file.seen_at), file.id)
    [ticket] = await tickets_for(rig, SMALL[:-1])
    assert (await rig.file("f")).lost and ticket.error.kind == "FileConsistencyMismatch"


async def test_a_word_that_names_no_path_makes_no_lost_file_while_the_other_may_have_the_bytes(grid):
    rig = await grid()
    file, written = await sent(rig)
    _, empty = await rig.start_upload("f", "A", SMALL)
    for upload in (written, empty):
        await rig.step(file, upload, Promised(written=True))
    await rig.advance(timedelta(hours=2))
    await unclaimed(rig, file)
    assert await kinds(rig) == ["replica.written"]


async def test_an_upload_that_is_held_open_stays_unverified(grid):
    rig = await grid()
    file, upload = await rig.start_upload("f", "A", SMALL)
    closing = asyncio.Event()

    async def chunks():
        yield SMALL
        await closing.wait()
        yield b"more"

    writing = asyncio.create_task(rig.context.driver.put(rig.store("A"), file.path(upload), len(SMALL) + 4, chunks))
    await rig.until_true(lambda: [path.stat().st_size for path in rig.files_at("A")] == [len(SMALL)])
    with pytest.raises(StorageError):
        await rig.checker.claimed(file, upload, None)
    closing.set()
    await asyncio.gather(writing, return_exceptions=True)
    with pytest.raises(FileConsistencyMismatch):
        await rig.checker.claimed(file, upload, None)


async def test_the_status_counts_settling_uploads_in_a_queue_of_their_own(grid):
    rig = await grid(T={"tape": TapeSpec(archive_delay=600)})
    assert (await claimed(rig)).settling[0].stage is Stage.SETTLING
    await rig.upload("g", "T", b"on its way to tape")

    async def take(tx):
        return await measures.take(tx, await measures.survey(tx))

    queues = {queue.job: queue.bytes for queue in (await rig.db.read(take)).queues}
    assert (queues["settle"], queues["archive"]) == (len(SMALL), 18)


@pytest.mark.parametrize("fates", ["A", "a", "AB", "Ab", "aB", "ab"])
async def test_a_rule_is_never_complete_without_a_file_that_was_settling_at_the_close(grid, fates):
    """Each store's copy vanishes in turn. At one in lower case its move is undone first, and its owner disowns it."""
    rig = await grid()
    await rig.create("set")
    rule = await rig.add_rule("set", "A")
    for store in fates.upper():
        await claimed(rig, store=store, dataset="set")
    await rig.db.run(lambda tx: collections.set_status(tx, did("set"), rig.author, open=False))
    for fate in fates:
        await rig.evaluate()
        [copy] = (file := await rig.file("f")).verified(rig.store(fate.upper()).id)
        if fate.isupper():
            await rig.db.run(partial(replicas.record, observations=[Observation(file.id, copy, Verdict.FAULTY)]))
        else:
            file = await rig.step(file, copy, MoveUndone(new_incarnation(file)))
            await rig.fail_upload(file, *open_at(file, copy.store), disowned=True, other_bytes=True)
    assert not await rig.db.run(partial(upload_steps.disown, id_=file.id, person=None))
    await rig.evaluate()
    assert (await rig.progress(rule)).state == "STUCK"
    assert not await rig.value("SELECT count(*) FROM events WHERE kind = 'rule.complete'")
