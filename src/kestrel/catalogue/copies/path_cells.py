"""Which cell has the claim on a path. With one cell, nothing here sends a statement.

A claim lies with its file, and a row in a directory cell leads to it. Whoever claims a path holds that row until the
commit, so two cells cannot both win. A row that leads to no claim binds nobody.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import partial
from hashlib import md5
from typing import NamedTuple
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.directory import require_vouched
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx

SQL = statements_beside(__file__)

PAGE = 2000


class Key(NamedTuple):
    path: UUID  # Its MD5.
    store: int


BEFORE_ALL = Key(UUID(int=0), 0)


def key_of(store: int, path: str) -> Key:
    return Key(UUID(bytes=md5(path.encode(errors="replace"), usedforsecurity=False).digest()), store)


def shares_of(keys: Iterable[Key], directory: Sequence[int]) -> dict[int, list[Key]]:
    shares = defaultdict(list)
    for key in sorted(keys):
        shares[directory[key.path.int % len(directory)]].append(key)
    return dict(sorted(shares.items()))


async def at(tx: Tx, cell: int) -> Tx:
    if cell not in tx.grid.cells:
        raise Retry(f"cell {cell} has a claim on the path, and is not listed")
    return await tx.at(cell)


async def assign(tx: Tx, wishes: Mapping[Key, int]) -> dict[Key, int]:
    """The cell in which to claim each: the one that has its claim, and else the one wished."""
    cells = dict(wishes)
    if not tx.grid.cells:
        return cells
    for register, before in (await _hold(tx, wishes)).items():
        for cell, keys in _by_rival(before, wishes).items():
            there = await at(tx, cell or 0)
            taken = await (_claimed_long_ago if cell is None else _claimed)(there, keys)
            cells |= dict.fromkeys(taken, there.grid.cell)
        written = {key: wishes[key] if cell is None else cell for key, cell in before.items()}
        await register.for_all(SQL.lead, [(*key, cells[key]) for key in before if cells[key] != written[key]])
        added = {(cells[key], key.store): key for key, cell in before.items() if cell is None}
        for (cell, _), key in sorted(added.items()):
            if cell not in (0, register.grid.cell):  # Those need no row, or go back with it.
                await (await at(tx, cell)).execute(SQL.note_newest, *key, register.grid.cell)
    return cells


async def _hold(tx: Tx, wishes: Mapping[Key, int]) -> dict[Tx, dict[Key, int | None]]:
    """By directory cell, where each has led so far. One that had no row gets one, as wished."""
    if not wishes:
        return {}
    assert tx.crossing
    held = {}
    for cell, keys in shares_of(wishes, await tx.crossing.directory.cells(claiming=True)).items():
        await require_vouched(register := await at(tx, cell))
        rows = await register.for_all(SQL.hold, [(*key, wishes[key]) for key in keys])
        held[register] = {Key(path, store): before for path, store, before in rows}
    return held


def _by_rival(before: Mapping[Key, int | None], wishes: Mapping[Key, int]) -> dict[int | None, list[Key]]:
    rivals = defaultdict(list)
    for key, cell in before.items():
        if (cell or 0) != wishes[key]:
            rivals[cell].append(key)
    return rivals


async def _claimed_long_ago(tx: Tx, keys: Iterable[Key]) -> set[Key]:
    return {Key(*row) for row in await tx.for_all(SQL.settled_claims, keys)}


async def _claimed(tx: Tx, keys: list[Key]) -> set[Key]:
    free = {Key(*row) for row in await tx.for_all(SQL.try_claims, keys)}
    await drop_claims(tx, free)
    return set(keys) - free


async def drop_claims(tx: Tx, keys: Iterable[Key]) -> None:
    await tx.for_all(SQL.drop_claims, keys)


async def _leads(tx: Tx, keys: list[Key]) -> list[asyncpg.Record]:
    if len(rows := await tx.for_all(SQL.cells, keys)) < len(keys):
        await require_vouched(tx)
    return rows


async def locate(db: Database, keys: Collection[Key]) -> dict[Key, int]:
    """The only cell that can have each claim."""
    found = dict.fromkeys(keys, 0)
    if db.grid.cells and keys:

        async def ask(cell: int, share: list[Key]) -> None:
            rows = await db.cell(cell).read(partial(_leads, keys=share))
            found.update((Key(path, store), home) for path, store, home in rows)

        shares = shares_of(keys, await db.insist(partial(db.directory.cells, claiming=False)))
        await side_by_side(map(ask, shares, shares.values()))
        await db.know_of(found.values())
    return found


async def _seemingly_astray(db: Database, after: Key) -> tuple[list[Key], Key | None]:
    keys = [Key(*row) for row in await db.read(lambda tx: tx.rows(SQL.claims_after, *after, PAGE))]
    found = [key for key, cell in (await locate(db, keys)).items() if cell != db.grid.cell]
    return found, keys[-1] if len(keys) == PAGE else None


async def astray(db: Database, after: Key) -> tuple[list[Key], Key | None]:
    """Of a page of this cell's claims, those to which no row leads, so that another cell could claim their paths too.

    Also gives the page's end, unless it is the last.
    """

    async def surely(tx: Tx, keys: list[Key]) -> list[Key]:
        held = (await _hold(tx, dict.fromkeys(keys, 0))).values()
        wrong = (key for before in held for key, cell in before.items() if (cell or 0) != tx.grid.cell)
        return sorted(await _claimed_long_ago(tx, wrong))

    keys, last = await _seemingly_astray(db, after)
    return await db.run(partial(surely, keys=keys)) if keys else [], last


async def refill(db: Database) -> None:
    """After a restore: makes the rows lead to every cell's claims again. Of two on one path, the one led to stands."""

    async def of_cell(cell: Database) -> None:
        after: Key | None = BEFORE_ALL
        while after:
            keys, after = await _seemingly_astray(cell, after)
            if keys:
                await cell.run(partial(assign, wishes=dict.fromkeys(keys, cell.grid.cell)))

    await db.everywhere(of_cell)
