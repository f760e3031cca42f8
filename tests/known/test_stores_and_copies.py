"""Open bugs that need stores, and the daemons that work on them."""

import time
from functools import partial

import pytest
import requests

from kestrel.daemons import evaluator, mover, verifier
from tests.support.rig import eventually
from tests.support.standins import Issuer
from tests.support.xrootd import running_xrootd
from tests.transfers import conftest, test_saving
from tests.transfers.test_saving import SMALL, claimed, holders

start, grid = conftest.start, test_saving.grid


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
