"""The limit on a DID's metadata keys."""

import asyncio

import pytest

from kestrel.catalogue.names import dids, metadata
from kestrel.model.errors import RequestTooLarge
from tests.cells.spread import uncommitted
from tests.support.rig import did, eventually
from tests.support.rule_steps import sql

WAITING = "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'"


def putting(rig, values):
    async def work(tx):
        await metadata.put(tx, (await dids.find(tx, [did("set")]))[did("set")], values, rig.author)

    return work


async def test_two_calls_at_once_do_not_pass_it(rig):
    async def has_counted_or_waits():
        return second.done() or await sql(rig, WAITING)

    await rig.create("set")
    async with uncommitted(rig.db, putting(rig, {f"a{n}": n for n in range(110)})):
        second = asyncio.create_task(rig.db.run(putting(rig, {f"b{n}": n for n in range(110)})))
        await eventually(has_counted_or_waits)
    with pytest.raises(RequestTooLarge):
        await second


async def test_a_did_that_is_past_it_can_change_and_lose_keys(rig, monkeypatch):
    await rig.create("set")
    await rig.db.run(putting(rig, dict.fromkeys("abc", 1)))
    monkeypatch.setattr(metadata, "MOST_KEYS", 1)
    await rig.db.run(putting(rig, {"a": None, "b": 2}))
    with pytest.raises(RequestTooLarge):
        await rig.db.run(putting(rig, {"d": 1}))
