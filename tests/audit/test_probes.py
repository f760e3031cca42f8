"""What the verifier does with a suspect replica, when things change while it looks."""

import asyncio
from datetime import UTC, datetime, timedelta
from functools import partial

import pytest

from kestrel.catalogue.grid import stores
from kestrel.catalogue.lifecycle import replicas, reports
from kestrel.daemons import reaper, verifier
from kestrel.model.errors import InvalidObject
from kestrel.standin.log import read_log
from kestrel.verification import scratch
from tests.support.audit import Audit
from tests.support.rig import did, eventually, running_rig


async def test_a_report_that_comes_while_the_replica_is_being_probed_is_not_dropped(rig, audit, monkeypatch):
    await rig.upload("f", "A")
    report = [reports.Report(did("f"), "A", rig.author)]
    found_sound, reported = asyncio.Event(), asyncio.Event()
    examine = verifier.Verifier._examine

    async def examine_and_linger(*arguments):
        await examine(*arguments)
        found_sound.set()
        await reported.wait()

    monkeypatch.setattr(verifier.Verifier, "_examine", examine_and_linger)
    await rig.db.run(lambda tx: reports.suspect(tx, report))
    async with rig.running(verifier):
        await found_sound.wait()
        rig.on_disk("f")["A"].unlink()
        await rig.db.run(lambda tx: reports.suspect(tx, report))
        assert len(await audit.sql("SELECT FROM tasks WHERE job = 'probe'")) == 1
        reported.set()
        await audit.until_probed()
    assert (await rig.file("f")).lost


async def test_a_list_of_reports_that_is_too_long_is_refused_and_not_cut(rig, monkeypatch):
    monkeypatch.setattr(reports, "MOST_SUSPICIONS", 1)
    for store in "AB":
        await rig.upload("f", store)
        await rig.db.run(partial(reports.suspect, reports=[reports.Report(did("f"), store, rig.author)]))
    listing = partial(reports.suspicions, rig.db, since=datetime(2000, 1, 1, tzinfo=UTC), least=1)
    assert len(await listing(stores=[rig.store("A").id])) == 1
    with pytest.raises(InvalidObject, match="fewer stores"):
        await listing(stores=rig.db.grid.stores)


async def test_a_slow_scratch_copy_is_deleted_only_when_it_has_ended(database_url, tmp_path, monkeypatch):
    """A store that shows a file only once it is whole would answer an earlier DELETE with 404, and then keep it."""
    monkeypatch.setattr(scratch, "SCRATCH_TIME", timedelta(seconds=3))
    async with running_rig(database_url, tmp_path, {"A": {"rate": 20e3}}) as rig:
        await rig.set("verify.read_directly", "1kB")
        file = await rig.upload("f", "A", bytes(160_000))
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("A").id)]))

        async def logged():
            events = [(event.op, event.outcome) for event in read_log(rig.sites["A"].state)]
            return len(events) > 1 and events

        async with rig.running(verifier, reaper):
            assert await eventually(logged) == [("copy", "ok"), ("delete", "ok")]
        assert Audit(rig).paths("A") == [file.path(file.available[0])]


@pytest.mark.parametrize(("capacity", "copies"), [(19_999, 0), (20_000, 1)])
async def test_a_large_replica_is_read_by_a_copy_only_if_its_store_has_room(rig, audit, capacity, copies):
    await rig.set("verify.read_directly", "1kB")
    file = await rig.upload("f", "A", bytes(10_000))
    await rig.db.run(lambda tx: stores.change(tx, "A", capacity=capacity))
    await rig.db.refresh_grid()
    await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("A").id)]))
    async with rig.running(verifier):
        await audit.until_probed()
    assert sum(event.op == "copy" for event in read_log(rig.sites["A"].state)) == copies
    assert (await rig.file("f")).available[0].read_at > file.available[0].read_at
