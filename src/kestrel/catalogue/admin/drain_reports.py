"""What is left at a store that is being drained, and why."""

from datetime import datetime
from functools import partial
from itertools import chain

import msgspec

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.catalogue.policy import progress
from kestrel.decisions.deletion.dooming import READ_FIRST
from kestrel.decisions.placing.draining import Cause
from kestrel.model.errors import NotFound, ServiceUnavailable
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.model.sums import folded
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

MOST_GROUPS = 1000
UNDER_WAY = {
    Cause.RULE: "Their rule is copying them elsewhere.",
    Cause.LAST_COPY: "They are being copied elsewhere.",
    Cause.DELETING: "They go once another copy has settled and passed its check.",
    Cause.WRITING: "They were being written when the drain began.",
    Cause.ERASING: "Their owner is erasing them. They go when that is final.",
}
LOST = (
    "These files have no good copy, so what is left of them is kept. See `kestrel audit lost`. "
    "Once written off, they leave when the store has shown that it has no good bytes, or is drained with --dead."
)
NEEDED = (
    "The rule has no files here, but no other stores can meet it. Drain with --move-rules, unless the rule is locked, "
    "or see `kestrel rule move`."
)


class Group(msgspec.Struct):
    cause: Cause
    files: int
    bytes: int
    example: str
    rule: str | None
    account: str | None
    blocked: bool  # Waiting alone may not help.
    why: str


class Report(msgspec.Struct):
    store: str
    destination: str
    started_at: datetime
    done: bool
    files: int  # Now. The groups are as the last whole pass found them.
    bytes: int
    groups: list[Group]
    more_groups: bool


async def of_all(db: Database, name: str) -> Report:
    """A drain is done only once it is in every cell."""

    async def of_cell(cell: Database) -> Report | None:
        try:
            return await cell.read(partial(report, name=name))
        except NotFound:
            if not cell.grid.cell:
                raise
        return None

    answers = await db.everywhere(of_cell)
    if behind := [cell for cell, answer in answers.items() if not answer]:
        raise ServiceUnavailable(
            f"Cell {behind[0]} has not heard of the drain. It is safe to try again.", cell=behind[0]
        )
    reports = list(filter(None, answers.values()))
    [whole] = folded([reports], "store", done=all, files=sum, bytes=sum, groups=_joined, more_groups=any)
    more = whole.more_groups or len(whole.groups) > MOST_GROUPS
    return msgspec.structs.replace(whole, groups=whole.groups[:MOST_GROUPS], more_groups=more)


def _joined(of_cells: list[list[Group]]) -> list[Group]:
    """A group speaks as a cell does that has files of it, and if possible as one in which it is blocked."""
    ranked = sorted(chain(*of_cells), key=lambda one: (not one.files, not one.blocked))
    groups = folded([ranked], "cause rule", files=sum, bytes=sum)
    return sorted(groups, key=lambda one: (one.rule is not None, not one.blocked, -one.files))


async def report(tx: Tx, name: str) -> Report:
    """Of this cell."""
    store = tx.grid.store_named(name)
    if not (drain := await tx.row(SQL.drain, store.id)):
        raise NotFound(f"{name} is not being drained. To start: kestrel store drain {name}")
    files, size = (await stores.contents(tx, [store.id]))[store.id]
    rows = await tx.rows(SQL.remains, store.id, drain["last_pass"], MOST_GROUPS + 1)
    rows = rows if files else [row for row in rows if not row["files"]]
    stuck_move = await tx.value(SQL.stuck_move, store.id)
    states = await progress.here(tx, {stuck_move or 0, *(row[1] for row in rows)})
    errors = {id_: one.error for id_, one in states.items()}
    obstacles = {
        Cause.LAST_COPY: errors.get(stuck_move),
        Cause.DELETING: _closed_to_deletion(tx, store) or await failing_deletion(tx, store.id),
        Cause.WRITING: store.sickness if store.down else await tx.value(SQL.failing_archival, store.id),
        Cause.LOST: LOST,
    }
    groups = []
    for cause, rule, count, bytes_, example, refusal, uuid, account in rows[:MOST_GROUPS]:
        obstacle = refusal or errors.get(rule) or (obstacles.get(cause) if count else NEEDED)
        why = obstacle or UNDER_WAY[cause]
        groups.append(Group(Cause(cause), count, bytes_, example, uuid and uuid.hex, account, bool(obstacle), why))
    done = drain["emptied"] and not files
    return Report(name, drain["destination"], drain["started_at"], done, files, size, groups, len(rows) > MOST_GROUPS)


async def failing_deletion(tx: Tx, store: int) -> str | None:
    error: str | None = await tx.value(SQL.failing_deletion, store, READ_FIRST)
    return error


def _closed_to_deletion(tx: Tx, store: Store) -> str | None:
    if tx.grid[DELETION_PAUSED]:
        return "All deletion is paused."
    if not store.open_for_deletion(clock.of(tx.grid.cell).now()):
        return f"{store.name} is not open for deletion."
    return store.sickness if store.down else None
