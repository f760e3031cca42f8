"""Rule ids in a catalogue of several cells. A rule is stated at its DID's home, whichever cell has won its id.

An id that a cell draws carries the cell's number, and needs no claim. A client's id is claimed. If another cell has
won its key, that cell's `stated_rules` gets a row too, in the same crossing, and so one index judges each id.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import replace
from uuid import UUID

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import claims, homes
from kestrel.catalogue.policy.rule_ids import Stated
from kestrel.model.cells import home_of
from kestrel.model.directory import DrawnId, mark_of, marked
from kestrel.model.grid import Grid
from kestrel.model.rules import RuleRequest

SQL = statements_beside(__file__)


async def locate(db: Database, ids: Collection[UUID]) -> dict[UUID, int]:
    """The home of each rule that was ever stated under one of these ids."""
    return {id_: home_of(did) for id_, did in (await subjects(db, ids)).items()}


async def subjects(db: Database, ids: Collection[UUID]) -> dict[UUID, int]:
    """The id of each one's DID. It is 0 for an ended rule of which the first release noted none."""
    found = await homes.read_at(db, _makers(db.grid, ids), _stated)
    found |= await homes.read(db, rest := [id_ for id_ in ids if id_ not in found], _stated)
    if any(mark_of(id_) is not None and id_ not in found for id_ in rest):  # Its maker may have joined lately.
        await db.refresh_grid()
        found |= await homes.read_at(db, _makers(db.grid, set(rest) - found.keys()), _stated)
    dids = {id_: stated.did or 0 for id_, stated in found.items()}
    await db.know_of(map(home_of, dids.values()))
    return dids


def _makers(grid: Grid, ids: Iterable[UUID]) -> dict[UUID, int]:
    return {id_: cell for id_ in ids if (cell := mark_of(id_)) is not None and cell in grid.cells}


async def _stated(tx: Tx, ids: list[UUID]) -> dict[UUID, Stated]:
    return {id_: Stated(*asked) for id_, *asked in await tx.rows(SQL.stated, ids)}


def with_marks(tx: Tx, requests: list[RuleRequest]) -> list[RuleRequest]:
    if not tx.grid.cells:
        return requests
    return [replace(r, uuid=marked(r.uuid, tx.grid.cell)) if isinstance(r.uuid, DrawnId) else r for r in requests]


async def stated_elsewhere(tx: Tx, ids: Iterable[UUID]) -> dict[UUID, Stated]:
    """Those of the clients' ids that are taken by rules on other cells' data."""
    found: dict[UUID, Stated] = {}
    if tx.grid.cells:
        chosen = [id_ for id_ in ids if not isinstance(id_, DrawnId)]
        for judges in (await claims.ask(tx, chosen, claiming=False), _makers(tx.grid, chosen)):
            for cell, some in _others(tx, judges).items():
                found |= await _stated(await tx.at(cell), some)
    return {id_: stated for id_, stated in found.items() if home_of(stated.did or 0) != tx.grid.cell}


async def require(tx: Tx, dids: Mapping[UUID, int]) -> None:
    """Lets the next statement state rules under these ids, each on that DID."""
    if not tx.grid.cells:
        return
    for cell, some in _others(tx, await claims.ask(tx, (i for i in dids if not isinstance(i, DrawnId)))).items():
        if len(await (await tx.at(cell)).for_all(SQL.refer, sorted((id_, dids[id_]) for id_ in some))) < len(some):
            raise Retry("a rule's id was taken meanwhile")
    await claims.permit(tx, dids)


def _others(tx: Tx, judges: Mapping[UUID, int]) -> dict[int, list[UUID]]:
    groups = homes.by_cell({id_: cell for id_, cell in judges.items() if cell != tx.grid.cell})
    if groups.keys() - tx.grid.cells.keys():
        raise Retry("a cell has joined meanwhile")
    return groups
