"""Which files a mark of scratch space calls for. `scratch` gives their orders, and `forecast` foretells them."""

from collections.abc import Collection
from datetime import timedelta

from kestrel.catalogue.copies import files, scratch_origins
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import subjects
from kestrel.model.files import DISCARDED, DidState, File
from kestrel.model.settings import SCRATCH


async def due(tx: Tx, ids: Collection[int], *, soon: bool = False) -> dict[int, tuple[File, timedelta]]:
    """Those of the files that are held where a mark applies, each with its time.

    With `soon`, also those whose locks have lost their rules and are yet to be released.
    """
    if not (marks := tx.grid[SCRATCH]).times:
        return {}
    unlocked = (one for one in (await files.look(tx, ids)).values() if soon or not one.locks)
    held = {one.id: one for one in unlocked if one.state is DidState.REGISTERED and one.available}
    sent, found = await scratch_origins.were_sent(tx, held), {}
    for id_, file in held.items():
        places = (tx.grid.stores[one.store].name for one in file.replicas if one.state not in DISCARDED)
        if wait := marks.time_for(file.scope, places if id_ in sent else ()):
            found[id_] = file, wait
    return {id_: found[id_] for id_, one in (await subjects.load(tx, found)).items() if not one.rules}
