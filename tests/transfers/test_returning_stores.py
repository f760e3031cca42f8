"""A replica is listed before it has settled if its file is safe elsewhere. A power cut can then take it."""

from functools import partial
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.queues import health
from kestrel.daemons import mover, verifier
from kestrel.verification import unseen_cuts
from kestrel.verification.returns import Returns
from tests.support.rig import eventually
from tests.support.stored import name_first
from tests.support.trust import Doubts
from tests.transfers import test_saving
from tests.transfers.test_saving import claimed, cut, holders

grid, calls = test_saving.grid, test_saving.calls


async def test_what_a_store_has_lost_in_its_outage_is_unlisted_on_its_return(grid):
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await claimed(rig)

    async def is_at(*stores):
        return await holders(rig) == set(stores)

    async with rig.running(mover, verifier):
        await eventually(partial(is_at, "A", "B"))
    cut(rig, "A", "missing")
    returns = Returns(rig.context)
    for change in (partial(health.trip, sickness="silent"), health.reset):
        await rig.db.run(partial(change, id_=rig.store("A").id, direction=health.Direction.BOTH))
        await rig.db.refresh_grid()
        await returns.step()
    async with rig.running(verifier):
        await eventually(partial(is_at, "B"))


async def test_it_is_unlisted_also_if_the_cut_was_too_short_to_show(grid, monkeypatch):
    monkeypatch.setattr(unseen_cuts, "EVERY", 0.2)
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await claimed(rig)

    async def is_true_to_storage():
        return await holders(rig) == set(rig.on_disk("f"))

    async with rig.running():
        await eventually(partial(holders, rig))
        cut(rig, "A", "missing")
        await eventually(is_true_to_storage, 10)


async def test_a_loss_is_seen_among_more_unsettled_replicas_than_one_sample_takes(start, monkeypatch):
    monkeypatch.setattr(unseen_cuts, "AT_ONCE", 2)
    monkeypatch.setattr(unseen_cuts.probes, "add_unsettled", check_all := AsyncMock())
    rig = await start()
    file = [await rig.upload(name, "A") for name in "fgh"][2]
    await rig.change("A", settling=test_saving.SETTLING)
    (rig.sites["A"].root / file.path(*file.available)).unlink()
    cuts = unseen_cuts.UnseenCuts(rig.context)
    for _ in range(10):
        await cuts.step()
    assert check_all.called


async def listed_at(rig, store):
    return await rig.value(
        "SELECT count(*) FROM replicas WHERE state = 'available' AND store = $1", rig.store(store).id
    )


@pytest.mark.parametrize("arrival", ["copied", "uploaded"])
async def test_each_loss_that_no_sample_sees_is_unlisted_once_it_would_have_settled(start, monkeypatch, arrival):
    monkeypatch.setattr(unseen_cuts.UnseenCuts, "step", AsyncMock(return_value=None))
    rig = await start()
    await rig.change("A", settling=test_saving.SETTLING)
    await rig.fill("set", "B", 5)
    if arrival == "copied":
        async with rig.running():
            await rig.until_state(rule := await rig.add_rule("set", "A"))
        await rig.remove_rule(rule)
    else:
        for name in (f"set-{n}" for n in range(5)):
            await rig.upload(name, "A", name.encode().ljust(100))
    rig.on_disk("set-0")["A"].unlink()
    rig.on_disk("set-3")["A"].write_bytes(b"")
    assert await listed_at(rig, "A") == 5
    assert not await rig.value(
        "SELECT count(*) FROM tasks WHERE job::text = 'recheck' AND due < catalogue_now() + '9min'"
    )
    await rig.advance(test_saving.SETTLING)
    async with rig.running(verifier):
        await rig.until("SELECT count(*) = 0 FROM tasks WHERE job::text = 'recheck'")
    assert await listed_at(rig, "A") == 3 and await listed_at(rig, "B") == 5


@pytest.mark.parametrize("kind", ["standin", "dcache"])
async def test_that_check_costs_one_request_and_only_where_a_cut_can_take_a_replica(start, calls, kind):
    rig = await start()
    for name in "AC":
        await rig.change(name, settling=test_saving.SETTLING)
    await rig.db.run(lambda tx: tx.execute("UPDATE stores SET syncs = true WHERE name = 'C'"))
    await rig.db.refresh_grid()
    for store in "BAC":
        file = await rig.upload("f", store)
    assert await rig.value("SELECT array_agg(store) FROM tasks WHERE job = 'recheck'") == [rig.store("A").id]
    await rig.change("A", kind=kind)
    calls.clear()
    await verifier.Verifier(rig.context).probe(Doubts(rig).task("recheck", "A", file), file.id)
    assert len([url for _, url in calls if name_first(url).startswith("f.")]) == 1


@pytest.mark.parametrize("running", [False, True])
async def test_a_busy_store_hides_no_loss_at_a_quiet_one(start, monkeypatch, running):
    monkeypatch.setattr(unseen_cuts.probes, "add_unsettled", check_all := AsyncMock())
    rig = await start()
    cuts, at_once = unseen_cuts.UnseenCuts(rig.context), rig.store("A").settling

    async def step():
        for name in "AB":
            await rig.change(name, settling=test_saving.SETTLING)
        await cuts.step()
        for name in "AB":
            await rig.change(name, settling=at_once)

    if running:
        await step()
    file = await rig.upload("f", "A")
    for number in range(30):
        await rig.upload(f"busy{number}", "B")
    (rig.sites["A"].root / file.path(*file.available)).unlink()
    await step()
    assert [call.kwargs["store"] for call in check_all.call_args_list] == [rig.store("A").id]
