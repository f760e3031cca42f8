"""What the machines that back the catalogue up say of themselves. One that falls silent shows by its age."""

from collections.abc import Iterable
from datetime import datetime, timedelta

from kestrel.catalogue.db.transaction import Tx
from kestrel.model.measures import Backup

ALL = "SELECT writer, folder, every, since, reached, base_at, error FROM backups ORDER BY writer"
FORGET = "DELETE FROM backups WHERE writer = $1 AND folder IS DISTINCT FROM $2"
EXPECT = """INSERT INTO backups (writer, folder, every) VALUES ($1, $2, $3)
    ON CONFLICT (writer) DO UPDATE SET every = excluded.every, error = NULL"""
REPORT = """INSERT INTO backups AS b (writer, folder, every, reached, base_at, error) VALUES ($1, $2, $3, $4, $5, $6)
    ON CONFLICT (writer) DO UPDATE
    SET reached = coalesce($4, b.reached), base_at = coalesce($5, b.base_at), error = $6"""
DROPPED = "UPDATE backups SET error = $2 WHERE writer = $1"
PUT = """INSERT INTO backups SELECT * FROM unnest(
    $1::text[], $2::text[], $3::interval[], $4::timestamptz[], $5::timestamptz[], $6::timestamptz[], $7::text[])"""


async def listed(tx: Tx) -> list[Backup]:
    return [Backup(*row) for row in await tx.rows(ALL)]


async def expect(tx: Tx, writer: str, folder: str | None, every: timedelta) -> list[Backup]:
    """With no folder, no backup is expected of this machine any more. Returns those of all machines."""
    await tx.execute(FORGET, writer, folder)
    if folder:
        await tx.execute(EXPECT, writer, folder, every)
    return await listed(tx)


async def note_dropped(tx: Tx, writer: str) -> list[Backup]:
    """Returns those of all machines."""
    await tx.execute(DROPPED, writer, 'This machine no longer has backup.to. Set it again, or to "" to end the backup.')
    return await listed(tx)


async def report(
    tx: Tx,
    writer: str,
    folder: str,
    every: timedelta,
    reached: datetime | None,
    base_at: datetime | None,
    error: str | None,
) -> None:
    """A restore may have lost the machine's row."""
    await tx.execute(REPORT, writer, folder, every, reached, base_at, error)


async def replace(tx: Tx, backups: Iterable[Backup]) -> None:
    """In a restored catalogue, whose own are of another time, and perhaps of another cluster."""
    await tx.execute("DELETE FROM backups")
    await tx.for_all(PUT, backups)
