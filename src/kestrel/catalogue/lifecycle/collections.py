"""Datasets and containers, and what is in them."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.names import claims, dids, parts
from kestrel.catalogue.names.dids import Author, Entries, Entry
from kestrel.catalogue.parts import spreading
from kestrel.catalogue.policy import keepers, pending, progress, rules, windows
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierAlreadyExists,
    DataIdentifierNotFound,
    DuplicateContent,
    FileAlreadyExists,
    KestrelError,
    RequestTooLarge,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import LIVE, DidKind
from kestrel.model.names import Did

SQL = statements_beside(__file__)

MOST_CHILDREN = 25_000  # In one call.
MOST_APART = 2000  # Collections in one call that each need statements of their own.


class Attachment(NamedTuple):
    parent: Did
    children: Sequence[Did]
    author: Author
    ignore_duplicates: bool = False
    were_members: bool = False  # When the dataset was closed. Only their cell has lost that, in a restore.


class NewCollection(NamedTuple):
    did: Did
    kind: DidKind
    author: Author
    monotonic: bool = False
    described: bool = False  # It gets metadata in this transaction, so no subscription sees it without.
    offered: bool = True  # To the subscriptions.


async def create_each(tx: Tx, wanted: Sequence[NewCollection]) -> list[int | KestrelError]:
    """Returns each one's id, or why it was refused."""
    owners = await dids.scope_owners(tx, (one.did.scope for one in wanted))
    outcomes: dict[int, int | KestrelError] = {}
    first: dict[Did, int] = {}
    for index, one in enumerate(wanted):
        try:
            dids.check_scope(owners, one.did.scope, one.author)
            first.setdefault(one.did, index)
        except KestrelError as refusal:
            outcomes[index] = refusal
    rows = (
        (*did, kind, author.account, monotonic, described, offered)
        for did, kind, author, monotonic, described, offered in map(wanted.__getitem__, first.values())
    )
    await claims.require(tx, first)
    await hearing.require_subscriptions(tx)
    for id_, *name in await tx.for_all(SQL.create, rows):
        outcomes[index := first[Did(*name)]] = id_
        tx.events.append(Event(f"{wanted[index].kind}.created", id_, actor=wanted[index].author.person))
    taken = {index: one.did for index, one in enumerate(wanted) if index not in outcomes}
    live = await dids.find_part(tx, taken.values()) if taken else {}
    for index, did in taken.items():
        erased = "" if did in live else " It was erased, and a name is never used again."
        details = {"kind": str(live[did].kind)} if did in live else {}
        outcomes[index] = DataIdentifierAlreadyExists(f"The name {did} is taken.{erased}", **details)
    return [outcomes[index] for index in range(len(wanted))]


async def create(tx: Tx, did: Did, kind: DidKind, author: Author, *, monotonic: bool = False) -> int:
    [outcome] = await create_each(tx, [NewCollection(did, kind, author, monotonic)])
    if isinstance(outcome, KestrelError):
        raise outcome
    return outcome


async def set_status(tx: Tx, did: Did, author: Author, *, open: bool | None = None, monotonic: bool = False) -> None:
    entry = (await dids.find_steady(tx, [did], exclusive=True))[did]
    entry.check_author(author)
    if entry.kind is DidKind.FILE:
        raise UnsupportedOperation(f"{did} is a file, so it is neither open nor closed.")
    if open and not entry.open and not author.admin:
        raise UnsupportedOperation(f"{did} is closed, and only an administrator may open it again.")
    if open is False and entry.open and (unfinished := await _in_all_parts(tx, SQL.unfinished, entry.id)):
        # Such a file leaves its datasets if it never arrives, and a closed dataset would seem whole without it.
        raise UnsupportedOperation(
            f"{did} cannot be closed while {len(unfinished):,} of its files have not arrived, such as {unfinished[0]}. "
            "Finish or repeat their uploads, or detach them."
        )
    if monotonic and not entry.monotonic and entry.kind is DidKind.CONTAINER and not author.admin:
        for name in await _in_all_parts(tx, SQL.child_of_others, entry.id, author.account):
            raise _would_hold(did, name)
    await tx.execute(SQL.set_status, entry.id, open, monotonic)
    if open is not None and open != entry.open:
        tx.events.append(Event(f"{entry.kind}.{'opened' if open else 'closed'}", entry.id, actor=author.person))
        tx.wakes.add(progress.QUEUE)


