"""What the audit has found, and what people decide about it."""

from collections.abc import AsyncIterator
from datetime import datetime
from functools import partial
from typing import Annotated
from uuid import UUID

import msgspec
from msgspec import Meta

from kestrel.api import dates
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.replies import Failure
from kestrel.api.table import Input, Who, nothing, route
from kestrel.catalogue.audit import dark, findings
from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import lost_files, write_offs
from kestrel.catalogue.names import homes
from kestrel.catalogue.people import accounts
from kestrel.model.audit import DarkState, LossOutcome
from kestrel.model.cells import home_of
from kestrel.model.errors import Conflict, InvalidObject
from kestrel.model.findings import DarkFinding, Declaration, Loss, SoleCopy, StoreAudit
from kestrel.model.names import parse_did

Names = Annotated[list[Annotated[str, Meta(max_length=5000)]], Meta(max_length=MOST_HELD)]
Number = Annotated[int, Meta(ge=0, le=2**62)]


class OneStore(Input):
    store: str | None = None


class LostFilter(OneStore):
    account: str | None = None
    written_off: bool = False  # Those instead.


class DarkFilter(Input):
    state: list[DarkState] = msgspec.field(default_factory=list)  # By default all but those merely sighted.


class LossFilter(Input):
    outcome: list[LossOutcome] = msgspec.field(default_factory=list)


class Approval(Input):
    files: Number  # How many the operator saw held.


class Declaring(Input):
    reason: Annotated[str, Meta(max_length=1000)]
    names: Names | None = None  # DIDs or paths.
    after: Number | None = None  # For the whole store: 0, and then each answer's `next`.
    before: Annotated[datetime, Meta(tz=True)] | None = None  # The first answer's, so that new copies are spared.
    dry_run: bool = False


class WritingOff(Input):
    dids: Names


class WrittenOff(msgspec.Struct):
    did: str
    error: Failure | None


@route("GET", "/v1/audit", Who.USER)
async def show_audit(call: Call, query: OneStore) -> list[StoreAudit]:
    grid = await call.current_grid()
    stores = [grid.store_named(query.store)] if query.store else grid.stores.values()
    return await findings.of_all(call.context.db, stores)


@route("GET", "/v1/audit/{store}/dark", Who.USER)
async def list_dark_files(call: Call, store: str, query: DarkFilter) -> AsyncIterator[list[DarkFinding]]:
    id_ = (await call.store(store)).id
    for state in query.state or list(DarkState)[1:]:
        async for page in findings.pages(call.context.db, findings.dark_page, UUID(int=0), id_, state):
            yield page


@route("GET", "/v1/audit/{store}/losses", Who.USER)
async def list_losses(call: Call, store: str, query: LossFilter) -> AsyncIterator[list[Loss]]:
    id_ = (await call.store(store)).id
    for outcome in query.outcome or LossOutcome:
        async for page in findings.pages_of_all(call.context.db, findings.losses_page, id_, outcome):
            yield page


@route("GET", "/v1/lost", Who.USER)
async def list_lost_files(call: Call, query: LostFilter) -> AsyncIterator[list[Loss]]:
    """Registered files that have no copy left."""
    store = (await call.store(query.store)).id if query.store else None
    if name := query.account:
        await call.read(lambda tx: accounts.named(tx, name))
    async for page in findings.pages_of_all(call.context.db, findings.lost_page, name, store, query.written_off):
        yield page


@route("POST", "/v1/lost/write-off", Who.OWNER, adds=nothing)
async def write_off(call: Call, body: WritingOff) -> list[WrittenOff]:
    """Takes lost files out of their datasets, so that their rules can be satisfied. They return if their bytes do."""
    names = [parse_did(did) for did in body.dids]

    async def work(tx: Tx) -> list[WrittenOff]:
        errors = await homes.each(tx, names, lambda did: did, partial(write_offs.write_off, author=call.author))
        outcomes = zip(body.dids, errors, strict=True)
        return [WrittenOff(did, Failure.of(error) if error else None) for did, error in outcomes]

    return await name_cells.write(call, names, work)


@route("POST", "/v1/audit/{store}/approve", Who.ADMIN)
async def approve_dark_files(call: Call, store: str, body: Approval) -> None:
    """Lets the held dark files be deleted."""

    async def work(tx: Tx) -> None:
        if (held := await dark.approve(tx, tx.grid.store_named(store).id, body.files)) not in (0, body.files):
            raise Conflict(
                f"{store} now holds {held:,} dark files, not {body.files:,}. Nothing was approved.", held=held
            )

    await call.write(work, long=True)


@route("POST", "/v1/audit/{store}/accept", Who.ADMIN)
async def accept_store(call: Call, store: str) -> None:
    """For a store that has lost its marker folder with everything else: believes again what it says is missing."""
    await call.change_grid(lambda tx: lost_files.accept_as_it_is(tx, tx.grid.store_named(store)))


@route("POST", "/v1/audit/{store}/declare-lost", Who.ADMIN)
async def declare_lost(call: Call, store: str, body: Declaring) -> Declaration:
    """Unlists replicas without asking their store: those named, or the next page of all."""
    if (body.names is None) == (body.after is None):
        raise InvalidObject("Give either names, or after for the whole store.")

    async def work(tx: Tx) -> Declaration:
        where = tx.grid.store_named(store)
        before = tx.grid.timeline.from_wall(body.before) if body.before else await tx.now()
        unknown: list[str] = []
        following = None
        if body.after is None:
            gone, unknown = await lost_files.named_at(tx, where, body.names or [])
        else:
            gone, following = await lost_files.page_at(tx, where, body.after, before)
        if not body.dry_run:
            await lost_files.declare(tx, where, gone, body.reason)
        sole = [file for file in gone if len(file.available) == 1]
        owners = await accounts.names_of(tx, {file.owner for file in sole})
        copies = [SoleCopy(str(file.did), owners[file.owner], file.bytes) for file in sole]
        return Declaration(len(gone), sum(file.bytes for file in gone), copies, unknown, following, before)

    at = home_of((body.after or 0) + 1)
    return dates.of_cell(await call.write(work, at=at), at)
