"""The real scheduler and copier on simulated links, in simulated time, so that many backlogs cost little."""

import asyncio
import random
import selectors
import time
from types import SimpleNamespace as Stub

import pytest

from kestrel.daemons.mover import copier, flows
from kestrel.daemons.mover.scheduler import TICK, Scheduler
from kestrel.decisions.routing import Route
from kestrel.model.tasks import Urgency
from kestrel.model.transfers import Standing, Ticket

HUB = 0
RATES = {1: 3e6, 2: 12e6, 3: 2e6, 4: 10e6}  # By source.
STEP = 0.01
STANDING = Standing(1, 1, "", 3, None, False)


class Clock(selectors.SelectSelector):
    now = 1000.0

    def select(self, timeout=None):
        self.now += timeout or 0
        return []


class Grid(dict):
    def __init__(self):
        limits = {"max_inbound": 200, "max_outbound": 200, "sick_writing_since": None, "sick_reading_since": None}
        self.stores = {id_: Stub(name="", **limits) for id_ in (HUB, *RATES)}

    def __missing__(self, setting):
        return 256


class World(copier.Copier):
    """Each source divides its rate equally among its copies."""

    def __init__(self, marker_seconds):
        context = Stub(db=Stub(grid=Grid()))
        self.backlog = flows.Backlog(context)
        self.scheduler = Scheduler(context, self.backlog, ())
        super().__init__(context, self.scheduler, self.backlog, Stub(advanced=ignore, succeeded=ignore))
        self.scheduler.on_start, self.backlog.on_ready = self.start, self.scheduler.offer
        self.backlog.stores, self.backlog.finish = {HUB}, self._finish
        self._quick = self._heavy = Stub(begin=self._begin, record=lambda seen: asyncio.sleep(0.05, True))
        self.files, self.unfinished, self._marker_seconds = [], set(), marker_seconds
        self.failures = []
        self._streams = {source: {} for source in RATES}

    def queue(self, sources, seconds, chance):
        rate, first = sum(RATES[source] for source in sources), len(self.files)
        left = int(seconds * rate)
        while left:
            left -= (size := min(left, int(rate), 1000 + int(chance.lognormvariate(11, 2))))
            self.files.append(Stub(id=len(self.files), bytes=size, holders=sources, seen_at=0, at=lambda *_: [0]))
        ids, rule = range(first, len(self.files)), sources[0]
        for part in (list(ids[start : start + 100]) for start in range(0, len(ids), 100)):
            size = sum(self.files[id_].bytes for id_ in part)
            ticket = Ticket(part[0], HUB, rule, Urgency.ORDINARY, sources, len(part), size, 0, None, 0, part)
            self.backlog.add([ticket], {rule: STANDING})
        self.unfinished.update(ids)
        return set(ids)

    def _finish(self, opened, file, later):
        self.unfinished.remove(file)
        self.failures += filter(None, [later])

    async def _begin(self, request):
        await asyncio.sleep(0.03 - time.monotonic() % 0.03 + 0.005)
        return self.files[request.file], Stub(store=HUB), False

    async def _pull(self, copy, lane, file, source, replica):
        began = time.monotonic()
        await asyncio.sleep(0.025)
        streams, ended = self._streams[lane.source], asyncio.Future()
        streams[ended], wait = file.bytes, 0.25
        while not (await asyncio.wait([ended], timeout=wait))[0]:
            self._progress(copy, lane, began, int(file.bytes - streams.get(ended, 0)))
            wait = self._marker_seconds

    async def run_until_copied(self, files):
        while files & self.unfinished:
            for _ in range(round(TICK / STEP)):
                await asyncio.sleep(STEP)
                for source, streams in self._streams.items():
                    budget = RATES[source] * STEP
                    for ended in sorted(streams, key=streams.get):
                        part = min(streams[ended], budget / len(streams))
                        streams[ended] -= part
                        if not streams[ended]:
                            budget -= part
                            del streams[ended]
                            ended.set_result(None)
            self.scheduler.tick(time.monotonic())


def ignore(*_):
    pass


def bandwidth_used(monkeypatch, seed, marker_seconds=1, seconds=20):
    async def story():
        world, chance, began = World(marker_seconds), random.Random(seed), time.monotonic()
        for others in ((3,), (4,)):  # They compete for the destination's slots.
            world.queue(others, seconds, chance)
        await world.run_until_copied(world.queue((1, 2), seconds, chance))
        world.scheduler.close()
        assert not world.failures
        return seconds / (time.monotonic() - began)

    clock = Clock()
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: clock.now)
        for module in (copier, flows):
            patch.setattr(module, "route", lambda grid, now, store, sources, standing: Route(sources))
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(clock)) as runner:
            return runner.run(story())


@pytest.mark.parametrize("seed", range(8))
def test_a_backlog_of_mixed_sizes_fills_both_a_slow_source_and_a_fast_one(monkeypatch, seed):
    assert bandwidth_used(monkeypatch, seed) >= 0.9
