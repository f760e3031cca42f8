"""What a replaced catalogue has otherwise than the backup, of things that carry no date. It takes a pass over both."""

import json
from collections.abc import AsyncIterator, Collection
from datetime import datetime
from functools import partial
from typing import Any
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.policy import limits
from kestrel.catalogue.restoring import digests, fates, newer
from kestrel.catalogue.restoring.digests import Digests, Ranges
from kestrel.catalogue.restoring.newer import Lost
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.model.names import Did
from kestrel.model.settings import DELETION_PAUSED, FORMER_API, RESTORED_AT, SAFEGUARDS, SETTINGS

SQL = statements_beside(__file__)

PAGE = 2000
DESCRIBED = 256  # Ids whose metadata is compared at once.
_TABLES = "stores", "drains", "subscriptions", "accounts", "registrars", "webhooks"
_STATED = json.dumps({table: fates.listed(table) for table in _TABLES})


async def keep_monotonic(db: Database, replaced: Replaced) -> int:
    return await _carry_over(db, replaced, SQL.monotonic, SQL.make_monotonic, (0, 0))


async def keep_out_of_campaigns(db: Database, replaced: Replaced) -> int:
    """A campaign takes no member twice. So one that is started again leaves out what was spared from it."""
    return await _carry_over(db, replaced, SQL.spared_from_campaigns, SQL.spare_from_campaigns, (0, ""))


async def keep_exceptions(db: Database, replaced: Replaced) -> int:
    """Later campaigns heed them."""
    return await _carry_over(db, replaced, SQL.approved_exceptions, SQL.approve_exceptions, (UUID(int=0), 0))


async def _carry_over(db: Database, replaced: Replaced, page: str, change: str, after: tuple[object, ...]) -> int:
    count = 0
    while rows := await replaced.read(partial(_page, statement=page, after=after)):
        count += len(await db.run(partial(Tx.for_all, statement=change, rows=[row[2:] for row in rows])))
        after = rows[-1][:2]
    return count


async def lost(db: Database, replaced: Replaced) -> AsyncIterator[Lost]:
    """Of names that both have. The others are lost as a whole."""
    for things in [_in_grid] * (not db.grid.cell) + [_among_names, _asked_for]:
        async for thing in things(db, replaced):
            yield thing


async def _in_grid(db: Database, replaced: Replaced) -> AsyncIterator[Lost]:
    then, now = await replaced.read(_settings), await db.read(_settings)
    for key in sorted(key for key in SETTINGS if then[key] != now[key]):
        yield Lost("setting", key, "", then[key])
    had, has = await replaced.read(_quotas), await db.read(_quotas)
    for account, where in sorted(had.keys() | has.keys()):
        if (limit := had.get((account, where))) != has.get((account, where)):
            yield Lost("quota", where, account, limit or "none")
    stated, restored = await replaced.read(_terms), await db.read(_terms)
    for thing in sorted(stated.keys() & restored.keys()):
        changed = {key: value for key, value in stated[thing].items() if restored[thing][key] != value}
        # A restore states the kinds of stand-ins, and marks them.
        if any(value is not None or key not in ("kind", "exclusive") for key, value in changed.items()):
            yield Lost(*thing, json.dumps(changed, ensure_ascii=False))
    for thing in sorted(stated.keys() - restored.keys()):
        if thing[0] != "scope change":  # It is listed as lost, and must not be added again on other terms.
            yield Lost(thing[0].replace("change", "setup"), *thing[1:], json.dumps(stated[thing], ensure_ascii=False))
    for kind, name, owner in sorted(restored.keys() - stated.keys()):
        if kind not in ("account change", "scope change"):  # Those are never removed.
            yield Lost(kind.replace("change", "removal"), name, owner)


async def _asked_for(db: Database, replaced: Replaced) -> AsyncIterator[Lost]:
    read = partial(_rows, statement=SQL.asked_for, arguments=())
    for row in sorted(set(await replaced.read(read)) - set(await db.read(read))):
        yield Lost(*row)


async def _among_names(db: Database, replaced: Replaced) -> AsyncIterator[Lost]:
    began, sums = await db.read(_restored_at), Digests(db, replaced)
    gained, shed = partial(_differing, replaced, db), partial(_differing, db, replaced)
    within = await sums.differing(digests.SQL.older_rules)
    async for name, owner, rule, _ in shed(SQL.older_rules, SQL.other_without_rule, within, began):
        yield Lost("rule removal", name, owner, rule)
    within = await sums.differing(digests.SQL.closed)
    async for name, owner, *_ in gained(SQL.closed, SQL.other_open, within):
        yield Lost("closing", name, owner)
    async for name, owner, *_ in shed(SQL.closed, SQL.other_open, within):
        yield Lost("reopening", name, owner)
    async for name, owner, detail, _ in gained(SQL.erased, SQL.other_alive, await sums.differing(digests.SQL.erased)):
        yield Lost("erasure", name, owner, detail)
    async for name, owner, *_ in gained(SQL.written_off, SQL.other_not_written_off, None):
        yield Lost("write-off", name, owner)
    within = await sums.having(digests.SQL.unarrived)
    async for name, owner, size, _ in shed(SQL.unarrived, SQL.other_arrived, within):
        yield Lost("file", name, owner, size)
    within = await sums.differing(digests.SQL.metadata)
    async for name, owner, detail, _ in gained(SQL.metadata, SQL.other_metadata, within):
        yield Lost("metadata", name, owner, detail)
    async for name, owner, detail, absent in shed(SQL.metadata, SQL.other_metadata, within):
        if absent:
            yield Lost("metadata removal", name, owner, detail)
    for page, digest in (SQL.contents, digests.SQL.contents), (SQL.links, digests.SQL.links):
        async for thing in _attachments(db, replaced, page, within := await sums.differing(digest)):
            yield thing
        async for name, owner, member, _ in shed(page, SQL.other_members, within):
            yield Lost("detachment", name, owner, member)


