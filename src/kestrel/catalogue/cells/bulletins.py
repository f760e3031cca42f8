"""Each steward passes on in cell 0 what its heartbeat has found. So an API process hears of all cells in one read."""

from collections.abc import Mapping
from datetime import datetime, timedelta
from typing import NamedTuple

import msgspec

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.workers import SILENCE, Pulse

SQL = statements_beside(__file__)


class Bulletin(NamedTuple):
    pulse: Pulse
    moment: datetime  # By the cell's clock.
    same_since: int | None  # As its grid has it.


class Visitors(NamedTuple):
    """The cores that all API processes use, and the transactions that they lead in one cell each second."""

    cores: float = 0
    commits: float = 0
    crossings: float = 0


_BULLETIN = msgspec.json.Decoder(Bulletin)


async def post(db: Database, pulse: Pulse, head: str | None = None) -> Visitors:
    """Only if the cell can commit."""
    if not await db.commits_promptly():
        return Visitors()
    news = msgspec.json.encode(Bulletin(pulse, db.clock.now(), db.grid.same_since))
    [row] = await db.cell(0).peek(lambda tx: tx.rows(SQL.post, db.grid.cell, news, SILENCE, head))
    return Visitors(*row)


async def recent(tx: Tx) -> dict[int, tuple[Bulletin, timedelta]]:
    """By cell, each with its age."""
    return {cell: (_BULLETIN.decode(news), age) for cell, news, age in await tx.rows(SQL.recent, SILENCE)}


async def last_head(tx: Tx, cell: int) -> str | None:
    """A cursor of its feed, however old, from which a follower can begin while the cell is away."""
    head: str | None = await tx.value(SQL.last_head, cell)
    return head


async def note_led(tx: Tx, worker: int, rates: Mapping[int, tuple[float, float]]) -> None:
    """By cell, the commits and the crossings that an API process leads there each second."""
    await tx.execute(SQL.note_led, worker, rates)
