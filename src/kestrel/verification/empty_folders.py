"""Removes datasets' folders once their last files have been deleted."""

import asyncio
import logging
from functools import partial

from kestrel.catalogue.lifecycle import tape_folders
from kestrel.catalogue.lifecycle.tape_folders import Thinned
from kestrel.model.settings import DELETE_TOKEN_LIFE, DELETION_PAUSED
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

AT_ONCE = 50


async def remove_empty_folders(context: Context) -> bool:
    """Returns whether more may be due."""
    db = context.db
    if db.grid[DELETION_PAUSED] or not db.grid.tapes:
        return False
    due = await db.peek(partial(tape_folders.take_thinned, most=AT_ONCE))
    settled = await asyncio.gather(*(_settle(context, folder) for folder in due))
    if done := [folder for folder, is_settled in zip(due, settled, strict=True) if is_settled]:
        await db.run(partial(tape_folders.forget_thinned, folders=done))
    return len(due) == AT_ONCE


async def _settle(context: Context, folder: Thinned) -> bool:
    grid = context.db.grid
    if not (store := grid.stores.get(folder.store)):
        return True
    if store.down or not (store.open_for_deletion(folder.seen_at) and store.readable(folder.seen_at)):
        return False
    expires = grid.timeline.to_wall(folder.seen_at) + grid[DELETE_TOKEN_LIFE]
    try:
        await context.driver.remove_if_empty(store, folder.path, expires.timestamp())
    except StorageError as error:
        log.info("the folder %s at %s will be looked at again: %s", folder.path, store.name, error)
        return False
    return True