async def _attachments(db: Database, replaced: Replaced, page: str, within: Ranges | None) -> AsyncIterator[Lost]:
    """To the collections that any cell has. Those to newer ones are listed with them."""
    owners = {row["id"]: row["name"] for row in await db.read(lambda tx: tx.rows(SQL.account_names))}
    async for rows in _pages(replaced, page, within):
        lacking = await db.read(partial(Tx.for_all, statement=SQL.unattached, rows=rows))
        found = await homes.read(db, {Did(*row[:2]) for row in lacking}, dids.find_part) if lacking else {}
        for scope, name, member in lacking:
            if collection := found.get(Did(scope, name)):
                yield Lost("attachment", str(collection.did), owners[collection.owner], member)


async def doubtful_metadata(db: Database, further: Collection[int]) -> AsyncIterator[Lost]:
    """For a cell that was lost. The cells that went `further` gave its collections all that is newer, but for that."""
    after: tuple[object, ...] = (0, 0)
    while rows := await db.read(partial(_page, statement=SQL.spread, after=after, more=(list(further),))):
        for _, _, name, owner in rows:
            yield Lost("possible metadata change", str(name), str(owner), "its metadata is as in the backup")
        after = rows[-1][:2]


async def overdrawn(db: Database) -> AsyncIterator[Lost]:
    """A cell that went back may have rules again whose quota was spent in another since."""
    names = {id_: name for name, id_ in (await db.read(newer.account_ids)).items()}
    ids = sorted(names)
    for start in range(0, len(ids), PAGE):
        for id_, standing in (await db.read(partial(limits.standings, ids=ids[start : start + PAGE]))).items():
            for where, size in standing.limits.items():
                if size is not None and (used := limits.total(standing.bytes, db.grid.index.matching(where))) > size:
                    yield Lost("overdrawn quota", where, names[id_], f"its rules use {used} bytes of {size}")


async def grid_of(tx: Tx) -> list[tuple[str, str, str, object]]:
    """All of the grid that is compared. Each thing is named as its loss would be, and followed by its value."""
    return [
        *(("setting", key, "", value) for key, value in (await _settings(tx)).items()),
        *(("quota", where, account, limit) for (account, where), limit in (await _quotas(tx)).items()),
        *((*thing, terms) for thing, terms in (await _terms(tx)).items()),
        *((kind, name, owner, "") for kind, name, owner in await tx.rows(newer.SQL.people)),
    ]


async def _restored_at(tx: Tx) -> datetime | None:
    """By the catalogue's clock, as rules are stamped. The setting is a time of day."""
    return (date := tx.grid[RESTORED_AT]) and tx.grid.timeline.from_wall(date)


async def _settings(tx: Tx) -> dict[str, str]:
    given = await tx.rows(SQL.settings, [DELETION_PAUSED.key, FORMER_API.key, *SAFEGUARDS])
    return {key: setting.default for key, setting in SETTINGS.items()} | {row[0]: row[1] for row in given}


async def _terms(tx: Tx) -> dict[tuple[str, str, str], dict[str, object]]:
    return {(kind, name, owner): json.loads(terms) for kind, name, owner, terms in await tx.rows(SQL.terms, _STATED)}


async def _quotas(tx: Tx) -> dict[tuple[str, str], str]:
    return {(account, where): limit for account, where, limit in await tx.rows(SQL.quotas)}


async def _differing(
    one: Database | Replaced, other: Database | Replaced, page: str, probe: str, within: Ranges | None, *more: object
) -> AsyncIterator[asyncpg.Record]:
    async for rows in _pages(one, page, within, *more):
        for row in await other.read(partial(Tx.for_all, statement=probe, rows=rows)):
            yield row


async def _pages(
    one: Database | Replaced, page: str, within: Ranges | None, *more: object
) -> AsyncIterator[list[tuple[Any, ...]]]:
    """Without their keys."""
    if within and page is SQL.metadata:
        for start in within.starts(DESCRIBED):
            yield await one.read(partial(_rows, statement=page, arguments=(start, start + DESCRIBED - 1)))
        return
    first = 0 if within is None else within.next_after(-1)
    after: tuple[Any, ...] = (first, -1)
    while after[0] is not None:
        rows = await one.read(partial(_page, statement=page, after=after, more=more))
        yield [row[2:] for row in rows if within is None or row[0] in within]
        after = rows[-1][:2] if rows else after
        if len(rows) < PAGE or (within and after[0] not in within):
            after = within and within.next_after(after[0]), -1


async def _page(
    tx: Tx, statement: str, after: tuple[object, ...], more: tuple[object, ...] = ()
) -> list[tuple[Any, ...]]:
    return await _rows(tx, statement, (*after, PAGE, *more))


async def _rows(tx: Tx, statement: str, arguments: tuple[object, ...]) -> list[tuple[Any, ...]]:
    return list(map(tuple, await tx.rows(statement, *arguments)))
