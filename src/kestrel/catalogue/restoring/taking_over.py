"""A take-over's changes. A lost site may take two nodes of every cell, so none waits for another."""

from functools import partial

from kestrel.catalogue.admin import draining
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.grid import ledger, settings
from kestrel.catalogue.people import access, passwords
from kestrel.catalogue.restoring import doubts, markers, mending
from kestrel.catalogue.restoring.newer import Lost
from kestrel.model.events import Event
from kestrel.model.settings import RESTORED_AT, TAKEN_OVER_AT
from kestrel.model.timeline import WallTime

_LOST = "lost nodes"


async def claim(tx: Tx) -> None:
    """In cell 0. It pauses deletion, and has the stores claimed at once."""
    await restore.outwait_old_tokens(tx)
    now = await tx.value("SELECT value FROM settings WHERE key = $1", RESTORED_AT.key)
    await settings.change(tx, {TAKEN_OVER_AT.key: now})
    await markers.take_over(tx, {}, renew=True)
    tx.events.append(Event("deletion.paused", detail="A catalogue node took over from two that were lost"))


async def doubt(tx: Tx, era: int, reached: WallTime, *, trusted: bool) -> None:
    """In a cell that may lack writes. If there are others, it is closed until a comparison has mended it."""
    await restore.forget_doubtful(tx)
    await ledger.begin(tx, f"{_LOST} {era}{ledger.MISSING}", [], trusted=trusted)
    if tx.grid.cells:
        await mending.close(tx, [tx.grid.cell], reached)
    else:
        await _doubt_grid(tx, trusted=trusted)


async def mend(first: Database) -> list[Lost]:
    """Like `mending.mend`, with what take-overs have left to it."""
    owed = await first.everywhere(lambda db: db.read(_owed))
    closed = await first.read(mending.closure)
    if closed and (own := owed[0]):
        await mending.take_latest_grid(first, [cell for cell in first.grid.cells.values() if cell.id])
        await first.run(partial(_doubt_grid, trusted=own.trusted), long=True)
    hidden = await mending.mend(first)
    if first.grid.cells and any(owed.values()):
        await first.run(claim)
    return hidden


async def _owed(tx: Tx) -> ledger.Restore | None:
    return next((one for one in (await ledger.uncompared(tx))[-1:] if one.replaced.startswith(_LOST)), None)


async def _doubt_grid(tx: Tx, *, trusted: bool) -> None:
    tx.events += [Event("store.draining", detail=note) for note in await draining.doubt_deaths(tx)]
    if trusted:
        return
    await access.revoke_all(tx)
    await access.enter_root(tx, passwords.WITHDRAWN)  # The comparison gives it another.
    await doubts.withhold_access(tx, await doubts.keys(tx))
