"""The record of the stores' markers. Each change is ignored if its store has since moved or got another marker."""

import json
from collections.abc import Iterable, Mapping

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.events import Event
from kestrel.model.markers import Roll
from kestrel.model.stores import Store

SQL = statements_beside(__file__)


async def note_shown(tx: Tx, store: Store) -> None:
    """Its next marker has shown, and is its marker from now on."""
    await tx.execute(SQL.note_shown, store.id, store.url, store.next_marker)


async def note_servers(tx: Tx, store: Store, roll: Roll) -> None:
    await tx.execute(SQL.note_servers, store.id, store.url, *roll)


async def forget(tx: Tx, store: Store) -> None:
    """It needs a new one. A cluster keeps the name, which its sound servers have, and forgets which those are."""
    await tx.execute(SQL.forget, store.id)


async def forget_former(tx: Tx, store: Store) -> None:
    await tx.execute(SQL.forget_former, store.id, store.url, store.former_markers)


async def note_others(tx: Tx, changes: Iterable[tuple[Store, Mapping[str, int], Iterable[str]]]) -> None:
    """Each is a store, the other stores' markers that it has begun to show, and the paths of those that have gone."""
    for store, new, gone in changes:
        if await tx.value(SQL.note_others, store.id, store.url, json.dumps(dict(new)), list(gone)):
            for path, id_ in new.items():
                if other := tx.grid.stores.get(id_):
                    detail = f"It shows the marker of {other.name} at {path}, so the two count as one place."
                    tx.events.append(Event("store.overlapping", store=store.id, detail=detail))
