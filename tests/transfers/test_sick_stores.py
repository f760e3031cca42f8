import asyncio
import itertools
import time
from contextlib import AsyncExitStack
from datetime import UTC, datetime, timedelta

import pytest

from kestrel.daemons.mover import slow_stores
from kestrel.decisions.scheduling import sources
from kestrel.decisions.scheduling.links import Links
from kestrel.runner.breakers import FRESH_FOR, PING_TIMEOUT, SAVE_EVERY, Breakers
from kestrel.runner.context import Context
from kestrel.standin.dialects import DIALECTS
from kestrel.standin.faults import unanswered
from kestrel.storage.webdav.driver import WebDav
from tests.support import standins
from tests.support.stored import name_first

SICK = "SELECT sickness FROM stores WHERE name = $1"
WELL = "SELECT sickness IS NULL FROM stores WHERE name = $1"
TRIPPED = "SELECT array_agg(store) FROM events WHERE kind = 'store.sick'"
VERSIONS = "SELECT array_agg(xmin::text ORDER BY id) FROM tasks WHERE job = 'copy' AND store = $1"


@pytest.mark.parametrize("fault", ["down", "hang", "unmounted"])
async def test_a_dead_destination_gets_only_probes_and_its_work_resumes(start, fault):
    rig = await start()
    await rig.fill("set", "A", 600)
    rig.fault("B", fault)
    async with rig.running():
        await rig.place("set", "A")
        rule = await rig.add_rule("set", "B")
        await rig.until(SICK, "B")
        await rig.until("SELECT NOT EXISTS (SELECT FROM replicas WHERE state = 'copying')")
        await rig.fill("other", "A", 100)
        await rig.place("other", "C")
        waiting = await rig.progress(rule)
        assert (waiting.state, waiting.stuck) == ("STUCK", 600)
        assert "B is down" in waiting.error
        assert await rig.value(WELL, "A")
        before = unanswered(rig.sites["B"].state)
        versions = await rig.value(VERSIONS, rig.store("B").id)
        await asyncio.sleep(2)
        assert await rig.value(VERSIONS, rig.store("B").id) == versions  # Waiting work is not rewritten.
        assert unanswered(rig.sites["B"].state) - before <= 20
        await rig.place("set", "C")  # Their copies to B do not hold up the same files. A new source queues them anew.
        assert (await rig.progress(rule)).stuck == 600
        rig.fault("B", "ok")
        await rig.until_state(rule)
    assert len({name_first(event.path).rpartition(".")[0] for event in rig.events("B")}) == 600
    assert await rig.value(WELL, "B")


@pytest.mark.parametrize("dialect", ["plain", "xrootd-5.9"])
@pytest.mark.parametrize("fault", ["down", "hang"])
async def test_a_dead_source_is_told_from_its_destination_and_another_is_used(start, fault, dialect):
    rig = await start(C={"dialect": DIALECTS[dialect]})
    await rig.fill("twice", "A", 20)
    await rig.fill("once", "A", 20)
    async with rig.running():
        await rig.place("twice", "A", "B")
        rig.fault("A", fault)
        stranded = await rig.add_rule("once", "C")
        await rig.place("twice", "C")
        await rig.until(SICK, "A")
        await rig.until_state(stranded, "STUCK")
        assert "No source can be read. A is down" in (await rig.progress(stranded)).error
        rig.fault("A", "ok")
        await rig.until_state(stranded)
    assert await rig.value("SELECT array_agg(DISTINCT store) FROM events WHERE kind = 'store.sick'") == [
        rig.store("A").id
    ]


async def test_a_copy_that_stalls_halfway_is_made_again_from_another_source(start, monkeypatch):
    """Its source still answers pings, so only the lack of progress can end it."""
    monkeypatch.setitem(WebDav.__init__.__kwdefaults__, "stall", 3)
    rig = await start(C={"rate": 100_000})
    await rig.fill("set", "A", 1, size=300_000)
    copy, sources = WebDav.copy, []

    async def stalling_at_first(driver, source, source_path, destination, path, progress, *rest):
        def stall(done):
            progress(done)
            if len(sources) == 1:
                rig.fault("C", "hang")

        sources.append(source.name)
        try:
            await copy(driver, source, source_path, destination, path, stall, *rest)
        finally:
            rig.fault("C", "ok")

    async def answering(*_):
        return True

    async with rig.running():
        await rig.place("set", "A", "B")
        monkeypatch.setattr(WebDav, "copy", stalling_at_first)
        monkeypatch.setattr(WebDav, "has_folder", answering)
        await rig.place("set", "C")
        await rig.until_true(lambda: len(rig.files_at("C")) == 1)
    assert sorted(sources) == ["A", "B"]
    assert await rig.value(TRIPPED) is None


