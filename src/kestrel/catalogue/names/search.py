"""Finds DIDs by name and metadata. Users' text reaches the statement only as parameters."""

from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from decimal import Decimal
from email.utils import parsedate_to_datetime
from functools import partial
from operator import eq, ge, gt, itemgetter, le, lt, ne
from typing import NamedTuple
from uuid import UUID

import asyncpg
from msgspec import Struct

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.read_ahead import read_ahead
from kestrel.catalogue.db.statements import like_pattern
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import homes, listings, metadata, packed_search, sizes
from kestrel.catalogue.names.packed_search import Given
from kestrel.model.cells import ID_BITS, home_of
from kestrel.model.errors import InvalidObject, RequestTooLarge
from kestrel.model.grid import Grid
from kestrel.model.metadata import BUILT_IN, FALSE_UNLESS_SET, MOST_CONDITIONS, NUMBER, Condition
from kestrel.model.names import Did, parse_adler32
from kestrel.model.timeline import WallTime
from kestrel.model.units import parse_flag

PAGE = 2000
PATIENCE = 20  # Seconds for one page.
MOST_FETCHED = 100_000  # Packed files that are read by id for a page. If more may match, their scope is read by name.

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
_BENEATH = """SELECT member FROM loose_names top, beneath(top.id) b,
        LATERAL (SELECT b.did UNION ALL SELECT file FROM members(b.did) WHERE {files}) m (member)
    WHERE top.scope = {scope} AND {named}"""
_PACKED = "(SELECT ARRAY({ids}) AS ids OFFSET 0) wanted, live_packed_dids(ids) d"
_AMONG, _LEADS = "d.id IN (", "d.id = ANY"  # Each begins a test that can list the ids which meet it.
_BEGINS = "CASE stage WHEN 'scheduled' THEN due ELSE asked_at END"  # As in `erasures.expiry_of`.
_SPREAD = "(SELECT true FROM parts WHERE collection = d.id LIMIT 1)"
_FLAGS = {"true": True, "1": True, "false": False, "0": False}
_RELATIONS = {"=": eq, "<>": ne, "<": lt, "<=": le, ">": gt, ">=": ge}


def _number(text: str) -> Decimal:
    if not NUMBER.fullmatch(text):
        raise ValueError(text)
    return Decimal(text)


def _date(text: str) -> WallTime:
    date = datetime.fromisoformat(text) if text[:1].isdigit() else parsedate_to_datetime(text)
    return date if date.tzinfo else date.replace(tzinfo=UTC)


_COLUMNS: dict[str, tuple[str, Callable[[str], object]]] = {
    "bytes": (f"coalesce(d.bytes, {_TOTAL.format('bytes')})", _number),
    "length": (f"CASE d.kind WHEN 'file' THEN 1 ELSE {_TOTAL.format('files')} END", _number),
    "adler32": ("d.adler32", parse_adler32),
    "md5": ("d.md5", bytes.fromhex),
    "guid": ("d.guid", UUID),
    "created_at": ("d.created_at", _date),
    "is_open": ("(SELECT open FROM collections WHERE id = d.id)", parse_flag),
    "monotonic": ("(SELECT monotonic FROM collections WHERE id = d.id)", parse_flag),
}
# Datasets have these. They are free keys too, and one that was set takes their place.
_OF_READS: dict[str, tuple[str, Callable[[str], object]]] = {
    "access_cnt": ("coalesce((SELECT reads FROM dataset_reads WHERE dataset = d.id), 0)::numeric", _number),
    "accessed_at": ("(SELECT read_at FROM dataset_reads WHERE dataset = d.id)", _date),
}


class Search(NamedTuple):
    scope: str
    kind: str  # Unless an alternative has a condition on `type`.
    alternatives: Sequence[Sequence[Condition]]  # A DID must meet every condition of any one.
    recursive: bool = False  # Names then pick the collections to look beneath.

    @property
    def only_names(self) -> list[Did]:
        """All that can match, if each alternative spells out a name."""
        names = [next((one.value for one in conditions if _is_a_name(one)), None) for conditions in self.alternatives]
        return [] if self.recursive or None in names else [Did(self.scope, name or "") for name in names]

    @property
    def keys_of_reads(self) -> set[str]:
        """None if no dataset can match."""
        kinds = {one.value.lower() for conditions in self.alternatives for one in conditions if one.key == "type"}
        return set() if (kinds or {self.kind.lower()}) <= {"file", "container"} else set(_OF_READS)


