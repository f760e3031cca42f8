"""A collection's shared rows: which of their columns a part has from its home, and how they are read and written."""

from collections.abc import Callable, Collection, Iterable, Sequence
from datetime import datetime, timedelta
from functools import cache
from typing import Any, NamedTuple

from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.nodes.past_moments import Passage
from kestrel.net.clock import steady

Row = dict[str, Any]  # As JSON.
Rows = dict[tuple[int, ...], Row]  # By key.
Shift = Callable[[datetime], datetime]

JITTER = timedelta(seconds=1)  # Two cells' clocks are never read at one instant.


class Table(NamedTuple):
    name: str
    key: str
    of: str  # Selects the rows `t` of the collections $1.
    copied: str  # Besides the key.
    moments: str = ""  # Copied too, and put into the part's clock.
    past: str = ""  # Likewise, but they keep their order with drains and the naming of heirs.
    local: str = ""  # The guard's triggers name these as well.

    @property
    def columns(self) -> list[str]:
        return f"{self.key} {self.copied} {self.moments} {self.past}".split()


DIDS = Table(
    "dids",
    key="id",
    of="id = ANY($1)",
    copied="bytes adler32 owner kind state guid md5 scope name inherited",
    moments="created_at",
    local="keeper",
)
COLLECTIONS = Table("collections", key="id", of="id = ANY($1)", copied="open monotonic")
ERASURES = Table(
    "erasures",
    key="did",
    of="did = ANY($1)",
    copied="account person cause stage ended giver held_at serial",
    moments="asked_at due window_from timed_at",
)
QUEUED = Table(
    "queued_orders",
    key="did serial",
    of="did = ANY($1)",
    copied="account giver person cause held_at begun",
    moments="due timed_at",
)
RULES = Table(
    "rules",
    key="id",
    of="did = ANY($1) AND NOT ended",
    copied="""uuid did account clauses grouping stores weight source_expression activity priority locked purge comment
        subscription ended erases by_upload order_giver order_person order_serial gained wall_ahead notify meta
        paused awaits_upload tapes ignore_availability""",
    moments="expires_at updated_at clause_ends timed_at",
    past="created_at worded_at moves",
    local="shortfall announced stuck_since was completed tenths",
)
CLASHES = Table(
    "clashes",
    key="rule dataset store",
    of="rule = ANY(ARRAY(SELECT id FROM rules WHERE did = ANY($1) AND NOT ended))",
    copied="tried",
)
LINKS = Table("links", key="parent child", of="child = ANY($1)", copied="", moments="joined_at")
# A dataset keeps its placement when it leaves a container, but a part needs only those of the rules above it.
PLACEMENTS = Table(
    "placements",
    key="rule dataset",
    of="""(rule, dataset) IN (
        SELECT r.id, up.did FROM above($1) up,
            LATERAL (SELECT id FROM rules WHERE did = up.ancestor AND NOT ended OFFSET 0) r)""",
    copied="stores",
    past="chosen_at",
)
SHARED = DIDS, COLLECTIONS, ERASURES, QUEUED, RULES, CLASHES, LINKS, PLACEMENTS


class Difference(NamedTuple):
    """Of one table. The home's rows are by the part's clock."""

    table: Table
    home: Rows
    part: Rows

    @property
    def gone(self) -> list[Row]:
        return [row for key, row in self.part.items() if key not in self.home]

    @property
    def new(self) -> list[Row]:
        return [row for key, row in self.home.items() if key not in self.part]

    def differing(self, columns: Collection[str] = (), within: timedelta = JITTER) -> list[Row]:
        """The home's rows that the part lacks, or has otherwise in any of these columns. By default in any at all."""

        def same(ours: Row, theirs: Row) -> bool:
            return all(_alike(ours[name], theirs[name], within) for name in columns or ours)

        return [row for key, row in self.home.items() if not (key in self.part and same(row, self.part[key]))]


