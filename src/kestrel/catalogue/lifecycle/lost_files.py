"""What people do about losses: declare them, or accept a store as it is."""

from collections import ChainMap
from collections.abc import Iterable
from datetime import datetime
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

from kestrel.catalogue.copies import by_store, files, paths
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import markers
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.names import dids, parts
from kestrel.model.audit import tails
from kestrel.model.cells import ID_BITS, home_of
from kestrel.model.events import Event
from kestrel.model.files import File, ReplicaState
from kestrel.model.names import Did
from kestrel.model.stores import Store
from kestrel.model.urls import path_in


class Declared(NamedTuple):
    files: list[File]  # Those that were available at the store, as they were before.
    unknown: list[str]


async def named_at(tx: Tx, store: Store, names: Iterable[str]) -> Declared:
    """Each name is a DID, or a path at the store with anything in front of its root."""
    cells, wanted = await tx.everywhere(), [did for name in names if (did := _as_did(name))]

    async def by_did(cell: Tx) -> Iterable[File]:
        return (await files.look(cell, [entry.id for entry in (await dids.find_part(cell, wanted)).values()])).values()

    found = chain(*await side_by_side(map(by_did, cells)))
    known = {str(file.did): file for file in found if file.at(store.id, ReplicaState.AVAILABLE)}
    cuts = {name: tails(path_in(name)) for name in names}
    asked = {tail for name in cuts.keys() - known for tail in cuts[name]}
    listed = ChainMap(*await side_by_side(paths.listed(cell, store.id, asked) for cell in cells))
    for name in cuts.keys() - known:
        for file, replica in [listed[tail] for tail in cuts[name] if tail in listed][:1]:
            if replica.state is ReplicaState.AVAILABLE:
                known[name] = file
    return Declared(list({file.id: file for file in known.values()}.values()), [n for n in cuts if n not in known])


def _as_did(name: str) -> Did | None:
    scope, colon, rest = name.partition(":")
    return Did(scope, rest) if colon else None


async def page_at(tx: Tx, store: Store, after: int, verified_before: datetime) -> tuple[list[File], int | None]:
    """Some of the files that are available at the store, and where to go on from, or None at the end.

    It runs in the cell of the id that follows `after`.
    """
    ids = await by_store.page(tx, store.id, after, files.MOST_HELD)
    found = [
        file
        for file in (await files.look(tx, ids)).values()
        if any(r.verified_at and r.verified_at < verified_before for r in file.at(store.id, ReplicaState.AVAILABLE))
    ]
    later = ((cell << ID_BITS) - 1 for cell in tx.grid.cells if cell > home_of(after + 1))
    return found, ids[-1] if len(ids) == files.MOST_HELD else min(later, default=None)


async def declare(tx: Tx, store: Store, gone: Iterable[File], reason: str) -> None:
    for there, own in (await parts.by_home(tx, gone, attrgetter("id"))).items():
        await replicas.declare_bad(there, [(file.id, store.id) for file in own], reason, tx.actor)


async def accept_as_it_is(tx: Tx, store: Store) -> None:
    """It gets a new marker, after which "not found" is believed again."""
    await markers.forget(tx, store)
    tx.events.append(Event("store.accepted", store=store.id, detail="What it does not have now is lost."))