class Hit(Struct, gc=False):
    scope: str
    name: str
    did_type: str
    length: int
    bytes: int


class _Statement:
    """$1 and $2 are the scope and name to start after. Packed keys are probed, but for the `leading` conditions."""

    def __init__(
        self,
        search: Search,
        grid: Grid,
        packed: Collection[str] | None = None,
        leading: Sequence[Condition | None] = (),
    ) -> None:
        if sum(len(conditions) + 1 for conditions in search.alternatives) > MOST_CONDITIONS:
            raise RequestTooLarge(f"A search may have {MOST_CONDITIONS} conditions.")
        self._search, self._grid = search, grid
        self._packed, self._leading = packed, leading  # Any key may be packed if that is not known.
        self.probed: list[list[Condition]] = []  # For each alternative, those that could lead.
        self.arguments: list[object] = []
        order, columns = f"ORDER BY scope, name LIMIT {PAGE}", "id, scope, name, bytes"
        ways = [(n, way) for n, one in enumerate(search.alternatives or [()]) for way in self._ways(one)]
        if any(_SPREAD in way for _, way in ways):
            branches = (f"(SELECT {columns}, {n} AS n FROM {way} LIMIT {PAGE})" for n, way in ways)
            self.text = f"""SELECT {columns}, CASE WHEN {_SPREAD} THEN array_agg(n) END AS but_for_totals
                FROM ({" UNION ALL ".join(branches)}) d GROUP BY {columns} {order}"""
        else:
            branches = (f"(SELECT {columns} FROM {way} LIMIT {PAGE})" for _, way in ways)
            self.text = f"SELECT * FROM ({' UNION '.join(branches)}) found {order}"

    def _given(self, value: object) -> str:
        self.arguments.append(value)
        return f"${len(self.arguments) + 2}"

    def _ways(self, conditions: Sequence[Condition]) -> Iterator[str]:
        """From where to read the matches, loose and packed, each in order."""
        kinds = [self._kind(one) for one in conditions if one.key == "type"]
        kinds = kinds or [self._kind(Condition("type", "=", self._search.kind))]
        only_files = _KINDS["file"] in kinds
        files = not any(kind.startswith(_KINDS["collection"]) for kind in kinds)
        self._has_files = files
        self.probed.append([])
        tests = [self._here(one, only_files) for one in conditions if one.key not in ("type", "name")]
        if self._grid.cells and not only_files:  # No part is listed. Put so, the planner expects nearly all to pass.
            tests.append(f"sign(abs((d.id >> {ID_BITS}) - {self._grid.cell:d})) <> 1")
        # Without an index of the ids, an array of them would be gone through for each file.
        hashed = [
            f"d.id IN (SELECT unnest{one.removeprefix(_LEADS)})" if one.startswith(_LEADS) else one for one in tests
        ]
        met, packed_met, order = " AND ".join([*kinds, *tests]), " AND ".join([*kinds, *hashed]), "ORDER BY scope, name"
        if self._search.recursive:
            scope = self._given(self._search.scope)
            beneath = _BENEATH.format(scope=scope, named=self._named("top", conditions), files=files)
            # By the scope's statistics no name would be left, and each would then be sought among all the members.
            later = "(d.scope || '', d.name) > ($1, $2)"
            yield f"loose_names d WHERE d.id IN ({beneath}) AND {later} AND {met} {order}"
            if files:  # One that has the name itself matches too.
                met = f"{later} AND {packed_met}"
                ids = f"{beneath} AND (SELECT has_packs())"
                yield f"{_PACKED.format(ids=ids)} WHERE {met} {order}"
                after = f"CASE $1 WHEN {scope} THEN $2 ELSE '' END"
                yield self._by_name(scope, after, conditions, f"{self._named('d', conditions)} AND {met}")
            return
        named = f"d.scope = $1 AND d.name > $2 AND {self._named('d', conditions)}"
        if name := next(filter(_is_a_name, conditions), None):
            yield f"live_named($1, {self._given(name.value)}) d WHERE {named} AND {met}"
            return
        yield f"loose_names d WHERE {named} AND {met} {order}"
        if files:
            yield from self._packed_ways(conditions, tests, " AND ".join([named, *kinds]), packed_met)

    def _packed_ways(self, conditions: Sequence[Condition], tests: list[str], named: str, met: str) -> Iterator[str]:
        """The planner sees no files in a pack, so it cannot choose between their ids and their names."""
        met, order = f"{named} AND {met}", "ORDER BY scope, name"
        if guid := next((one for one in conditions if (one.key, one.relation) == ("guid", "=")), None):
            ids = f"SELECT id FROM ids_with_guid({self._parsed(guid, UUID)[1]})"
            yield f"{_PACKED.format(ids=ids)} WHERE {met} {order}"
        elif lead := next((test for test in tests if test.startswith(_LEADS)), None):
            ids = f"SELECT unnest{lead.removeprefix(_LEADS)} WHERE has_packs()"
            rest = " AND ".join([named, *(test for test in tests if test is not lead)])
            yield f"{_PACKED.format(ids=ids)} WHERE {rest} {order}"
        elif among := [test for test in tests if test.startswith(_AMONG)]:
            first, rest = among[0].removeprefix("d.id IN "), " AND ".join(among[1:] or ["true"])
            ids = f"SELECT id FROM {first} d (id) WHERE (SELECT has_packs()) AND {rest} LIMIT {MOST_FETCHED}"
            yield f"{_PACKED.format(ids=ids)} WHERE cardinality(ids) < {MOST_FETCHED} AND {met} {order}"
            yield self._by_name("$1", "$2", conditions, f"cardinality(ARRAY({ids})) = {MOST_FETCHED} AND {met}")
        else:
            yield self._by_name("$1", "$2", conditions, met)

    def _named(self, alias: str, conditions: Sequence[Condition]) -> str:
        return " AND ".join(
            [_text(f"{alias}.name", one, self._given) for one in conditions if one.key == "name"] or ["true"]
        )

    def _by_name(self, scope: str, after: str, conditions: Sequence[Condition], met: str) -> str:
        starts = [one.value.partition("*")[0] for one in conditions if (one.key, one.relation) == ("name", "=")]
        start = max(starts, key=len, default="")
        bounds = f"{self._given(start)}, {self._given(start + '~')}"  # It sorts after all that a name may have.
        return f"packed_names({scope}, {after}, {bounds}) d WHERE {met} ORDER BY last_name, name"

    def _kind(self, one: Condition) -> str:
        if one.value.lower() not in _KINDS or one.relation != "=":
            raise InvalidObject(f"A type must equal one of {', '.join(_KINDS)}.")
        return _KINDS[one.value.lower()]

    def _here(self, one: Condition, only_files: bool) -> str:
        """No one cell can judge the totals of a spread collection."""
        test = self._test(one, only_files)
        if self._grid.cells and not only_files and _is_on_totals(one):
            test = f"({_SPREAD} OR {test})"
        if (
            one.key not in sizes.COLUMNS
            or self._has_files
            or self._search.recursive
            or self._grid.mixed
            or sizes.FILL in self._grid.filling
        ):
            return test
        return f"{test} AND d.id IN ({sizes.candidates(one.key, f'{one.relation} {self._parsed(one, _number)[1]}')})"

    def _test(self, one: Condition, only_files: bool) -> str:
        if one.key == "events" and not only_files and NUMBER.fullmatch(one.value):
            return f"{metadata.EVENTS} {one.relation} {self._given(_number(one.value))}"
        if one.key == "account":
            return f"d.owner IN (SELECT id FROM accounts a WHERE {_text('a.name', one, self._given)})"
        if one.key == "expired_at":
            return f"d.id IN (SELECT did FROM erasures WHERE {_BEGINS} {one.relation} {self._parsed(one, _date)[1]})"
        if one.key in _COLUMNS:
            column, parse = _COLUMNS[one.key]
            value, given = self._parsed(one, parse)
            test = f"{column} {one.relation} {given}"
            if one.key != "created_at":
                return test
            in_rucio = f"created_at {one.relation} {self._given(value)}"
            test = f"coalesce((SELECT {in_rucio} FROM made_in_rucio(d.id)), {test})"
            if self._has_files or self._search.recursive:
                return test
            made = f"created_at {one.relation} {given}"
            ours = f"SELECT id FROM collection_dids WHERE kind <> 'file' AND scope = $1 AND {made}"
            return f"{test} AND d.id IN ({ours} UNION ALL SELECT did FROM imported_dids WHERE {in_rucio})"
        if one.key in self._search.keys_of_reads:
            column, parse = _OF_READS[one.key]
            own = packed_search.probe(one, f"({_value(one, self._given)}) IS TRUE", self._given)
            test = f"{column} {one.relation} {self._parsed(one, parse)[1]}"
            if one.key == "accessed_at" and one.relation in ("<", "<="):  # What was never read is the coldest.
                test = f"coalesce({test}, {self._test(one._replace(key='created_at'), only_files)})"
            return f"coalesce({own}, d.kind = 'dataset' AND {test})"
        if one.key in FALSE_UNLESS_SET and one.value.lower() in _FLAGS and one.relation in ("=", "<>"):
            off = self._given([text for text, on in _FLAGS.items() if not on])
            is_on = f"lower(m.text) <> ALL({off}::text[])"
            if _FLAGS[one.value.lower()] == (one.relation == "="):
                return self._has(one._replace(relation="<>", value="0"), is_on)
            if self._is_packed(one.key):
                return f"{packed_search.probe(one, is_on, self._given)} IS NOT TRUE"
            return f"NOT EXISTS (SELECT FROM metadata m WHERE did = d.id AND key = {self._given(one.key)} AND {is_on})"
        return self._has(one, _value(one, self._given))

    def _is_packed(self, key: str) -> bool:
        return self._has_files and (self._packed is None or key in self._packed)

    def _has(self, one: Condition, test: str) -> str:
        """`test` is of the value `m`, and is true only where the condition is."""
        if not self._is_packed(one.key):
            return f"d.id IN (SELECT did FROM metadata m WHERE m.key = {self._given(one.key)} AND {test})"
        if self._leading and self._leading[len(self.probed) - 1] == one:
            return f"d.id = ANY({packed_search.matches(one, test, self._given)})"
        self.probed[-1].append(one)
        return packed_search.probe(one, test, self._given)

    def _parsed(self, one: Condition, parse: Callable[[str], object]) -> tuple[object, str]:
        """The value, and its parameter."""
        try:
            value = parse(one.value)
            return value, self._given(self._grid.timeline.from_wall(value) if isinstance(value, datetime) else value)
        except (ValueError, ArithmeticError):
            raise InvalidObject(f"{one.value[:100]!r} cannot be a value of {one.key}.") from None


