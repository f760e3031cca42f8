"""A downtime tells of a site as it is now. So a restore takes the newest word on it, and not the backup's."""

from collections.abc import Mapping

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.model.stores import Downtime

Planned = Mapping[str, tuple[Downtime, ...]]  # By the store's name.


async def read(tx: Tx) -> Planned:
    rows = await tx.rows("SELECT name, downtimes FROM stores")
    return {name: tuple(Downtime(*pair) for pair in pairs) for name, pairs in rows}


async def take_over(tx: Tx, newest: Planned) -> list[str]:
    """A store of which there is no newer word keeps the backup's. Returns what the operator should know."""
    notes, now = [], await tx.wall()
    for name, store in (await stores.hold(tx)).items():
        if name not in newest:
            doubt = f"{name} is in a downtime, as in the backup, so its replicas are hidden."
            notes += [f"{doubt} If that is over: kestrel store downtime {name} --cancel"] * store.in_downtime(now)
        elif newest[name] != store.downtimes:
            await stores.set_downtimes(tx, store, newest[name])
            notes.append(f"{name} keeps its present downtimes, and not the backup's.")
    return notes
