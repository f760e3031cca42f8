"""The switch that stops all expiry, erasure and deletion."""

from datetime import datetime, timedelta

import msgspec

from kestrel.catalogue.db.database import DEADLINE
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.decisions.stores.store_kinds import longest_overrun
from kestrel.model.events import Event
from kestrel.model.settings import DELETION_DOUBT, DELETION_PAUSED, FORMER_API, RESUME_AFTER
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)


class Deletion(msgspec.Struct):
    """Whether it is paused, and what is due."""

    paused: bool
    resume_after: WallTime | None  # Set while delete tokens from before a restore may be alive.
    expired_rules: int
    erasures: int
    replicas: int
    bytes: int
    dark_files: int
    doubt: str | None = None  # Why the catalogue may have gone back, and what to do.


async def state(tx: Tx) -> Deletion:
    [due] = await tx.rows(SQL.awaited, tx.grid.cell)
    resume_after = tx.grid[RESUME_AFTER] if await settings.old_tokens_left(tx) else None
    doubt = tx.grid[DELETION_DOUBT].advice if tx.grid[DELETION_DOUBT] else None
    rules, erasures, replicas, size = due
    dark = await tx.value(SQL.dark_files)
    return Deletion(tx.grid[DELETION_PAUSED], resume_after, rules, erasures, replicas, size, dark, doubt)


async def pause(tx: Tx, reason: str | None) -> datetime:
    """Returns this cell's `quiet_at`."""
    await settings.change(tx, {DELETION_PAUSED.key: "true"})
    tx.events.append(Event("deletion.paused", detail=reason))
    return await quiet_at(tx)


async def quiet_at(tx: Tx) -> datetime:
    """In a cell that has paused: the time by which its last deletion has landed, or can no longer."""
    # This transaction may take that long to commit, and one that begins just before may take as long again to decide.
    decided = await tx.now() + timedelta(seconds=2 * DEADLINE)
    return decided + await settings.token_life(tx) + longest_overrun(tx.grid.stores.values())


async def resume(tx: Tx) -> None:
    await settings.change(tx, {DELETION_PAUSED.key: "false", FORMER_API.key: ""})
    if tx.grid[DELETION_PAUSED]:
        tx.events.append(Event("deletion.resumed"))