def _would_hold(container: Did, member: Did | str) -> AccessDenied:
    return AccessDenied(
        f"In a monotonic container, {member} could never be erased, and its owner would go on paying for it. So only "
        f"that owner or an administrator may have it in one. Nothing was changed in {container}."
    )


async def _in_all_parts(tx: Tx, statement: str, id_: int, *more: object) -> list[str]:
    """Some of a gated collection's members. Nothing then joins any part until the transaction ends."""
    found = []
    for part in await parts.of(tx, id_):
        if part is not tx:
            await part.lock_alone(Gate.COLLECTION, [id_])
        found += await part.column(statement, id_, *more)
    return found


async def attach(tx: Tx, requests: list[Attachment]) -> list[KestrelError | None]:
    """Each request is carried out whole or not at all."""
    for request in requests:
        check_count(request.children)
    parents = await dids.find_steady(tx, (request.parent for request in requests))
    named = [child for request in requests for child in request.children]
    into_containers = sum(one.parent in parents and parents[one.parent].kind is DidKind.CONTAINER for one in requests)
    if into_containers > MOST_APART:
        raise RequestTooLarge(f"One call may attach to {MOST_APART:,} containers. Nothing was changed.")
    if into_containers:
        await spreading.hold_links([did for did, one in parents.items() if one.kind is DidKind.CONTAINER], {tx: named})
    children = await (dids.find_steady if into_containers else dids.find_part)(tx, named)
    outcomes: list[KestrelError | None] = []
    added: dict[int, list[int]] = defaultdict(list)
    borrowed = [_of_others(request, parents, children) for request in requests]
    borrowers = {parents[request.parent].owner for request, ids in zip(requests, borrowed, strict=True) if ids}
    owing = await keepers.refusals(tx, borrowers)
    async with files.hold(tx, (child.id for child in children.values() if child.kind is DidKind.FILE)) as held:
        async for request, of_others in tx.paced(zip(requests, borrowed, strict=True)):
            try:
                parent = parents[request.parent]
                members = _members_for(parent, request.children, children, request.author)
                if parent.kind is DidKind.CONTAINER:
                    await _link(tx, parent, members, request)
                elif of_others and parent.owner in owing:
                    raise owing[parent.owner]
                else:
                    added[parent.id] += _add_files(held, parent, members, request)
                    windows.note_wanted(tx, _own(members, request.author) - set(of_others))
                    keepers.queue(tx, (id_ for id_ in of_others if held[id_].datasets == {parent.id}))
                outcomes.append(None)
            except KestrelError as refusal:
                outcomes.append(refusal)
    windows.note_kept(tx, (id_ for ids in added.values() for id_ in ids))
    await rules.note_attached(tx, [held[id_] for ids in added.values() for id_ in ids])
    await pending.add_files(tx, added)
    return outcomes


def _of_others(request: Attachment, parents: Entries, children: Entries) -> list[int]:
    """The files that have no owner in common with the dataset."""
    if not (parent := parents.get(request.parent)) or parent.kind is not DidKind.DATASET:
        return []
    own = {parent.owner, parent.scope_owner}
    found = (children[name] for name in request.children if name in children)
    return [child.id for child in found if child.owner not in own and child.scope_owner not in own]


def _own(members: list[Entry], author: Author) -> set[int]:
    return {one.id for one in members if author.admin or author.account in (one.owner, one.scope_owner)}


