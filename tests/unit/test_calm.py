import asyncio

import pytest

from kestrel.runner import calm


@pytest.fixture
def long_doze(monkeypatch):
    monkeypatch.setattr(calm, "DOZE", 3600)


async def _dozing(lull, wake):
    task = asyncio.create_task(lull.doze(wake))
    await asyncio.sleep(0.01)
    return task


def test_a_loop_does_not_doze_soon_after_an_event(long_doze):
    async def story():
        assert (await _dozing(calm.Calm(), asyncio.Event())).done()

    asyncio.run(story())


@pytest.mark.parametrize("cause", ["event", "wake-up"])
def test_a_loop_dozes_in_a_calm_until_something_happens(long_doze, monkeypatch, cause):
    monkeypatch.setattr(calm, "CALM_AFTER", -1)

    async def story():
        lull, wake = calm.Calm(), asyncio.Event()
        lull.note(1)
        task = await _dozing(lull, wake)
        lull.note(1)
        await asyncio.sleep(0.01)
        assert not task.done()
        lull.note(2) if cause == "event" else wake.set()
        await asyncio.wait_for(task, 30)

    asyncio.run(story())
