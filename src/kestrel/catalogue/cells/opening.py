"""Opens a cell for births, or closes it. What was born there stays."""

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.catalogue.queues import workers
from kestrel.model.errors import Conflict, ServiceUnavailable
from kestrel.model.events import Event
from kestrel.model.node import STEWARD


async def set_births(tx: Tx, cell: int, births: bool) -> None:
    await stores.hold(tx)
    if not births and not await tx.column("SELECT id FROM cells WHERE births AND id <> $1", cell):
        raise Conflict(f"New files need a cell, and no other than {cell} is open. Open or add another first.")
    if await tx.column(
        "UPDATE cells SET births = $2 WHERE id = $1 AND births IS DISTINCT FROM $2 RETURNING id", cell, births
    ):
        tx.events.append(Event("cell.opened" if births else "cell.closed", detail=str(cell)))


async def open_if_new(tx: Tx, cell: int) -> None:
    """One that an operator has closed stays so."""
    await stores.hold(tx)
    if await tx.value("SELECT births IS NULL FROM cells WHERE id = $1", cell):
        await set_births(tx, cell, True)


async def require_daemons(db: Database, cell: int) -> None:
    """A file that is born where none run would get no copies."""
    first, there = [await db.cell(each).read(_roles) for each in (0, cell)]
    if cell and (lacking := (first | {STEWARD}) - there - {"api"}):
        raise ServiceUnavailable(f"Cell {cell} has no {min(lacking)} running yet. It is safe to try again.", cell=cell)


async def _roles(tx: Tx) -> set[str]:
    alive = "SELECT role FROM workers WHERE seen_at > catalogue_now() - $1 * interval '1s'"
    return set(await tx.column(alive, workers.SILENCE))
