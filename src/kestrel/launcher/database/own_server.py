"""Starts on a server that may have been put back, and takes in a backup that the site has restored there."""

import asyncio
from contextlib import suppress
from datetime import UTC, datetime

from kestrel.catalogue.admin import draining
from kestrel.catalogue.db import own_server
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.migrate import migrate
from kestrel.catalogue.db.releases import migrate_unless_in_use
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.catalogue.policy import quotas
from kestrel.catalogue.restoring import in_place, mending
from kestrel.catalogue.views import feed, webhooks
from kestrel.launcher.database import founding
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.restoring.comparison import Comparison, compare_after_swap
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.settings import DELETION_DOUBT, Doubt
from kestrel.storage.tokens import new_signing_key

_RENUMBERED = "The catalogue comes from another server, so the cursors of its feed have expired."


async def prepare(url: str) -> list[str]:
    """Does nothing to a server that Kestrel runs. Returns what the operator should know."""
    if await founding.is_run_by_kestrel(url):
        return []
    await migrate_unless_in_use(url)
    with mending.opened(url) as db:
        await db.run(_watch)
        notes = [_RENUMBERED] if await _renumber_if_ahead(db) else []
        await db.refresh_grid()
        return [*notes, f"Deletion is paused. {doubt.advice}"] if (doubt := db.grid[DELETION_DOUBT]) else notes


async def compare(url: str) -> None:
    """With this machine's record, as each new connection does. So a cell that has gone back is closed from now on."""
    with suppress(ServiceUnavailable), mending.opened(url) as db:
        await db.refresh_grid()


async def _watch(tx: Tx) -> None:
    """One that was not watched may be a backup from before that. Only a folder that never saw it watched says no."""
    possible = (own_server.recorded() or not own_server.has_folder()) and not tx.grid[DELETION_DOUBT]
    if await in_place.watch(tx) and possible and await tx.value(founding.FOUNDED):
        await settings.change(tx, {DELETION_DOUBT.key: Doubt.UNKNOWN})


async def _renumber_if_ahead(db: Database) -> bool:
    """After `pg_dump` or logical replication. It may take hours."""
    if not await db.read(in_place.is_ahead):
        return False
    async with db.snapshot() as tx:
        await feed.renumber(tx)
        await quotas.count_anew(tx)
        await feed.restart(tx)
        await in_place.note_renumbered(tx)
        await tx.flush()
    return True


async def restore_in_place(url: str, directory: Directory, *, trusted: bool) -> Comparison:
    key = await asyncio.to_thread(new_signing_key)

    async def work(tx: Tx) -> list[str]:
        if tx.grid.cells:
            raise LaunchError("--in-place is for a catalogue of one cell. Restore from a backup of Kestrel's.")
        await feed.restart(tx)
        fresh: list[tuple[object, ...]] = [(key.id, key.private_pem, datetime.fromtimestamp(0, UTC))]
        notes = await in_place.protect(tx, fresh, trusted=trusted)
        return notes + await webhooks.pause_others(tx, []) + await draining.doubt_deaths(tx)

    await migrate(url)
    with mending.opened(url) as db:
        if not await founding.is_run_by_kestrel(url):
            await db.run(_watch)
        await _renumber_if_ahead(db)
        notes = await db.run(work, long=True)
    directory.root.mkdir(parents=True, exist_ok=True)
    comparison = await compare_after_swap(url, directory)
    comparison.notes[:0] = notes
    return comparison