def _value(one: Condition, given: Given) -> str:
    """Order is by number wherever both sides read as one. But text equals only itself: version 1.1 is not 1.10."""
    if one.value in ("True", "False"):  # A command line may have set it in either spelling.
        return _text("lower(m.text)", one._replace(value=one.value.lower()), given)
    if not NUMBER.fullmatch(one.value):
        return _text("m.text", one, given)
    number = given(_number(one.value))
    if one.relation not in ("=", "<>"):
        return f"m.number {one.relation} {number}"
    same = f"(m.number = {number})"
    if not one.is_number:
        same = f"(m.text = {given(one.value)} OR {same} AND jsonb_typeof(m.value) = 'number')"
    return same if one.relation == "=" else f"{same} IS NOT TRUE"


def _text(column: str, one: Condition, given: Given) -> str:
    if "*" not in one.value or one.relation not in ("=", "<>"):
        return f"{column} {one.relation} {given(one.value)}"
    return f"{column} {'NOT ' * (one.relation == '<>')}LIKE {given(like_pattern(one.value))}"


async def pages(db: Database, search: Search, cells: Collection[int] | None = None) -> AsyncIterator[list[Hit]]:
    """In order of name. Collections are described under pinned plans, since a free planner would read every counter.

    All cells are asked, unless `cells` has those of the search's `only_names`.
    """
    async for matches in read_ahead(_matches(db, search, cells)):
        described = await describe(db, [match["id"] for match in matches if match["bytes"] is None])
        totals = {id_: (one.type, one.length, one.bytes) for id_, one in described.items()}
        yield [
            Hit(scope, name, *totals[id_]) if size is None else Hit(scope, name, "FILE", 1, size)
            for id_, scope, name, size, *_ in matches
            if size is not None or id_ in totals
        ]


