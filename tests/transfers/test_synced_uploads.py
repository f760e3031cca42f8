"""Where no site has installed anything, a sync saves an upload. It never touches a path that is listed."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.lifecycle import upload_steps
from kestrel.daemons import evaluator, mover, verifier
from kestrel.decisions.reports.upload_waits import upload_waits
from kestrel.decisions.uploads import attempts
from kestrel.model.errors import InvalidObject
from kestrel.model.tasks import Later
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.root.connection import Connection
from kestrel.storage.root.protocol import Verb
from kestrel.storage.webdav import syncing
from kestrel.storage.webdav.syncing import Syncs
from kestrel.verification.sealing import Sealer
from kestrel.verification.syncing import Syncer
from kestrel.verification.uploads import UploadChecker
from tests.support.rig import eventually
from tests.support.standins import speaking
from tests.support.trust import Doubts
from tests.support.watching import each_request
from tests.transfers.test_saving import LARGE, SETTLING, SMALL, claimed, cut, holders, sent

XROOTD = speaking("xrootd-5.9") | {"kind": "xrootd"}


@pytest.fixture
def grid(start):
    """Each store settles, and has passed its trial."""

    async def grid(**options):
        rig = await start(**options)
        tried = "UPDATE stores SET moves_safely = true, syncs_on_request = kind = 'xrootd', settling = $1"
        await rig.db.run(lambda tx: tx.execute(tried, SETTLING))
        await rig.db.refresh_grid()
        return rig

    return grid


@pytest.fixture
def verbs(monkeypatch):
    seen, ask = [], Connection.ask

    def noted(self, verb, *rest):
        seen.append(verb)
        return ask(self, verb, *rest)

    monkeypatch.setattr(Connection, "ask", noted)
    return seen


def survives(rig, store, data):
    cut(rig, store, "zeros")
    return data in [path.read_bytes() for path in rig.files_at(store)]


@pytest.mark.parametrize(("data", "seal"), [(SMALL, None), (LARGE, None), (b"", None), (LARGE, "copy")], ids=range(4))
async def test_an_upload_to_xrootd_is_saved_by_its_claim(grid, verbs, data, seal):
    rig = await grid(A=XROOTD)
    await rig.change("A", seal=seal)
    assert (await claimed(rig, data)).available
    assert verbs == [Verb.LOGIN, Verb.OPEN, Verb.STAT, Verb.TRUNCATE, Verb.SYNC, Verb.CLOSE, Verb.OPEN]
    assert survives(rig, "A", data)


@pytest.mark.parametrize("why", ["it is not sent", "it is off", "restored"])
async def test_without_a_sync_it_settles(grid, verbs, monkeypatch, why):
    rig = await grid(A=XROOTD)
    file, upload = await sent(rig)
    if why == "it is not sent":
        ask = Connection.ask
        monkeypatch.setattr(Connection, "ask", lambda self, verb, *rest: ask(self, verb + (verb == Verb.OPEN), *rest))
    elif why == "it is off":
        await rig.change("A", sync="off")
    else:
        upload = (file := await rig.step(file, upload, attempts.Restored())).still(upload)
    after = await rig.checker.claimed(file, upload, None)
    assert after.settling and not after.available and bool(verbs) == (why == "it is not sent")


@pytest.mark.parametrize(
    ("guard", "sync"), [(XROOTD, None), (speaking("dcache"), "trusted"), (speaking("eos-tls"), "trusted")]
)
async def test_a_store_that_syncs_takes_the_guard_copy(grid, guard, sync):
    rig = await grid(C=guard)
    await rig.change("C", sync=sync)
    assert not (await claimed(rig, LARGE)).available
    async with rig.running(verifier, mover):
        assert await eventually(lambda: holders(rig)) == {"A", "C"}
    assert survives(rig, "C", LARGE) and not survives(rig, "A", LARGE)


@pytest.mark.parametrize("dialect", ["dcache", "eos-tls"])
@pytest.mark.parametrize("sync", [None, "trusted"])
async def test_a_sealing_copy_saves_only_on_the_operators_word(grid, dialect, sync):
    rig = await grid(A=speaking(dialect))
    await rig.change("A", seal="copy", sync=sync)
    assert bool((await claimed(rig)).available) == bool(sync)
    assert not sync or survives(rig, "A", SMALL)
    with pytest.raises(InvalidObject, match="only dCache and EOS"):
        await rig.change("B", sync="trusted")


async def test_a_sealing_copy_from_before_the_operators_word_saves_nothing(grid, monkeypatch):
    rig, check = await grid(A=speaking("eos-tls")), Sealer._check
    await rig.change("A", seal="copy")

    async def after_the_word(*arguments):
        await rig.change("A", sync="trusted")
        return await check(*arguments)

    monkeypatch.setattr(Sealer, "_check", after_the_word)
    assert not (await claimed(rig)).available and not survives(rig, "A", SMALL)


async def test_a_guard_copy_that_was_not_synced_saves_nothing(grid, monkeypatch):
    async def fail(self, store, *_):
        raise StorageError("It failed.", store=store.id, kind=Failure.OTHER)

    monkeypatch.setattr(Syncs, "sync", fail)
    rig = await grid(C=XROOTD)
    await claimed(rig)
    async with rig.running(verifier, mover):
        await rig.until("SELECT count(*) = 2 FROM replicas WHERE state = 'archiving'")
    assert not await holders(rig)


@pytest.fixture
def pause(monkeypatch):
    """Holds the first sync up just before it opens its file."""
    reached, go_on, sync = asyncio.Event(), asyncio.Event(), Syncs.sync

    async def held_up(self, *arguments):
        if not reached.is_set():
            reached.set()
            await go_on.wait()
        return await sync(self, *arguments)

    monkeypatch.setattr(Syncs, "sync", held_up)
    monkeypatch.setattr(Syncer, "_renew", AsyncMock())
    return reached, go_on


async def test_a_syncer_that_wakes_after_another_has_listed_the_file_does_not_touch_it(grid, verbs, pause):
    rig, (reached, go_on) = await grid(A=XROOTD), pause
    file, upload = await sent(rig)
    late, other = asyncio.create_task(rig.checker.claimed(file, upload, None)), UploadChecker(rig.context)
    await reached.wait()
    with pytest.raises(Later, match="Another process is syncing"):
        await other.claimed(file, upload, None)
    await fall_silent(rig, file, upload)
    async with rig.running(verifier):
        await eventually(lambda: holders(rig))
    verbs.clear()
    go_on.set()
    await asyncio.gather(late, return_exceptions=True)
    assert Verb.OPEN in verbs and Verb.TRUNCATE not in verbs and survives(rig, "A", SMALL)


async def test_a_syncer_that_has_lost_its_turn_does_not_touch_the_file_that_it_opens(grid, verbs, pause):
    rig, (reached, go_on) = await grid(A=XROOTD), pause
    file, upload = await sent(rig)
    late = asyncio.create_task(rig.checker.claimed(file, upload, None))
    await reached.wait()
    await rig.step(file, upload, attempts.SyncSpoilt((await rig.file("f")).still(upload).attempt.syncer, 7))
    go_on.set()
    with pytest.raises(Later, match="It changed"):
        await late
    assert verbs == [Verb.LOGIN, Verb.OPEN, Verb.CLOSE]


async def fall_silent(rig, file, upload):
    await rig.step(file, upload, attempts.Promised())
    await rig.advance(2 * attempts.SYNC_LEASE)


async def test_a_syncer_that_falls_silent_with_the_file_open_holds_nothing_up(grid, monkeypatch):
    rig, reached, ask, silenced = await grid(A=XROOTD), asyncio.Event(), Connection.ask, {}

    def held_up(self, verb, *rest):
        if verb not in (Verb.LOGIN, Verb.OPEN) and self is silenced.setdefault(0, self):
            reached.set()
            return asyncio.get_running_loop().create_future()
        return ask(self, verb, *rest)

    monkeypatch.setattr(Connection, "ask", held_up)
    monkeypatch.setattr(syncing, "SYNCING_RATE", 1)  # So it never gives up.
    monkeypatch.setattr(Syncer, "_renew", AsyncMock())
    file, upload = await sent(rig)
    silent = asyncio.create_task(rig.checker.claimed(file, upload, None))
    await reached.wait()
    await fall_silent(rig, file, upload)
    async with rig.running(verifier):
        await eventually(lambda: holders(rig))
    assert not silent.done() and survives(rig, "A", SMALL)
    silent.cancel()


async def test_a_check_from_before_another_took_the_turn_lists_nothing(grid):
    rig = await grid(A=XROOTD)
    file, upload = await sent(rig)
    await rig.step(file, upload, attempts.SyncBegun(upload.attempt.final, 1))
    for event in attempts.SyncBegun(upload.attempt.final, 2), attempts.SyncEnded(2), attempts.SyncSpoilt(1, 7):
        await rig.step(file, upload, event)
        assert not (await rig.step(file, upload, attempts.Verified(upload.attempt.final, True))).available


async def test_a_mover_that_wakes_after_the_file_was_saved_does_not_touch_its_copy(grid, verbs, pause):
    rig, (reached, go_on) = await grid(B=XROOTD, C=XROOTD), pause
    await rig.set("upload.guard_stores", "")
    await claimed(rig)
    await rig.add_rule("f", "B|C", 2)
    async with rig.running(evaluator, mover):
        await eventually(lambda: holders(rig))
        assert reached.is_set()
        go_on.set()
        await rig.until("SELECT count(*) = 3 FROM replicas WHERE state = 'available'")
    assert (verbs.count(Verb.CLOSE), verbs.count(Verb.TRUNCATE)) == (2, 1)


async def test_the_status_says_where_uploads_wait_and_each_remedy_ends_that(grid):
    rig = await grid(A=XROOTD, B=speaking("dcache"))

    async def waits():
        found = upload_waits(rig.db.grid, await rig.value("SELECT catalogue_now()"))
        return {rig.db.grid.stores[id_].name: why for id_, why in found.items()}

    assert await waits() == {}
    await rig.change("A", sync="off")
    found = await waits()
    assert "A --sync auto" in found["A"] and "B --sync trusted" in found["B"] and "takes 10" in found["C"]
    await rig.change("B", sync="trusted")
    assert list(found := await waits()) == ["B"] and "B --seal copy" in found["B"]
    await rig.change("B", seal="copy")
    assert await waits() == {}


@pytest.mark.parametrize(("crowded", "chosen"), ["BC", "CB"])
async def test_a_guard_copy_avoids_a_store_that_is_crowded(grid, crowded, chosen):
    rig = await grid(B=XROOTD, C=XROOTD)
    await rig.change(crowded, max_inbound=2)
    await rig.start_upload("other", crowded, b"on its way")
    file = await claimed(rig)
    await rig.db.run(lambda tx: upload_steps.guard(tx, [file.id]))
    assert (await rig.file("f")).settling[0].attempt.guards == (rig.store(chosen).id,)


async def test_nobody_asks_the_store_about_an_upload_that_another_has_in_hand(grid, monkeypatch):
    rig = await grid(A=XROOTD)
    file, upload = await sent(rig)
    for event in attempts.Promised(), attempts.SyncBegun(upload.attempt.final, 7):
        [file] = await rig.db.run(partial(upload_steps.advance, steps=[upload_steps.Step(file.id, upload, event)]))
    asked = []
    each_request(monkeypatch, lambda method, url, _: asked.append(method))
    with pytest.raises(Later):
        await rig.checker.claimed(file, file.still(upload), None)
    with pytest.raises(Later):
        await rig.checker.unclaimed(Doubts(rig).task("upload", "A", file), file.id)
    assert not asked
