"""The decision to delete an unregistered write whose bytes a saved file has. Each try needs one of its own."""

from collections import defaultdict
from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.lifecycle import deletion, early_paths, late_bytes
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.decisions.deletion import dooming
from kestrel.model.files import Replica
from kestrel.model.timeline import WallTime


class Spent(NamedTuple):
    written: Unregistered
    file: int
    witness: Replica | None  # It has just passed its check. An erased file needs none.
    proven_at: datetime | None = None  # When the reading of its bytes began, or earlier.
    checked_at: datetime | None = None  # When its check was last seen under way.


async def doom(tx: Tx, wanted: list[Spent]) -> list[WallTime | None]:
    """For each, until when it may be deleted. Its row stays, so what is not deleted by then is judged anew."""
    now, claims = await tx.now(), defaultdict(set)
    if not await hearing.is_current(tx):
        return [None] * len(wanted)
    async with files.hold(tx, (one.file for one in wanted)) as held:
        reported, doubted = await deletion.doubts(tx, [(one.file, one.witness.store) for one in wanted if one.witness])
        for written, file, witness, proven_at, checked_at in wanted:
            if witness:
                wants = dooming.Wants(reported=reported.get(file, {}), doubted=doubted.get(file, ()))
                fresh = checked_at and tx.grid.timeline.age(checked_at, now) <= dooming.WITNESS_VALIDITY
                listed = file in held and held[file].still(witness)
                if not (fresh and listed) or dooming.is_in_doubt(witness.store, proven_at, wants):
                    continue
            if late_bytes.may_delete(tx.grid, written.store, now):
                claims[written.store].add(written)
        doomed = set()
        for store, some in sorted(claims.items()):
            await early_paths.unshield(tx, some)
            standings = await paths.claim(tx, store, [paths.Claim(one.path) for one in some])
            doomed |= {one for one in some if standings[one.path] is not paths.Standing.IN_USE}
    return [late_bytes.token_end(tx.grid, now) if one.written in doomed else None for one in wanted]
