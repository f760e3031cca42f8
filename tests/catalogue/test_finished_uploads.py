"""The verifier's look at each upload, which mostly finds it finished."""

from kestrel.daemons import verifier
from kestrel.verification.uploads import UploadChecker
from tests.support.rig import eventually


async def test_only_an_upload_that_is_still_open_is_looked_at(rig, monkeypatch):
    done = [(await rig.upload(name, store)).id for name, store in ("fA", "gB")]
    file, replica = await rig.start_upload("silent", "A", b"physics")
    rig.sites["A"].plant(file.path(replica), b"physics")
    shared = (
        "UPDATE tasks SET due = catalogue_now(), files = CASE WHEN $2 = ANY(files) "
        "THEN files || $1::bigint ELSE files END"
    )
    await rig.db.run(lambda tx: tx.execute(f"{shared} WHERE job = 'upload'", done[0], file.id))
    looked_at, unclaimed = [], UploadChecker.unclaimed

    async def noted(checker, task, id_):
        looked_at.append(id_)
        await unclaimed(checker, task, id_)

    monkeypatch.setattr(UploadChecker, "unclaimed", noted)
    async with rig.running(verifier):
        await eventually(
            lambda: rig.db.read(lambda tx: tx.value("SELECT count(*) = 0 FROM tasks WHERE job = 'upload'"))
        )
    assert looked_at == [file.id]
    assert (await rig.file("silent")).available
