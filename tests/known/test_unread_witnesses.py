"""Open bugs about bytes that Kestrel has not read for itself."""

from contextlib import suppress

import pytest

from kestrel.daemons import reaper
from kestrel.model.tasks import Later
from kestrel.storage.tape import Locality
from kestrel.verification.tape import Localities
from tests.audit.test_lone_witness import rot
from tests.support.rig import eventually
from tests.support.trust import Doubts
from tests.transfers import conftest, test_readers
from tests.transfers.test_witnesses import TAPE, also_on_disk

start, site_of = conftest.start, test_readers.site_of


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="tape-witness-is-read-from-its-buffer")
async def test_no_copy_goes_at_once_on_a_witness_that_has_never_left_its_buffer(start):
    rig = await start(T=TAPE)
    async with rig.running():
        rule, _ = await also_on_disk(rig)
    await rig.remove_rule(rule)
    await rig.evaluate()
    [witness] = (file := await rig.file("set-0")).verified(rig.store("T").id)
    await rig.context.tape.stage(rig.store("T"), [file.path(witness)], 600)  # As if it had stayed there.

    async def buffered():
        return await Localities(rig.context)(file, witness) is Locality.DISK_AND_TAPE

    await eventually(buffered)
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert rig.files_at("A")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="reader-is-believed-between-trials")
async def test_no_copy_goes_on_a_readers_cached_sum(site_of, monkeypatch):
    async def remembered(*_, **__):
        return test_readers.SUMS

    site = await site_of()
    file = await site.spare()
    rot(site.rig.on_disk("f")["B"])
    monkeypatch.setattr(site.rig.context.readers, "ask", remembered)
    with suppress(Later):
        await site.reap(file)
    assert site.rig.files_at("A")
