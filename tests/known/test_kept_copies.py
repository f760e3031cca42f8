"""Open bugs about who pays for a copy that no rule locks, and that the reaper must keep."""

import pytest

from kestrel.daemons import evaluator, mover, reaper
from kestrel.model.errors import InsufficientAccountLimit
from tests.support.orders import erase
from tests.transfers import conftest, test_carousels
from tests.transfers.test_leaving_copies import TAPE

start = conftest.start


async def kept_at(rig, name):
    await rig.evaluate()
    async with rig.running(reaper):
        await rig.until("SELECT count(*) = 0 FROM tasks WHERE job = 'reap' AND due < catalogue_now() + '2s'")
    return "".join(sorted(rig.on_disk(name)))


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="waiting-erasure-keeps-tape-for-free")
async def test_an_erasure_that_waits_for_good_passes_no_limit_on_tape(start):
    rig = await start(T=TAPE)
    await rig.set("upload.keep", "0s")
    await rig.set_quota("T", 100)
    for name in "first", "second":
        await rig.fill(name, "A", 1)
        await rig.add_rule(name, "A", locked=True)
    async with rig.running():
        await rig.place("first", "T")
    assert (await erase(rig, "first", rig.author)).stage == "waiting"
    if "T" in await kept_at(rig, "first-0"):
        with pytest.raises(InsufficientAccountLimit):
            await rig.add_rule("second", "T")


@pytest.mark.known
@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="carousels-copy-displaces-the-tapes")
async def test_a_carousels_copy_does_not_stay_in_place_of_the_one_on_tape(start):
    rig = await start(T=TAPE)
    await rig.fill("a", "T", 1)
    async with rig.running():
        await rig.until_state(on_tape := await rig.add_rule("a", "T"))
    await test_carousels.begin(rig, 100, "a")
    async with rig.running(evaluator, mover):
        await test_carousels.until(rig, ready=1)
    await rig.remove_rule(on_tape)
    await kept_at(rig, "a-0")
    await test_carousels.free(rig, "a")
    async with rig.running():
        await test_carousels.until(rig, state="done")
    if (left := await kept_at(rig, "a-0")) != "T":
        pytest.fail(f"The file is left at {left}.")
