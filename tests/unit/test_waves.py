"""Work that comes back from the stores shares one batch, and shares the slots of its store."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.catalogue.db.statements import spelt_out
from kestrel.model.stores import Store
from kestrel.runner import batcher
from kestrel.runner.pace import Patience, pressure
from kestrel.storage.webdav.session import Lane


@pytest.mark.parametrize(("level", "sizes"), [(1, [5, 2]), (0, [1] * 7)])
async def test_under_pressure_a_wave_waits_for_a_lull_but_not_beyond_its_patience(monkeypatch, level, sizes):
    now, batches = 1000.0, []
    monkeypatch.setattr(batcher, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(pressure, "level", level)

    async def process(items):
        batches.append(items)
        return items

    stage, answers = batcher.Batcher(process, Patience(0.045, 0, lull=0.015)), []
    for item in range(7):
        answers.append(stage(item))
        now += 0.01
        await (answers[-1] if item == 4 or not level else asyncio.sleep(0.02))
    now += 1
    assert await asyncio.gather(*answers) == list(range(7))
    assert list(map(len, batches)) == sizes


@pytest.mark.parametrize("after_its_turn_came", [False, True])
async def test_a_request_that_is_stopped_while_it_waits_passes_its_slot_on(after_its_turn_came):
    lane, request = Lane(1), (Store(1, "A", "https://a/"), "GET", "https://a/f")
    with await lane.turn(*request):
        stopped, next_, last = (asyncio.create_task(lane.turn(*request)) for _ in range(3))
        await asyncio.sleep(0)
        if not after_its_turn_came:
            stopped.cancel()
    stopped.cancel()
    async with asyncio.timeout(30):
        with await next_:
            await asyncio.sleep(0)
            assert not last.done()
        await last


def test_only_columns_of_plain_values_that_are_read_once_travel_as_text():
    statement = "SELECT $4 FROM unnest($1::bigint[], $2::text[], $3::boolean[], $4::int[]) WHERE 1 = ANY($5::int[])"
    assert spelt_out(statement, [(2**63 - 1, None, 2.0, True), ('"}',), (False, None), (4,), (5,)]) == (
        statement.replace("$1::", "$1::text::").replace("$3::", "$3::text::"),
        *("{9223372036854775807,null,2,1}", ('"}',), "{false,null}", (4,), (5,)),
    )
