"""Gives another name to each collection whose own leads to another cell, since a directory forgot it.

Invariant: a cell that finds a collection by name finds the one that the directory means. Uploads, attachments and
parts rely on that without asking. Any step may be repeated. See journal/bugs/upload-joins-hidden-dataset.md.
"""

from collections.abc import Collection, Mapping
from enum import Enum
from functools import partial
from itertools import chain

import asyncpg

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.directory import A_STATEMENT
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.parts import following
from kestrel.catalogue.restoring.newer import Lost
from kestrel.model.cells import home_of
from kestrel.model.names import LONGEST_NAME, Did

SQL = statements_beside(__file__)


class _Turn(Enum):
    """Of two whose name the directory lacks, the one with the earlier turn gets it."""

    LIVE = "live"
    ERASED = "erased"
    PART = "part"  # It may have outlived its home, and claims nothing.


async def rename(db: Database, cells: Collection[int]) -> dict[int, Did]:
    """Those that these cells have, in all cells. Returns their new names, with any that were given before.

    It comes before the parts are mended, since no cell can hold both. The id decides the new name, so a backup from
    before the renaming comes to the same one.
    """
    names: dict[int, Did] = {}
    for turn in _Turn:
        for found in await side_by_side(_hidden(db.cell(cell), turn) for cell in cells):
            names |= found
    if names:
        await db.insist(partial(db.directory.ask, {name: home_of(id_) for id_, name in names.items()}))
        await db.everywhere(lambda each: each.run(partial(_rename, names=names), long=True))
    return names


async def spare(db: Database, names: Mapping[int, Did]) -> list[Lost]:
    """Calls off the orders of both twins, once the parts are mended. Either may have files meant for the other."""
    found = []
    for id_, did in names.items():
        if not (row := await db.cell(home_of(id_)).read(partial(_live, id_=id_))):
            continue
        twins = await db.everywhere(partial(_twins, id_=id_, did=did))
        detail = f"it is now {did}"
        subjects = {id_: ""} | {one: f"{did.scope}:{name} " for one, name in chain(*twins.values())}
        for one, subject in subjects.items():
            if await db.cell(home_of(one)).run(partial(_spare, id_=one), long=True):
                detail += f", and {subject}is no longer to be erased"
        found.append(Lost("hidden name", str(did).removesuffix(_suffix(id_)), row["owner"] or "", detail))
    return found


def _suffix(id_: int) -> str:
    return f".hidden-{id_:x}"


def renamed(id_: int, did: Did) -> Did:
    return with_suffix(did, _suffix(id_))


def with_suffix(did: Did, suffix: str) -> Did:
    return did._replace(name=did.name[: LONGEST_NAME - len(suffix)] + suffix)


async def _hidden(db: Database, turn: _Turn) -> dict[int, Did]:
    async def page(tx: Tx) -> list[asyncpg.Record]:
        return await tx.rows(SQL.collections, *after, db.grid.cell, turn.value, A_STATEMENT)

    hidden, after = {}, Did("", "")
    while rows := await db.run(page, long=True):
        names = {id_: Did(*name) for id_, *name in rows}
        wishes = dict.fromkeys(names.values(), None if turn is _Turn.PART else db.grid.cell)
        found = await db.insist(partial(db.directory.ask, wishes))
        for id_, did in names.items():
            if did.name.endswith(_suffix(id_)):
                hidden[id_] = did
            elif found.get(did, home_of(id_)) != home_of(id_):
                hidden[id_] = renamed(id_, did)
        after = Did(*rows[-1][1:])
    return hidden


async def _rename(tx: Tx, names: Mapping[int, Did]) -> None:
    await tx.execute(following.SQL.set_following, "on")
    await tx.for_all(SQL.rename, ((id_, did.name, _suffix(id_), LONGEST_NAME) for id_, did in names.items()))


async def _live(tx: Tx, id_: int) -> asyncpg.Record | None:
    return await tx.row(SQL.live, id_)


async def _twins(db: Database, id_: int, did: Did) -> list[asyncpg.Record]:
    """This cell's collections that may have its former name. A long one was cut, so all that begin alike count."""
    stem, cut = did.name.removesuffix(_suffix(id_)), LONGEST_NAME - len(_suffix(id_))
    return await db.run(lambda tx: tx.rows(SQL.twins, did.scope, stem, cut, db.grid.cell, id_), long=True)


async def _spare(tx: Tx, id_: int) -> bool:
    off = await erasures.take_back(tx, [id_], lambda _: True, None) + await tx.column(SQL.disarm, id_)
    await following.follow(tx, [id_])  # A part that was made meanwhile may have the old name.
    return bool(off)
