"""A mount that returns between "not found" and the look at the marker condemns nothing."""

import pytest

from kestrel.daemons.verifier import Verifier
from kestrel.model.tasks import Task
from kestrel.standin.faults import set_fault
from kestrel.storage.errors import StorageError
from tests.support.rig import eventually


@pytest.fixture
def unmount_briefly(rig, monkeypatch):
    has_folder = rig.context.driver.webdav.has_folder

    async def mounted_again(*arguments):
        set_fault(rig.sites["A"].state, "ok")
        return await has_folder(*arguments)

    monkeypatch.setattr(rig.context.driver.webdav, "has_folder", mounted_again)
    return lambda: set_fault(rig.sites["A"].state, "unmounted")


def task(rig, job, file):
    return Task(1, job, rig.store("A").id, 1, None, None, [file.id], file.bytes, file.seen_at, 0)


async def test_a_probed_replica_stays_listed(rig, unmount_briefly):
    file = await rig.upload("f", "A")
    unmount_briefly()
    await Verifier(rig.context).probe(task(rig, "probe", file), file.id)
    assert len((await rig.file("f")).available) == 1


async def test_an_upload_whose_time_is_over_is_accepted(rig, unmount_briefly):
    file, replica = await rig.start_upload("f", "A", b"physics")
    rig.sites["A"].plant(file.path(replica), b"physics")
    await rig.db.run(lambda tx: tx.execute("UPDATE replicas SET keep_until = catalogue_now() - interval '1 day'"))
    unmount_briefly()
    await rig.checker.unclaimed(task(rig, "upload", file), file.id)
    assert len((await rig.file("f")).available) == 1


async def test_a_claim_is_not_refused_by_a_store_that_lost_its_mount_just_after_showing_it(rig, monkeypatch):
    file, replica = await rig.start_upload("f", "A", b"physics")
    rig.sites["A"].plant(file.path(replica), b"physics")
    stat = rig.context.driver.stat

    async def unmounted_first(*arguments):
        set_fault(rig.sites["A"].state, "unmounted")
        await eventually(lacks_marker)
        return await stat(*arguments)

    async def lacks_marker():
        return not await rig.context.driver.has_folder(rig.store("A"), rig.store("A").marker)

    monkeypatch.setattr(rig.context.driver, "stat", unmounted_first)
    with pytest.raises(StorageError, match="lost its mount"):  # Which is answered `pending`.
        await rig.checker.claimed(file, replica, None)
