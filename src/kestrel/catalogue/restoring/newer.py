"""What a replaced catalogue has that its successor's backup lacks. Things are matched by name, never by id."""

import json
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterable
from datetime import datetime
from functools import partial
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.copies.files import look
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid.ledger import Restore
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import rules
from kestrel.catalogue.restoring import fates
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.model.files import DidKind, File
from kestrel.model.names import Did
from kestrel.model.timeline import Timeline

SQL = statements_beside(__file__)

PAGE = 500


class Lost(NamedTuple):
    kind: str
    name: str
    account: str
    detail: str = ""


async def lost(db: Database, replaced: Replaced, restore: Restore) -> AsyncIterator[Lost]:
    for things in [_people] * (not db.grid.cell) + [_names, _rules, _orders]:
        async for thing in things(db, replaced, restore):
            yield thing


async def _people(db: Database, replaced: Replaced, restore: Restore) -> AsyncIterator[Lost]:
    had, has = [{Lost(*row) for row in await one.read(partial(_rows, SQL.people, []))} for one in (replaced, db)]
    scopes = {thing[:2] for thing in has if thing.kind == "scope"}  # Another owner is a change.
    for thing in sorted(had - has):
        if thing[:2] not in scopes:
            yield thing


async def _names(db: Database, replaced: Replaced, restore: Restore) -> AsyncIterator[Lost]:
    async for rows in _pages(replaced, SQL.names, (0,), restore):
        known = await homes.read(db, [Did(row[2], row[3]) for row in rows], dids.find_part)  # Or only a part is new.
        for _, kind, scope, name, owner, size, more in rows:
            if (did := Did(scope, name)) not in known:
                for what, detail in (kind, "" if size is None else f"{size} bytes"), *more:
                    yield Lost(what, str(did), owner, detail)


async def _rules(db: Database, replaced: Replaced, restore: Restore) -> AsyncIterator[Lost]:
    timeline = db.grid.timeline
    async for rows in _pages(replaced, SQL.rules, (0,), restore):
        same = await db.read(partial(_rows, SQL.same_rules, [[row["uuid"] for row in rows]]))
        older = {row["uuid"]: row for row in same}
        for row in rows:
            was, words = older.get(row["uuid"]), _in_words(row, timeline)
            columns = fates.listed("rules") + ["owner"] * bool(was)
            rest = {key: row[key] for key in columns if (row[key] != was[key] if was else row[key])}
            if ends := rest.get("clause_ends"):
                rest["clause_ends"] = [end and _date(end, timeline) for end in ends]
            if rest or not was or _in_words(was, timeline) != words:
                detail = f"{row['uuid'].hex}: {words}" + f" {json.dumps(rest, ensure_ascii=False)}" * bool(rest)
                yield Lost("rule change" if was else "rule", row["target"], row["owner"], detail)


async def _orders(db: Database, replaced: Replaced, restore: Restore) -> AsyncIterator[Lost]:
    async for rows in _pages(replaced, SQL.orders, (0, 0), restore):
        same = await db.read(partial(Tx.for_all, statement=SQL.same_orders, rows=[row[2:4] for row in rows]))
        standing = set(map(tuple, same))
        for _, _, scope, name, account, cause, begins in rows:
            if (scope, name, cause, begins) not in standing:
                yield order(f"{scope}:{name}", account, cause, begins, db.grid.timeline)


def order(name: str, account: str, cause: str, begins: datetime | None, timeline: Timeline) -> Lost:
    return Lost("erasure", name, account, f"{cause}, {f'at {_date(begins, timeline)}' if begins else 'under way'}")


def replicas(replaced: Replaced, restore: Restore) -> AsyncIterator[list[asyncpg.Record]]:
    """Those that may be newer than the backup, and uploads that the replaced catalogue will never finish."""
    return _pages(replaced, SQL.replicas, (0, 0), restore)


async def memberships(replaced: Replaced, restore: Restore) -> AsyncIterator[tuple[int, Did, str, list[Did]]]:
    """A dataset's id and name, its owner, and some of its files, where either may be newer than the backup."""
    async for rows in _pages(replaced, SQL.memberships, (0, 0), restore):
        found = defaultdict(list)
        for id_, _, scope, name, owner, *file in rows:
            found[id_, Did(scope, name), owner].append(Did(*file))
        for (id_, dataset, owner), files in found.items():
            yield id_, dataset, owner, files


async def fill(tx: Tx, dataset: Did, owner: int, files: Collection[Did], *, closed_with_them: bool = False) -> int:
    """Makes the dataset if need be, and attaches those of the files that exist. Returns how many were not in it."""
    found, author = await dids.find_part(tx, files), Author(owner, admin=True)
    if not (wanted := {found[file].id: file for file in files if file in found}):
        return 0
    id_ = await made_again(tx, dataset, owner)
    for member in await tx.column(SQL.members_among, id_, list(wanted)):
        del wanted[member]
    attachment = collections.Attachment(dataset, list(wanted.values()), author, True, closed_with_them)
    if wanted and (refusal := (await collections.attach(tx, [attachment]))[0]):
        raise refusal
    return len(wanted)


async def made_again(tx: Tx, dataset: Did, owner: int) -> int:
    """Unless it is there."""
    if found := await dids.find_part(tx, [dataset]):
        return found[dataset].id
    return await collections.create(tx, dataset, DidKind.DATASET, Author(owner, admin=True))


async def accounted_for(db: Database, wanted: Collection[Existing]) -> dict[str, File]:
    """The paths whose own file has them in use, or is listed elsewhere. That may be the backup's stale word."""
    found = await homes.read(db, {one.upload.did for one in wanted}, files_named)
    return {
        path: file
        for upload, path in wanted
        if (file := found.get(upload.did))
        and (file.bytes, file.adler32) == (upload.bytes, upload.adler32)
        and (file.available or path in map(file.path, file.replicas) or file.bound_for(path))
    }


async def files_named(tx: Tx, names: list[Did]) -> dict[Did, File]:
    entries = await dids.find_part(tx, names)
    return {file.did: file for file in (await look(tx, (entry.id for entry in entries.values()))).values()}


async def erased(tx: Tx, names: Iterable[Did]) -> set[Did]:
    return {Did(*row) for row in await tx.for_all(SQL.erased, set(names))}


async def account_ids(tx: Tx) -> dict[str, int]:
    return {row["name"]: row["id"] for row in await tx.rows(SQL.accounts)}


def _in_words(row: asyncpg.Record, timeline: Timeline) -> str:
    rule = rules.from_row(row)
    end = f", {'delete' if rule.erases else 'ends'} at {_date(rule.expires_at, timeline)}" if rule.expires_at else ""
    return f"{rule.terms.wish}{', locked' * rule.terms.locked}{end}"


def _date(moment: datetime, timeline: Timeline) -> str:
    return f"{timeline.to_wall(moment):%F %T} UTC"


async def _pages(
    replaced: Replaced, statement: str, after: tuple[int, ...], restore: Restore
) -> AsyncIterator[list[asyncpg.Record]]:
    """The statement's first columns are the key by which it is paged."""
    while rows := await replaced.read(partial(_rows, statement, [*after, restore.since, PAGE])):
        yield rows
        after = tuple(rows[-1])[: len(after)]


async def _rows(statement: str, arguments: list[object], tx: Tx) -> list[asyncpg.Record]:
    return await tx.rows(statement, *arguments)
