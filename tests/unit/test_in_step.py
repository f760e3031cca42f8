"""What `kestrel restart` waits for before it touches a catalogue node."""

import asyncio
from contextlib import nullcontext
from itertools import count
from types import SimpleNamespace

from kestrel.launcher.ha import health
from kestrel.launcher.ha.consensus import View
from kestrel.launcher.ha.node import NODE_NAMES


def test_a_standby_that_streams_is_not_in_step_until_it_has_what_the_primary_just_had(monkeypatch):
    primary, standby, spare = NODE_NAMES
    written, received = count(1000, 10), [995, 0, 0, 1020]

    async def status(session, address, *_):
        if address.name == primary:
            return {"role": "primary", "xlog": {"location": next(written)}}
        position = received.pop(0) if address.name == spare else 2000
        return {"replication_state": "streaming", "xlog": {"received_location": position}}

    async def view():
        return View(primary, primary, standby)

    monkeypatch.setattr(health, "ask_patroni", status)
    monkeypatch.setattr(health, "Consensus", lambda *_: SimpleNamespace(view=view))
    node = SimpleNamespace(group=[SimpleNamespace(name=name) for name in NODE_NAMES], session=nullcontext)
    asyncio.run(health.wait_until_redundant(node, NODE_NAMES))
    assert not received
