"""The catalogues that restores have replaced, on the way to this one."""

from collections.abc import Iterable
from datetime import datetime, timedelta
from typing import NamedTuple

from kestrel.catalogue.db.database import LONG_DEADLINE
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.timeline import WallTime

ALL = "SELECT replaced, at, since, compared, covered, trusted, first_serial FROM restores ORDER BY at, replaced"
HANDED_ON = "SELECT replaced, at, compared FROM restores"  # An earlier release has these columns too.
ADD = """INSERT INTO restores (replaced, at, since, compared, covered, trusted, first_serial)
    SELECT *, next_serial()
    FROM unnest($1::text[], $2::timestamptz[], $3::timestamptz[], $4::bool[], $5::bool[], $6::bool[])
    ON CONFLICT (replaced) DO UPDATE SET covered = excluded.covered"""
BORN_HERE = "here.id::bigint << 48, here.id + 1::bigint << 48"  # The range of ids of `this_cell here`.
NEWEST_NAME = f"""SELECT coalesce(
    (SELECT created_at FROM this_cell here, last_ids({BORN_HERE}, 1) newest, did(newest.id)), 'epoch')"""
COMPARED = "UPDATE restores SET compared = true WHERE replaced = ANY($1)"
MISSING = " (missing)"  # Ends the name of a catalogue that went on after the backup, and that this server never had.


class Restore(NamedTuple):
    replaced: str
    at: WallTime
    since: datetime
    compared: bool = False
    covered: bool = False
    trusted: bool = False
    first_serial: int | None = None


class Earlier(NamedTuple):
    """A catalogue from before the one that is being replaced."""

    name: str
    at: WallTime
    covered: bool


async def listed(tx: Tx) -> list[Restore]:
    """The oldest first."""
    return [Restore(*row) for row in await tx.rows(ALL)]


async def uncompared(tx: Tx) -> list[Restore]:
    return [restore for restore in await listed(tx) if not restore.compared]


async def handed_on(tx: Tx) -> list[Earlier]:
    return [Earlier(*row) for row in await tx.rows(HANDED_ON)]


async def horizon(tx: Tx) -> datetime:
    """A backup has all that is older. A transaction that it missed may have begun that long before its newest name."""
    newest: datetime = await tx.value(NEWEST_NAME)
    return newest - timedelta(seconds=LONG_DEADLINE)


async def begin(tx: Tx, replaced: str, earlier: Iterable[Earlier], *, trusted: bool = False) -> None:
    """In the backup that has just been loaded, which is to be compared with each of these that it has not been yet."""
    since, earlier = await horizon(tx), list(earlier)
    # This one comes last, whatever another cluster's clock said. Reports and datasets are named by its second.
    moments = [one.at + timedelta(seconds=1) for one in (*earlier, *await handed_on(tx))]
    every = [*earlier, Earlier(replaced, max([await tx.wall(), *moments]), False)]
    await tx.for_all(ADD, [(name, at, since, False, covered, trusted) for name, at, covered in every])


async def note_compared(tx: Tx, restores: Iterable[Restore]) -> None:
    await tx.execute(COMPARED, [restore.replaced for restore in restores])
