"""The cluster at a glance."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Literal

import msgspec

import kestrel
from kestrel.api.call import Call
from kestrel.api.measuring import Measurer
from kestrel.api.table import Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.views import measures
from kestrel.decisions.problems import Problem, problems
from kestrel.decisions.store_habits import seal_of
from kestrel.model.grid import Grid
from kestrel.model.measures import Contents, Queue, Worker
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Seal, Store, StoreKind

MOST_CASES = 50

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
    files: int  # Available replicas.
    bytes: int
    used_bytes: int  # With the room of replicas that are on their way in or out.
    state: StoreState
    reason: str | None
    kind: StoreKind | None
    token_base: str | None
    seal: Seal  # As it is done now.
    move_problem: str | None  # Why the store, or one of its data servers, does not seal by a move.
    fresh_sums: bool
    syncs: bool


class Status(msgspec.Struct):
    version: str
    problems: list[Problem]
    deletion_paused: bool
    stores: list[StoreInfo]
    workers: Sequence[Worker]
    queues: Sequence[Queue]
    stuck_rules: int


def _state(store: Store, time: datetime) -> tuple[StoreState, str | None]:
    if store.in_downtime(time):
        return "downtime", f"until {end:%Y-%m-%d %H:%M} UTC" if (end := store.down_until(time)) else None
    if store.sick:
        return "sick", store.sickness
    if store.draining:
        return "draining", None
    if store.failed_test:
        return "off", f"no new rules until it passes its test: {store.failed_test}"
    switches = {"reading": store.can_read, "writing": store.can_write, "deleting": store.can_delete}
    off = [name for name, on in switches.items() if not on]
    return ("off", f"no {', '.join(off)}") if off else ("ok", None)


def _stores(grid: Grid, contents: Mapping[int, Contents], time: datetime) -> list[StoreInfo]:
    return [
        StoreInfo(
            *(store.name, store.url, store.read_urls, "tape" if store.tape else "disk"),
            *(store.site, store.attributes, store.limit, store.capacity),
            *(store.reported_capacity, store.reported_at, store.report_problem, store.space_report),
            *contents[store.id],
            *_state(store, time),
            store.kind,
            store.token_base,
            seal_of(store),
            store.move_problem,
            store.sums_afresh,
            store.syncs,
        )
        for store in sorted(grid.stores.values(), key=lambda store: store.name)
    ]


@route("GET", "/v1/stores", Who.USER)
async def list_stores(call: Call) -> list[StoreInfo]:
    async def work(tx: Tx) -> list[StoreInfo]:
        return _stores(tx.grid, await measures.stored(tx, tx.grid.stores), await tx.now())

    return await call.read(work)


@route("GET", "/v1/status", Who.USER)
async def show_status(call: Call) -> Status:
    """All is well if `problems` is empty. Each has only its first cases."""
    now = await call.shared(Measurer).measure()
    return Status(
        kestrel.__version__,
        [msgspec.structs.replace(problem, cases=problem.cases[:MOST_CASES]) for problem in problems(now)],
        now.grid[DELETION_PAUSED],
        _stores(now.grid, now.stored, now.time),
        now.workers,
        now.queues,
        now.stuck_rules,
    )


ONE_CELL_ONLY = True
