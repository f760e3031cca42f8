"""Up to version 0.5, what Rucio's client wrote was deleted or forgotten if its registration failed."""

from kestrel.catalogue.copies import loose_paths
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.names import new_path, replica_path

_WRITES = "SELECT store, scope, name, file, incarnation FROM early_paths WHERE file > $1 AND file <= $2"
_LOOK_AT = "UPDATE early_paths SET due = expires_at WHERE file > $1 AND file <= $2 AND due IS NULL"


async def keep(tx: Tx, after: int, last: int) -> None:
    """Each is now looked at until it is seen empty."""
    for store, *write in await tx.rows(_WRITES, after, last):
        for path in {new_path(*write), replica_path(*write)}:  # Up to 0.4, a long name had no folder of its own.
            loose_paths.spare(tx, store, path)
    await tx.execute(_LOOK_AT, after, last)
