"""The decision to delete an unregistered write whose bytes a saved file has. Each try needs one of its own."""

from collections import defaultdict
from typing import NamedTuple

from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.lifecycle import early_paths, late_bytes
from kestrel.catalogue.lifecycle.early_paths import Unregistered
from kestrel.model.timeline import WallTime


class Spent(NamedTuple):
    written: Unregistered
    file: int
    witness: int | None  # The incarnation that has just passed its check. An erased file needs none.


async def doom(tx: Tx, wanted: list[Spent]) -> list[WallTime | None]:
    """For each, until when it may be deleted. Its row stays, so what is not deleted by then is judged anew."""
    now, claims = await tx.now(), defaultdict(set)
    if not await hearing.is_current(tx):
        return [None] * len(wanted)
    async with files.hold(tx, (one.file for one in wanted)) as held:
        listed = {(file.id, replica.incarnation) for file in held.values() for replica in file.available}
        for written, file, witness in wanted:
            if (witness is None or (file, witness) in listed) and late_bytes.may_delete(tx.grid, written.store, now):
                claims[written.store].add(written)
        doomed = set()
        for store, some in sorted(claims.items()):
            await early_paths.unshield(tx, some)
            standings = await paths.claim(tx, store, [paths.Claim(one.path) for one in some])
            doomed |= {one for one in some if standings[one.path] is not paths.Standing.IN_USE}
    return [late_bytes.token_end(tx.grid, now) if one.written in doomed else None for one in wanted]
