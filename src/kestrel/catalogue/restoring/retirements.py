"""Repeats, in cells that have gone back, the handovers that the others have finished since.

Those cells are still closed, so all that a leaver has there is from before it left.
"""

from functools import partial

from kestrel.catalogue.admin import handover
from kestrel.catalogue.admin.handover import COLLECTIONS_A_PAGE, RULES_A_PAGE, Parties
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.people import accounts

SQL = statements_beside(__file__)


async def repeat(db: Database) -> None:
    """Each goes straight to the last heir, since those in between have no quota left for rules."""
    found = await db.everywhere(lambda each: each.read(lambda tx: tx.rows(SQL.missed)))
    missed = {cell: set(map(tuple, rows)) for cell, rows in found.items()}
    every = sorted(set().union(*missed.values()))
    for place, (id_, leaver, heir) in enumerate(every):
        for _, next_leaver, next_heir in every[place + 1 :]:
            heir = next_heir if next_leaver == heir else heir
        behind = [cell for cell in missed if every[place] in missed[cell]]
        who = await db.read(partial(_parties, ids=[leaver, heir]))
        for cell in behind if leaver != heir else ():
            await _hand_over(db.cell(cell), who, behind)
        await db.run(partial(_note_done, id_=id_, cells=behind))


async def _parties(tx: Tx, ids: list[int]) -> Parties:
    names = await accounts.names_of(tx, ids)
    found = await accounts.find(tx, list(names.values()))
    return Parties(*(found[names[id_]] for id_ in ids))


async def _hand_over(db: Database, who: Parties, behind: list[int]) -> None:
    leaver, cell, after = who.leaver.id, db.grid.cell, 0

    async def give_collections(tx: Tx) -> bool:
        if ids := await tx.column(SQL.collections, leaver, cell, COLLECTIONS_A_PAGE, behind):
            await handover.give_collections(tx, who, ids)
        return bool(ids)

    async def next_rules(tx: Tx) -> list[tuple[int, str]]:
        return [(id_, uuid.hex) for id_, uuid in await tx.rows(SQL.rules, leaver, cell, RULES_A_PAGE, behind, after)]

    while await db.run(lambda tx: erasures.call_off_for_leaver(tx, leaver, RULES_A_PAGE)):
        pass
    while await db.run(give_collections, long=True):
        pass
    await db.run(lambda tx: tx.execute(handover.SQL.doubt_keepers, leaver), long=True)
    await db.run(partial(handover.give_waiting_rules, who=who))
    while page := await db.read(next_rules):
        for id_, uuid in page:
            await handover.give_rule(db.run, id_, uuid, who)
        after = page[-1][0]
    arriving = await db.run(lambda tx: tx.column(handover.SQL.arriving, leaver), long=True)
    async for ids in handover.pages_of_files(db, leaver, arriving):
        await db.run(partial(handover.give_files, who=who, ids=ids))


async def _note_done(tx: Tx, id_: int, cells: list[int]) -> None:
    for cell in cells:
        await (await tx.at(cell)).execute(handover.SQL.note_done, id_)
