"""Parts that answer, and do little or nothing."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from kestrel.daemons import mover
from kestrel.model.settings import READ_DIRECTLY
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.driver import WebDav
from tests.support import standins
from tests.support.rig import eventually
from tests.transfers.test_one_machines_view import LEASED, TRIPPED, behind

BEGUN = "SELECT count(*) FROM replicas WHERE state = 'copying' AND store = $1"


@pytest.fixture
def collapse_to(monkeypatch):
    """Sets the bytes a second of a store that is `slow`, which then answers at once."""
    monkeypatch.setattr("kestrel.runner.worker.LONGEST_BACKOFF", 0.3)
    monkeypatch.setattr("kestrel.daemons.mover.copier.STUCK_AFTER", 0)
    monkeypatch.setattr("kestrel.catalogue.policy.crowding.STUCK_AFTER", 1)

    def collapse_to(rate):
        patch = f"from kestrel.standin import front, link; front.SLOW_DELAY, link.SLOW_RATE = 0, {rate}"
        monkeypatch.setattr(standins, "PRELUDE", patch)

    return collapse_to


async def begin_at_the_collapsed_store(rig, end, size):
    """B has collapsed. The rule's other source or destination opens only when its copy has begun."""
    await rig.set("transfer.relocate_after", "1s")
    await rig.fill("set", "A", 1, size)
    if end == "source":
        await rig.place("set", "A", "B")
    other, switch, where = ("A", "can_read", "C") if end == "source" else ("C", "can_write", "B|C")
    await rig.change(other, **{switch: False})
    rig.fault("B", "slow")
    rule = await rig.add_rule("set", where)
    await rig.until(BEGUN, rig.store(where[0]).id)
    await rig.change(other, **{switch: True})
    return rule


@pytest.mark.parametrize("end", ["source", "destination"])
async def test_a_rule_leaves_a_store_that_answers_and_moves_no_bytes(start, collapse_to, monkeypatch, end):
    collapse_to(0.001)
    monkeypatch.setitem(WebDav.__init__.__kwdefaults__, "stall", 1)
    rig = await start()
    async with rig.running():
        await rig.until_state(await begin_at_the_collapsed_store(rig, end, 1_000_000))
    assert len(rig.files_at("C")) == 1


async def test_a_destination_is_not_blamed_for_a_source_that_moves_no_bytes(start, collapse_to, monkeypatch):
    collapse_to(0.001)
    monkeypatch.setitem(WebDav.__init__.__kwdefaults__, "stall", 0.5)
    rig = await start()
    await rig.fill("set", "A", 1, 1_000_000)
    await rig.set(READ_DIRECTLY.key, "1kB")
    rig.fault("A", "slow")
    await rig.add_rule("set", "B")
    async with rig.running():
        assert await rig.until("SELECT min(blamed) FROM tasks WHERE job = 'copy'") == rig.store("A").id


@pytest.mark.parametrize("end", ["source", "destination"])
async def test_a_rule_leaves_a_store_that_answers_and_trickles(start, collapse_to, end):
    collapse_to(50e3)
    rig = await start()

    async def arrived():
        return rig.events("C")

    async with rig.running():
        await begin_at_the_collapsed_store(rig, end, 20_000_000)
        await eventually(arrived, 12)


class SlowWire:
    delay = 0

    def carry(self, http):
        send = http.send

        async def late(*request):
            await asyncio.sleep(self.delay)
            return await send(*request)

        http.send = late


@pytest.mark.parametrize("delay", [0.8, 5], ids=["within a ping's time", "beyond it"])
async def test_rules_are_met_beside_a_mover_whose_way_to_the_stores_is_slow(start, delay):
    rig, wire = await start(D={}, E={}), SlowWire()
    await rig.fill("set", "A", 10)
    async with behind(wire, rig, mover) as slow, rig.running():
        await rig.until(f"SELECT ({LEASED}) IN (2, 3)", slow)
        wire.delay = delay
        await asyncio.gather(*(rig.place("set", store) for store in "BCDE"))
    assert await rig.value(TRIPPED) is None


async def test_a_rule_is_not_moved_for_a_source_that_fails_in_the_middle_of_a_file(start, collapse_to, monkeypatch):
    async def first_half(_, store, path):
        yield bytes(50)
        raise StorageError("The connection was reset.", store=store.id, kind=Failure.UNREACHABLE)

    rig = await start()
    await rig.fill("set", "A", 1)
    await rig.set(READ_DIRECTLY.key, "10B")
    await rig.set("transfer.relocate_after", "1s")
    copy = AsyncMock(side_effect=StorageError("failure: Connection reset by peer", store=None, kind=Failure.OTHER))
    monkeypatch.setattr(WebDav, "copy", copy)
    monkeypatch.setattr(WebDav, "get", first_half)
    await rig.add_rule("set", "B|C")
    async with rig.running():
        while copy.await_count < 12:
            assert await rig.until("SELECT min(blamed) FROM tasks WHERE job = 'copy'") == rig.store("A").id
    assert await rig.value("SELECT count(*) FROM events WHERE kind = 'rule.replaced'") == 0
