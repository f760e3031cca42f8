"""Asking for an erasure, and taking it back. `erasing` carries it out.

scheduled -> waiting (for other rules) <-> window (in which to undo it) -> final
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from datetime import datetime, timedelta
from typing import Literal, NamedTuple
from uuid import UUID

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.catalogue.policy import rules
from kestrel.model.errors import DuplicateRule, KestrelError, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.names import Did
from kestrel.model.rules import RuleRequest, Terms
from kestrel.model.settings import DELETION_PAUSED, ERASURE_WINDOW

SQL = statements_beside(__file__)

Cause = Literal["erase", "lifetime", "delete after", "held"]
Stage = Literal["scheduled", "waiting", "window", "final"]


class EndedRule(msgspec.Struct):
    uuid: UUID
    terms: Terms
    expires_at: datetime | None
    subscription: int | None
    by_upload: bool


class Erasure(msgspec.Struct):
    did: str
    type: str
    account: str
    cause: Cause
    stage: Stage
    due: datetime | None  # When it begins, if it is scheduled; when it becomes final, in the window.
    waits_for: list[str]
    ended_rules: list[str]


class Undone(msgspec.Struct):
    cancelled: bool  # False if there was nothing to undo.
    restored_rules: list[str] = []
    refused_rules: list[str] = []  # Each with the reason.


class Foresight(NamedTuple):
    """What an account's "delete after" would do, as things are now."""

    erases: bool
    ends: list[str]
    waits_for: list[str]


def _owner(entry: Entry, author: Author) -> int:
    """An administrator erases in the name of the maker."""
    entry.check_author(author)
    return entry.owner if author.admin else author.account


async def erase(tx: Tx, did: Did, author: Author, request: UUID | None = None) -> Erasure:
    """A repeat of a `request` changes nothing, so one that arrives late cannot override an undo."""
    entry = (await dids.find(tx, [did]))[did]
    entry.check_author(author)
    if request is None or await tx.value(SQL.note_request, request):
        await _schedule(tx, entry, author, "erase", timedelta(0))
        if not tx.grid[DELETION_PAUSED]:
            await begin(tx, [entry.id])
    if not (found := await describe(tx, await tx.rows(SQL.of_dids, [entry.id], tx.grid[ERASURE_WINDOW]))):
        raise UnsupportedOperation(f"This request was made before, and {did} is not being erased now. Use a new id.")
    return found[0]


async def set_lifetime(tx: Tx, entry: Entry, lifetime: timedelta | None, author: Author) -> None:
    """The erasure begins that long from now, or never. One that has begun is undone."""
    rules.check_lifetime(lifetime)
    await _undo(tx, entry, author)
    if lifetime is not None:
        await _schedule(tx, entry, author, "lifetime", lifetime)


async def _schedule(tx: Tx, entry: Entry, author: Author, cause: Cause, delay: timedelta) -> None:
    due = await tx.value(SQL.schedule, entry.id, _owner(entry, author), author.person, cause, delay)
    if due is None or entry.did not in await dids.find(tx, [entry.did]):
        raise Retry("it was erased meanwhile")
    tx.events.append(Event("erasure.asked", entry.id, detail=f"begins {due:%F %T} UTC", actor=author.person))


async def begin(tx: Tx, ids: Collection[int]) -> None:
    """Ends the rules that these taken erasures end, and keeps their terms for an undo."""
    ended: dict[int, list[EndedRule]] = defaultdict(list)
    rows = await tx.rows(SQL.rules_to_end, list(ids))
    for row in rows:
        rule = rules.from_row(row)
        ended[rule.did].append(EndedRule(rule.uuid, rule.terms, rule.expires_at, rule.subscription, row["by_upload"]))
    await rules.end(tx, [row["id"] for row in rows], "rule.erased")
    await tx.for_all(SQL.begin, ((id_, msgspec.json.encode(ended[id_]).decode()) for id_ in ids))
    await reconsider(tx, ids)


async def reconsider(tx: Tx, ids: Collection[int]) -> list[int]:
    """Sends these taken erasures to wait, or opens their windows. Returns those that nothing holds up."""
    found = await obstacles(tx, ids)
    clear = [id_ for id_ in ids if id_ not in found]
    await tx.execute(SQL.wait, list(found))
    for id_, due in await tx.rows(SQL.open_window, clear, tx.grid[ERASURE_WINDOW]):
        tx.events.append(Event("erasure.due", id_, detail=f"can be undone until {due:%F %T} UTC"))
    return clear


