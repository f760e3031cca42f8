"""When the auditor fetches a store's next dump."""

import os

import pytest

from kestrel.catalogue.audit import dumps
from kestrel.daemons.auditor import collecting
from kestrel.daemons.auditor.judging import judge
from kestrel.storage.errors import Failure, StorageError


async def test_no_dump_is_collected_while_the_auditor_is_behind_with_the_last(rig, audit):
    store = rig.store("A")

    async def due():
        return store.id in await rig.db.run(dumps.stores_to_collect)

    await rig.set("audit.grace", "3d")
    await rig.db.run(lambda tx: dumps.want_collection(tx, store.id))
    assert await due()
    await audit.submit("A")
    assert not await due()
    await judge(rig.context, store)  # It looks for losses, and the rest awaits the grace period.
    assert await due()
    await rig.set("audit.grace", "1h")
    assert not await due()
    await judge(rig.context, store)
    assert await due()


async def test_a_download_that_breaks_off_leaves_nothing_in_the_catalogue(rig, audit, monkeypatch):
    async def breaking(store):
        yield bytes(collecting.PART)
        raise StorageError("silent", store=None, kind=Failure.TIMEOUT)

    monkeypatch.setattr(rig.context.driver, "dump", breaking)
    with pytest.raises(StorageError):
        await collecting.collect(rig.context, rig.store("A"))
    assert await audit.sql("SELECT FROM dumps UNION ALL SELECT FROM collected_parts") == []


async def test_a_collected_dump_is_in_no_wal_and_is_collected_again_if_it_is_lost(rig, audit, monkeypatch):
    async def listing(store):
        for _ in range(3):
            yield os.urandom(collecting.PART)

    async def states():
        due = await rig.db.peek(dumps.stores_to_collect)
        return rig.store("A").id in due, await rig.db.read(
            lambda tx: tx.column("SELECT state::text FROM dumps ORDER BY id")
        )

    monkeypatch.setattr(rig.context.driver, "dump", listing)
    await rig.db.run(lambda tx: dumps.want_collection(tx, rig.store("A").id))
    await audit.submit("B")
    await collecting.collect(rig.context, rig.store("A"))
    assert await states() == (False, ["waiting", "received"])
    logged = """SELECT relpersistence::text, pg_table_size(oid) > 3e6 FROM pg_class
        WHERE relname IN ('dump_parts', 'collected_parts')"""
    assert {tuple(row) for row in await rig.db.read(lambda tx: tx.rows(logged))} == {("p", False), ("u", True)}
    await audit.sql("TRUNCATE collected_parts")  # As a crash does.
    assert await states() == (True, ["waiting", "refused"])
    await collecting.collect(rig.context, rig.store("A"))
    assert await states() == (False, ["waiting", "refused", "received"])
