"""What has been seen of unlisted replicas: for how long they have not been found, or not been served whole."""

from datetime import timedelta

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.files import Replica
from kestrel.model.tasks import LONGEST_RETRY

SQL = statements_beside(__file__)

# The next look is due after a quarter of the spell so far. One that comes after half, and this, begins a new spell.
LATENESS = timedelta(minutes=5)
LONGEST_GAP = timedelta(seconds=2 * LONGEST_RETRY)  # Time in which nobody could look says nothing, so no more counts.


async def note(tx: Tx, missing: list[tuple[int, Replica]]) -> list[timedelta]:
    """Each is a file and its replica. Returns the length of each one's unbroken spell, since it was last verified."""
    latest = {(file, one.incarnation): one.verified_at or one.read_at for file, one in missing}
    wanted = [(*key, latest[key]) for key in sorted(latest)]
    await tx.execute(SQL.forget_outdated, *zip(*wanted, strict=True))
    rows = await tx.rows(SQL.note, *zip(*sorted(latest), strict=True), LATENESS, LONGEST_GAP)
    await tx.execute(SQL.forget_old, 2 * len(missing))
    spells = {(file, incarnation): length for file, incarnation, length in rows}
    return [spells[file, replica.incarnation] for file, replica in missing]
