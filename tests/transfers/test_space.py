import asyncio
from datetime import timedelta

import pytest

from kestrel.catalogue.copies import space
from kestrel.daemons import evaluator, mover, reaper
from kestrel.storage.webdav.driver import WebDav
from tests.support.stored import name_first


async def test_failure_19_copies_wait_for_room_and_bytes_in_flight_count(start):
    rig = await start(B={"delay": 0.05})
    await rig.fill("old", "A", 10)
    await rig.fill("new", "A", 30)
    old, new = await rig.add_rule("old", "B"), await rig.add_rule("new", "B")
    await rig.change("B", capacity=3000, can_delete=False)
    await rig.change("A", can_read=False)
    async with rig.running():
        await rig.place("old", "A")
        await rig.change("A", can_read=True)
        await rig.until_true(lambda: len(rig.events("B")) == 30)
        waiting = await rig.until("SELECT min(error) FROM tasks WHERE job = 'copy' AND attempts >= 3")
        assert "B is full" in waiting
        await rig.remove_rule(old)
        await asyncio.sleep(1.5)
        assert len(rig.events("B", outcome=None)) == 30
        await rig.change("B", can_delete=True)
        await rig.until_state(new)
    stored = 0
    for event in sorted(rig.events("B") + rig.events("B", "delete"), key=lambda event: event.time):
        stored += 100 if event.op == "copy" else -100
        assert stored <= 3000


async def test_failure_5_a_cache_evicts_the_least_used_and_no_more_than_it_must(start, monkeypatch):
    rig = await start()
    await rig.change("B", cache=True, capacity=4000)
    used = await rig.fill("used", "A", 10)
    await rig.fill("stale", "A", 30)
    await rig.fill("new", "A", 15)
    delete = WebDav.delete

    async def slowly(*arguments):
        await asyncio.sleep(2)
        return await delete(*arguments)

    monkeypatch.setattr(WebDav, "delete", slowly)
    monkeypatch.setattr(space, "USE_PRECISION", timedelta(0))
    async with rig.running(evaluator, mover, reaper, reaper, reaper):
        for name in ("used", "stale"):
            await rig.place(name, "A")
            rule = await rig.add_rule(name, "B")
            await rig.until_state(rule)
            await rig.remove_rule(rule)
            await rig.until_idle()
        await rig.db.run(lambda tx: space.note_uses(tx, [file.id for file in used]))
        await rig.place("new", "A", "B")
        await rig.until_idle()
    deleted = [event.path for event in rig.events("B", "delete")]
    assert len(deleted) == 15
    assert all("stale" in path for path in deleted)


async def test_a_cache_evicts_nothing_while_deletion_is_paused(start):
    rig = await start()
    await rig.change("B", cache=True, capacity=100)
    await rig.fill("old", "A", 1)
    await rig.add_rule("old", "A")
    async with rig.running(evaluator, mover):
        await rig.until_state(rule := await rig.add_rule("old", "B"))
        await rig.remove_rule(rule)
        await rig.until("SELECT count(*) FROM replicas WHERE cached_at > 'epoch'")
    for paused, evicted in (("true", 0), ("false", 1)):
        await rig.set("deletion.paused", paused)
        await rig.db.run(lambda tx: space.make_room(tx, rig.store("B").id, [100]))
        assert await rig.value("SELECT count(*) FROM events WHERE kind = 'replica.evicted'") == evicted


async def cache(rig, dataset, home, count):
    await rig.fill(dataset, home, count)
    await rig.place(dataset, home)
    await rig.until_state(rule := await rig.add_rule(dataset, "B"))
    await rig.remove_rule(rule)
    await rig.until_idle()


@pytest.mark.parametrize("case", ["away before", "more than a page", "away after the eviction"])
async def test_a_cache_passes_over_replicas_whose_witness_is_away(start, monkeypatch, case):
    rig = await start()
    await rig.change("B", cache=True, capacity=600)
    if case == "more than a page":
        monkeypatch.setattr(space, "EVICTED_AT_ONCE", 2)
        monkeypatch.setattr(space, "PUT_BACK_AFTER", timedelta(0))
    async with rig.running(evaluator, mover):
        await cache(rig, "old", "C", 3)
        await cache(rig, "newer", "A", 3)
    if case == "away after the eviction":
        await rig.db.run(lambda tx: space.make_room(tx, rig.store("B").id, [300]))
    await rig.change("C", can_read=False)
    await rig.fill("wanted", "A", 3)
    async with rig.running():
        await rig.place("wanted", "A", "B")
    assert {name_first(path).partition("-")[0] for path in rig.files_at("B")} == {"old", "wanted"}
