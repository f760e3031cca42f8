"""Declares a carousel's copies temporary, before their recall."""

from collections.abc import Collection
from contextlib import suppress
from functools import partial

from kestrel.catalogue.lifecycle import temporary
from kestrel.catalogue.policy import carousels
from kestrel.decisions.scheduling.flows import Flow
from kestrel.model.carousels import ACTIVITY
from kestrel.model.files import File, ReplicaState
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.storage.tape import Locality


async def declare(context: Context, flow: Flow, tape: int, files: Collection[File]) -> None:
    """Only those that are out of the buffer: a copy of any other says nothing of the tape."""
    db, rule, store = context.db, flow.key.rule, flow.key.store
    if not (files and rule and flow.standing and flow.standing.activity == ACTIVITY):
        return
    uuid = await db.read(partial(carousels.uuid_of_rule, rule=rule))
    if await db.cell(0).read(partial(carousels.store_of_rule, rule=uuid)) != store:  # Anyone may name the activity.
        return
    paths = {f.path(one): (f.id, one.incarnation) for f in files for one in f.at(tape, ReplicaState.AVAILABLE)}
    with suppress(StorageError):  # They are then recalled once more for their deletion.
        found = await context.tape.localities(db.grid.stores[tape], list(paths))
        left = [paths[path] for path, at in found.items() if at is Locality.TAPE]
        await db.run(partial(temporary.declare, rule=rule, store=store, witnesses=left))