async def test_copies_wait_out_a_downtime_and_use_a_source_that_they_gained_meanwhile(start):
    rig = await start()
    await rig.fill("set", "A", 5)
    rule = await rig.add_rule("set", "C")
    began = datetime.now(UTC)
    await rig.change("C", downtimes=[(began, began + timedelta(days=1))])
    async with rig.running():
        await rig.place("set", "A")
        await rig.until_state(rule, "STUCK")
        assert "scheduled downtime" in (await rig.progress(rule)).error
        await rig.place("set", "B")
        await rig.change("A", can_read=False)
        assert rig.events("C", outcome=None) == []
        await rig.change("C", downtimes=[(began, datetime.now(UTC) + timedelta(seconds=1))])
        await rig.until_state(rule)


async def test_failure_4_a_corrupting_destination_is_blamed_and_no_source_is_condemned(start):
    rig = await start()
    files = await rig.fill("set", "A", 60)
    rig.fault("B", "corrupt")
    async with rig.running():
        await rig.place("set", "A")
        rule = await rig.add_rule("set", "B")
        assert "is wrong" in await rig.until(SICK, "B")
        now = await rig.progress(rule)
        assert (now.state, now.ok) == ("STUCK", 0)
        rig.fault("B", "ok")
        await rig.until_state(rule)
        await rig.until_true(lambda: len(rig.files_at("B")) == 60)  # The leftovers need no dump.
    assert sorted(path.read_bytes() for path in rig.files_at("B")) == sorted(f.name.encode().ljust(100) for f in files)
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'replica.bad'") == 0
    assert (
        await rig.value("SELECT count(*) FROM events WHERE kind = 'store.sick' AND store = $1", rig.store("A").id) == 0
    )


async def test_a_source_that_lacks_its_files_is_not_tripped_and_the_other_source_serves(start):
    rig = await start()
    await rig.fill("set", "A", 40)
    async with rig.running():
        await rig.place("set", "A", "B")
        for path in rig.files_at("A"):
            path.unlink()
        await rig.place("set", "C")
    assert len(rig.files_at("C")) == 40
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'store.sick'") == 0


async def test_unfinished_copies_leave_a_store_that_stays_down(start):
    rig = await start()
    await rig.fill("set", "A", 5)
    await rig.set("transfer.relocate_after", "1s")
    await rig.change("B", attributes={"far": "true", "weight": "1000000"})
    await rig.change("C", attributes={"far": "true", "weight": "0.000001"})
    rig.fault("B", "down")
    async with rig.running():
        await rig.place("set", "A")
        pinned = await rig.add_rule("set", "B")
        await rig.until_state(await rig.add_rule("set", "far=true", weight="weight"))
        assert (await rig.progress(pinned)).state == "STUCK"
    assert len(rig.files_at("C")) == 5
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'rule.replaced'") == 1


async def test_copies_do_not_leave_a_dead_store_for_one_without_quota(start):
    rig = await start()
    await rig.fill("set", "A", 5)
    await rig.set("transfer.relocate_after", "1s")
    await rig.set_quota("C", 499)
    rig.fault("B", "down")
    async with rig.running():
        await rig.place("set", "A")
        rule = await rig.add_rule("set", "B|C")
        await rig.until("SELECT sick_writing_since < catalogue_now() - interval '4 s' FROM stores WHERE name = 'B'")
        assert (await rig.progress(rule)).state == "STUCK"
        rig.fault("B", "ok")
        await rig.until_state(rule)
    assert rig.events("C", outcome=None) == []


async def test_a_flapping_store_must_answer_for_longer_each_time_and_its_rule_ends_ok(start):
    rig = await start(B={"rate": 20_000})
    await rig.fill("set", "A", 100, size=1000)
    async with rig.running():
        rule, probations = await rig.add_rule("set", "B"), []
        for _ in range(3):
            rig.fault("B", "down")
            await rig.until(SICK, "B")
            rig.fault("B", "ok")
            returned = time.monotonic()
            await rig.until(WELL, "B")
            probations.append(time.monotonic() - returned)
        await rig.until_state(rule)
    assert probations[2] >= 2


