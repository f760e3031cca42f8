"""Keeps a try that its client gave up on from taking effect after the try that replaced it.

Such a try can lie for any time in a paused API process, and would then undo whatever was acknowledged meanwhile.
"""

from datetime import timedelta
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.transaction import Tx
from kestrel.model.errors import Conflict

ENTER = """
    INSERT INTO tries AS t (call, number) VALUES ($1, $2)
    ON CONFLICT (call) DO UPDATE SET number = greatest(t.number, excluded.number) RETURNING number"""
FORGET = "DELETE FROM tries WHERE at < now() - $1::interval"


class Try(NamedTuple):
    call: UUID
    number: int


async def enter(tx: Tx, this: Try) -> None:
    """Call it first in a transaction. Tries of one call then take turns, on its row."""
    if await tx.value(ENTER, *this) > this.number:
        raise Conflict("A later try of this call has been carried out. Nothing was changed.")


async def forget(tx: Tx, age: timedelta) -> None:
    await tx.execute(FORGET, age)
