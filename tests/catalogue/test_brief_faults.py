"""A fault of a moment fails no read, and leaves none waiting."""

import asyncio
from contextlib import closing

from kestrel.api.gate.lines import Aims, Line
from kestrel.catalogue.db.standbys import Standbys


async def test_a_page_whose_connection_is_lost_is_read_again(rig):
    tries = []

    async def page(tx):
        tries.append(tx)
        if len(tries) == 1:
            await tx.execute("SELECT pg_terminate_backend(pg_backend_pid())")
        return await tx.value("SELECT 7")

    assert await rig.db.read_unpinned(page) == 7 and len(tries) == 2


async def test_a_look_up_does_not_wait_for_a_frozen_standby_while_the_primary_answers(rig, monkeypatch):
    never, asked = asyncio.Event().wait, asyncio.Event()

    async def frozen(work):
        asked.set()
        await never()

    with closing(Standbys(rig.db.pool, rig.db.url, lambda: 0, never)) as standbys:
        monkeypatch.setattr(standbys, "_stand_in", frozen)
        first = asyncio.create_task(standbys.either(never, None))
        await asked.wait()
        assert await asyncio.wait_for(standbys.either(lambda: asyncio.sleep(0, "answer"), None), 30) == "answer"
        first.cancel()


async def test_calls_that_an_outage_held_inside_a_line_get_no_others_refused():
    line = Line(Aims(inside=0.5, waiting=1))
    inside = [line.enter("mei", 0) for _ in range(int(line.width))]
    for _ in range(200):
        line.join("mei", 1, patient=False)
    line.excuse(4)
    for place in inside:
        line.leave(place, 4.1)
    assert not line.turns_away("mei", 4.1)
