"""An operator removes or moves a store while files are being registered or cleaned up there."""

import asyncio
import os
import time

import pytest

from kestrel.catalogue.grid import store_removal
from kestrel.model.errors import UnsupportedOperation
from kestrel.storage.errors import Failure, StorageError
from kestrel.verification.adoption import adopt
from tests.support.rig import eventually
from tests.support.rule_steps import change_store


async def register_by(rig, audit, write):
    rig.sites["A"].plant("old/f", b"physics")
    return await adopt(rig.context, rig.store("A"), [audit.existing("f", "A", "old/f", b"physics")], write)


async def test_a_store_is_not_removed_under_a_registration_that_began_after_it_was_closed(rig, audit):
    await rig.db.run(lambda tx: store_removal._close(tx, "A"))
    removals = []

    async def ended_or_waiting():
        waiting = "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"
        return removals[0].done() or await audit.sql(waiting)

    async def with_a_removal_before_its_commit(work, tx):
        outcomes = await work(tx)
        removals.append(asyncio.create_task(rig.db.run(lambda tx: store_removal._remove(tx, "A", None), long=True)))
        await eventually(ended_or_waiting)
        return outcomes

    made = await register_by(rig, audit, lambda work: rig.db.run(lambda tx: with_a_removal_before_its_commit(work, tx)))
    assert made == [True]
    with pytest.raises(UnsupportedOperation, match="still in use"):
        await removals[0]


@pytest.mark.parametrize("change", [{"url": "https://localhost:1/elsewhere/"}, {"tape": True}, None])
async def test_a_file_is_not_listed_at_a_store_that_changed_after_its_check(rig, audit, change):
    async def after_the_change(work):
        await (change_store(rig, "A", **change) if change else store_removal.remove(rig.db, "A", rig.db.run))
        return await rig.db.run(work)

    with pytest.raises(UnsupportedOperation, match="meanwhile"):
        await register_by(rig, audit, after_the_change)
    assert not await audit.sql("SELECT FROM replicas")


async def test_an_unfinished_clean_up_takes_nothing_that_lay_at_a_new_address(rig, audit, monkeypatch):
    async def refused(store, *_):
        raise StorageError("It is read-only.", store=store.id, kind=Failure.OTHER)

    rig.sites["A"].plant("t/notes", b"junk")
    with monkeypatch.context() as patch, pytest.raises(StorageError):
        patch.setattr(rig.context.driver, "delete", refused)
        await audit.twice("A")
    assert await audit.dark() == {"t/notes": "deleting"}
    theirs = rig.sites["B"].plant("t/notes", b"in no dump")
    os.utime(theirs, (time.time() - 60,) * 2)
    address = rig.store("B").url
    await store_removal.remove(rig.db, "B", rig.db.run)
    await change_store(rig, "A", url=address)
    await rig.db.refresh_grid()
    await audit.clean("A")
    assert theirs.exists() and await audit.dark() == {"t/notes": "held"}
