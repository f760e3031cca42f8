"""Where else a lost file may be. A restored catalogue does not know the copies that were made after its backup."""

from collections.abc import Collection

from kestrel.catalogue.audit import dumps
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import ledger
from kestrel.model.audit import DUMPS_FOLDER
from kestrel.model.files import File
from kestrel.model.settings import RESTORED_AT

SQL = statements_beside(__file__)

MOST_NAMED = 10


async def doubts(tx: Tx, lost: Collection[File]) -> dict[int, str]:
    """By file: why it may have a copy that is not among its replicas, and what would settle that.

    The files must be held. A dump's dark files are recorded before it counts as judged, so they are read after it.
    """
    if not lost or not (restores := await ledger.listed(tx)):
        return {}
    # The ledger's time may come from another cluster's clock, and the setting's from a later import.
    since = min(restores[-1].at, tx.grid[RESTORED_AT] or restores[-1].at)
    unfit = [f"%{note}%" for note in (dumps.INCOMPLETE, dumps.REPEATED, dumps.UNMOUNTED)]
    if names := await tx.column(SQL.unsearched, since, unfit, f"{DUMPS_FOLDER}/"):
        doubt = (
            f"it may have moved after the backup, and no whole dump of {_some(names)} from after the restore at "
            f"{since:%F %T} UTC has been judged (`kestrel audit collect` or `submit` one that is later than the "
            "store's others, while it has its mount, and wait for audit.grace; for a store that can give none, "
            "submit an empty one, wait until what that lacks has been probed, and then run `kestrel recover` "
            "before any write-off; drain a dead one with --dead)"
        )
    elif names := await tx.column(SQL.lacked):
        doubt = (
            f"it may have moved to a store that the restored backup lacks: {_some(names)} "
            "(add that again; if it is gone for good, then remove it)"
        )
    else:
        columns = zip(*((file.id, file.name, file.bytes) for file in lost), strict=True)
        return {
            id_: f"since the restore, the dark file {path} at {tx.grid.stores[store].name} may be a copy of it "
            "(run `kestrel recover`; if it is none, have it cleaned up)"
            for id_, store, path in await tx.rows(SQL.namesakes, *map(list, columns))
        }
    return {file.id: doubt for file in lost}


def _some(names: list[str]) -> str:
    return ", ".join(names[:MOST_NAMED]) + f" and {len(names) - MOST_NAMED} more" * (len(names) > MOST_NAMED)
