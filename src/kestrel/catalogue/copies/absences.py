"""For how long new replicas have not been found. Time in which nobody could look says nothing, so it does not count."""

from datetime import timedelta

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)

# The next look is due after a quarter of the spell so far. One that comes after half, and this, begins a new spell.
LATENESS = timedelta(minutes=5)


async def note(tx: Tx, missing: list[tuple[int, int]]) -> list[timedelta]:
    """Each is a file and an incarnation. Returns the length of each one's unbroken spell."""
    rows = await tx.rows(SQL.note, *zip(*sorted(set(missing)), strict=True), LATENESS)
    await tx.execute(SQL.forget_old, 2 * len(missing))
    spells = {(file, incarnation): length for file, incarnation, length in rows}
    return [spells[replica] for replica in missing]
