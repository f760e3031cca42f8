"""No dump may hold up its store's others for ever."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.db.database import Database
from kestrel.model.audit import Dump
from kestrel.model.errors import InvalidObject, NotFound, ServiceUnavailable
from kestrel.storage.errors import StorageError


@asynccontextmanager
async def refusing_if_unfit(db: Database, dump: Dump) -> AsyncIterator[None]:
    """Any other failure is shown with the dump. Those of its store, or of this machine, are not held against it."""
    try:
        yield
    except Exception as raised:
        error = raised
        while isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        if isinstance(error, InvalidObject):
            await db.run(partial(dumps.refuse, dump=dump, reason=error.message))
            return
        if not isinstance(error, NotFound | ServiceUnavailable):  # Another auditor has it, or the catalogue is away.
            its_own = not isinstance(error, StorageError | OSError)
            text = f"{type(error).__name__}: {error}" if its_own else str(error)
            await db.run(partial(dumps.note_failure, dump=dump, error=text[:500], its_own=its_own))
        raise error from error.__cause__  # In a group, an outage would pass for the step's own failure.
