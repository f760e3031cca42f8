"""What a replaced catalogue has otherwise than the backup, of things that carry no date. It takes a pass over both."""

from collections.abc import AsyncIterator
from functools import partial

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.restoring.newer import Lost
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.model.settings import DELETION_PAUSED, RESTORED_AT, RESUME_AFTER, SETTINGS

SQL = statements_beside(__file__)

PAGE = 2000
_PAGED = (
    ("metadata", "metadata removal", SQL.metadata, (0, ""), SQL.other_metadata),
    ("attachment", "detachment", SQL.contents, (0, 0), SQL.other_members),
    ("attachment", "detachment", SQL.links, (0, 0), SQL.other_members),
)


async def lost(db: Database, replaced: Replaced) -> AsyncIterator[Lost]:
    """Of names that both have. The others are lost as a whole."""
    then, now = await replaced.read(_settings), await db.read(_settings)
    for key in sorted(key for key in SETTINGS if then[key] != now[key]):
        yield Lost("setting", key, "", then[key])
    had, has = await replaced.read(_quotas), await db.read(_quotas)
    for account, where in sorted(had.keys() | has.keys()):
        if (limit := had.get((account, where))) != has.get((account, where)):
            yield Lost("quota", where, account, limit or "none")
    for given, taken, page, start, probe in _PAGED:
        async for name, owner, detail, _ in _differing(replaced, db, page, start, probe):
            yield Lost(given, name, owner, detail)
        async for name, owner, detail, absent in _differing(db, replaced, page, start, probe):
            if absent:
                yield Lost(taken, name, owner, detail)


async def _settings(tx: Tx) -> dict[str, str]:
    given = await tx.rows(SQL.settings, [DELETION_PAUSED.key, RESTORED_AT.key, RESUME_AFTER.key])
    return {key: setting.default for key, setting in SETTINGS.items()} | {row[0]: row[1] for row in given}


async def _quotas(tx: Tx) -> dict[tuple[str, str], str]:
    return {(account, where): limit for account, where, limit in await tx.rows(SQL.quotas)}


async def _differing(
    one: Database | Replaced, other: Database | Replaced, page: str, after: tuple[object, ...], probe: str
) -> AsyncIterator[asyncpg.Record]:
    while rows := await one.read(partial(_page, statement=page, after=after)):
        for row in await other.read(partial(Tx.for_all, statement=probe, rows=[row[2:] for row in rows])):
            yield row
        after = rows[-1][:2]


async def _page(tx: Tx, statement: str, after: tuple[object, ...]) -> list[tuple[object, ...]]:
    return list(map(tuple, await tx.rows(statement, *after, PAGE)))
