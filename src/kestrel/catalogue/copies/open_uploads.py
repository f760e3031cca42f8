"""All the uploads that are open."""

from collections.abc import Collection

from kestrel.catalogue.copies import files, packing
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.uploads import attempts, uploading
from kestrel.model.attempts import Stage
from kestrel.model.files import DidState, File, ReplicaState

QUEUED = "SELECT DISTINCT unnest(files) FROM tasks WHERE job = 'upload'"  # Each has a task.
NOT_GIVEN_UP = "SELECT id FROM dids_of($1::bigint[]) WHERE state::text <> 'abandoned'"


async def unconfirmed(tx: Tx, ids: Collection[int]) -> set[int]:
    """Those of these files that this catalogue has given up, or has had no sign of."""
    others = set(await tx.column(NOT_GIVEN_UP, list(ids)))
    return {*ids} - others | {file.id for file in (await files.look(tx, others)).values() if _is_unheard_of(file)}


def _is_unheard_of(file: File) -> bool:
    return file.state is DidState.PROVISIONAL and all(
        one.attempt and (attempts.is_unheard_of(one.attempt) or one.stage is Stage.FAILED) for one in file.replicas
    )


async def note_restore(tx: Tx, never_confirmed: Collection[int] = ()) -> None:
    """The catalogue that was replaced may have sealed and confirmed them. Nothing else runs, so none is held."""
    noted = []
    for file in (await files.look(tx, await tx.column(QUEUED))).values():
        if file.id in never_confirmed and _is_unheard_of(file):
            continue
        for upload in (replica for replica in file.replicas if replica.state is ReplicaState.UPLOADING):
            attempt = attempts.step(uploading.record_of(upload), attempts.Restored(), file.seen_at)
            noted.append((file.id, upload.incarnation, upload.store, None, upload.path, packing.pack_attempt(attempt)))
    tx.defer(files.SQL.put_notes, noted)
