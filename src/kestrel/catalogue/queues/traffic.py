"""What each link has carried for each activity: lately, and on each day."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from hashlib import blake2b

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

BUCKET = timedelta(seconds=10)
KEPT = timedelta(hours=1)
NOTES_A_FOLD = 100  # Each may have a thousand links.
LONGEST_ACTIVITY = 200  # Characters. It must fit in an index.

Key = tuple[int, int, str]  # A source, a destination and an activity.


@dataclass(slots=True)
class Totals:
    files: int = 0
    bytes: int = 0
    failed: int = 0
    error: str | None = None

    def count(self, size: int, failure: str | None) -> None:
        if failure is None:
            self.files, self.bytes = self.files + 1, self.bytes + size
        else:  # Nothing in a store's words may fail the transaction.
            self.failed, self.error = self.failed + 1, failure.encode(errors="replace").decode().replace("\0", "")


def label_of(activity: str) -> str:
    """A name that is too long is cut, and ends in a digest of the whole."""
    if len(activity) <= LONGEST_ACTIVITY:
        return activity
    digest = f"~{blake2b(activity.encode(errors='replace'), digest_size=8).hexdigest()}"
    return activity[: LONGEST_ACTIVITY - len(digest)] + digest


def note(tx: Tx, carried: Mapping[Key, Totals]) -> None:
    """Counts attempts in the transaction that ends them. It only appends, so movers never meet on a row."""
    if carried:
        copies = [(*key, one.files, one.bytes) for key, one in carried.items()]
        failures = [(*key, one.failed, one.error) for key, one in carried.items() if one.failed]
        tx.defer(SQL.note, [(msgspec.json.encode(copies).decode(), msgspec.json.encode(failures).decode())])


async def any_noted(tx: Tx) -> bool:
    return bool(await tx.value(SQL.any_noted))


async def fold(tx: Tx) -> bool:
    """Adds up the oldest notes. Returns whether more may be waiting."""
    notes = await tx.rows(SQL.take, NOTES_A_FOLD)
    copies = [(at, tuple(one[:3]), Totals(*one[3:])) for at, carried, _ in notes for one in carried]
    failures = [(at, tuple(one[:3]), Totals(0, 0, *one[3:])) for at, _, failed in notes for one in failed]
    await _add(tx, copies + failures)
    return len(notes) == NOTES_A_FOLD


async def _add(tx: Tx, carried: list[tuple[datetime, Key, Totals]]) -> None:
    days = {at: tx.grid.timeline.shown(at).astimezone(UTC).date() for at in {at for at, _, _ in carried}}
    if rows := [(at, days[at], *key, one.files, one.bytes, one.failed, one.error) for at, key, one in carried]:
        await tx.execute(SQL.add, *zip(*rows, strict=True), BUCKET)
        await tx.execute(SQL.trim, KEPT)