Readings = dict[object, tuple[float, Any]]  # Of one home, while nothing changes there. Each says when it was made.


async def differences(
    home: Tx, part: Tx, tables: Sequence[Table], ids: Collection[int], known: Readings | None = None
) -> list[Difference]:
    known, statement = {} if known is None else known, _reading(tuple(tables))
    if (key := (statement, *ids)) not in known:
        found = await home.row(statement, list(ids))
        known[key] = steady(), found
    read_at, (ours, *wanted) = known[key]
    ours += timedelta(seconds=steady() - read_at)
    [(theirs, *had)] = await part.rows(statement, list(ids))
    passage = Passage(home.grid, ours, part.grid, theirs)
    return [
        Difference(
            table, _by_key(table, one, passage.from_now, cache(passage.past)), _by_key(table, other, _same, _same)
        )
        for table, one, other in zip(tables, wanted, had, strict=True)
    ]


async def put(part: Tx, table: Table, rows: Collection[Row]) -> None:
    if rows:
        columns, key = ", ".join(table.columns), table.key.split()
        changes = ", ".join(f"{name} = excluded.{name}" for name in table.columns if name not in key)
        await part.execute(
            f"""INSERT INTO {table.name} ({columns}) OVERRIDING SYSTEM VALUE
            SELECT {columns} FROM jsonb_populate_recordset(NULL::{table.name}, $1)
            ON CONFLICT ({", ".join(key)}) DO UPDATE SET {changes}""",
            [_as_json(row) for row in rows],
        )


async def drop(part: Tx, table: Table, rows: Iterable[Row]) -> None:
    key = table.key.split()
    arrays = ", ".join(f"${n}::bigint[]" for n, _ in enumerate(key, 1))
    statement = f"DELETE FROM {table.name} WHERE ({', '.join(key)}) IN (SELECT * FROM unnest({arrays}))"
    await part.for_all(statement, (tuple(row[name] for name in key) for row in rows))


@cache
def _reading(tables: tuple[Table, ...]) -> str:
    each = (
        f"(SELECT jsonb_agg(t) FROM (SELECT {', '.join(table.columns)} FROM {table.name} WHERE {table.of}) t)"
        for table in tables
    )
    return f"SELECT catalogue_clock(), {', '.join(each)}".replace("$1", "$1::bigint[]")


def _by_key(table: Table, rows: list[Row] | None, from_now: Shift, past: Shift) -> Rows:
    key = table.key.split()
    shifts = dict.fromkeys(table.moments.split(), from_now) | dict.fromkeys(table.past.split(), past)
    return {
        tuple(row[name] for name in key): row | {name: _shifted(row[name], by) for name, by in shifts.items()}
        for row in rows or ()
    }


def _same(moment: datetime) -> datetime:
    return moment


def _shifted(value: Any, by: Shift) -> Any:
    """A moment, a list of them, or a rule's moves."""
    if isinstance(value, list):
        return [_shifted(one, by) for one in value]
    if isinstance(value, dict):
        return value | {name: _shifted(value.get(name), by) for name in ("since", "until")}
    return value and by(datetime.fromisoformat(value))


def _alike(ours: Any, theirs: Any, within: timedelta) -> bool:
    if isinstance(ours, datetime) and isinstance(theirs, datetime):
        return abs(ours - theirs) <= within
    if isinstance(ours, list) and isinstance(theirs, list):
        return len(ours) == len(theirs) and all(_alike(*pair, within) for pair in zip(ours, theirs, strict=True))
    if isinstance(ours, dict) and isinstance(theirs, dict):
        return ours.keys() == theirs.keys() and all(_alike(ours[name], theirs[name], within) for name in ours)
    return bool(ours == theirs)


def _as_json(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_as_json, value))
    if isinstance(value, dict):
        return {name: _as_json(one) for name, one in value.items()}
    return value.isoformat() if isinstance(value, datetime) else value
