"""A lost file whose only bytes are on tape, at a path that was handed to deletion."""

import pytest

from kestrel.catalogue.copies import files
from kestrel.daemons import verifier
from kestrel.model.files import ReplicaState
from kestrel.standin.spec import TapeSpec
from tests.support.rig import eventually


@pytest.mark.parametrize("archive_delay", [0.3, 0])
async def test_they_are_recalled_and_copied_to_a_new_path(start, archive_delay):
    rig = await start(T={"tape": TapeSpec(archive_delay=archive_delay, mount_delay=0.05)})

    async def available():
        return (await rig.file("f")).available

    await rig.upload("f", "T", b"physics")
    async with rig.running(verifier):
        [doomed] = await eventually(available)

    async def hand_to_deletion(tx):
        async with files.hold(tx, [file.id]) as held:
            held[file.id].change(doomed, state=ReplicaState.DELETING)

    file = await rig.file("f")
    await rig.db.run(hand_to_deletion)
    assert (await rig.file("f")).lost
    async with rig.running():
        [rescued] = await eventually(available)
    assert file.path(rescued) != file.path(doomed)
    assert (rig.sites["T"].root / file.path(rescued)).read_bytes() == b"physics"
