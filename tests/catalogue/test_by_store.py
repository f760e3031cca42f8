"""A store's list of files is complete at every moment, and exact once the log has been folded."""

import asyncio
import random
from functools import partial

import pytest

from kestrel.catalogue.copies import by_store, files
from kestrel.catalogue.db.transaction import Gate
from kestrel.catalogue.lifecycle import uploads
from kestrel.decisions.files import transitions
from kestrel.model.files import ReplicaState
from tests.support.rig import did
from tests.support.rule_steps import sql


async def listed(rig, store, most):
    found = []
    while True:
        page = await rig.db.read(partial(by_store.page, store=store, after=found[-1] if found else 0, most=most))
        found += page
        if len(page) < most:
            return found


async def scattered_files(rig, count):
    """At store A, with ids on both sides of the edges of blocks."""
    ids = []
    for number in range(count):
        await sql(rig, f"SELECT setval('dids_id_seq', {512 * (1 + number**2) - 3})")
        wanted = [uploads.Upload(did(f"f{number}.{n}"), 1, 1, "A", rig.author) for n in range(5)]
        ids += [file.id for file, _ in await rig.db.run(partial(uploads.start, uploads=wanted))]
    return ids


async def toggle(tx, ids, store):
    async with files.hold(tx, ids) as held:
        for file in held.values():
            if there := [replica for replica in file.replicas if replica.store == store]:
                file.forget(there[0])
            else:
                transitions.begin(file, store, ReplicaState.LEFTOVER)


@pytest.mark.parametrize("at_once", [1, 200])
async def test_the_list_follows_arrivals_and_departures(rig, monkeypatch, at_once):
    monkeypatch.setattr(by_store, "FOLDED_AT_ONCE", at_once)
    chance, ids = random.Random(at_once), await scattered_files(rig, 8)
    home, store, there = rig.store("A").id, rig.store("B").id, set()
    for _ in range(60):
        some = set(chance.sample(ids, chance.choice([1, 5, 30])))
        await rig.db.run(partial(toggle, ids=some, store=store))
        there ^= some
        if chance.random() < 0.4:
            await by_store.fold(rig.db)
        found = await listed(rig, store, chance.choice([1, 3, 7, 100]))
        assert found == sorted(set(found))
        assert there <= set(found)
    while await by_store.fold(rig.db):
        pass
    assert await listed(rig, store, 3) == sorted(there)
    assert await listed(rig, home, 3) == ids

    await rig.db.run(partial(toggle, ids=there, store=store))
    await by_store.fold(rig.db)
    assert await rig.db.read(lambda tx: tx.column("SELECT DISTINCT store FROM store_files")) == [home]


async def test_a_change_that_commits_late_is_not_passed_over(rig):
    slow, quick, *_ = await scattered_files(rig, 1)
    store, written, may_commit = rig.store("B").id, asyncio.Event(), asyncio.Event()

    async def linger(tx):
        await toggle(tx, [slow], store)
        await tx.flush()
        written.set()
        await may_commit.wait()

    lingering = asyncio.create_task(rig.db.run(linger))
    await written.wait()
    await rig.db.run(partial(toggle, ids=[quick], store=store))  # The same block, and it does not wait.
    await by_store.fold(rig.db)
    assert await listed(rig, store, 10) == [quick]
    may_commit.set()
    await lingering
    await by_store.fold(rig.db)
    assert await listed(rig, store, 10) == [slow, quick]


async def test_one_folds_at_a_time(rig):
    await scattered_files(rig, 1)

    async def meanwhile(tx):
        await tx.lock(Gate.STORE_FILES, [0])
        await by_store.fold(rig.db)
        return await tx.value("SELECT count(*) FROM store_files")

    assert await rig.db.run(meanwhile) == 0
