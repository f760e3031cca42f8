"""Finds DIDs by name and metadata. Users' text reaches the statement only as parameters."""

import re
from collections.abc import AsyncIterator, Callable, Sequence
from datetime import UTC, datetime
from decimal import Decimal
from email.utils import parsedate_to_datetime
from functools import partial
from typing import NamedTuple
from uuid import UUID

import asyncpg
from msgspec import Struct

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.read_ahead import read_ahead
from kestrel.catalogue.db.statements import like_pattern
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import listings, metadata
from kestrel.model.errors import InvalidObject, RequestTooLarge
from kestrel.model.metadata import MOST_CONDITIONS, Condition
from kestrel.model.names import parse_adler32
from kestrel.model.timeline import WallTime
from kestrel.model.units import parse_flag
from kestrel.net.clock import clock

PAGE = 2000
PATIENCE = 20  # Seconds for one page.

_NUMBER = re.compile(r"[-+]?([0-9]+\.?[0-9]*|\.[0-9]+)([eE][-+]?[0-9]{1,3})?")
_KINDS = {
    "all": "true",
    "collection": "d.kind <> 'file'",
    "dataset": "d.kind <> 'file' AND d.kind = 'dataset'",  # The first half admits the index of collections.
    "container": "d.kind <> 'file' AND d.kind = 'container'",
    "file": "d.kind = 'file'",
}
# The array keeps the planner from reading all counters for each candidate.
_TOTAL = """(SELECT coalesce(sum({}), 0) FROM counters WHERE kind = 'content'
    AND subject = ANY(CASE d.kind WHEN 'dataset' THEN ARRAY[d.id] ELSE ARRAY(SELECT beneath(d.id)) END))"""
_BENEATH = """d.id IN (
    SELECT member FROM names top, beneath(top.id) b,
        LATERAL (SELECT b.did UNION ALL SELECT file FROM contents WHERE dataset = b.did AND {files}) m (member)
    WHERE top.scope = {scope} AND {named})"""


def _number(text: str) -> Decimal:
    if not _NUMBER.fullmatch(text):
        raise ValueError(text)
    return Decimal(text)


def _date(text: str) -> WallTime:
    date = datetime.fromisoformat(text) if text[:1].isdigit() else parsedate_to_datetime(text)
    return date if date.tzinfo else date.replace(tzinfo=UTC)


def _moment(text: str) -> datetime:
    return clock.timeline.from_wall(_date(text))


_COLUMNS: dict[str, tuple[str, Callable[[str], object]]] = {
    "bytes": (f"coalesce(d.bytes, {_TOTAL.format('bytes')})", _number),
    "length": (f"CASE d.kind WHEN 'file' THEN 1 ELSE {_TOTAL.format('files')} END", _number),
    "adler32": ("d.adler32", parse_adler32),
    "md5": ("d.md5", bytes.fromhex),
    "guid": ("d.guid", UUID),
    "created_at": ("d.created_at", _moment),
    "is_open": ("(SELECT open FROM collections WHERE id = d.id)", parse_flag),
    "monotonic": ("(SELECT monotonic FROM collections WHERE id = d.id)", parse_flag),
}


class Search(NamedTuple):
    scope: str
    kind: str  # Unless an alternative has a condition on `type`.
    alternatives: Sequence[Sequence[Condition]]  # A DID must meet every condition of any one.
    recursive: bool = False  # Names then pick the collections to look beneath.


class Hit(Struct, gc=False):
    scope: str
    name: str
    did_type: str
    length: int
    bytes: int


