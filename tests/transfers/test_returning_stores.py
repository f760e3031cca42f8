"""A replica is listed before it has settled if its file is safe elsewhere. A power cut can then take it."""

from functools import partial
from unittest.mock import AsyncMock

import pytest

from kestrel.catalogue.queues import health
from kestrel.daemons import mover, verifier
from kestrel.verification import unseen_cuts
from kestrel.verification.returns import Returns
from tests.support.rig import eventually
from tests.transfers import test_saving
from tests.transfers.test_saving import claimed, cut, holders

grid = test_saving.grid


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


MISSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="saved-upload-listed-where-it-was-lost")


@pytest.mark.parametrize("lost", [pytest.param(0, marks=MISSED), 2])
async def test_a_loss_is_seen_among_more_unsettled_replicas_than_one_sample_takes(start, monkeypatch, lost):
    monkeypatch.setattr(unseen_cuts, "AT_ONCE", 2)
    monkeypatch.setattr(unseen_cuts.probes, "add_unsettled", check_all := AsyncMock())
    rig = await start()
    file = [await rig.upload(name, "A") for name in "fgh"][lost]
    await rig.change("A", settling=test_saving.SETTLING)
    (rig.sites["A"].root / file.path(*file.available)).unlink()
    cuts = unseen_cuts.UnseenCuts(rig.context)
    for _ in range(10):
        await cuts.step()
    assert check_all.called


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
