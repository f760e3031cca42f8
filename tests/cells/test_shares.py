"""The processes of all cells take turns at a store."""

import asyncio
from datetime import timedelta

import pytest

from kestrel.catalogue.queues import shares
from kestrel.daemons import evaluator, mover, reaper
from kestrel.decisions.traffic.dividing import Need
from kestrel.runner import shares as holding
from kestrel.storage.webdav.driver import WebDav
from tests.cells.test_room import running
from tests.support.cells import running_cells
from tests.support.rule_steps import change_store


def watch(monkeypatch, owner, name):
    """Returns a list that gets, for each call, how many were then going on."""
    real, going, seen = getattr(owner, name), [], []

    async def watched(*arguments, **options):
        going.append(1)
        seen.append(len(going))
        try:
            await asyncio.sleep(0.1)
            return await real(*arguments, **options)
        finally:
            going.pop()

    monkeypatch.setattr(owner, name, watched)
    return seen


async def datasets(world, store="A"):
    for cell in range(3):
        await world.create(f"d{cell}", cell=cell)
        for n in range(8):
            await world.rig(cell).upload(f"f{cell}{n}", store, dataset=f"d{cell}")


@pytest.mark.parametrize(("store", "limit", "slots"), [("B", "max_inbound", 2), ("A", "max_outbound", 1)])
async def test_movers_of_three_cells_keep_to_fewer_slots_than_that(world, monkeypatch, store, limit, slots):
    await change_store(world.rigs[0], store, **{limit: slots})
    await datasets(world)
    rules = [await world.add_rule(f"d{cell}", "B") for cell in range(3)]
    seen = watch(monkeypatch, WebDav, "copy")
    async with running(world, evaluator, mover):
        for rig, rule in zip(world.rigs, rules, strict=True):
            await rig.until_state(rule)
    assert len(seen) >= 24 and max(seen) <= slots


@pytest.mark.parametrize(("max_inbound", "limit"), [(200, 2), (600, 6)])
async def test_reapers_of_three_cells_share_one_limit(world, monkeypatch, max_inbound, limit):
    monkeypatch.setattr(reaper, "IN_FLIGHT", 2)
    await datasets(world)
    for cell in range(3):
        await world.add_rule(f"d{cell}", "B")
    await world.advance(timedelta(days=30))
    async with running(world, evaluator, mover):
        for rig in world.rigs:
            for n in range(8):
                await rig.until_on_disk(f"f{rig.db.grid.cell}{n}", {"A", "B"})
    await change_store(world.rigs[0], "B", fresh_sums=True, max_inbound=max_inbound)
    turn, wholes = holding.Turns.turn, set()
    monkeypatch.setattr(holding.Turns, "turn", lambda *given: wholes.add(given[-1]) or turn(*given))
    await change_store(world.rigs[0], "A", max_inbound=max_inbound)
    seen = watch(monkeypatch, reaper.Reaper, "_carry_out")
    async with running(world, mover, reaper):
        for rig in world.rigs:
            for n in range(8):
                await rig.until_on_disk(f"f{rig.db.grid.cell}{n}", {"B"})
    assert len(seen) >= 24 and max(seen) <= limit and wholes == {limit}


@pytest.fixture
async def rig(postgres_server, tmp_path):
    async with running_cells(postgres_server, tmp_path, 1) as [first]:
        yield first


async def renew(rig, holder, wanted, held):
    await rig.advance(timedelta(seconds=0.1))  # So that a dividing is due.
    return (await rig.db.run(lambda tx: shares.renew(tx, holder, {"x": Need(10, wanted, held)}))).get("x", 0)


async def test_a_share_goes_to_another_only_once_it_is_given_up(rig, monkeypatch):
    monkeypatch.setattr(shares, "LIFE", timedelta(hours=1))
    assert await renew(rig, 1, 10, 0) == 10
    assert [await renew(rig, 2, 10, 0) for _ in range(3)] == [0, 0, 0]
    assert await renew(rig, 1, 10, 10) == 5
    assert await renew(rig, 2, 10, 0) == 0
    assert await renew(rig, 1, 10, 7) == 5
    assert await renew(rig, 2, 10, 0) == 3


async def test_a_grant_that_is_fetched_between_dividings_counts_as_in_use(rig, monkeypatch):
    assert await renew(rig, 1, 10, 0) == 10
    await rig.db.peek(lambda tx: tx.execute("UPDATE shares SET told = '{}', divided_at = divided_at + '1h'"))
    with monkeypatch.context() as patch:
        patch.delattr(shares, "renew")
        assert await shares.exchange(rig.db, 1, {"x": Need(10, 9, 0)}) == {"x": 10}
    row = await rig.db.peek(lambda tx: tx.row("SELECT told, needs FROM shares"))
    assert tuple(row) == ({"x": 10}, {"x": [10, 9, 0, 0]})


async def test_a_silent_holders_share_lapses_for_itself_and_then_for_the_others(rig, monkeypatch):
    assert shares.LIFE.total_seconds() > holding.TRUSTED_FOR
    monkeypatch.setattr(holding, "TRUSTED_FOR", 3600)
    await (own := holding.Shares(rig.db)).renew({"x": Need(10, 10, 0)})
    assert own["x"] == 10
    monkeypatch.setattr(holding, "TRUSTED_FOR", 0)
    assert own["x"] == 0
    await rig.advance(shares.LIFE)
    assert await renew(rig, 2, 10, 0) == 10
