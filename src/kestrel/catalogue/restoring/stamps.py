"""Gives a backup the replaced catalogue's clock, and leaves none of its stamps in that clock's future."""

from kestrel.catalogue.db import timekeeping
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

FIRST_WITH_A_CLOCK = "0420_one_clock"


async def go_by(tx: Tx, clock: timekeeping.Reading, *, had_clock: bool) -> None:
    """A backup's own clock never goes back. One that had none was migrated by the time of day, which counts outages."""
    behind = clock.moment < (await timekeeping.read(tx.connection)).moment
    if not (behind and had_clock):
        await timekeeping.take_over(tx.connection, clock)
    if behind and not had_clock:
        await tx.execute(SQL.put_back, clock.moment)
