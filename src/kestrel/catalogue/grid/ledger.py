"""The restores that a catalogue has been through."""

from collections.abc import Iterable
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.db.database import LONG_DEADLINE
from kestrel.catalogue.db.transaction import Tx

ALL = "SELECT replaced, at, since, compared FROM restores ORDER BY at"
ADD = """INSERT INTO restores SELECT * FROM unnest($1::text[], $2::timestamptz[], $3::timestamptz[], $4::bool[])
    ON CONFLICT (replaced) DO UPDATE SET compared = false"""
NEWEST_NAME = "SELECT coalesce((SELECT created_at FROM dids ORDER BY id DESC LIMIT 1), 'epoch')"
COMPARED = "UPDATE restores SET compared = true WHERE replaced = $1"


class Restore(NamedTuple):
    replaced: str
    at: datetime
    since: datetime
    compared: bool = False


async def listed(tx: Tx) -> list[Restore]:
    """The oldest first."""
    return [Restore(*row) for row in await tx.rows(ALL)]


async def uncompared(tx: Tx) -> list[Restore]:
    return [restore for restore in await listed(tx) if not restore.compared]


async def begin(tx: Tx, replaced: str, unfinished: Iterable[Restore]) -> None:
    """In the backup that has just been loaded. It takes over what the replaced catalogue left `unfinished`."""
    # A transaction that the backup missed may have begun that long before.
    since = await tx.value(NEWEST_NAME) - timedelta(seconds=LONG_DEADLINE)
    await tx.for_all(ADD, [*unfinished, Restore(replaced, await tx.now(), since)])


async def note_compared(tx: Tx, restore: Restore) -> None:
    await tx.execute(COMPARED, restore.replaced)