async def detach(tx: Tx, did: Did, names: Sequence[Did], author: Author) -> None:
    check_count(names)
    parent = (await dids.find_steady(tx, [did]))[did]
    members = _members_for(parent, names, await dids.find_part(tx, names), author)
    if parent.monotonic:
        raise UnsupportedOperation(f"{did} is monotonic, so nothing can be removed from it.")
    ids = [member.id for member in members]
    if parent.kind is DidKind.CONTAINER:
        removed = set(await tx.column(SQL.unlink, parent.id, ids))
        await pending.add_walks(tx, [pending.Walk(child, releasing=True) for child in ids])
    else:
        async with files.hold(tx, ids) as held:
            removed = {file.id for file in held.values() if parent.id in file.datasets}
            for file in held.values():
                file.datasets -= {parent.id}
        await pending.add_files(tx, {parent.id: ids}, releasing=True)
    if outside := [member.did for member in members if member.id not in removed]:
        raise DataIdentifierNotFound(f"{outside[0]} is not in {did}. Nothing was detached.", members=len(removed))
    windows.note_release(tx, ids)
    tx.events += [Event("content.detached", id_, detail=f"from {did}", actor=author.person) for id_ in ids]


async def draw(tx: Tx, source: Did, count: int) -> list[Did]:
    """That many verified files at random from beneath `source`, which this cell has, or all that there are."""
    if count > MOST_CHILDREN:
        raise RequestTooLarge(f"A sample may have {MOST_CHILDREN:,} files, not {count:,}.")
    entry = (await dids.find_part(tx, [source]))[source]
    if entry.kind is DidKind.FILE:
        raise UnsupportedOperation(f"{source} is a file, so it has no members.")
    lots = [tuple(row) for part in await parts.of(tx, entry.id) for row in await part.rows(SQL.sample, entry.id, count)]
    return [Did(scope, name) for _, scope, name in sorted(lots)[:count]]


def check_open(parent: Entry) -> None:
    if not parent.open:
        raise UnsupportedOperation(f"{parent.did} is closed, so nothing can be added to it.")


def check_count(children: Sequence[Did]) -> None:
    if len(children) > MOST_CHILDREN:
        raise RequestTooLarge(f"One call may name {MOST_CHILDREN:,} members, and this names {len(children):,}.")


def check_parent(parent: Entry, author: Author) -> None:
    parent.check_author(author)
    if parent.kind is DidKind.FILE:
        raise UnsupportedOperation(f"{parent.did} is a file, so it has no members.")


def _members_for(parent: Entry, names: Sequence[Did], found: Entries, author: Author) -> list[Entry]:
    check_parent(parent, author)
    members = [found[name] for name in dict.fromkeys(names)]
    for member in members:
        if (member.kind is DidKind.FILE) != (parent.kind is DidKind.DATASET):
            holds = "files" if parent.kind is DidKind.DATASET else "datasets and containers"
            raise UnsupportedOperation(
                f"{member.did} is a {member.kind}, and the {parent.kind} {parent.did} holds {holds}."
            )
    return members


def _add_files(held: files.Held, dataset: Entry, members: list[Entry], request: Attachment) -> list[int]:
    for member in members:
        if member.id not in held or held[member.id].state not in LIVE:
            raise DataIdentifierNotFound(f"There is no file {member.did}.")
        if dataset.id in held[member.id].datasets and not request.ignore_duplicates:
            raise FileAlreadyExists(f"{member.did} is already in {dataset.did}. Nothing was attached.")
    new = [member.id for member in members if dataset.id not in held[member.id].datasets]
    if new and not request.were_members:
        check_open(dataset)
    for id_ in new:
        held[id_].datasets |= {dataset.id}
    return new


async def _link(tx: Tx, container: Entry, members: list[Entry], request: Attachment) -> None:
    await spreading.above(tx, container.id, members)
    ancestors = set(await tx.column(SQL.ancestors, container.id))
    linked = set(await tx.column(SQL.linked, container.id, [member.id for member in members]))
    for member in members:
        if member.id in ancestors:
            raise UnsupportedOperation(f"Attaching {member.did} to {container.did} would put it inside itself.")
        if member.id in linked and not request.ignore_duplicates:
            raise DuplicateContent(f"{member.did} is already in {container.did}. Nothing was attached.")
    if new := [member.id for member in members if member.id not in linked]:
        check_open(container)
        if container.monotonic and (others := set(new) - _own(members, request.author)):
            raise _would_hold(container.did, next(one.did for one in members if one.id in others))
        await tx.execute(SQL.link, container.id, new)
        await pending.add_walks(tx, map(pending.Walk, new))
