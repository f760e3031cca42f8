"""A restore into a new cluster renews the markers, so that the backup's cluster deletes nothing more."""

import asyncio
import time
from contextlib import asynccontextmanager, nullcontext, suppress
from datetime import timedelta
from functools import partial
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.db.migrate import MIGRATIONS
from kestrel.catalogue.lifecycle import lost_files
from kestrel.catalogue.restoring import markers as restored
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.markers import SEEN_FOR, notice_for, what_to_replace
from kestrel.model.settings import DELETION_PAUSED
from kestrel.runner import successors
from kestrel.runner.notices import require_no_deaf_predecessor
from kestrel.runner.successors import PATIENCE
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from kestrel.verification import markers
from tests.audit.test_overlap import reap
from tests.support.rule_steps import change_store, sql


async def renew(rig):
    await rig.db.run(partial(restored.take_over, newest={}, renew=True))
    await rig.db.refresh_grid()


async def steps(rig, renewal):
    for _ in range(3):
        await renewal.step()
        await rig.db.refresh_grid()


def markers_at(rig, store):
    return {path.name for path in rig.sites[store].root.glob(".kestrel-*") if not path.name.endswith("-replaced")}


def refuse_folders(monkeypatch, names, kind=Failure.DENIED):
    make_folder = WebDav.make_folder

    async def refusing(self, store, *args, **more):
        if store.name in names:
            raise StorageError("Refused.", store=store.id, kind=kind)
        await make_folder(self, store, *args, **more)

    monkeypatch.setattr(WebDav, "make_folder", refusing)


async def test_the_backups_cluster_can_no_longer_delete(rig):
    as_it_knows_it, kept = rig.store("A"), rig.sites["A"].plant("new/f", b"physics")
    await renew(rig)
    await steps(rig, markers.Renewal(rig.context))
    assert markers_at(rig, "A") == {rig.store("A").marker} != {as_it_knows_it.marker}
    with pytest.raises(StorageError, match="lacks its marker"):
        await rig.context.driver.delete(as_it_knows_it, "new/f", time.time() + 60)
    assert kept.exists()


@pytest.mark.parametrize("made_by", ["Kestrel", "its site"])
async def test_nor_at_a_store_that_got_its_marker_only_after_the_backup(rig, made_by):
    as_it_knows_it, kept = rig.store("A"), rig.sites["A"].plant("new/f", b"physics")
    await sql(rig, "UPDATE stores SET next_marker = marker, marker = NULL WHERE name = 'A'")
    if made_by == "its site":
        await change_store(rig, "A", can_write=False)
    await renew(rig)
    await rig.context.new_markers(rig.context.driver, rig.store("A"))
    await change_store(rig, "A", can_write=True)
    await steps(rig, markers.Renewal(rig.context))
    with pytest.raises(StorageError, match="lacks its marker"):
        await rig.context.driver.delete(as_it_knows_it, "new/f", time.time() + 60)
    assert kept.exists() and markers_at(rig, "A") == {rig.store("A").marker}


@asynccontextmanager
async def replaced(rig):
    """The catalogue plays the successor's inside, with what the backup lacks changed there, and the old one's after."""
    await sql(rig, "CREATE TABLE as_it_was AS SELECT * FROM stores")
    yield
    await renew(rig)
    await steps(rig, markers.Renewal(rig.context))
    columns = "marker, next_marker, former_markers, can_read, can_write, can_delete"
    await sql(rig, f"UPDATE stores s SET ({columns}) = (SELECT {columns} FROM as_it_was WHERE id = s.id)")
    await rig.db.refresh_grid()


async def refuses_to_delete(rig, store):
    kept = rig.sites[store].plant("new/f", b"physics")
    with pytest.raises(StorageError, match="has claimed the stores"):
        await rig.context.driver.delete(rig.store(store), "new/f", time.time() + 60)
    await rig.db.refresh_grid()
    assert kept.exists() and rig.db.grid[DELETION_PAUSED]


