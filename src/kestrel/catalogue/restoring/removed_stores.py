"""Keeps in a restored cell 0 the stores that it uses and that the other cells have removed. They then copy them."""

from kestrel.catalogue.cells import copying, following
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import store_removal
from kestrel.model.errors import UnsupportedOperation

_CLOSE = """UPDATE stores SET draining = true, name = $2, heirs = $3,
    heirs_at = CASE WHEN heirs IS NOT DISTINCT FROM $3 THEN heirs_at WHEN $3 IS NOT NULL THEN catalogue_clock() END
WHERE id = $1"""
_UNADDRESS = "UPDATE stores SET url = '', can_read = false, can_write = false, can_delete = false WHERE id = $1"


async def keep(tx: Tx, latest: copying.Export) -> dict[int, str]:
    """Before the leap to that grid. Each is closed to new data, as just before its removal. Returns a note by id.

    A later store may have its name or its address, and keeps them.
    """
    notes = {}
    later = [one.row for one in latest.tables["stores"]]
    for former in (one.row for one in latest.tables["former_stores"]):
        if not (store := tx.grid.stores.get(former["id"])):
            continue
        try:
            await store_removal.refuse_if_used(tx, store)
        except UnsupportedOperation:
            taken = any(row["name"].lower() == store.name.lower() for row in later)
            name = store.name[:200] + store.former_suffix if taken else store.name
            await tx.execute(following.SQL.begin)
            await tx.execute(_CLOSE, store.id, name, former["heirs"])
            if any(row["url"].rstrip("/") == store.url.rstrip("/") for row in later):
                await tx.execute(_UNADDRESS, store.id)
            await tx.execute(following.SQL.end)
            notes[store.id] = (
                f"The store {store.name} was removed since, but the backup uses it. It is back as {name}, and takes no "
                "new data. Drain it again once audits and kestrel recover have found the copies that left it."
            )
    return notes