async def obstacles(tx: Tx, ids: Collection[int]) -> dict[int, list[str]]:
    found: dict[int, list[str]] = defaultdict(list)
    for row in await tx.rows(SQL.covering, list(ids)):
        found[row["subject"]].append(_named(row))
    for id_, parent, monotonic in await tx.rows(SQL.keepers, list(ids)):
        found[id_].append(f"{parent}, which holds it and is {'monotonic' if monotonic else 'of another account'}")
    return dict(found)


async def rules_of_others(tx: Tx, ids: Collection[int], account: int) -> dict[int, str]:
    """For each DID that a rule of another account covers, one such rule in words."""
    return {row["subject"]: _named(row) for row in await tx.rows(SQL.covering, list(ids)) if row["account"] != account}


def _named(rule: asyncpg.Record) -> str:
    return f"{'locked ' * rule['locked']}rule {rule['uuid'].hex} of {rule['owner']} on {rule['target']}"


async def foresee(tx: Tx, entry: Entry, account: int, own_rule: UUID) -> Foresight:
    ends: list[str] = []
    waits_for: list[str] = []
    for row in await tx.rows(SQL.covering, [entry.id]):
        uploaded = row["by_upload"] and not row["locked"] and (row["did"], row["account"]) == (entry.id, account)
        if row["uuid"] != own_rule:
            (ends if uploaded else waits_for).append(_named(row))
    return Foresight(account in (entry.owner, entry.scope_owner), ends, waits_for)


async def undo(tx: Tx, did: Did, author: Author) -> Undone:
    found = await dids.find(tx, [did])
    if did not in found and await tx.value(SQL.was_erased, *did):
        raise UnsupportedOperation(f"The erasure of {did} is final, and cannot be undone.")
    undone = await _undo(tx, found[did], author)
    if not undone.cancelled and (rule := await tx.value(SQL.erasing_rule, found[did].id)):
        raise UnsupportedOperation(
            f"Rule {rule.hex} will erase {did} when it expires. "
            f"To cancel that: kestrel rule update {rule.hex} --lifetime forever"
        )
    return undone


async def _undo(tx: Tx, entry: Entry, author: Author) -> Undone:
    entry.check_author(author)
    row = await tx.row(SQL.cancel, entry.id)
    if entry.did not in await dids.find(tx, [entry.did]):
        raise Retry("it was erased meanwhile")
    if not row:
        return Undone(cancelled=False)
    tx.events.append(Event("erasure.undone", entry.id, actor=author.person))
    requests = [
        RuleRequest(
            entry.did,
            row["account"],
            one.terms,
            one.expires_at - row["now"] if one.expires_at else None,
            one.uuid,
            one.subscription,
            author.person,
            by_upload=one.by_upload,
        )
        for one in msgspec.convert(row["ended"], list[EndedRule])
        if not one.expires_at or one.expires_at > row["now"]
    ]
    await tx.execute(SQL.free_rule_ids, [request.uuid for request in requests])
    undone = Undone(cancelled=True)
    for request, outcome in zip(requests, await rules.add(tx, requests), strict=True):
        if not isinstance(outcome, KestrelError):
            undone.restored_rules.append(outcome.uuid.hex)
        elif not isinstance(outcome, DuplicateRule):
            undone.refused_rules.append(f"{request.terms.wish}: {outcome.message}")
            tx.events.append(Event("rule.refused", entry.id, request.uuid, detail=undone.refused_rules[-1]))
    return undone


async def expiry_of(tx: Tx, ids: Collection[int]) -> dict[int, datetime]:
    """When the erasure of each of these DIDs begins, or began, if it has one."""
    return {row[0]: row[1] for row in await tx.rows(SQL.expiry, list(ids))}


async def page(tx: Tx, *, did: int | None, account: int | None, after: int, size: int) -> list[asyncpg.Record]:
    """Rows for `describe`, in order of `id`."""
    ids = [did] if did else await tx.column(SQL.of_account if account else SQL.of_all, account, after, size)
    return await tx.rows(SQL.of_dids, ids, tx.grid[ERASURE_WINDOW])


async def describe(tx: Tx, rows: Sequence[asyncpg.Record]) -> list[Erasure]:
    waits = await obstacles(tx, [row["id"] for row in rows if row["stage"] in ("waiting", "window")])
    paused = ["deletion to be resumed"] if tx.grid[DELETION_PAUSED] else []
    return [
        Erasure(
            type=row["kind"],
            **{name: row[name] for name in ("did", "account", "cause")},
            stage="waiting" if row["id"] in waits else row["stage"],
            due=row["due"] if row["stage"] in ("scheduled", "window") and row["id"] not in waits else None,
            waits_for=waits.get(row["id"], []) + paused,
            ended_rules=[UUID(rule["uuid"]).hex for rule in row["ended"]],
        )
        for row in rows
    ]
