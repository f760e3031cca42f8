import asyncio
import time
from collections import deque
from itertools import product
from types import SimpleNamespace

import pytest

from kestrel.daemons.mover.flows import Flow, FlowKey, Opened
from kestrel.daemons.mover.scheduler import Scheduler
from kestrel.decisions.routing import Route
from kestrel.model.tasks import Urgency

SIZE = 8000


@pytest.mark.parametrize(("paces", "seconds"), list(product([(0.01, 5), (5, 0.01), (1, 1)], [(9, 3), (3, 9), (3, 3)])))
def test_some_source_takes_a_file_whatever_their_links_were_measured_at(paces, seconds):
    """Idle links are not measured again, so if each leaves the file to the other, it waits for good."""

    async def story():
        flow = Flow(FlowKey(3, 1, Urgency.ORDINARY, (1, 2)), None, Route((1, 2)), 1, False)
        flow.ready = deque([(Opened(flow, SimpleNamespace(bytes=SIZE, size=1), 1, SIZE), 7)])
        scheduler = Scheduler(SimpleNamespace(db=None), SimpleNamespace(path=lambda flow: flow), ())
        scheduler.stir = lambda lanes: None
        lanes = [scheduler._lane(source, flow) for source in (1, 2)]
        for lane, pace, took in zip(lanes, paces, seconds, strict=True):
            lane.pace, lane.queue = pace, set()
            lane.meter.carried(SIZE, took)
        assert any(scheduler._suits(flow, lane, time.monotonic()) for lane in lanes)

    asyncio.run(story())
