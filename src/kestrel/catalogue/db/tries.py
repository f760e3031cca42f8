"""Keeps a try that its client gave up on from taking effect after the try that replaced it.

Such a try can lie for any time in a paused API process, and would then undo whatever was acknowledged meanwhile.
"""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from datetime import timedelta
from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import Conflict

ENTER = """
    INSERT INTO tries AS t (call, number) VALUES ($1, $2)
    ON CONFLICT (call) DO UPDATE SET number = greatest(t.number, excluded.number) RETURNING number"""
ANY_REPEATED = "SELECT EXISTS (SELECT FROM tries WHERE call = ANY($1::uuid[]) AND number > 0)"
FORGET = "DELETE FROM tries WHERE at < now() - $1::interval"
KEPT_AT_LEAST = timedelta(days=7)
REPLACED = "A later try of this call has been carried out. Nothing was changed."


class Try(NamedTuple):
    call: UUID
    number: int


async def enter(tx: Tx, this: Try) -> None:
    """Call it first in a transaction. Tries of one call then take turns, on its row."""
    if await tx.value(ENTER, *this) > this.number:
        raise Conflict(REPLACED)


@asynccontextmanager
async def merged(tx: Tx, these: set[Try]) -> AsyncIterator[None]:
    """Surrounds the work of many calls. A first try replaces no other, so it writes no row.

    It is looked up after the work: whatever it would undo has by then committed, or waits for the work's holds.
    """
    for repeat in sorted(this for this in these if this.number):
        await enter(tx, repeat)
    yield
    if (firsts := [this.call for this in these if not this.number]) and await tx.value(ANY_REPEATED, firsts):
        raise Conflict(REPLACED)


async def forget(tx: Tx, age: timedelta) -> None:
    await tx.execute(FORGET, max(age, KEPT_AT_LEAST))
