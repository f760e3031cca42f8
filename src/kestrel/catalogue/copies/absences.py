"""What has been seen of unlisted replicas: for how long they have not been found, or that they are rotten."""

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


async def note_rot(tx: Tx, read: list[tuple[int, int, str]]) -> list[None]:
    """Each is a file, an incarnation whose bytes were read and are wrong, and how its store described it before."""
    unique = {(file, incarnation): shown for file, incarnation, shown in read}
    await tx.execute(SQL.note_rot, *zip(*sorted((*key, shown) for key, shown in unique.items()), strict=True))
    await tx.execute(SQL.forget_old, 2 * len(read))
    return [None] * len(read)


async def known_rotten(tx: Tx, shown: list[tuple[int, int, str]]) -> list[timedelta | None]:
    """For how long readings have found each wrong, if one did in the last day and its store describes it as then."""
    spans = {tuple(row[:3]): row[3] for row in await tx.for_all(SQL.known_rotten, shown)}
    return [spans.get(one) for one in shown]
