"""When a catalogue node that has stepped out returns."""

from datetime import timedelta
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.decisions.nodes.fitness import BEAT, DiskSample, NodeReport
from kestrel.launcher.ha import stepping_out
from kestrel.launcher.ha.consensus import View


@pytest.mark.parametrize(
    ("fed_after", "behind", "named", "rests"),
    [(0, 0, None, 60), (8, 0, None, 60), (99, 0, None, 10), (0, 10**8, None, BEAT), (0, 10**8, "c", 60)],
)
async def test_it_returns_early_if_the_new_primary_has_nobody_to_confirm(monkeypatch, fed_after, behind, named, rests):
    async def beat(_):
        report = NodeReport(quick_disk=True, replicating=True, clock_ahead=0, callers=())
        third = report._replace(replicating=sleep.call_count * BEAT > fed_after)
        out.reports.latest = {"b": report._replace(position=behind), "c": third}

    monkeypatch.setattr(stepping_out, "asyncio", SimpleNamespace(sleep=(sleep := AsyncMock(side_effect=beat))))
    monkeypatch.setattr(stepping_out, "DiskProbe", lambda _: SimpleNamespace(sample=lambda: DiskSample(0, 0, 0)))
    node = SimpleNamespace(name="a", data=None, group=[], others=[SimpleNamespace(name=each) for each in "bc"])
    out = stepping_out.SteppingOut(node, timedelta(seconds=3), AsyncMock(), lambda: View("b", "b", named))
    await out._rest(int(60 / BEAT))
    assert sleep.call_count * BEAT == rests