async def test_a_store_that_was_always_slow_finishes_its_work_and_holds_up_nobody(start):
    rig = await start()
    await rig.fill("set", "A", 100, size=3000)
    rig.fault("B", "slow")
    async with rig.running():
        crawling = await rig.add_rule("set", "B")
        await rig.place("set", "C")
        assert (await rig.progress(crawling)).state == "REPLICATING"
        await rig.until_state(crawling)
    assert len(rig.events("B", outcome=None)) == 100


@pytest.fixture
def short_spells(monkeypatch):
    monkeypatch.setattr(slow_stores, "SPELL", 1.5)


async def slowed_down(rig, store):
    """A rule from A to B, stated just as one of them slows to a crawl."""
    await rig.fill("quick", "A", 200, size=20_000)
    await rig.fill("set", "A", 40, size=20_000)
    await rig.place("quick", "B")
    await asyncio.sleep(slow_stores.SPELL)
    rig.fault(store, "slow")
    return await rig.add_rule("set", "B")


@pytest.mark.parametrize(("store", "direction"), [("A", "reading"), ("B", "writing")])
async def test_a_crawling_store_trips_its_breaker_until_it_is_quick_again(start, short_spells, store, direction):
    rig = await start(B={"rate": 3e6})
    async with rig.running():
        rule = await slowed_down(rig, store)
        await rig.until(SICK, store)
        before = len(rig.events("B"))
        await rig.until_true(lambda: len(rig.events("B")) >= before + 5)  # Its copies go on, and do not reset it.
        assert f"{store} is failing at {direction}: it has slowed" in (await rig.progress(rule)).error
        rig.fault(store, "ok")
        await rig.until(WELL, store)
        await rig.until_state(rule)
    assert await rig.value(TRIPPED) == [rig.store(store).id]
    assert len(rig.events("B", outcome=None)) == 240


async def test_a_store_that_stays_slow_is_used_again_in_the_end(start, short_spells, monkeypatch):
    monkeypatch.setattr(slow_stores, "NEW_NORMAL", timedelta(seconds=2))
    rig = await start(B={"rate": 3e6})
    async with rig.running():
        await rig.until_state(await slowed_down(rig, "B"))
    assert await rig.value(WELL, "B")
    assert await rig.value(TRIPPED) == [rig.store("B").id]


async def test_a_long_copy_on_a_slow_link_outlasts_every_timeout_and_trips_nothing(start, short_spells, monkeypatch):
    monkeypatch.setitem(WebDav.__init__.__kwdefaults__, "stall", 3)
    monkeypatch.setitem(WebDav.__init__.__kwdefaults__, "timeout", 3)
    rig = await start(B={"rate": 10e6}, C={"rate": 20_000})
    await rig.fill("quick", "A", 30, size=1_000_000)
    await rig.fill("long", "C", 1, size=200_000)
    async with rig.running():
        await rig.place("quick", "B")
        await rig.place("long", "B")
    assert await rig.value(TRIPPED) is None
    assert len(rig.events("B", outcome=None)) == 31


@pytest.fixture
async def two_sources(start, monkeypatch, request):
    """A and B have the dataset "set", and A is known to be the faster. A store that is slow still answers at once."""
    monkeypatch.setattr(standins, "PRELUDE", "import kestrel.standin.front as f; f.SLOW_DELAY = 0")
    rig = await start(B={"delay": 0.5})
    await rig.fill("set", "B", 1, size=4_000_000)  # 80 s at a crawl.
    await rig.fill("at-a", "A", 1, size=4_000_000)
    await rig.fill("at-b", "B", 1)

    def timed(links, copy, done, now, *, whole, credit=Links.credit):
        """One copy is all that is known of each link. B's takes the seconds of the parameter, if there is one."""
        if seconds := 0.05 if copy.lane.source == rig.store("A").id else getattr(request, "param", None):
            copy.since = copy.lane.heard_at = now - seconds
        credit(links, copy, done, now, whole=whole)

    async with rig.running():
        await rig.place("set", "B", "A")
        with monkeypatch.context() as measuring:
            measuring.setattr(Links, "credit", timed)
            await asyncio.gather(rig.place("at-a", "C"), rig.place("at-b", "C"))
        yield rig


