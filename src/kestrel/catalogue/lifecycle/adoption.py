"""Registers files that already lie at a store.

They are checked there first, and nothing is written for one that fails: a replica that was recorded and then given up
would be deleted, and these bytes are not Kestrel's to delete.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.audit import dark
from kestrel.catalogue.copies import files, paths
from kestrel.catalogue.copies.paths import Claim, Standing
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.db.tries import FilesDone
from kestrel.catalogue.grid import settings
from kestrel.catalogue.lifecycle import collections, spread_collections, uploads, write_offs
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.names import dids, homes, md5s
from kestrel.catalogue.names.dids import Entries
from kestrel.catalogue.parts import spreading
from kestrel.catalogue.people import registrars
from kestrel.catalogue.policy import pending, quotas, rules
from kestrel.decisions.deletion import ending
from kestrel.decisions.files import transitions
from kestrel.decisions.files.births import Birth
from kestrel.decisions.quota.payers import Room, unlocked
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierNotFound,
    Duplicate,
    KestrelError,
    ServiceUnavailable,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.settings import READ_DIRECTLY, UPLOAD_KEEP
from kestrel.model.stores import Store


class Existing(NamedTuple):
    upload: Upload
    path: str

    def checks_md5(self, store: Store, grid: Grid) -> bool:
        """That takes reading all its bytes. An import must arrive as it is."""
        upload = self.upload
        return bool(upload.md5) and upload.afresh and not store.tape and upload.bytes <= grid[READ_DIRECTLY]


async def foresee(db: Database, store: Store, wanted: list[Existing]) -> list[bool | KestrelError]:
    """For each, whether it is registered at that path already. This must come before the check at the store.

    Otherwise the reaper could delete a replica and forget it between that check and `register`.
    """
    listed = await paths.find(db, store.id, [one.path for one in wanted])
    return [_as_listed(one, store, *listed[one.path]) if one.path in listed else False for one in wanted]


async def other_places(tx: Tx, names: Iterable[Did]) -> dict[Did, list[tuple[Store, str]]]:
    """Where the files that are known already are available."""
    found = await files.look(tx, (entry.id for entry in (await dids.find_part(tx, names)).values()))
    return {file.did: [(tx.grid.stores[r.store], file.path(r)) for r in file.available] for file in found.values()}


async def cells_for(db: Database, checked: list[Existing]) -> tuple[dict[Did, int], dict[Did, KestrelError]]:
    """Claims the files' names, and gives their datasets parts there. Also returns why some can be no dataset."""
    cells = await homes.claim(db, [Birth(one.upload.did, one.upload.dataset) for one in checked])
    refusals: dict[Did, KestrelError] = {}
    needs = {(cells[upload.did], upload.dataset): upload for upload, _ in checked if upload.dataset}

    async def provide(cell: int) -> None:
        names = [name for there, name in needs if there == cell]
        lacking = set(names) - (await db.cell(cell).read(partial(dids.find_part, names=names))).keys()
        for name, dataset in (await homes.read(db, lacking, dids.find_part)).items():
            try:
                uploads.check_dataset(needs[cell, name], dataset)
                await spread_collections.change(db, dataset.id, partial(spreading.spread, ids=[dataset.id], cell=cell))
            except (AccessDenied, DataIdentifierNotFound, UnsupportedOperation) as refusal:
                refusals[name] = refusal

    await side_by_side(map(provide, {cell for cell, _ in needs if db.grid.cells}))
    return cells, refusals


def _as_listed(one: Existing, store: Store, file: File, replica: Replica) -> bool | KestrelError:
    if file.did == one.upload.did and replica.state is ReplicaState.AVAILABLE:
        return True
    return Duplicate(f"{one.path} at {store.name} is a replica of {file.did}, in the state {replica.state}.")


