import pytest

from kestrel.catalogue.copies import files
from kestrel.catalogue.lifecycle import replicas, reports
from kestrel.daemons import reaper, verifier
from kestrel.model.files import ReplicaState
from tests.audit.test_lone_witness import rot
from tests.support.rig import eventually
from tests.transfers.test_witnesses import TAPE, also_on_disk


@pytest.mark.parametrize(("rotten", "by"), [(True, "reader"), (False, "reader"), (True, "mover"), (False, "mover")])
async def test_no_copy_goes_on_a_reading_of_a_witness_that_has_been_reported_since(start, rotten, by):
    async def read_for_another_deletion(tx):
        async with files.hold(tx, [file.id]) as held:
            [witness] = held[file.id].at(rig.store("T").id, ReplicaState.AVAILABLE)
            held[file.id].change(witness, read_at=held[file.id].seen_at)

    async def gone():
        return not rig.files_at("A")

    async def judged():
        return await gone() or await rig.value("SELECT count(*) FROM tasks WHERE error LIKE '%reported since%'")

    rig = await start(T=TAPE)
    async with rig.running():
        rule, taped = await also_on_disk(rig)
    await rig.remove_rule(rule)
    await rig.evaluate()
    file = await rig.file(await rig.value("SELECT name FROM names WHERE kind = 'file'"))
    await rig.db.run(read_for_another_deletion)
    good = taped.read_bytes()
    if rotten:
        rot(taped)
    if by == "reader":
        await rig.db.run(lambda tx: reports.suspect(tx, [reports.Report(file.did, "T", rig.author)]))
    else:
        await rig.db.run(lambda tx: replicas.suspect(tx, [(file.id, rig.store("T").id)]))
    async with rig.running(reaper):
        await eventually(judged)  # Its probe waits for a verifier, as it would for the tape.
    assert good in [path.read_bytes() for path in rig.files_at("A")]
    if not rotten:
        async with rig.running(reaper, verifier):
            await eventually(gone)
