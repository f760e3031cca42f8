"""One machine is cut from the stores, or has a wrong clock, and still reaches the catalogue."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from kestrel.api.uploads.claims import Claims
from kestrel.catalogue.db.connections import BORROWER
from kestrel.catalogue.queues import health, tasks, workers
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.model.errors import Conflict
from kestrel.model.tasks import Job, Queue
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.runner.context import Context
from kestrel.runner.process import attend
from kestrel.runner.worker import Worker
from tests.support.rig import eventually

TRIPPED = "SELECT array_agg(store) FROM events WHERE kind = 'store.sick'"
LEASED = "SELECT count(*) FROM leases WHERE mover = $1"


class Wire:
    """What lies between one machine and the stores."""

    def __init__(self, silent):
        self.silent, self.cut = silent, ()

    def carry(self, http):
        send = http.send

        async def unless_cut(method, url, *rest):
            if url.startswith(self.cut):
                await asyncio.sleep(3600 * self.silent)
                raise HttpError("no route to host")
            return await send(method, url, *rest)

        http.send = unless_cut


@asynccontextmanager
async def behind(wire, rig, daemon):
    context = Context(daemon.__name__.rpartition(".")[2], rig.config)
    for driver in (context.driver, context.pinger):
        wire.carry(driver.webdav.session.http)
    running = asyncio.create_task(attend(context, daemon.main))
    try:
        yield context.worker
    finally:
        running.cancel()
        await asyncio.wait([running])


@pytest.mark.parametrize("silent", [True, False], ids=["silently", "with errors"])
async def test_a_mover_that_is_cut_from_the_stores_gives_them_up_and_calls_none_sick(start, silent):
    rig, wire = await start(D={}, E={}), Wire(silent)
    await rig.fill("set", "A", 30)
    async with behind(wire, rig, mover) as cut_off, rig.running():
        await rig.until(f"SELECT ({LEASED}) IN (2, 3)", cut_off)
        wire.cut = ("https://",)
        await asyncio.gather(*(rig.place("set", store) for store in "BCDE"))
        await rig.until(f"SELECT ({LEASED}) = 0", cut_off)
        wire.cut = ()
        await rig.until(LEASED, cut_off)
        assert await rig.value(TRIPPED) is None


async def test_a_store_that_no_mover_reaches_is_down_until_one_does(start):
    rig, wire = await start(), Wire(silent=True)
    await rig.fill("set", "A", 10)
    async with behind(wire, rig, mover), rig.running():
        await rig.until("SELECT count(DISTINCT mover) = 2 FROM leases")
        wire.cut = (rig.store("B").url,)
        rig.fault("B", "down")
        rule = await rig.add_rule("set", "B")
        await rig.until(TRIPPED)
        rig.fault("B", "ok")
        await rig.until_state(rule)
        assert await rig.value(TRIPPED) == [rig.store("B").id]


async def test_a_ping_that_began_before_a_stores_outage_ended_does_not_begin_another(start, monkeypatch):
    """Another mover finds the store down, and then back, while this one waits for its ping."""
    rig = await start()
    breakers, store = rig.context.breakers, rig.store("B")

    async def outlasts_the_outage(*_):
        await rig.db.run(lambda tx: health.trip(tx, store.id, health.Direction.BOTH, "away"))
        await rig.db.refresh_grid()
        breakers.watch(())
        await rig.db.run(lambda tx: health.reset(tx, store.id, health.Direction.BOTH))
        await rig.db.refresh_grid()
        return "it gave no answer"

    monkeypatch.setattr(breakers, "_ping", outlasts_the_outage)
    await breakers._examine(store, breakers._charts[store.id])
    assert await rig.value(TRIPPED) == [store.id]


async def test_a_verifier_that_is_cut_from_the_stores_leaves_its_tasks_to_another(start):
    rig, wire = await start(), Wire(silent=True)
    wire.cut = ("https://",)
    file, replica = await rig.start_upload("f", "A", b"physics")
    rig.sites["A"].plant(file.path(replica), b"physics")
    async with rig.running(mover), behind(wire, rig, verifier) as cut_off:
        await rig.until("SELECT true FROM tasks WHERE holder = $1", cut_off)
        async with rig.running(evaluator, verifier, reaper):
            await rig.until("SELECT true FROM replicas WHERE state = 'available'")
    assert await rig.value(TRIPPED) is None


@pytest.mark.parametrize("error", [600, -7200])
async def test_copies_go_on_when_their_movers_clock_is_wrong(start, monkeypatch, error):
    rig, right = await start(), time.time
    await rig.fill("set", "A", 10)
    monkeypatch.setattr(clock, "_origin", None)
    monkeypatch.setattr(time, "time", lambda: right() + error)  # The stores and the catalogue are other processes.
    async with rig.running():
        await rig.place("set", "B")
    assert await rig.value(TRIPPED) is None


async def test_the_machines_outvote_a_catalogue_whose_clock_is_wrong(start, monkeypatch):
    rig, right = await start(), time.time
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: right() + 600)
        for worker in (1, 2):
            patch.setattr(clock, "_origin", None)
            await rig.db.peek(lambda tx, id_=worker: workers.beat(tx, id_, "api", f"host-{id_}", 1, {}))
        assert clock.seconds() == pytest.approx(right() + 600, abs=60)


async def test_an_api_process_that_misses_a_store_stops_asking_it_though_its_caller_has_gone(start):
    rig, wire = await start(), Wire(silent=True)
    wire.cut = ("https://",)
    file, replica = await rig.start_upload("f", "A", b"physics")

    def hung_up(*_):
        raise Conflict("The client has hung up.")

    async def api(context):
        BORROWER.set(hung_up)
        assert await Claims(context).check(file, replica, "ada") is None
        await rig.until_true(lambda: context.sightings.blind.get(context.worker))
        assert Claims(context).check(file, replica, "ada").result() is None  # Without waiting for anything.
        done.set()

    done = asyncio.Event()
    async with rig.running(mover), behind(wire, rig, SimpleNamespace(__name__="api", main=api)):
        await asyncio.wait_for(done.wait(), 30)
    assert await rig.value(TRIPPED) is None


@pytest.mark.parametrize("turns", [0, 1])
async def test_a_task_that_is_dropped_before_its_work_has_begun_is_taken_again(start, turns):
    rig, handled = await start(), []
    await rig.db.run(lambda tx: tasks.enqueue(tx, {Queue(Job.PROBE, rig.store("A").id): {1: 0}}))

    async def handle(task, file):
        handled.append(file)

    async def claimed_again():
        await worker._claim()
        return handled

    worker, sightings = Worker(rig.context, Job.PROBE, handle, room=1), rig.context.sightings
    await rig.db.peek(lambda tx: workers.beat(tx, rig.context.worker, "verifier", "here", 1, {}))
    await worker._claim()
    for _ in range(turns):
        await asyncio.sleep(0)
    sightings.blind = {rig.context.worker: {rig.store("A").id}}
    worker._watch_stores()
    sightings.blind = {}
    await eventually(claimed_again, 10)
    await rig.until("SELECT count(*) = 0 FROM tasks WHERE job = 'probe'")
