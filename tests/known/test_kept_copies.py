"""Open bugs about who pays for a copy that no rule locks, and that the reaper must keep."""

import pytest

from kestrel.daemons import reaper
from kestrel.model.errors import InsufficientAccountLimit
from tests.support.orders import erase
from tests.transfers import conftest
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