class _Statement:
    """$1 and $2 are the scope and name to start after."""

    def __init__(self, search: Search) -> None:
        if sum(len(conditions) + 1 for conditions in search.alternatives) > MOST_CONDITIONS:
            raise RequestTooLarge(f"A search may have {MOST_CONDITIONS} conditions.")
        self._search = search
        self.arguments: list[object] = []
        order = f"ORDER BY scope, name LIMIT {PAGE}"
        branches = (
            f"(SELECT id, scope, name, bytes FROM names d WHERE {self._all(conditions)} {order})"
            for conditions in search.alternatives or [()]
        )
        self.text = f"SELECT * FROM ({' UNION '.join(branches)}) found {order}"

    def _given(self, value: object) -> str:
        self.arguments.append(value)
        return f"${len(self.arguments) + 2}"

    def _all(self, conditions: Sequence[Condition]) -> str:
        kinds = [self._kind(one) for one in conditions if one.key == "type"]
        kinds = kinds or [self._kind(Condition("type", "=", self._search.kind))]
        only_files = _KINDS["file"] in kinds
        tests = [self._test(one, only_files) for one in conditions if one.key not in ("type", "name")]
        top = "top" if self._search.recursive else "d"
        named = " AND ".join([self._text(f"{top}.name", one) for one in conditions if one.key == "name"] or ["true"])
        if self._search.recursive:
            files = not any(kind.startswith(_KINDS["collection"]) for kind in kinds)
            beneath = _BENEATH.format(scope=self._given(self._search.scope), named=named, files=files)
            # By the scope's statistics no name would be left, and each would then be sought among all the members.
            return " AND ".join([beneath, "(d.scope || '', d.name) > ($1, $2)", *kinds, *tests])
        return " AND ".join(["d.scope = $1 AND d.name > $2", named, *kinds, *tests])

    def _kind(self, one: Condition) -> str:
        if one.value.lower() not in _KINDS or one.relation != "=":
            raise InvalidObject(f"A type must equal one of {', '.join(_KINDS)}.")
        return _KINDS[one.value.lower()]

    def _test(self, one: Condition, only_files: bool) -> str:
        if one.key == "events" and not only_files and _NUMBER.fullmatch(one.value):
            return f"{metadata.EVENTS} {one.relation} {self._given(_number(one.value))}"
        if one.key == "account":
            return f"d.owner IN (SELECT id FROM accounts a WHERE {self._text('a.name', one)})"
        if one.key in _COLUMNS:
            column, parse = _COLUMNS[one.key]
            try:
                test = f"{column} {one.relation} {self._given(parse(one.value))}"
            except (ValueError, ArithmeticError):
                raise InvalidObject(f"{one.value[:100]!r} cannot be a value of {one.key}.") from None
            if one.key != "created_at":
                return test
            in_rucio = f"created_at {one.relation} {self._given(_date(one.value))}"
            return f"coalesce((SELECT {in_rucio} FROM imported_dids WHERE did = d.id), {test})"
        return f"d.id IN (SELECT did FROM metadata m WHERE m.key = {self._given(one.key)} AND {self._value(one)})"

    def _value(self, one: Condition) -> str:
        """Order is by number wherever both sides read as one. But text equals only itself: version 1.1 is not 1.10."""
        if one.value in ("True", "False"):  # A command line may have set it in either spelling.
            return self._text("lower(m.text)", one._replace(value=one.value.lower()))
        if not _NUMBER.fullmatch(one.value):
            return self._text("m.text", one)
        number = self._given(_number(one.value))
        if one.relation not in ("=", "<>"):
            return f"m.number {one.relation} {number}"
        same = f"(m.number = {number})"
        if not one.is_number:
            same = f"(m.text = {self._given(one.value)} OR {same} AND jsonb_typeof(m.value) = 'number')"
        return same if one.relation == "=" else f"{same} IS NOT TRUE"

    def _text(self, column: str, one: Condition) -> str:
        if "*" not in one.value or one.relation not in ("=", "<>"):
            return f"{column} {one.relation} {self._given(one.value)}"
        return f"{column} {'NOT ' * (one.relation == '<>')}LIKE {self._given(like_pattern(one.value))}"


async def pages(db: Database, search: Search) -> AsyncIterator[list[Hit]]:
    """In order of name. Collections are described under pinned plans, since a free planner would read every counter."""
    async for matches in read_ahead(_matches(db, search)):
        collections = [id_ for id_, _, _, size in matches if size is None]
        described = await db.read(partial(listings.describe, ids=collections)) if collections else {}
        totals = {id_: (one.type, one.length, one.bytes) for id_, one in described.items()}
        yield [
            Hit(scope, name, *totals[id_]) if size is None else Hit(scope, name, "FILE", 1, size)
            for id_, scope, name, size in matches
            if size is not None or id_ in totals
        ]


async def names(db: Database, search: Search) -> AsyncIterator[list[str]]:
    async for matches in read_ahead(_matches(db, search)):
        yield [match["name"] for match in matches]


async def _matches(db: Database, search: Search) -> AsyncIterator[list[asyncpg.Record]]:
    """Each page is a read of its own."""
    statement = _Statement(search)
    after = ("" if search.recursive else search.scope, "")

    async def page(tx: Tx) -> list[asyncpg.Record]:
        try:
            return await tx.rows(statement.text, *after, *statement.arguments)
        except asyncpg.QueryCanceledError:
            raise RequestTooLarge(f"The search took over {PATIENCE} s. Narrow it by the start of the name.") from None

    if not search.recursive and search.alternatives and all(map(_names_one, search.alternatives)):
        yield await db.read(page)
        return
    while True:
        async with db.snapshot() as tx:  # Only the planner can tell which index suits these values.
            await tx.execute(f"SET LOCAL statement_timeout = '{PATIENCE}s'")
            if (
                "beneath(" in statement.text
            ):  # Where most links have one parent, it would read them all for each member.
                await tx.execute("SET LOCAL enable_seqscan = off")
            found = await page(tx)
        yield found
        if len(found) < PAGE:
            return
        after = found[-1]["scope"], found[-1]["name"]


def _names_one(conditions: Sequence[Condition]) -> bool:
    return any(key == "name" and relation == "=" and "*" not in value for key, relation, value, _ in conditions)
