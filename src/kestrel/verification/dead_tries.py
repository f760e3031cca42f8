"""Ends the uploads that a restore has brought back, and whose names had since passed to other bytes."""

from contextlib import suppress
from functools import partial

from kestrel.catalogue.lifecycle import upload_steps
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.names import homes
from kestrel.catalogue.restoring import newer
from kestrel.decisions.uploads.uploading import is_dead_try
from kestrel.model.cells import home_of
from kestrel.model.files import File
from kestrel.model.names import incarnation_of
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.checks import fault_of


async def clear(context: Context, sealed: list[Existing]) -> None:
    """Each lies at a path whose seal fits its bytes. Only Kestrel makes one, and for the file that has the name."""
    namesakes = await homes.read(context.db, {one.upload.did for one in sealed}, newer.files_named) if sealed else {}
    for upload, path in sealed:
        file, made_for = namesakes.get(upload.did), incarnation_of(path)
        if not (file and made_for and is_dead_try(file)) or (file.bytes, file.adler32) == (
            upload.bytes,
            upload.adler32,
        ):
            continue
        earlier = home_of(made_for[0]) == home_of(file.id) and made_for[0] < file.id
        if not earlier and await _is_nowhere(context, file):
            await context.db.cell(home_of(file.id)).run(
                partial(upload_steps.disown, id_=file.id, person=None, proven=True)
            )


async def _is_nowhere(context: Context, file: File) -> bool:
    with suppress(StorageError):
        return all([await fault_of(context, file, path) for one in file.replicas for path in (one, file.sealed(one))])
    return False
