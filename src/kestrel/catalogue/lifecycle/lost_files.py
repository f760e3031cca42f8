"""What people do about losses: declare them, list the files that have no copy left, and write those off."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime
from itertools import chain
from typing import NamedTuple

from kestrel.catalogue.audit import whereabouts
from kestrel.catalogue.copies import by_store, files, paths
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import subjects
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import rules
from kestrel.decisions import ending
from kestrel.decisions.ending import Cause, Giver, Order, Remains, Subject
from kestrel.model.audit import tails
from kestrel.model.errors import AccessDenied, DataIdentifierNotFound, KestrelError, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.files import DidState, File, Replica, ReplicaState
from kestrel.model.names import Did
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.model.urls import path_in

SQL = statements_beside(__file__)

NEAR = 100_000  # File ids on either side, among which neighbours are chosen.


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


async def neighbours(tx: Tx, store: Store, id_: int, count: int) -> list[str]:
    """Random paths of available replicas at the store, of files that were registered at about the same time."""
    found = await files.look(tx, await tx.column(SQL.neighbours, store.id, id_ - NEAR, id_ + NEAR, count))
    return [file.path(replica) for file in found.values() for replica in file.at(store.id, ReplicaState.AVAILABLE)]


async def declare(tx: Tx, store: Store, gone: Iterable[File], reason: str) -> None:
    await replicas.declare_bad(tx, [(file.id, store.id) for file in gone], reason, tx.actor)


async def accept_as_it_is(tx: Tx, store: Store) -> None:
    """Has the verifier make a new marker, after which "not found" is believed again."""
    if not store.can_write:
        raise UnsupportedOperation(f"{store.name} is closed for writing, so no new marker can be made there.")
    await tx.execute(SQL.forget_marker, store.id)
    tx.events.append(Event("store.accepted", store=store.id, detail="What it does not have now is lost."))


async def look_at(tx: Tx, asked: Sequence[tuple[Sequence[Did], Author]]) -> list[list[File]]:
    """Of each author's names, those that are listed as lost and that the author could write off."""
    found = await dids.find(tx, (name for names, _ in asked for name in names))
    allowed: list[set[int]] = []
    for names, author in asked:
        entries = (found[name] for name in names if name in found)
        allowed.append({one.id for one in entries if author.admin or author.account in (one.owner, one.scope_owner)})
    lost = {id_: file for id_, file in (await files.look(tx, chain(*allowed))).items() if file.lost}
    return [[lost[id_] for id_ in sorted(ids) if id_ in lost] for ids in allowed]


async def write_off(
    tx: Tx, names: Sequence[Did], author: Author, remains: Mapping[Replica, Remains]
) -> list[KestrelError | None]:
    """Invariant: ends only a file that has no available replica while it is held. A repeat succeeds.

    `remains` has what the stores have just shown. A replica that has changed since then counts as not looked at.
    """
    if tx.grid[DELETION_PAUSED]:
        raise UnsupportedOperation("Deletion is paused, and writing off is a way of erasing. Nothing was changed.")
    found = await dids.find(tx, names)
    erased = {Did(*row) for row in await tx.for_all(SQL.erased, set(names) - found.keys())}
    outcomes: dict[Did, KestrelError | None] = dict.fromkeys(erased)
    async with files.hold(tx, (entry.id for entry in found.values())) as held:
        known = await subjects.load(tx, held)
        doubts = await whereabouts.doubts(tx, [file for file in held.values() if file.lost])
        for name in set(names) - erased:
            try:
                (entry := found[name]).check_author(author)
                if entry.id not in held or entry.id not in known:
                    raise DataIdentifierNotFound(f"{name} is not a file.")
                seen = [remains.get(replica, Remains.UNSEEN) for replica in held[entry.id].replicas]
                subject = known[entry.id]._replace(file=held[entry.id], remains=max(seen, default=Remains.NONE_SOUND))
                _write_off(tx, held[entry.id], subject._replace(elsewhere=doubts.get(entry.id)), author)
                outcomes[name] = None
            except KestrelError as refusal:
                outcomes[name] = refusal
    await rules.end_on(tx, [file.id for file in held.values() if file.state is DidState.ERASED], "rule.erased")
    return [outcomes[name] for name in names]


def _write_off(tx: Tx, file: File, subject: Subject, author: Author) -> None:
    owner = file.owner if author.admin else author.account
    order = Order(Cause.WRITE_OFF, owner, Giver(author.account, admin=author.admin))
    if ending.end(file, subject, order):
        tx.events.append(Event("file.written_off", file.id, actor=author.person))
    elif (verdict := ending.judge(subject, order)).void:
        raise UnsupportedOperation(f"{verdict.void}, so it cannot be written off.")
    else:
        raise AccessDenied(f"Only an administrator may write {file.did} off, because of {verdict.obstacles[0]}.")