async def register(
    tx: Tx, store: Store, checked: list[Existing], listed: Collection[str] = ()
) -> list[bool | KestrelError]:
    """Invariant: a path becomes available only by winning its claim, so never once it was handed to deletion.

    Returns, for each, whether its replica is new. The paths in `listed` were replicas already, so were not checked.
    """
    datasets = await dids.find_steady(tx, {one.upload.dataset for one in checked if one.upload.dataset})
    owners = await dids.scope_owners(tx, (one.upload.did.scope for one in checked))
    grantees = {one.upload.author.account for one in checked if one.upload.by_grant}
    granted = {account: await registrars.scopes_at(tx, account, store) for account in grantees}
    known = await uploads.known_names(tx, (one.upload.did for one in checked))
    new = {one.upload.did: one.upload for one in reversed(checked) if one.upload.did not in known}
    created, guids = await uploads.register(tx, new), uploads.LateGuids(known)
    stated = (one.upload.did for one in checked if one.upload.md5 and not one.checks_md5(store, tx.grid))
    md5s.note_unchecked(tx, {created[did].id for did in stated if did in created})
    writers: dict[str, paths.Writer] = {}
    for there, written in (await paths.by_writer(tx, (one.path for one in checked))).items():
        writers |= await paths.writers(there, written)
    strangers = paths.of_unknown_cells(tx.grid, {one.path for one in checked} - set(listed))
    payers = {one.upload.author.account for one in checked if one.upload.afresh}
    payers |= {one.owner for one in known.values() if payers}
    room = Room(await quotas.budgets(tx, payers, with_held=True), {})
    limited = {account for account, budget in room.budgets.items() if abs(budget.room(store.id)) < math.inf}
    keeping = await rules.keeping_at(tx, store.id, [one.id for one in datasets.values()], limited)
    locks: dict[int, list[Lock]] = defaultdict(list)  # By index.
    outcomes: dict[int, bool | KestrelError] = {}
    async with files.hold(tx, (one.id for one in known.values())) as held:
        for file in created.values():
            held.add_new(file)
        done = await FilesDone.read(tx, (one.upload.numbered for one in checked))
        checked = [one._replace(upload=one.upload.beyond(done, known)) for one in checked]
        if homes := await write_offs.closed_homes(tx, held, datasets):
            checked = [one._replace(upload=one.upload.outside(homes)) for one in checked]
        fit: dict[int, File] = {}
        for index, (upload, path) in enumerate(checked):
            try:
                if upload.by_grant:
                    registrars.check(granted[upload.author.account], upload.did.scope, store, path)
                    if upload.did in known:
                        _check_own(upload, known[upload.did].owner, owners[upload.did.scope])
                else:
                    dids.check_scope(owners, upload.did.scope, upload.author)
                file = created.get(upload.did) or uploads.existing(held, upload.did, known[upload.did])
                uploads.check_same(file, upload, known.get(upload.did) or new[upload.did])
                _check(tx, file, upload, datasets)
                if path in writers and writers[path].file != file.id:
                    raise Duplicate(f"{path} ends like a replica of another file, and may be its bytes. Rename it.")
                if path in strangers:
                    raise Duplicate(
                        f"{path} ends like a replica of cell {strangers[path]}, which this catalogue lacks. "
                        "Restore that cell, or rename it."
                    )
                if path in listed and not file.at(store.id, ReplicaState.AVAILABLE):
                    raise UnsupportedOperation(f"{path} at {store.name} was unlisted meanwhile. Try again.")
                if upload.afresh:
                    joins = upload.dataset and datasets[upload.dataset].id not in file.datasets
                    if upload.dataset and joins and upload.did in known:
                        own = keeping[datasets[upload.dataset].id, upload.author.account]
                        had = {lock.rule for lock in file.locks}
                        locks[index] = [Lock(id_, store.id, upload.author.account) for id_ in own if id_ not in had]
                    _pay(room, file, store, upload, locks[index])
                fit[index] = file
            except KestrelError as refusal:
                outcomes[index] = refusal
        outcomes |= await _admit(tx, store, checked, fit)
        added: dict[int, list[int]] = defaultdict(list)
        for index, file in fit.items():
            if isinstance(outcomes[index], bool):
                guids.note(checked[index].upload)
            name = checked[index].upload.dataset
            if name and isinstance(outcomes[index], bool) and datasets[name].id not in file.datasets:
                file.datasets |= {datasets[name].id}
                added[datasets[name].id].append(file.id)
                file.locks = file.locks.union(locks[index])  # Left to the evaluator, the next batch would not see them.
        for file in created.values():
            if not file.replicas:
                ending.abandon_if_hopeless(file)
    await guids.give(tx)
    confirmed = [(checked[index].upload, fit[index].id) for index in fit if isinstance(outcomes[index], bool)]
    uploads.note_confirmed(tx, done, confirmed, held.new | {id_ for upload, id_ in confirmed if not upload.afresh})
    await rules.note_uploads(tx, ((dataset, store.name) for dataset in added))
    await pending.add_files(tx, added)
    await quotas.confirm(tx, room.budgets, room.charged, with_held=True)
    return [outcomes[index] for index in range(len(checked))]


