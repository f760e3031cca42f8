"""Reports that a replica is suspect, bad, out of reach or unwanted."""

from collections import defaultdict
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from functools import partial
from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec

from kestrel.api.batching.merging import Merged, attempt, for_each, refusal_or_result, without_refusals
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.inputs import MANY
from kestrel.api.reads.urls import replica_at
from kestrel.api.replies import Failure
from kestrel.api.rucio_forms import Named, rucio_date
from kestrel.api.table import ONLY_CHECKS, Input, Who, nothing, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import reports
from kestrel.catalogue.lifecycle.reports import Report
from kestrel.catalogue.names import homes
from kestrel.model.errors import InvalidObject, KestrelError
from kestrel.model.names import parse_did
from kestrel.net.clock import clock
from kestrel.net.pacing import paced

Reason = Annotated[str, msgspec.Meta(max_length=1000)] | None
Refused = dict[str, list[str]]  # By store: what was named, and why it was not accepted.
_NAME = attrgetter("did")
_SUSPECTS: Merged[Report, None] = Merged(reports.suspect, writes=True)


class Suspect(Input):
    did: str
    store: str


class Suspects(Input):
    replicas: Annotated[list[Suspect], MANY]
    reason: Reason = None


class Noted(msgspec.Struct):
    did: str
    store: str
    error: Failure | None


class NamedReplica(Named):
    rse: str


class BadReplicas(Input):
    replicas: Annotated[list[str | NamedReplica], MANY]
    reason: Reason = None
    force: bool = False  # Rucio asks for it to declare a replica bad twice.


class FilesAtStore(Input):
    rse: str
    dids: Annotated[list[Named], MANY]
    reason: Reason = None


class Pfns(Input):
    pfns: Annotated[list[str], MANY]
    reason: Reason = None


class PfnStates(Pfns, kw_only=True):
    state: Literal["BAD", "SUSPICIOUS", "TEMPORARY_UNAVAILABLE"]
    expires_at: datetime | None = None


class Tombstones(Input):
    replicas: Annotated[list[NamedReplica], MANY]


class Unwanted(Input):
    rse: str
    files: Annotated[list[Named], MANY]
    ignore_availability: bool = True  # The reaper waits for a store that is switched off.


class SuspicionFilter(Input):
    rse_expression: str | None = None
    younger_than: datetime | None = None
    nattempts: Annotated[int, msgspec.Meta(ge=0, le=10**9)] = 0


class Suspicion(msgspec.Struct):
    scope: str
    name: str
    rse: str
    cnt: int
    created_at: str | None


def _utc(moment: datetime) -> datetime:
    return moment if moment.tzinfo else moment.replace(tzinfo=UTC)


async def _reports(call: Call, named: Sequence[str | NamedReplica], reason: Reason) -> list[Report | KestrelError]:
    async def report(one: str | NamedReplica) -> Report | KestrelError:
        if isinstance(one, NamedReplica):
            return Report(one.did, one.rse, call.author, reason)
        try:
            store, file, replica = await replica_at(call, one)
        except KestrelError as refusal:
            return refusal_or_result(refusal)
        return Report(file.did, store.name, call.author, reason, replica.incarnation)

    return await for_each(call, report, named)


async def _suspect(call: Call, given: list[Report | KestrelError]) -> list[KestrelError | None]:
    if not call.grid.cells:
        outcomes = await _SUSPECTS.each(call, given)
        if not call.grid.cells:  # The write has brought the grid up to date.
            return outcomes
    cells = await name_cells.locate(call, (one.did for one in given if isinstance(one, Report)))
    return await _SUSPECTS.each(call, given, lambda report: cells.get(report.did, 0))


def _refused(named: Sequence[str | NamedReplica], outcomes: Sequence[KestrelError | None]) -> Refused:
    refused = defaultdict(list)
    for one, outcome in zip(named, outcomes, strict=True):
        if outcome:
            store, shown = ("unknown", one.partition("?")[0]) if isinstance(one, str) else (one.rse, one.did)
            refused[store].append(f"{shown} {outcome.message}")
    return refused


