"""The cluster at a glance."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Literal

import msgspec

import kestrel
from kestrel.api.call import Call
from kestrel.api.monitoring.measuring import Measurer
from kestrel.api.table import Who, route
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.views import measures, summing
from kestrel.decisions.reports.problems import Problem, problems
from kestrel.decisions.reports.upload_waits import upload_waits
from kestrel.decisions.stores import scrubbing
from kestrel.decisions.stores.store_habits import is_asked_to_sync, move_problem, seal_of, syncs_pulls
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.grid import Grid
from kestrel.model.measures import Contents, Fill, Measures, Queue, Worker
from kestrel.model.stores import Seal, Store, StoreKind
from kestrel.model.sums import added_by_key

MOST_CASES = 50
_UNKNOWN: tuple[int | None, int | None, int | None] = None, None, None

StoreState = Literal["ok", "sick", "downtime", "draining", "off"]


class StoreInfo(msgspec.Struct):
    name: str
    url: str
    read_urls: Sequence[str]
    type: Literal["disk", "tape"]
    site: str
    attributes: Mapping[str, str]
    capacity: int | None  # The lesser of the next two.
    stated_capacity: int | None
    reported_capacity: int | None  # The free space that it last reported, plus what Kestrel then had there.
    reported_at: datetime | None
    report_problem: str | None
    space_report: str | None
    files: int | None  # Available replicas. These three are null while a cell is silent.
    bytes: int | None
    used_bytes: int | None  # With the room of replicas that are on their way in or out.
    state: StoreState
    reason: str | None
    kind: StoreKind | None
    token_base: str | None
    seal: Seal  # As it is done now.
    move_problem: str | None  # Why the store, or one of its data servers, does not seal by a move.
    fresh_sums: bool
    syncs: bool  # By Kestrel's checksum program.
    syncs_on_request: bool
    syncs_pulls: bool
    uploads_wait: str | None  # Why an upload there waits out the settling, and what would end that.
    exclusive: bool
    readers: Mapping[str, str | None]  # By URL: why it is not used, or null if it is.
    checked_in_days: float | None  # The scrubber's round over all its replicas, at its budgets. Null for never.
    read_in_days: float | None  # The same for reading them, which alone finds rot. Both are null if the totals are.
    silent_cells: Sequence[int]  # For want of which its totals are null.


class CellInfo(msgspec.Struct):
    """All else is null while it does not answer."""

    cell: int
    answers: bool
    queues: Sequence[Queue] | None = None
    transactions_per_second: float | None = None  # Those that it leads.
    crossings_per_second: float | None = None  # Those of them that include another cell.
    prepared: int | None = None  # Crossings that wait there for their leaders.
    oldest_prepared_seconds: float | None = None


class Status(msgspec.Struct):
    version: str
    problems: list[Problem]
    deletion_paused: bool
    stores: list[StoreInfo]
    workers: Sequence[Worker]
    queues: Sequence[Queue] | None  # These two are null while a cell is silent.
    stuck_rules: int | None
    cells: list[CellInfo]  # Empty if there is only one.
    backed_up: bool  # Whether Kestrel has been told to back the catalogue up continuously.
    filling: Sequence[Fill]  # What an upgrade has left to do, in the cells that answer.


def _state(store: Store, time: datetime) -> tuple[StoreState, str | None]:
    if store.in_downtime(time):
        return "downtime", f"until {end:%Y-%m-%d %H:%M} UTC" if (end := store.down_until(time)) else None
    if store.sick:
        return "sick", store.sickness
    if store.draining:
        return "draining", None
    if store.failed_test:
        return "off", f"no new rules until it passes its test: {store.failed_test}"
    if store.redirects_plain:
        return "off", "it redirects to plain http"
    switches = {"reading": store.can_read, "writing": store.can_write, "deleting": store.can_delete}
    off = [name for name, on in switches.items() if not on]
    return ("off", f"no {', '.join(off)}") if off else ("ok", None)


def _stores(grid: Grid, contents: Mapping[int, Contents], silent: Sequence[int], time: datetime) -> list[StoreInfo]:
    waits = upload_waits(grid, time)
    return [
        StoreInfo(
            *(store.name, store.url, store.read_urls, "tape" if store.tape else "disk"),
            *(store.site_name, store.attributes, store.limit, store.capacity),
            *(store.reported_capacity, store.reported_at, store.report_problem, store.space_report),
            *(_UNKNOWN if silent else contents[store.id]),
            *_state(store, time),
            store.kind,
            store.token_base,
            seal_of(store),
            move_problem(store),
            store.sums_afresh,
            store.syncs_when_summing,
            is_asked_to_sync(store),
            syncs_pulls(store),
            waits.get(store.id),
            bool(store.exclusive),
            {url: store.reader_tests.get(url, "it has not been tried yet") or None for url in store.readers},
            *(scrubbing.NEVER if silent else scrubbing.rounds(grid, store, *contents[store.id][:2])),
            silent,
        )
        for store in sorted(grid.stores.values(), key=lambda store: store.name)
    ]


@route("GET", "/v1/stores", Who.USER)
async def list_stores(call: Call) -> list[StoreInfo]:
    """While a cell is silent, they are listed as in the status, without totals."""

    async def work(tx: Tx) -> tuple[Grid, dict[int, Contents], datetime]:
        return tx.grid, await measures.stored(tx, tx.grid.stores), await tx.now()

    async def unless_away(db: Database) -> tuple[Grid, dict[int, Contents], datetime] | None:
        try:
            return await db.read(work)
        except ServiceUnavailable:
            if not db.grid.cell:
                raise
            return None

    answers = await call.context.db.everywhere(unless_away)
    silent = [cell for cell, answer in answers.items() if not answer]
    grids, contents, times = zip(*filter(None, answers.values()), strict=True)
    return _stores(summing.grid(grids), added_by_key(contents), silent, times[0])


@route("GET", "/v1/status", Who.USER)
async def show_status(call: Call) -> Status:
    """All is well if `problems` is empty. Each has only its first cases."""
    now = await call.shared(Measurer).measure()
    return Status(
        kestrel.__version__,
        [msgspec.structs.replace(problem, cases=problem.cases[:MOST_CASES]) for problem in problems(now)],
        now.deletion_paused,
        _stores(now.grid, now.stored, sorted(now.silent), now.time),
        now.workers,
        None if now.silent else now.queues,
        None if now.silent else now.stuck_rules,
        [_cell(cell, own) for cell, own in now.cells.items()],
        bool(now.backups),
        now.fills,
    )


def _cell(cell: int, own: Measures | None) -> CellInfo:
    return CellInfo(cell, True, own.queues, *own.crossings[:4]) if own else CellInfo(cell, False)