async def test_nor_at_a_store_that_was_opened_for_deletion_after_the_backup(rig):
    async with replaced(rig):
        await sql(rig, "UPDATE stores SET can_delete = false, can_write = (name = 'A')")
    assert rig.store("A").marker in markers_at(rig, "A")
    await refuses_to_delete(rig, "A")


async def test_nor_at_a_store_that_the_backup_lacks(rig):
    async with replaced(rig):
        await sql(rig, "UPDATE stores SET marker = NULL WHERE name = 'A'")
    assert markers_at(rig, "A") == {rig.store("A").marker}
    await refuses_to_delete(rig, "A")
    await rig.set("deletion.paused", "false")
    with pytest.raises(StorageError, match="has claimed the stores"):
        await rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 60)


async def test_a_silent_store_does_not_stop_deletion_at_the_others(rig):
    gone = rig.sites["A"].plant("new/f", b"physics")
    set_fault(rig.sites["B"].state, "hang")
    await asyncio.wait_for(rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 60), PATIENCE + 3)
    assert not gone.exists()


@pytest.mark.parametrize("fault", ["down", "busy", "unmounted", "bare", "dead-disks"])
async def test_nor_does_a_failing_one(rig, fault):
    gone = rig.sites["A"].plant("new/f", b"physics")
    set_fault(rig.sites["B"].state, fault)
    await asyncio.wait_for(rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 60), PATIENCE + 3)
    await rig.db.refresh_grid()
    assert not gone.exists() and not rig.db.grid[DELETION_PAUSED]


@pytest.mark.parametrize(
    "kind", ["<resourcetype><collection/></resourcetype>", "<getcontentlength>9</getcontentlength>"]
)
async def test_nor_one_that_finds_every_name(rig, kind):
    async def answer(reader, writer):
        path = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        found = f"<href>{path}</href><propstat><prop>{kind}</prop></propstat>"
        body = f'<multistatus xmlns="DAV:"><response>{found}</response></multistatus>'
        writer.write(f"HTTP/1.1 207 OK\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        writer.close()

    gone = rig.sites["A"].plant("new/f", b"physics")
    async with await asyncio.start_server(answer, "127.0.0.1") as server:
        await sql(
            rig, f"UPDATE stores SET url = 'http://127.0.0.1:{server.sockets[0].getsockname()[1]}/' WHERE name = 'B'"
        )
        await rig.db.refresh_grid()
        assert rig.store("B").marker and await rig.context.driver.exists(rig.store("B"), "anything")
        await rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 60)
    await rig.db.refresh_grid()
    assert not gone.exists() and not rig.db.grid[DELETION_PAUSED]


@pytest.mark.parametrize("silence", [4, 3600])
async def test_a_replaced_cluster_deletes_nothing_while_the_claimed_stores_are_silent(rig, silence):
    async with replaced(rig):
        await sql(rig, "UPDATE stores SET can_write = false, can_delete = false WHERE name <> 'B'")
    kept = rig.sites["A"].plant("new/f", b"physics")
    set_fault(rig.sites["B"].state, "hang")
    recovery = asyncio.get_running_loop().call_later(silence, set_fault, rig.sites["B"].state, "ok")
    with suppress(StorageError):
        await rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 60)
    recovery.cancel()
    assert kept.exists()


@pytest.mark.parametrize("fault", ["hang", "busy"])
async def test_nor_while_the_claimed_store_is_slow_and_counts_as_down(rig, fault):
    async with replaced(rig):
        await sql(rig, "UPDATE stores SET marker = NULL WHERE name <> 'B'")
    await sql(rig, "UPDATE stores SET sick_reading_since = now(), sick_writing_since = now() WHERE name = 'B'")
    await rig.db.refresh_grid()
    set_fault(rig.sites["B"].state, fault)
    asyncio.get_running_loop().call_later(3, set_fault, rig.sites["B"].state, "ok")
    await refuses_to_delete(rig, "A")


