"""Puts newer files back in their datasets. Each membership is put back once, and never against its owner's word."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.parts import spreading
from kestrel.catalogue.restoring import newer, reprieves, successors
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.catalogue.restoring.reprieves import Namesakes
from kestrel.catalogue.restoring.successors import Succession
from kestrel.decisions.files.births import Birth
from kestrel.model.cells import home_of
from kestrel.model.names import Did

RECOVERED = "SELECT file FROM recovered_members WHERE dataset = $1 AND file = ANY($2::bigint[])"
REMEMBER = "INSERT INTO recovered_members SELECT unnest($2::bigint[]), $1 ON CONFLICT DO NOTHING"
CLOSED = "SELECT NOT c.open FROM live_named($1, $2) JOIN collections c USING (id)"
DETACHED = """SELECT file FROM unnest($1::bigint[]) file
    WHERE EXISTS (SELECT FROM events_of(file) WHERE kind = 'content.detached' AND detail = $2)"""


@dataclass
class Refilled:
    attached: int = 0
    left_out: Counter[Did] = field(default_factory=Counter)  # Of datasets whose erasure was asked for since.
    spared: Counter[Did] = field(default_factory=Counter)


async def refill(
    db: Database, replaced: Replaced, restore: Restore, succession: Succession, owner: int, files: Collection[Did]
) -> Refilled:
    """`files` are in the dataset in the replaced catalogue."""
    was, dataset = succession.was, succession.name
    known = await replaced.read(partial(reprieves.namesakes, names=[str(did) for did in (was, *files)]))
    # The operator or another cell may have closed it again before its members are back.
    closed = bool(await replaced.read(lambda tx: tx.value(CLOSED, *was)))
    if succession.beside:  # Whoever has put one in the dataset with its former name has decided where it belongs.
        placed = await db.everywhere(lambda each: each.read(partial(_ever_in, dataset=was, files=files)))
        files = set(files).difference(*placed.values())
    done = Refilled()
    cells = {did: home_of(entry.id) for did, entry in (await homes.read(db, files, dids.find_part)).items()}
    for cell, some in homes.by_cell(cells).items():
        home = (await homes.claim(db, [Birth(dataset, some[0])]))[dataset]
        await db.cell(home).run(partial(_make, succession=succession, owner=owner, cell=cell))
        work = partial(_refill, restore=restore, succession=succession, owner=owner, files=some, known=known)
        more = await db.cell(cell).run(partial(work, closed=closed))
        done = Refilled(done.attached + more.attached, done.left_out + more.left_out, done.spared + more.spared)
    return done


async def gather(db: Database, names: Collection[Did], restored_at: datetime) -> Counter[Did]:
    """For files whose datasets nobody knows. Those that exist are put in one that is made for them."""
    cells = {did: home_of(entry.id) for did, entry in (await homes.read(db, names, dids.find_part)).items()}
    gathered = Counter[Did]()
    for cell, some in homes.by_cell(cells).items():
        gathered += await db.cell(cell).run(partial(_gather, files=some, restored_at=restored_at))
    return gathered


async def _gather(tx: Tx, files: list[Did], restored_at: datetime) -> Counter[Did]:
    ids = [entry.id for entry in (await dids.find_part(tx, files)).values()]
    return await reprieves.shelter(tx, ids, "recovered", restored_at)


async def _make(tx: Tx, succession: Succession, owner: int, cell: int) -> None:
    id_ = await successors.make(tx, succession, owner)
    if cell != tx.grid.cell:
        await spreading.spread(tx, [id_], cell)


async def _ever_in(tx: Tx, dataset: Did, files: Collection[Did]) -> set[Did]:
    if dataset not in (found := await dids.find_part(tx, [dataset, *files])):
        return set()
    inside = set(await tx.column(newer.SQL.members_among, found[dataset].id, [one.id for one in found.values()]))
    return {did for did, one in found.items() if one.id in inside} | await detached(tx, dataset, files)


async def detached(tx: Tx, dataset: Did, files: Collection[Did]) -> set[Did]:
    """Those that were taken out of the dataset, and are not in it again."""
    found = await dids.find_part(tx, [dataset, *files])
    if dataset not in found:
        return set()
    names = {found[file].id: file for file in files if file in found}
    outside = list(names.keys() - await tx.column(newer.SQL.members_among, found[dataset].id, list(names)))
    gone = await tx.column(RECOVERED, found[dataset].id, outside)
    return {names[id_] for id_ in (*gone, *await tx.column(DETACHED, outside, f"from {dataset}"))}


async def _refill(
    tx: Tx, restore: Restore, succession: Succession, owner: int, files: Collection[Did], known: Namesakes, closed: bool
) -> Refilled:
    dataset = succession.name
    found = await dids.find_steady(tx, [dataset], exclusive=True)  # A detachment comes wholly before or after.
    present = await dids.find_part(tx, set(files) - await detached(tx, dataset, files))
    ids = {entry.id for entry in present.values()}
    inside = set(await tx.column(newer.SQL.members_among, found[dataset].id, list(ids))) if found else set()
    ordered = await reprieves.ordered_since(tx, ids - inside, restore)  # Attaching them would call that off.
    files, ids = [did for did, one in present.items() if one.id not in ordered], ids - ordered
    then = known.get(str(succession.was))
    if ids - inside and await reprieves.is_threatened(tx, dataset) and not (then and then.threats):
        return Refilled(left_out=Counter({dataset: len(ids - inside)}))
    if not (attached := await newer.fill(tx, dataset, owner, files, closed_with_them=closed)) and not found:
        return Refilled()
    await tx.execute(REMEMBER, (await dids.find_part(tx, [dataset]))[dataset].id, list(ids))
    # A file comes back without its own rules, which may be all that kept it from its dataset's erasure.
    return Refilled(attached, spared=await reprieves.keep_saved_among(tx, ids - inside, [known], restore))
