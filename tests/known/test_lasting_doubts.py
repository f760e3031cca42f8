"""Open bugs about work that waits for as long as a store cannot be trusted, though it need not."""

from contextlib import suppress

import pytest

from kestrel.catalogue.lifecycle import replicas
from kestrel.daemons import reaper, verifier
from kestrel.decisions.uploads import attempts
from kestrel.model.tasks import Later
from kestrel.storage.root.connection import Connection
from kestrel.storage.root.protocol import Verb
from tests.support.rig import eventually
from tests.support.trust import Doubts
from tests.transfers import conftest, test_synced_uploads
from tests.transfers.test_saving import claimed, sent

start, grid = conftest.start, test_synced_uploads.grid


@pytest.mark.parametrize(
    "probed",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="probe-at-closed-store-keeps-leftovers"),
        ),
    ],
)
async def test_what_an_upload_left_goes_at_a_store_that_is_closed_to_readers(start, probed):
    rig = await start()
    await rig.change("A", seal="copy", can_read=False)
    file = await claimed(rig)
    if probed:
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("A").id)]))
    with suppress(Later):
        await verifier.Verifier(rig.context).probe(Doubts(rig).task("probe", "A", file), file.id)
    with suppress(Later):
        await reaper.Reaper(rig.context).reap(Doubts(rig).task("reap", "A", file), file.id)
    assert len(rig.files_at("A")) == 1


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="slow-syncs-keep-upload-unsaved")
async def test_an_upload_whose_syncs_keep_failing_is_taken_to_another_store(grid, monkeypatch):
    async def has_moved_on():
        file = await rig.file("f")
        return any(one.store != upload.store or (one.attempt and one.attempt.tries > 3) for one in file.replicas)

    rig, ask = await grid(A=test_synced_uploads.XROOTD), Connection.ask
    monkeypatch.setattr(Connection, "ask", lambda self, verb, *rest: ask(self, verb + (verb == Verb.SYNC), *rest))
    file, upload = await sent(rig)
    await rig.step(file, upload, attempts.Promised())
    async with rig.running():
        await eventually(has_moved_on)
    assert any(one.store != upload.store for one in (await rig.file("f")).replicas)