def _check_own(upload: Upload, *owners: int) -> None:
    """A new copy is paid for by the file's owner, calls off its erasure, and may come to replace the other copies."""
    if upload.author.account not in owners:
        raise AccessDenied(f"{upload.did} is another account's, so this one may not register a copy of it.")


def _check(tx: Tx, file: File, upload: Upload, datasets: Entries) -> None:
    uploads.check(tx, upload, datasets, is_new=False)
    if upload.dataset and datasets[upload.dataset].id not in file.datasets:
        collections.check_open(datasets[upload.dataset])


def _pay(room: Room, file: File, store: Store, upload: Upload, locks: list[Lock]) -> None:
    """Its owner pays until a lock takes it over, and the dataset's account for its `locks`. Only a limit refuses."""
    listed, author = bool(file.at(store.id, ReplicaState.AVAILABLE)), upload.author.account
    if locks:
        held, fresh = unlocked(file)
        paying = (held == store.id and author == (file.keeper or file.owner)) or (
            store.id in fresh and author == file.owner
        )
        if unpaid := len(locks) - paying:
            room.take(author, store, file.did, file.bytes * unpaid)
    if locks or listed:
        return
    if file.owner not in room.budgets:
        raise Retry("a file changed hands meanwhile")
    locking = {lock.account for lock in file.locks if lock.store == store.id}
    payers = (set() if locking else {file.owner}) | ({upload.author.account} - locking if upload.dataset else set())
    for account in payers:
        if room.budgets[account].covering(store.id):
            room.take(account, store, file.did, file.bytes)


def _in_its_place(file: File, store: Store, upload: Upload) -> list[Replica]:
    return file.verified(store.id) if upload.unsettled else file.at(store.id, ReplicaState.AVAILABLE)


async def _admit(
    tx: Tx, store: Store, checked: list[Existing], fit: Mapping[int, File]
) -> dict[int, bool | KestrelError]:
    claims: dict[int, Claim] = {}  # By file, which may have one replica at the store.
    claimed = set()
    for index, file in fit.items():
        path = checked[index].path
        if file.id not in claims and path not in claimed and not _in_its_place(file, store, checked[index].upload):
            claims[file.id] = Claim(path, file.id)
            claimed.add(path)
    if claims and (left := (await settings.old_tokens_left(tx)).total_seconds()):
        raise ServiceUnavailable(
            f"Deletions from before the last restore or import may land for another {left:.0f} s. Try again then."
        )
    standings = await paths.claim(tx, store.id, claims.values())
    for writer, written in (await paths.by_writer(tx, claimed)).items():
        if doomed := await paths.just_deleted(writer, store.id, written):
            raise ServiceUnavailable(f"A deletion of {doomed[0]} at {store.name} may yet land. Try again shortly.")
    outcomes: dict[int, bool | KestrelError] = {}
    for index, file in fit.items():
        upload, path = checked[index]
        if there := [file.path(replica) for replica in _in_its_place(file, store, upload)]:
            outcomes[index] = path not in there and Duplicate(f"{file.did} is at {store.name} already, as {there[0]}.")
        elif claims.get(file.id) != (path, file.id) or standings[path] is Standing.IN_USE:
            outcomes[index] = Duplicate(f"{path} at {store.name} is another replica's.")
        elif standings[path] is Standing.SPENT:
            outcomes[index] = UnsupportedOperation(
                f"{path} at {store.name} was handed to deletion, so it can never be registered. Give it another path."
            )
        else:
            replica = file.change(transitions.begin(file, store.id, ReplicaState.LEFTOVER), path=path)
            until = None if upload.unpaid else file.seen_at + tx.grid[UPLOAD_KEEP]
            if upload.unsettled and not transitions.needs_no_settling(file, store):
                transitions.admit_when_saved(file, replica, store, keep_until=until)
            else:
                replica = transitions.admit(file, replica, store, on_tape=True, keep_until=until)
                file.change(replica, read_at=None)  # Kestrel has neither written nor read it.
            tx.events.append(Event("replica.registered", file.id, None, store.id, path, upload.author.person))
            outcomes[index] = True
    await dark.forget_registered(tx, store.id, [checked[index].path for index, new in outcomes.items() if new is True])
    return outcomes
