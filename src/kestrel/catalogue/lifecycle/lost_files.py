"""What people do about losses: declare them, or accept a store as it is."""

from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

from kestrel.catalogue.copies import by_store, files, paths
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import markers
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.names import dids
from kestrel.model.audit import tails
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
    found = await dids.find(tx, {name: did for name in names if (did := _as_did(name))}.values())
    by_did = await files.look(tx, (entry.id for entry in found.values()))
    known = {str(file.did): file for file in by_did.values() if file.at(store.id, ReplicaState.AVAILABLE)}
    cuts = {name: tails(path_in(name)) for name in names}
    listed = await paths.listed(tx, store.id, {tail for name in cuts.keys() - known for tail in cuts[name]})
    for name in cuts.keys() - known:
        for file, replica in [listed[tail] for tail in cuts[name] if tail in listed][:1]:
            if replica.state is ReplicaState.AVAILABLE:
                known[name] = file
    return Declared(list({file.id: file for file in known.values()}.values()), [n for n in cuts if n not in known])


def _as_did(name: str) -> Did | None:
    scope, colon, rest = name.partition(":")
    return Did(scope, rest) if colon else None


async def page_at(tx: Tx, store: Store, after: int, verified_before: datetime) -> tuple[list[File], int | None]:
    """Some of the files that are available at the store, and where to go on from, or None at the end."""
    ids = await by_store.page(tx, store.id, after, files.MOST_HELD)
    found = [
        file
        for file in (await files.look(tx, ids)).values()
        if any(r.verified_at and r.verified_at < verified_before for r in file.at(store.id, ReplicaState.AVAILABLE))
    ]
    return found, ids[-1] if len(ids) == files.MOST_HELD else None


async def declare(tx: Tx, store: Store, gone: Iterable[File], reason: str) -> None:
    await replicas.declare_bad(tx, [(file.id, store.id) for file in gone], reason, tx.actor)


async def accept_as_it_is(tx: Tx, store: Store) -> None:
    """It gets a new marker, after which "not found" is believed again."""
    await markers.forget(tx, store)
    tx.events.append(Event("store.accepted", store=store.id, detail="What it does not have now is lost."))
