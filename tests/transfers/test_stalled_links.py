"""Nothing waits for a store that answers and moves no bytes, while another could serve."""

from datetime import timedelta
from functools import partial

import pytest

from kestrel.daemons import evaluator, mover, verifier
from kestrel.decisions.files import transitions
from kestrel.decisions.scheduling import headway
from kestrel.decisions.traffic import spreading
from kestrel.standin.spec import TapeSpec
from tests.support.rig import eventually
from tests.support.standins import speaking
from tests.transfers import test_saving
from tests.transfers.test_busy_stores import ALARMS
from tests.transfers.test_saving import claimed, holders

grid = test_saving.grid
STUCK = pytest.mark.parametrize("fault", ["busy", "queued"])


@pytest.fixture(autouse=True)
def as_for_huge_files(monkeypatch):
    """So no wait ends by its bound."""
    monkeypatch.setattr(headway, "STALLED_AFTER", 1.0)
    monkeypatch.setattr(spreading, "LEAST_RATE", 0.001)
    monkeypatch.setattr(transitions, "time_to_write", lambda _: timedelta(hours=1))


@STUCK
@pytest.mark.parametrize("guards_sync", [False, True], ids=["two sites are trusted", "by default"])
async def test_an_upload_gets_another_guard_when_the_nearest_begins_no_copy(grid, fault, guards_sync):
    rig = await grid(B=speaking("dcache"))
    await rig.set("upload.trust_two_sites", str(not guards_sync).lower())
    for name in "BC" * guards_sync:
        await rig.change(name, settling=timedelta())
    await rig.link(("A", "C", {"cost": 10}))
    await rig.change("C", attributes={"continent": "asia"})
    rig.fault("B", fault)
    await claimed(rig)
    async with rig.running(evaluator, verifier, mover):
        assert await eventually(partial(holders, rig)) == {"A", "C"}
    assert await rig.value(ALARMS) == 0


async def test_no_guard_is_chosen_behind_a_link_that_is_off(grid):
    rig = await grid()
    await rig.link(("A", "B", {"off": True}), ("A", "C", {"cost": 10}))
    await rig.change("C", attributes={"continent": "asia"})
    await claimed(rig)
    async with rig.running(verifier):
        await rig.until("SELECT count(*) FROM tasks WHERE job = 'copy'")
    assert list((await rig.file("f")).settling[0].attempt.guards) == [rig.store("C").id]


@STUCK
async def test_a_copy_does_not_wait_for_a_neighbour_that_begins_none(start, fault):
    rig = await start(B=speaking("dcache"))
    await rig.link(("A", "B|C", {"cost": 10}))
    await rig.fill("set", "A", 3)
    rig.fault("B", fault)
    async with rig.running(evaluator, mover):
        stuck = await rig.add_rule("set", "B")
        await rig.until("SELECT count(*) = 3 FROM replicas WHERE state = 'copying'")
        await rig.place("set", "C")
        rig.fault("B", "ok")
        await rig.until_state(stuck)
        await rig.until("SELECT count(*) = 0 FROM stalled_links")
    assert await rig.value(ALARMS) == 0


@pytest.mark.parametrize("other", [{}, {"tape": TapeSpec(archive_delay=0, mount_delay=0.01)}], ids=["disk", "tape"])
async def test_a_busy_source_is_left_for_a_worse_one(start, other):
    rig = await start(B=other)
    await rig.link(("B", "C", {"cost": 10}))
    await rig.set("transfer.recall_after", "2s" if other else "1h")
    await rig.fill("set", "A", 3)
    async with rig.running(evaluator, verifier, mover):
        await rig.place("set", "A", "B")
        rig.fault("A", "busy")
        await rig.place("set", "C")
    assert await rig.value(ALARMS) == 0
