"""Open bugs that need stores, and the daemons that work on them."""

import time
from contextlib import suppress
from functools import partial

import pytest
import requests

from kestrel.daemons import evaluator, mover, verifier
from tests.support.rig import eventually
from tests.support.standins import Issuer
from tests.support.xrootd import running_xrootd
from tests.transfers import conftest, test_saving
from tests.transfers.test_saving import SMALL, claimed, cut, holders

start, grid = conftest.start, test_saving.grid
PATIENCE = 10  # Seconds.


async def comes_true(condition):
    with suppress(AssertionError):
        return await eventually(condition, PATIENCE)
    return False


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k65-guard-copies-have-no-payer")
async def test_a_guard_copy_has_a_payer(grid):
    rig = await grid()
    await claimed(rig)
    async with rig.running(evaluator, verifier, mover):
        copies = len(await eventually(partial(holders, rig)))
    assert await rig.value("SELECT sum(bytes) FROM counters WHERE kind = 'charged'") == copies * len(SMALL)


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k70-upload-url-does-more-than-write")
@pytest.mark.parametrize("second", ["?", "/more?"], ids=["again", "beneath"])
def test_an_upload_url_deletes_nothing_and_opens_one_path_at_xrootd(tmp_path, second):
    with Issuer(tmp_path) as issuer, running_xrootd(tmp_path / "xrootd", issuer.url, issuer.identity) as site:
        url = issuer.signer.signed_url(site.store, "create", "a/upload", time.time() + 600)
        put = partial(requests.put, data=b"physics", verify=issuer.identity.ca_file, timeout=60)
        if again := second == "?":
            put(url).raise_for_status()
        put(url.replace("?", second))
        assert [path.name for path in site.root.rglob("*") if path.is_file()] == ["upload"] * again


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="saved-upload-listed-where-it-was-lost")
async def test_an_upload_is_not_listed_at_the_store_that_lost_it_in_a_power_cut(grid):
    rig = await grid()
    await rig.set("upload.guard_stores", "B")
    await claimed(rig)

    async def is_true_to_storage():
        return await holders(rig) == set(rig.on_disk("f"))

    async with rig.running():
        await eventually(partial(holders, rig))
        cut(rig, "A", "missing")
        await comes_true(is_true_to_storage)
    assert await holders(rig) == set(rig.on_disk("f"))
