"""What people say of replicas: that one looks wrong, is out of reach for a while, or is no longer wanted."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from datetime import datetime, timedelta
from operator import itemgetter
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.audit import probes
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.decisions.deletion.sparing import irreplaceable
from kestrel.decisions.stores.reporting import Allowance, Look
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierNotFound,
    InvalidObject,
    KestrelError,
    ReplicaIsLocked,
    ReplicaNotFound,
)
from kestrel.model.events import Event
from kestrel.model.files import DidKind, File, Replica, ReplicaState
from kestrel.model.names import Did
from kestrel.model.settings import READ_DIRECTLY, REPORTED_BYTES
from kestrel.model.tasks import Job
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

REMEMBERED = timedelta(days=30)
LONGEST_HIDING = timedelta(days=30)
MOST_RECORDED = 100  # Reports of one replica that enter its history while it is under suspicion.
MOST_SUSPICIONS = 100_000  # In one listing.


class Report(NamedTuple):
    did: Did
    store: str
    author: Author
    reason: str | None = None
    incarnation: int | None = None  # If the report named a URL: it then says nothing of a later copy.


Located = tuple[File, Replica]


def _locate(
    tx: Tx, reports: Sequence[Report], found: dict[int, File], entries: dids.Entries, *, owners_only: bool
) -> list[Located | KestrelError]:
    outcomes: list[Located | KestrelError] = []
    for report in reports:
        if owners_only and report.did in entries:
            entries[report.did].check_author(report.author)
        try:
            entry, store = entries[report.did], tx.grid.store_named(report.store, hint=report.store == reports[0].store)
            if entry.kind is not DidKind.FILE or entry.id not in found:
                raise DataIdentifierNotFound(f"{report.did} is not a file.")
            there = found[entry.id].at(store.id, ReplicaState.AVAILABLE)
            if not there or report.incarnation not in (None, there[0].incarnation):
                raise ReplicaNotFound(f"{report.did} has no such available replica at {store.name}.")
            outcomes.append((found[entry.id], there[0]))
        except KestrelError as refusal:
            outcomes.append(refusal)
    return outcomes


async def _look(tx: Tx, reports: Sequence[Report], *, owners_only: bool) -> list[Located | KestrelError]:
    entries = await dids.find_part(tx, (report.did for report in reports))
    found = await files.look(tx, (entry.id for entry in entries.values()))
    return _locate(tx, reports, found, entries, owners_only=owners_only)


def _refusals(outcomes: Sequence[Located | KestrelError]) -> list[KestrelError | None]:
    return [outcome if isinstance(outcome, KestrelError) else None for outcome in outcomes]


async def suspect(tx: Tx, reports: list[Report]) -> list[KestrelError | None]:
    """Anyone may report. The verifier reads the replica, and only its finding counts.

    An account that reports many waits behind the others, and has only so many bytes of large files read.
    """
    outcomes = await _look(tx, reports, owners_only=False)
    first = await tx.at(0)  # An account has one allowance, however many cells there are.
    now = None if first is tx else await first.now()
    rows = await first.rows(SQL.hold_allowances, list({report.author.account for report in reports}))
    allowances = {account: Allowance(*times) for account, *times in rows}
    looks: dict[Look, set[tuple[int, int]]] = defaultdict(set)
    events = []
    for report, outcome in zip(reports, outcomes, strict=True):
        if isinstance(outcome, tuple):
            file, store = outcome[0], outcome[1].store
            copied = file.bytes if file.bytes > tx.grid[READ_DIRECTLY] and not tx.grid.stores[store].tape else 0
            look = allowances[report.author.account].spend(now or file.seen_at, copied, tx.grid[REPORTED_BYTES])
            looks[look].add((file.id, store))
            events.append(Event("replica.suspected", file.id, None, store, report.reason, report.author.person))
    first.defer(SQL.save_allowances, [(account, one.urgent_at, one.reading_at) for account, one in allowances.items()])
    for look in sorted(looks, key=lambda look: (look.job is Job.CHECK, look.urgency)):
        await probes.ask(tx, looks[look], *look, afresh=look.job is Job.PROBE)
    pairs = set().union(*looks.values())
    counts = {(file, store): count for file, store, count in await tx.for_all(SQL.suspect, pairs)}
    once = {(event.did, event.store, event.actor): event for event in events}
    tx.events += [event for event in once.values() if counts[event.did, event.store] <= MOST_RECORDED]
    await tx.execute(SQL.forget_suspicions, REMEMBERED, 2 * len(pairs))
    return _refusals(outcomes)


async def suspicions(
    db: Database, since: WallTime, least: int, stores: Collection[int]
) -> list[tuple[str, str, int, int, datetime]]:
    """Scope, name, store, the number of reports and the time of the first. The last one reported comes first."""

    async def read(tx: Tx) -> list[tuple[WallTime, asyncpg.Record]]:
        timeline = tx.grid.timeline
        rows = await tx.rows(SQL.suspicions, timeline.from_wall(since), least, list(stores), MOST_SUSPICIONS + 1)
        return [(timeline.shown(row["last_at"]), row) for row in rows]

    found = [pair for own in (await db.everywhere(lambda cell: cell.read(read))).values() for pair in own]
    if len(found) > MOST_SUSPICIONS:
        raise InvalidObject(f"Over {MOST_SUSPICIONS:,} replicas match. Ask for fewer stores, or a shorter time.")
    return [row[:5] for _, row in sorted(found, key=itemgetter(0), reverse=True)]


async def declare_bad(tx: Tx, reports: list[Report]) -> list[KestrelError | None]:
    outcomes = await _look(tx, reports, owners_only=True)
    await replicas.record(
        tx,
        [
            replicas.Observation(
                outcome[0].id, outcome[1], replicas.Verdict.FAULTY, report.reason, report.author.person
            )
            for report, outcome in zip(reports, outcomes, strict=True)
            if isinstance(outcome, tuple)
        ],
    )
    return _refusals(outcomes)


async def hide(tx: Tx, reports: list[Report], until: WallTime) -> list[KestrelError | None]:
    """Leaves the replicas out of look-ups until then. No data moves and rules stay OK, so it is not for owners."""
    if not all(report.author.admin for report in reports):
        raise AccessDenied("Only an administrator may hide a replica. If it is wrong, report it or declare it bad.")
    if until > await tx.wall() + LONGEST_HIDING:
        raise InvalidObject(f"A replica can be hidden for {LONGEST_HIDING.days} days at most. Or declare it bad.")
    outcomes = await _look(tx, reports, owners_only=True)
    located = [outcome for outcome in outcomes if isinstance(outcome, tuple)]
    await tx.execute(SQL.forget_outages)
    end = tx.grid.timeline.from_wall(until)
    await tx.execute(SQL.hide, [file.id for file, _ in located], [one.incarnation for _, one in located], end)
    detail = f"until {until:%Y-%m-%d %H:%M:%S %Z}: {reports[0].reason}" if reports else None
    tx.events += [Event("replica.hidden", file.id, store=replica.store, detail=detail) for file, replica in located]
    return _refusals(outcomes)


async def release(tx: Tx, reports: list[Report]) -> None:
    """Ends the wait of unlocked replicas, all or none. The reaper then deletes them as it does any spare copy."""
    entries = await dids.find_part(tx, (report.did for report in reports))
    async with files.hold(tx, (entry.id for entry in entries.values())) as held:
        for outcome in _locate(tx, reports, held, entries, owners_only=True):
            if isinstance(outcome, KestrelError):
                raise outcome
            file, replica = outcome
            store = tx.grid.stores[replica.store]
            if any(lock.store == store.id for lock in file.locks):
                raise ReplicaIsLocked(f"A rule keeps {file.did} at {store.name}. Remove the rule instead.")
            if len(file.available) == 1:
                raise ReplicaIsLocked(f"{store.name} has the last copy of {file.did}. Only erasing removes that.")
            if replica is irreplaceable(file) and not replica.cached_at:
                raise ReplicaIsLocked(
                    f"{store.name} has the last copy of {file.did} outside a cache. Give it a rule elsewhere."
                )
            file.change(replica, keep_until=None, cached_at=None)
            tx.events.append(Event("replica.released", file.id, store=store.id))
