"""Open bugs that need stores, and the daemons that work on them."""

import asyncio
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial
from unittest.mock import AsyncMock

import pytest
import requests

from kestrel.catalogue.lifecycle import reports
from kestrel.daemons import evaluator, mover, reaper, verifier
from kestrel.daemons.mover.outcomes import Outcomes
from kestrel.model.tasks import Later
from kestrel.standin.spec import TapeSpec
from tests.audit.test_lone_witness import LARGE, rot
from tests.support.rig import did, eventually
from tests.support.standins import Issuer
from tests.support.trust import Doubts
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


@pytest.mark.known
@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="jammed-tape-blocks-the-way-round")
async def test_files_go_round_although_a_tape_that_brings_nothing_has_a_link(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0, mount_delay=3600)})
    await rig.fill("set", "A", 3)
    await rig.link(("A", "C", {"off": True}))
    await rig.set("transfer.relocate_after", "2s")
    async with rig.running():
        await rig.place("set", "A", "T")
        rule = await rig.add_rule("set", "C")
        await rig.until("SELECT count(*) FROM broken_links")
        await asyncio.wait_for(rig.until_state(rule), 40)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="k37-accounts-miscount")
async def test_a_failed_attempt_that_is_recorded_counts_though_its_mover_is_killed(start, monkeypatch):
    rig = await start()
    await rig.fill("set", "A", 1)
    rig.fault("B", "corrupt")
    with monkeypatch.context() as killed:  # It gets no further than recording the attempt's end.
        killed.setattr(Outcomes, "publish", AsyncMock(return_value=None))
        async with rig.running(evaluator, mover):
            await rig.add_rule("set", "B")
            await rig.until("SELECT count(*) FROM replicas WHERE state = 'leftover' AND store = $1", rig.store("B").id)
    await Outcomes(rig.context).publish()
    if not await rig.value("SELECT sum(failed) FROM traffic_days"):
        pytest.fail("The catalogue has the attempt, and the accounts lack it.")


@pytest.mark.parametrize(
    "older",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="older-task-dates-a-deletion")
        ),
    ],
)
async def test_no_copy_goes_on_a_reading_from_before_it_was_spare(start, older):
    rig = await start()
    await rig.set("verify.read_directly", "1kB")
    doubts, file = Doubts(rig), await rig.upload("f", "B", LARGE)
    task = doubts.task("reap", "A", file)  # As for what a failed copy has left there.
    await rig.upload("f", "A", LARGE)
    await rig.add_rule("f", "B")
    await rig.evaluate()
    await verifier.Verifier(rig.context).probe(doubts.task("probe", "B", file), file.id)
    rot(rig.on_disk("f")["B"])
    await rig.db.run(lambda tx: reports.release(tx, [reports.Report(did("f"), "A", rig.author)]))
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(
            task if older else replace(task, since=(await rig.file("f")).seen_at), file.id
        )
    assert "A" in rig.on_disk("f")