async def names(db: Database, search: Search, cells: Collection[int] | None = None) -> AsyncIterator[list[str]]:
    async for matches in read_ahead(_matches(db, search, cells)):
        yield [match["name"] for match in matches]


async def describe(db: Database, ids: Iterable[int]) -> dict[int, listings.Description]:
    born = homes.by_cell({id_: home_of(id_) for id_ in ids})
    found = await side_by_side(db.cell(at).read(partial(listings.describe_at_home, ids=born[at])) for at in born)
    return await listings.summed(db, (one for some in found for one in some.values()))


async def _matches(db: Database, search: Search, cells: Collection[int] | None) -> AsyncIterator[list[asyncpg.Record]]:
    _Statement(search, db.grid)  # A faulty search is refused even if no cell is asked.
    async for page in interleaved(db, partial(_born_at, search=search), itemgetter("scope", "name"), cells):
        doubtful = {row["id"]: met for row in page if (met := row.get("but_for_totals"))} if db.grid.cells else {}
        failed = await _failing(db, search, doubtful) if doubtful else ()
        yield [row for row in page if row["id"] not in failed] if failed else page


async def _failing(db: Database, search: Search, doubtful: Mapping[int, list[int]]) -> set[int]:
    """Those spread collections whose totals fit none of the alternatives that they meet otherwise."""
    tests = [list(filter(_is_on_totals, conditions)) for conditions in search.alternatives]
    counted = [id_ for id_, met in doubtful.items() if any(one.key == "events" for n in met for one in tests[n])]
    described, events = await describe(db, doubtful), await metadata.events_in_parts(db, counted)

    def meets(id_: int, one: Condition) -> bool:
        total = events.get(id_) if one.key == "events" else getattr(described.get(id_), one.key, None)
        return total is not None and bool(_RELATIONS[one.relation](total, _number(one.value)))

    return {id_ for id_, met in doubtful.items() if not any(all(meets(id_, one) for one in tests[n]) for n in met)}


