"""Opens uploads, each in its file's cell. With one cell it does what `uploads.start` does."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from contextvars import Context
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from weakref import WeakValueDictionary

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.lifecycle import spread_collections, uploads
from kestrel.catalogue.lifecycle.uploads import Opening, Upload
from kestrel.catalogue.names import dids, homes, loads
from kestrel.catalogue.names.dids import Entries
from kestrel.catalogue.parts import spreading
from kestrel.decisions.files.births import Birth
from kestrel.model.errors import DataIdentifierNotFound, KestrelError, ServiceUnavailable
from kestrel.model.names import Did
from kestrel.model.settings import BIRTHS

Make = Callable[[Sequence[Upload]], Awaitable[list[Opening | KestrelError]]]


@dataclass
class _Spreading:
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    done: bool = False
    failure: ServiceUnavailable | None = None


_under_way: WeakValueDictionary[tuple[Database, int, int], _Spreading] = WeakValueDictionary()
_widening: dict[tuple[Database, Did], asyncio.Task[None]] = {}


async def start(db: Database, wanted: Sequence[Upload], make: Make | None = None) -> list[Opening | KestrelError]:
    """A dataset that a file's cell lacks is looked for at its home, and gets a part if the upload may use it.

    `make` stands in for `homes.make`.
    """
    make = make or partial(homes.make, db, birth_of=birth, work=uploads.start)
    outcomes = await make(wanted)
    if not db.grid.cells:
        return outcomes
    pairs = zip(wanted, outcomes, strict=True)
    await widen(db, {one.dataset for one, outcome in pairs if one.dataset and isinstance(outcome, Opening)})
    missed = {n: wanted[n] for n, outcome in enumerate(outcomes) if isinstance(outcome, DataIdentifierNotFound)}
    if not missed:
        return outcomes
    datasets = Entries(await homes.read(db, {one.dataset for one in missed.values() if one.dataset}, dids.find_part))
    usable: dict[int, int] = {}  # The id of each one's dataset.
    for index, one in missed.items():
        try:
            if one.dataset:
                uploads.check_dataset(one, dataset := datasets[one.dataset])
                usable[index] = dataset.id
        except KestrelError as refusal:
            outcomes[index] = refusal
    cells = await homes.claim(db, [birth(wanted[index]) for index in usable])
    parts: dict[tuple[int, int], list[int]] = defaultdict(list)
    for index, id_ in usable.items():
        parts[id_, cells[wanted[index].did]].append(index)
    again: list[int] = []
    for (id_, cell), indexes in parts.items():
        try:
            await _give_part(db, id_, cell)
            again += indexes
        except KestrelError as failure:
            for index in indexes:
                outcomes[index] = failure
    second = await make([wanted[index] for index in again]) if again else []
    for index, outcome in zip(again, second, strict=True):
        outcomes[index] = outcome
    return outcomes


async def widen(db: Database, grown: set[Did]) -> None:
    """Begins to give each busy one its next part. No upload waits for that, since the parts come one at a time."""
    if not grown or db.grid[BIRTHS] == "random":
        return

    async def give(dataset: Did, cell: int) -> None:
        try:
            await _give_part(db, Entries(await homes.read(db, [dataset], dids.find_part))[dataset].id, cell)
            loads.note_part(db, dataset, cell)
        except KestrelError:  # A later upload begins it again.
            await asyncio.sleep(loads.EVERY)
        finally:
            del _widening[db, dataset]

    outlook = await loads.outlook(db)
    for dataset, home in db.directory.hints(grown).items():
        if (db, dataset) not in _widening and (cell := outlook.next_part(dataset, home)) is not None:
            _widening[db, dataset] = asyncio.create_task(give(dataset, cell), context=Context())  # No one caller's.


async def _give_part(db: Database, id_: int, cell: int) -> None:
    """Many uploads miss a busy dataset's new part at once. They share one crossing, or each would wait at its gate."""
    shared = _under_way.setdefault((db, id_, cell), _Spreading())
    async with shared.turn:
        if not shared.done:
            try:
                await spread_collections.change(db, id_, partial(_spread_once, id_=id_, cell=cell))
            except ServiceUnavailable as failure:  # Any other may be this caller's alone, as when it has hung up.
                shared.failure = failure
            shared.done = True
            del _under_way[db, id_, cell]
    if shared.failure:
        raise shared.failure


async def _spread_once(tx: Tx, id_: int, cell: int) -> None:
    """Other processes wait for the first and find the part made. Else each would hold up the dataset in its turn.

    If the first gives up, one of them takes over. That needs a new key, since they all share the last one.
    """
    for succession in count():
        if not (first := await tx.try_lock(Gate.SPREADING, key := hash((id_, cell, succession)) & 0x7FFFFFFF)):
            await tx.lock(Gate.SPREADING, [key], shared=True)
        if not await tx.column(spreading.LACKING, [id_], cell):
            break
        if first:  # At the list's gate, a queue would give up one by one.
            await tx.lock(Gate.SPREADING, [id_])
            break
    await spreading.spread(tx, [id_], cell)


def birth(upload: Upload) -> Birth:
    return Birth(upload.did, upload.dataset, prompt=True)
