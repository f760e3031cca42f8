"""Copies one cell's whole grid to another, for a cell that cannot follow it change by change."""

import json
from collections.abc import Callable
from datetime import datetime, timedelta
from typing import Any, NamedTuple

from kestrel.catalogue.cells.sides import COPIED, Change, Copied
from kestrel.catalogue.db import timekeeping
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.timeline import Timeline

Row = dict[str, Any]

SHARED_RIGHTS = "kind NOT IN ('files', 'collections')"
SAME_MOMENT = timedelta(seconds=5)


class Export(NamedTuple):
    """A cell's grid at one revision."""

    revision: int
    tables: dict[str, list[Change]]
    rights: list[tuple[Any, ...]]
    clock: timekeeping.Reading
    mark: int


async def export(tx: Tx) -> Export:
    """From one snapshot."""
    [(revision, mark)] = await tx.rows("SELECT revision, mark FROM this_cell")
    tables = {name: [Change.of(revision, name, row) for row in await tx.column(t.export)] for name, t in COPIED.items()}
    rights = [tuple(row) for row in await tx.rows("SELECT account, kind, serial FROM rights_given")]
    return Export(revision, tables, rights, await timekeeping.read(tx.connection), mark)


def changes(ours: Export, wanted: Export) -> list[Change]:
    """What makes the tables that are `wanted` out of ours. Rows go before any come, since a name may have passed on."""
    gone: list[Change] = []
    come: list[Change] = []
    for name, rows in wanted.tables.items():
        table = COPIED[name]
        had = {_key(table, one.becomes): one.becomes for one in ours.tables[name]}
        for one in rows:
            was = had.pop(_key(table, one.becomes), {})
            # An account's date also tells one cluster from another, and so never changes.
            moved = _by_our_clock(ours.clock, wanted.clock, always_same=name == "accounts")
            becomes = one.becomes | {column: moved(one.becomes[column], was.get(column)) for column in table.moments}
            if was.get("heirs") and was["heirs"] == becomes["heirs"]:  # Our rules are older or newer than our date.
                becomes["heirs_at"] = was["heirs_at"]
            if becomes != was:
                come.append(_change(wanted.revision, name, was, becomes))
        gone[:0] = [_change(wanted.revision, name, was, {}) for was in had.values()]
    return gone + come


async def take_rights(tx: Tx, wanted: Export) -> None:
    await tx.execute(f"DELETE FROM rights_given WHERE {SHARED_RIGHTS}")
    await tx.for_all(
        "INSERT INTO rights_given SELECT *, catalogue_now() FROM unnest($1::int[], $2::text[], $3::bigint[]) "
        f"r (account, kind, serial) WHERE {SHARED_RIGHTS}",
        wanted.rights,
    )


def _key(table: Copied, row: Row) -> tuple[object, ...]:
    return tuple(row[column] for column in table.key)


def _change(revision: int, table: str, was: Row, becomes: Row) -> Change:
    """It has no moment of its own, since those in it are by our clock already."""
    return Change(revision, table, json.dumps({"was": was or None, "becomes": becomes or None}), was, becomes)


def _by_our_clock(
    ours: timekeeping.Reading, theirs: timekeeping.Reading, *, always_same: bool
) -> Callable[[str | None, str | None], str | None]:
    """One that is past keeps its time of day, and one to come the time that is left."""

    def moved(text: str | None, had: str | None) -> str | None:
        if not text or "infinity" in text:
            return text
        moment = datetime.fromisoformat(text)
        if moment > theirs.moment + SAME_MOMENT:
            moment += ours.moment - theirs.moment
        else:
            moment = Timeline(ours.gaps).from_wall(Timeline(theirs.gaps).to_wall(moment))
        if had and "infinity" not in had and (always_same or abs(datetime.fromisoformat(had) - moment) < SAME_MOMENT):
            return had
        return moment.isoformat()

    return moved