async def _born_at(db: Database, search: Search) -> AsyncIterator[list[asyncpg.Record]]:
    """Each page is a read of its own."""
    after = ("" if search.recursive else search.scope, "")

    keys = {one.key for conditions in search.alternatives for one in conditions} - {*BUILT_IN}
    leading: list[Condition | None] = []
    probing_for = 0.0  # Seconds.

    async def rows(tx: Tx, statement: _Statement) -> list[asyncpg.Record]:
        return await tx.rows(statement.text, *after, *statement.arguments)

    async def page(tx: Tx) -> list[asyncpg.Record]:
        nonlocal leading, probing_for
        statement = _Statement(search, tx.grid, packed := await packed_search.packed_keys(tx, keys))
        # Where most links have one parent, it would read them all for each member. Nor is a block's test cheap.
        if "beneath(" in statement.text or any(statement.probed):
            await tx.execute("SET LOCAL enable_seqscan = off")
        if not any(statement.probed):
            return await rows(tx, statement)
        if not leading:
            leading, probing_for = await packed_search.rarest(tx, statement.probed, _value)
        if probing_for:
            await tx.connection.execute(f"SAVEPOINT probing; SET LOCAL statement_timeout = {1000 * probing_for:.0f}")
            with suppress(asyncpg.QueryCanceledError):
                found = await rows(tx, statement)
                await tx.connection.execute("ROLLBACK TO probing")
                return found
            probing_for = 0
            await tx.connection.execute("ROLLBACK TO probing")
        return await rows(tx, _Statement(search, tx.grid, packed, leading))

    async def timed_page(tx: Tx) -> list[asyncpg.Record]:
        await tx.execute(f"SET LOCAL statement_timeout = '{PATIENCE}s'")
        try:
            return await page(tx)
        except asyncpg.QueryCanceledError:
            raise RequestTooLarge(f"The search took over {PATIENCE} s. Narrow it by the start of the name.") from None

    if search.only_names:
        yield await db.read(lambda tx: rows(tx, _Statement(search, tx.grid)))
        return
    while True:
        found = await db.read_unpinned(timed_page)  # Only the planner can tell which index suits these values.
        yield found
        if len(found) < PAGE:
            return
        after = found[-1]["scope"], found[-1]["name"]


def _is_a_name(one: Condition) -> bool:
    return one.key == "name" and one.relation == "=" and "*" not in one.value


def _is_on_totals(one: Condition) -> bool:
    return one.key in ("bytes", "length") or (one.key == "events" and bool(NUMBER.fullmatch(one.value)))