async def test_a_silent_store_costs_one_short_lived_token_however_seldom_they_come(rig, monkeypatch):
    monkeypatch.setattr(successors, "PATIENCE", 1)
    monkeypatch.setattr(successors, "SEEN_FOR", 4)
    monkeypatch.setattr(successors, "LINGERS", 0)
    gone = rig.sites["A"].plant("new/f", b"physics")
    set_fault(rig.sites["B"].state, "hang")
    with pytest.raises(StorageError, match="token expired") as refused:
        await rig.context.driver.delete(rig.store("A"), "new/f", time.time() + 0.5)
    assert (refused.value.store, refused.value.kind) == (None, Failure.BUSY) and gone.exists()
    long_after = time.monotonic() + successors.SEEN_FOR
    async with asyncio.timeout(60):
        while rig.context.successors._heard_at < long_after:
            await asyncio.sleep(0.05)
    await rig.context.successors.require_none(rig.store("A"), expires=0)


@pytest.mark.parametrize(("seconds", "lingers"), [(0.6, 60), (3600, 0)])
async def test_a_slow_store_keeps_nobody_asking_once_deletions_have_ended(rig, monkeypatch, seconds, lingers):
    async def describe(store, *_, **__):
        await asyncio.sleep(seconds * (store.name == "B"))

    monkeypatch.setattr(successors, "PATIENCE", 10 if lingers else 0.6)
    monkeypatch.setattr(successors, "LINGERS", lingers, raising=False)
    monkeypatch.setattr(rig.context.pinger, "describe", describe)
    await rig.context.successors.require_none(rig.store("A"), time.time() + 600)
    assert rig.context.successors._round.done()


async def test_the_stores_are_asked_as_soon_as_one_goes_down_and_only_then(rig):
    asking = rig.context.successors
    await asking.ask_ahead()
    assert not asking._round
    await sql(rig, "UPDATE stores SET sick_reading_since = now(), sick_writing_since = now() WHERE name = 'B'")
    await rig.db.refresh_grid()
    await asking.ask_ahead()
    await (first := asking._round)
    await asking.ask_ahead()
    assert asking._round is first


@pytest.mark.parametrize("way", ["accepting", "resuming", "taking a file"])
async def test_every_claim_also_stops_a_cluster_that_was_restored_from_the_same_backup(rig, way):
    (rival := rig.sites["A"].root / ".kestrel-0123456789abcdef").mkdir()
    await rig.set("deletion.paused", "false" if way == "resuming" else "true")
    if way == "accepting":
        await rig.db.run(partial(lost_files.accept_as_it_is, store=rig.store("A")))
        await rig.db.refresh_grid()
        await markers.mark_new_stores(rig.context)
    else:
        await renew(rig)
    if way == "taking a file":
        await markers.Renewal(rig.context).require_notice(rig.store("B"))
    await steps(rig, markers.Renewal(rig.context))
    assert rival.with_name(notice_for(rival.name)).is_dir()
    assert not rival.with_name(notice_for(rig.store("A").marker)).exists()