@pytest.mark.parametrize("two_sources", [None, 5], ids=["as measured", "after a slow first copy"], indirect=True)
async def test_a_copy_leaves_a_source_that_crawls_and_answers_promptly(two_sources, monkeypatch):
    monkeypatch.setattr(
        "kestrel.decisions.traffic.pacing.MEASURED", 0.1
    )  # B's one tiny file took longer, at 100 bytes a second.
    rig = two_sources
    rig.fault("A", "slow")
    await rig.place("set", "C")
    assert len(await rig.until_true(lambda: rig.events("C", outcome="failed"))) == 1
    assert await rig.value("SELECT detail FROM events WHERE kind = 'replica.copied' ORDER BY id DESC") == "from B"
    assert await rig.value(TRIPPED) is None


async def test_a_copy_to_a_store_that_crawls_changes_its_source_only_once(two_sources, monkeypatch):
    monkeypatch.setattr(sources, "FIRST_JUDGED", 1.0)
    rig = two_sources
    rig.fault("C", "slow")
    rule = await rig.add_rule("set", "C")
    await rig.until_true(lambda: any(600_000 < path.stat().st_size < 4_000_000 for path in rig.files_at("C")))
    rig.fault("C", "ok")
    await rig.until_state(rule)
    assert len(await rig.until_true(lambda: rig.events("C", outcome="failed"))) == 1


async def test_stores_that_fail_together_are_saved_together(start):
    """Each save has every process load all stores, so one for each would cost the square of their number."""
    names = [f"S{n}" for n in range(12)]
    rig = await start(**{name: {} for name in names})
    breakers = Breakers(rig.context)
    for name in names:
        rig.fault(name, "unmounted")
    for name in names:
        breakers.doubt(rig.store(name).id)
    await rig.until("SELECT count(sickness) = $1 FROM stores", len(names))
    breakers.close()
    assert await rig.value("SELECT count(DISTINCT xmin::text) FROM stores WHERE sickness IS NOT NULL") <= len(names) / 2
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'store.sick'") == len(names)


async def test_verdicts_that_come_one_after_another_are_saved_together(start):
    """As they do on a busy machine, where the pings end a little apart."""
    names = [f"S{n}" for n in range(12)]
    rig = await start(**{name: {} for name in names})
    breakers, began, saving = Breakers(rig.context), time.monotonic(), []
    for name in names:
        saving.append(asyncio.ensure_future(breakers._record((rig.store(name).id, "away", time.monotonic()))))
        await asyncio.sleep(0.05)
    await asyncio.gather(*saving)
    saves = await rig.value("SELECT count(DISTINCT xmin::text) FROM stores WHERE sickness IS NOT NULL")
    assert 0 < saves <= 2 + (time.monotonic() - began) / SAVE_EVERY


@pytest.mark.parametrize("cut_at", [1, 2], ids=["before the first ping", "during the second"])
async def test_a_process_that_was_cut_off_does_not_blame_the_stores(start, cut_at):
    """It reaches neither the store nor the catalogue, and then both again."""
    rig = await start()
    cut_off = Context("mover", rig.context.config)
    await cut_off.db.refresh_grid()
    breakers, store = Breakers(cut_off), rig.store("B").id
    rig.fault("B", "hang")
    ping, pings = breakers._ping, itertools.count(1)
    reached, cut, failed = (asyncio.Event() for _ in range(3))

    async def cutting(*arguments):
        if next(pings) != cut_at:
            return await ping(*arguments)
        reached.set()
        await cut.wait()
        problem = await ping(*arguments)
        failed.set()
        return problem

    breakers._ping = cutting
    async with AsyncExitStack() as connections:
        breakers.doubt(store)
        await reached.wait()
        for _ in range(10):
            await connections.enter_async_context(cut_off.db.pool.borrow(60))
        cut.set()
        await failed.wait()
        await asyncio.sleep(PING_TIMEOUT + FRESH_FOR)
        rig.fault("B", "ok")
    while breakers._charts[store].visit and not await rig.value(TRIPPED):
        await asyncio.sleep(0.05)
    breakers.close()
    await cut_off.close()
    assert not await rig.value(TRIPPED)
