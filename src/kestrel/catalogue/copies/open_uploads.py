"""All the uploads that are open."""

from kestrel.catalogue.copies import files, packing
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions import attempts, uploading
from kestrel.model.files import ReplicaState

QUEUED = "SELECT DISTINCT unnest(files) FROM tasks WHERE job = 'upload'"  # Each has a task.


async def note_restore(tx: Tx) -> None:
    """The catalogue that was replaced may have sealed and confirmed them. Nothing else runs, so none is held."""
    noted = []
    for file in (await files.look(tx, await tx.column(QUEUED))).values():
        for upload in (replica for replica in file.replicas if replica.state is ReplicaState.UPLOADING):
            attempt = attempts.step(uploading.record_of(upload), attempts.Restored(), file.seen_at)
            noted.append((file.id, upload.incarnation, upload.store, None, upload.path, packing.pack_attempt(attempt)))
    tx.defer(files.SQL.put_notes, noted)
