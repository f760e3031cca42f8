"""Takes lost files out of their datasets and rules, and puts them back when their bytes turn up.

Nobody can prove that bytes are gone for good, so a write-off destroys nothing, and asks no store.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from kestrel.catalogue.copies import files, packing
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Retry, Tx
from kestrel.catalogue.erasure import subjects
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author, Entries
from kestrel.catalogue.policy import pending, rules, windows
from kestrel.catalogue.queues import tasks
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause, Giver, Order, Subject
from kestrel.model.errors import AccessDenied, DataIdentifierNotFound, KestrelError, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.files import DidKind, DidState, File
from kestrel.model.names import Did
from kestrel.model.tasks import Job, Queue

SQL = statements_beside(__file__)

MOST_NAMED = 10


async def write_off(tx: Tx, names: Sequence[Did], author: Author) -> list[KestrelError | None]:
    """Invariant: takes only a file that has no available replica while it is held. A repeat succeeds."""
    found = await dids.find_part(tx, names)
    erased = {Did(*row) for row in await tx.for_all(SQL.erased, set(names) - found.keys())}
    outcomes: dict[Did, KestrelError | None] = dict.fromkeys(erased)
    taken: list[File] = []
    async with files.hold(tx, (entry.id for entry in found.values() if entry.kind is DidKind.FILE)) as held:
        known, former = await subjects.load(tx, held), await _former_datasets(tx, held)
        for name in set(names) - erased:
            try:
                (entry := found[name]).check_author(author)
                if not (file := held.get(entry.id)) or file.state is DidState.ABANDONED:
                    raise DataIdentifierNotFound(f"{name} is not a file.")
                if file.state is not DidState.ERASED and _take(tx, file, known[file.id], author):
                    taken.append(file)
                outcomes[name] = None
            except KestrelError as refusal:
                outcomes[name] = refusal
    left = {file.id: held.before[file.id].datasets.union(former.get(file.id, ())) for file in taken}
    await tx.for_all(SQL.note, [(f.id, f.bytes, f.adler32, packing.pack_ids(left[f.id])) for f in taken])
    await rules.end_on(tx, left, "rule.erased")
    windows.note_release(tx, left)
    await _look_again_where_draining(tx, taken)
    return [outcomes[name] for name in names]


def _take(tx: Tx, file: File, subject: Subject, author: Author) -> bool:
    """False for a repeat."""
    owner = file.owner if author.admin else author.account
    order = Order(Cause.WRITE_OFF, owner, Giver(author.account, admin=author.admin))
    verdict = ending.judge(subject._replace(file=file), order)
    if verdict.void:
        raise UnsupportedOperation(f"{verdict.void}, so it cannot be written off.")
    if verdict.obstacles:
        raise AccessDenied(f"Only an administrator may write {file.did} off, because of {verdict.obstacles[0]}.")
    if file.forsaken and not subject.rules:
        return False
    file.written_off, file.datasets, file.locks = True, frozenset(), frozenset()
    tx.events.append(Event("file.written_off", file.id, actor=author.person))
    return True


async def closed_homes(tx: Tx, held: files.Held, datasets: Entries) -> set[tuple[Did, Did]]:
    """Written-off files, each with a closed dataset that it is to go back into. An upload may name that one."""
    if not (ids := [file.id for file in held.values() if file.written_off]):
        return set()
    closed = {entry.id: entry.did for entry in datasets.values() if not entry.open}
    former = await _former_datasets(tx, ids)
    return {(held[id_].did, closed[home]) for id_, homes in former.items() for home in homes & closed.keys()}


async def _former_datasets(tx: Tx, ids: Iterable[int]) -> dict[int, frozenset[int]]:
    return {id_: packing.unpack_ids(packed) for id_, packed in await tx.rows(SQL.former_datasets, list(ids))}


async def _look_again_where_draining(tx: Tx, taken: Iterable[File]) -> None:
    """A drain waits for the verifier's word on the remains, and their task may not be due for an hour."""
    queued: dict[Queue, dict[int, int]] = defaultdict(dict)
    for file in taken:
        for store in {replica.store for replica in file.replicas if tx.grid.stores[replica.store].draining}:
            queued[Queue(Job.RESCUE, store)][file.id] = file.bytes
    await tasks.enqueue(tx, queued)


async def reinstate(tx: Tx, share: Share = WHOLE) -> bool:
    """Puts files that have a copy again back in their datasets, closed ones too. Returns whether there may be more.

    Invariant: the write-off ends with that, in one commit. Until then no copy is spare, so none goes that a rule wants.
    """
    if not (ids := [id_ for (id_,) in await share.take(tx, SQL.take_returned, files.MOST_HELD)]):
        return False
    former = await _former_datasets(tx, ids)
    await tx.lock(Gate.COLLECTION, datasets := set[int]().union(*former.values()), shared=True)
    live = {row["id"]: row["did"] for row in await tx.rows(SQL.live, list(datasets))}
    added: dict[int, list[int]] = defaultdict(list)
    async with files.hold(tx, former) as held:
        if await _former_datasets(tx, former) != former:
            raise Retry("a write-off changed meanwhile")
        back = [file for file in held.values() if file.available]
        await tx.execute(SQL.note_past, [file.id for file in back])
        for file in back:
            homes = (former[file.id] & live.keys()) - file.datasets
            file.written_off, file.datasets = False, file.datasets | homes
            for dataset in homes:
                added[dataset].append(file.id)
            named = ", ".join(sorted(live[dataset] for dataset in homes)[:MOST_NAMED])
            detail = f"it has a good copy again, and is back in {named}" if homes else "it has a good copy again"
            tx.events.append(Event("file.reinstated", file.id, detail=detail))
    await pending.add_files(tx, added)
    windows.note_release(tx, [file.id for file in back])  # A whole window, if a dataset of theirs is being erased.
    await tx.execute(SQL.reopen_losses, [file.id for file in back])
    return len(ids) == files.MOST_HELD