@route("POST", "/v1/suspects", Who.USER, repeats=ONLY_CHECKS)
async def report_suspects(call: Call, body: Suspects) -> list[Noted]:
    """Kestrel reads each replica at its store, and believes only that."""

    def report(one: Suspect) -> Report:
        return Report(parse_did(one.did), one.store, call.author, body.reason)

    outcomes = await _suspect(call, [attempt(report, one) async for one in paced(body.replicas)])
    return [
        Noted(one.did, one.store, Failure.of(outcome) if outcome else None)
        for one, outcome in zip(body.replicas, outcomes, strict=True)
    ]


@route("POST", "/replicas/suspicious", Who.USER, status=201, repeats=ONLY_CHECKS)
async def report_suspect_urls(call: Call, body: Pfns) -> Refused:
    return _refused(body.pfns, await _suspect(call, await _reports(call, body.pfns, body.reason)))


@route("GET", "/replicas/suspicious", Who.USER, unbounded=True)
async def list_suspicions(call: Call, query: SuspicionFilter) -> list[Suspicion]:
    """What readers have reported, whatever the probe then found."""
    grid = await call.current_grid()
    stores = grid.index.checked(query.rse_expression) if query.rse_expression else grid.stores
    since = _utc(query.younger_than or clock.wall() - timedelta(days=10))
    found = await reports.suspicions(call.context.db, since, query.nattempts, stores)
    return [
        Suspicion(scope, name, grid.stores[id_].name, count, rucio_date(at)) for scope, name, id_, count, at in found
    ]


@route("POST", "/replicas/bad", Who.OWNER, status=201, adds=nothing)
async def declare_bad(call: Call, body: BadReplicas) -> Refused:
    """Unlists the replicas at once. Their bytes go only after another copy has been checked."""
    found = await _reports(call, body.replicas, body.reason)
    sound = [one for one in found if isinstance(one, Report)]

    async def work(tx: Tx) -> Refused:
        outcomes = iter(await homes.each(tx, sound, _NAME, reports.declare_bad))
        return _refused(body.replicas, [one if isinstance(one, KestrelError) else next(outcomes) for one in found])

    # Its tries meet in cell 0, since a repeat may find other URLs listed.
    return await call.write(work)


def _in_one_list(refused: Refused) -> list[str]:
    return [line for lines in refused.values() for line in lines]


@route("POST", "/replicas/bad/dids", Who.OWNER, status=201, adds=nothing, answer=_in_one_list)
async def declare_bad_at_store(call: Call, body: FilesAtStore) -> list[str]:
    named: list[str | NamedReplica] = [NamedReplica(one.scope, one.name, body.rse) for one in body.dids]
    return _in_one_list(await declare_bad(call, BadReplicas(named, body.reason)))


@route("POST", "/replicas/bad/pfns", Who.OWNER, status=201, adds=nothing)
async def declare_states(call: Call, body: PfnStates) -> None:
    """All or none. TEMPORARY_UNAVAILABLE hides the replicas from look-ups until `expires_at`."""
    found, until = without_refusals(await _reports(call, body.pfns, body.reason)), body.expires_at
    if (until is None) == (body.state == "TEMPORARY_UNAVAILABLE"):
        raise InvalidObject("The state TEMPORARY_UNAVAILABLE, and no other, goes with expires_at.")

    async def work(tx: Tx) -> None:
        record = reports.declare_bad if body.state == "BAD" else reports.suspect
        hide = partial(reports.hide, until=_utc(until)) if until else None
        without_refusals(await homes.each(tx, found, _NAME, hide or record))

    await name_cells.write(call, list(map(_NAME, found)), work)


@route("POST", "/replicas/tombstone", Who.OWNER, status=201, adds=nothing)
async def release_replicas(call: Call, body: Tombstones) -> None:
    """Lets the reaper have these replicas now. A locked replica or a last copy is refused."""
    unwanted = [Report(one.did, one.rse, call.author) for one in body.replicas]

    async def work(tx: Tx) -> None:
        for there, own in (await homes.split(tx, unwanted, _NAME)).items():
            await reports.release(there, own)

    await name_cells.write(call, list(map(_NAME, unwanted)), work)


@route("DELETE", "/replicas", Who.OWNER)
async def release_replicas_at_store(call: Call, body: Unwanted) -> None:
    await release_replicas(call, Tombstones([NamedReplica(one.scope, one.name, body.rse) for one in body.files]))


@route("POST", "/traces", Who.PUBLIC, status=201)
async def ignore_trace(call: Call, body: Any) -> None:
    """Rucio's client sends traces with no token, so they are not believed."""