@pytest.mark.parametrize(("version", "refused"), [("0.3.0", True), ("0.4.0", False)])
async def test_no_claim_is_made_while_a_release_answers_that_would_not_heed_it(rig, version, refused):
    async def answer(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(f'HTTP/1.1 200 OK\r\nContent-Length: 19\r\n\r\n{{"version":"{version}"}}'.encode())
        writer.close()

    await rig.set("deletion.paused", "true")
    async with await asyncio.start_server(answer, "127.0.0.1") as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        await rig.set("tokens.issuer", url)
        await rig.db.run(
            partial(restored.note_predecessor, lacked=[one.stem for one in MIGRATIONS if one.stem > "0411"])
        )
        await rig.db.refresh_grid()
        with pytest.raises(UnsupportedOperation, match="still answers") if refused else nullcontext():
            await require_no_deaf_predecessor(rig.db.grid)
        with pytest.raises(UnsupportedOperation, match="kestrel deletion resume"):
            await rig.set("deletion.paused", "false")
    with pytest.raises(UnsupportedOperation, match="may still run"):
        await require_no_deaf_predecessor(rig.db.grid)
    await rig.set("deletion.former_api", "")
    await rig.db.refresh_grid()
    await require_no_deaf_predecessor(rig.db.grid)


async def test_a_restore_claims_nothing_until_it_may_delete(rig):
    before = markers_at(rig, "A")
    await rig.set("deletion.paused", "true")
    await renew(rig)
    await steps(rig, markers.Renewal(rig.context))
    assert markers_at(rig, "A") == before and not rig.store("A").bears_witness


async def test_no_copy_goes_where_the_backups_cluster_may_take_it_for_a_witness(rig):
    await rig.set("upload.keep", "0s")
    for store in "AB":
        await rig.upload("f", store)
    await change_store(rig, "A", can_write=False, can_delete=False)
    await renew(rig)
    await reap(rig, "B")
    assert len(rig.on_disk("f")) == 2


async def test_a_store_bears_no_witness_until_its_former_marker_has_been_gone_for_long(rig, monkeypatch):
    await rig.set("upload.keep", "0s")
    for store in "AB":
        await rig.upload("f", store)
    await renew(rig)
    await sql(rig, "UPDATE stores SET former_markers = '{}' WHERE name = 'B'")
    await steps(rig, renewal := markers.Renewal(rig.context))
    await reap(rig, "B")
    assert len(rig.on_disk("f")) == 2
    monkeypatch.setattr(markers.settings, "token_life", AsyncMock(return_value=-timedelta(seconds=SEEN_FOR)))
    await steps(rig, renewal)
    await reap(rig, "B")
    assert list(rig.on_disk("f")) == ["A"]


async def test_a_bare_mount_point_gets_no_new_marker(rig):
    former = rig.store("A").marker
    await renew(rig)
    (rig.sites["A"].root / former).rmdir()
    await steps(rig, markers.Renewal(rig.context))
    assert not markers_at(rig, "A") and rig.store("A").former_markers == (former,) == (rig.store("A").marker,)


async def test_a_store_that_was_down_is_renewed_when_it_is_back(rig):
    former, renewal = rig.store("A").marker, markers.Renewal(rig.context)
    await renew(rig)
    set_fault(rig.sites["A"].state, "down")
    await steps(rig, renewal)
    await renew(rig)  # Another restore.
    set_fault(rig.sites["A"].state, "ok")
    await steps(rig, renewal)
    assert markers_at(rig, "A") == {rig.store("A").marker} != {former}
    assert markers_at(rig, "B") == {rig.store("B").marker} and len(rig.store("B").former_markers) == 2


async def test_the_site_renames_the_marker_of_a_store_that_takes_no_writes(rig, monkeypatch):
    await change_store(rig, "A", can_write=False)
    await change_store(rig, "B", can_write=False, can_delete=False)
    refuse_folders(monkeypatch, "AB")
    await renew(rig)
    await steps(rig, renewal := markers.Renewal(rig.context))
    store = rig.store("A")
    assert f"{store.url}{store.marker} by {store.next_marker}" in what_to_replace(store)
    (rig.sites["A"].root / store.marker).rename(rig.sites["A"].root / store.next_marker)
    await steps(rig, renewal)
    assert rig.store("A").marker == store.next_marker and rig.store("B").bears_witness


async def test_the_upgrade_trusts_no_marker_that_kestrel_made_at_a_cluster(rig):
    [script] = (one.read_text() for one in MIGRATIONS if one.stem.endswith("no_marker_no_trust"))
    update = script[script.index("UPDATE stores SET") :].partition(";")[0]
    await sql(rig, "UPDATE stores SET kind = 'xrootd-cluster', marker = 'm', marked_at = '{a/m}' WHERE name = 'A'")
    await sql(rig, update)
    await rig.db.refresh_grid()
    store = rig.store("A")
    assert store.awaits_marker and (store.next_marker, store.marked_at) == ("m-2", ("a/m-2",)) and rig.store("B").marker
