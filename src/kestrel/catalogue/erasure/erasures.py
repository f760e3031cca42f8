"""Asking for an erasure, and taking it back. `erasing` carries it out.

scheduled -> waiting (for other rules) <-> window (in which to undo it) -> final
"""

from collections.abc import Callable, Collection, Mapping, Sequence
from datetime import datetime, timedelta
from itertools import chain
from typing import NamedTuple
from uuid import UUID

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.erasure import delete_after, ended_rules, forecast, orders, recording, subjects
from kestrel.catalogue.erasure.orders import Case
from kestrel.catalogue.names import dids, parts
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.catalogue.policy import rules
from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause, Giver, Order
from kestrel.model.erasure import EndedRule, Stage
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.files import DidKind
from kestrel.model.names import Did
from kestrel.model.settings import DELETION_PAUSED, ERASURE_WINDOW, SCRATCH

SQL = statements_beside(__file__)


class Erasure(msgspec.Struct):
    did: str
    type: str
    account: str
    cause: str
    stage: Stage
    due: datetime | None  # When it begins, if it is scheduled; when it becomes final, in the window.
    waits_for: list[str]
    ended_rules: list[str]
    files: int | None = None  # In the answer to the request: what the dataset holds, or the file itself.
    bytes: int | None = None
    rule: str | None = None  # The one whose "delete after" will begin it.
    seen: str | msgspec.UnsetType = msgspec.UNSET  # Of a dry run: the name of the state that it saw.


class Undone(msgspec.Struct):
    cancelled: bool  # False if there was nothing to undo.
    restored_rules: list[str] = []
    refused_rules: list[str] = []  # Each with the reason.
    endless_rules: list[str] = []  # Those of the restored whose "delete after" had run out. They have no end now.
    threats: list[str] = []  # What will erase it, or what is in it, all the same, and how to cancel that.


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
    entry = (await dids.find_part(tx, [did]))[did]
    entry.check_author(author)
    if request is None or await tx.value(SQL.note_request, request):
        await recording.step_back(tx, [entry.id], even_if_begun=True)
        await schedule(tx, entry, author, Cause.ERASE, timedelta(0))
        await recording.drop_repeated(tx, [entry.id])
        if not tx.grid[DELETION_PAUSED]:
            await begin(tx, (await orders.of(tx, [entry.id])).items())
    if not (found := await describe(tx, await tx.rows(SQL.of_dids, [entry.id], tx.grid[ERASURE_WINDOW]))):
        raise UnsupportedOperation(f"This request was made before, and {did} is not being erased now. Use a new id.")
    sizes = [(await part.rows(SQL.size, entry.id))[0] for part in await parts.of(tx, entry.id)]
    found[0].files, found[0].bytes = map(sum, zip(*sizes, strict=True))
    return found[0]


async def set_lifetime(tx: Tx, entry: Entry, lifetime: timedelta | None, author: Author) -> None:
    """The erasure begins that long from now, or never. One that has begun is undone."""
    rules.check_lifetime(lifetime)
    await _undo(tx, entry, author)
    if lifetime is not None:
        await schedule(tx, entry, author, Cause.LIFETIME, lifetime)


async def schedule(tx: Tx, entry: Entry, author: Author, cause: Cause, delay: timedelta) -> datetime:
    """For a DID that has no order, or whose order has stepped back. Returns when it begins."""
    due: datetime | None = await tx.value(
        SQL.schedule, entry.id, _owner(entry, author), author.account, author.person, cause, delay
    )
    if due is None or entry.did not in await dids.find_part(tx, [entry.did]):
        raise Retry("it was erased, or given another order, meanwhile")
    tx.events.append(
        Event(
            "erasure.asked", entry.id, detail=f"begins {tx.grid.timeline.to_wall(due):%F %T} UTC", actor=author.person
        )
    )
    return due


async def take(tx: Tx, ids: Collection[int]) -> list[int]:
    """Locks those of these erasures that are not final."""
    return await tx.column(SQL.take, list(ids))


async def begin(tx: Tx, given: Collection[tuple[int, Order]]) -> None:
    """Ends the rules that these orders end, and keeps their terms for an undo. Their DIDs' erasures are taken."""
    found = await subjects.load(tx, ids := list({id_ for id_, _ in given}))
    own = [rule.id for subject in found.values() for rule in subject.rules if rule.did == subject.id]
    # Judged again once the rules are taken, since one may just have been locked or given away.
    rows = {row["id"]: row for row in await tx.rows(SQL.take_rules, own)}
    found = await subjects.load(tx, ids)
    going = {cover.id for id_, order in given if id_ in found for cover in ending.rules_ended(found[id_], order)}
    ended = await ended_rules.end(tx, [row for id_, row in rows.items() if id_ in going])
    for row in await tx.rows(SQL.with_ended, ids):
        ended[row["did"]][:0] = ended_rules.stored(row)
    for id_, order in given:
        for rule in ended[id_]:
            if ending.would_end(order, rule.account, rule.gained, rule.by_upload):
                rule.ended_by += (int(order.serial),)
    await _set_ended(tx, {id_: some for id_, some in ended.items() if some})
    await tx.for_all(SQL.begin, ((id_, order.serial) for id_, order in given))
    await reconsider(tx, await orders.cases(tx, ids))


async def _set_ended(tx: Tx, ended: Mapping[int, list[EndedRule]]) -> None:
    await tx.for_all(SQL.set_ended, ((id_, msgspec.json.encode(some).decode()) for id_, some in ended.items()))


async def reconsider(tx: Tx, taken: Mapping[int, Case]) -> list[int]:
    """Sends these erasures to wait, or opens their windows. Returns those that nothing holds up."""
    clear = [id_ for id_, case in taken.items() if case.verdict.clear]
    await tx.for_all(SQL.wait, ((id_,) for id_ in taken.keys() - clear))
    for id_, due in await tx.rows(SQL.open_window, clear, tx.grid[ERASURE_WINDOW]) if clear else ():
        tx.events.append(
            Event("erasure.due", id_, detail=f"can be undone until {tx.grid.timeline.to_wall(due):%F %T} UTC")
        )
    return clear


async def lapse(tx: Tx, taken: Mapping[int, Case]) -> int:
    """Calls off the orders on these DIDs that have lost their force, and returns how many. Call it last."""
    behind = [(id_, Case(taken[id_].subject, order)) for id_, order in await orders.queued(tx, taken)]
    void = {(id_, case.order.serial): why for id_, case in (*taken.items(), *behind) if (why := case.verdict.void)}
    tx.events += [Event("erasure.lapsed", id_, detail=why) for (id_, _), why in void.items() if taken[id_].subject]
    if void:
        await _rearm(tx, await _call_off(tx, void, None))
    return len(void)


async def _rearm(tx: Tx, restated: Mapping[int, list[EndedRule]]) -> None:
    if armed := await ended_rules.rearm(tx, restated):
        await delete_after.review(tx, armed)


async def obstacles(tx: Tx, ids: Collection[int]) -> dict[int, list[str]]:
    """For those of these DIDs whose erasure cannot go on, why not."""
    verdicts = {id_: case.verdict for id_, case in (await orders.cases(tx, ids)).items()}
    return {
        id_: [f"nothing, and will lapse: {verdict.void}"] if verdict.void else list(verdict.obstacles)
        for id_, verdict in verdicts.items()
        if not verdict.clear
    }


async def foresee(tx: Tx, entry: Entry, account: int, own_rule: UUID) -> Foresight:
    subject = (await subjects.load(tx, [entry.id]))[entry.id]
    subject = subject._replace(rules=tuple(rule for rule in subject.rules if rule.uuid != own_rule))
    order = Order(Cause.DELETE_AFTER, account, Giver(account))
    ends = ending.rules_ended(subject, order)
    verdict = ending.judge(subject._replace(rules=tuple(rule for rule in subject.rules if rule not in ends)), order)
    return Foresight(not verdict.void, [str(rule) for rule in ends], list(verdict.obstacles))


async def undo(tx: Tx, did: Did, author: Author) -> Undone:
    found = await dids.find_part(tx, [did])
    if did not in found and await tx.value(SQL.was_erased, *did):
        raise UnsupportedOperation(f"The erasure of {did} is final, and cannot be undone.")
    undone = await _undo(tx, found[did], author)
    [threats] = (await forecast.threats(tx, [id_ := found[did].id])).values()
    undone.threats = forecast.in_words(str(did), threats)
    # Only if nothing was cancelled, since a refusal would roll the undo back.
    if not undone.cancelled and any(one.rule and one.on == id_ for one in threats):
        raise UnsupportedOperation(" ".join(undone.threats))
    return undone


async def _undo(tx: Tx, entry: Entry, author: Author) -> Undone:
    entry.check_author(author)
    cancelled = {row["did"]: ended_rules.stored(row) for row in await tx.rows(SQL.cancel, [entry.id])}
    await tx.for_all(SQL.empty_queue, ((id_,) for id_ in cancelled))
    undone = Undone(bool(cancelled), *await ended_rules.restate(tx, cancelled, author.person))
    if entry.did not in await dids.find_part(tx, [entry.did]):
        raise Retry("it was erased meanwhile")
    if undone.cancelled:
        tx.events.append(Event("erasure.undone", entry.id, actor=author.person))
    return undone


async def take_back(
    tx: Tx, ids: Collection[int], chosen: Callable[[Order], bool], person: str | None, *, rearm: bool = False
) -> list[int]:
    """Calls off the chosen orders on these DIDs. Returns the DIDs that had one.

    The rules that come back say "delete after" again only with `rearm`.
    """
    ids = await take(tx, ids)
    given = [*(await orders.of(tx, ids)).items(), *await orders.queued(tx, ids)]
    off = {(id_, order.serial) for id_, order in given if chosen(order)}
    back = await _call_off(tx, off, person)
    if rearm:
        await _rearm(tx, back)
    return sorted(back)


async def _call_off(tx: Tx, off: Collection[tuple[int, float]], person: str | None) -> dict[int, list[EndedRule]]:
    """Takes DIDs and serials. The rules that no other order has ended are stated again, and returned by DID."""
    await tx.for_all(SQL.unqueue, off)
    back, kept, replaced = {}, {}, []
    for row in await tx.for_all(SQL.with_ended, {(id_,) for id_, _ in off}):
        id_, ended = row["did"], ended_rules.stored(row)
        standing = {serial for serial in (row["serial"], *row["queued"]) if (id_, serial) not in off}
        back[id_] = [rule for rule in ended if standing.isdisjoint(rule.ended_by)]
        if standing:
            kept[id_] = [rule for rule in ended if not standing.isdisjoint(rule.ended_by)]
            replaced += [] if row["serial"] in standing else [(id_,)]
    await tx.for_all(SQL.cancel, ((id_,) for id_ in back.keys() - kept.keys()))
    await tx.for_all(SQL.promote, replaced)
    await _set_ended(tx, kept)
    await ended_rules.restate(tx, back, person)
    return back


async def call_off_for_leaver(tx: Tx, account: int, most: int) -> int:
    """Calls off some of the erasures in the account's name, and returns how many. An heir inherits no order."""
    ids: list[int] = []
    while not ids and (ordered := await tx.column(SQL.ordered_by, account, most, tx.grid.cell)):
        ids = await take_back(tx, ordered, lambda order: order.account == account, None)
    tx.events += [Event("erasure.lapsed", id_, detail="its owner was retired") for id_ in ids]
    return len(ids)


async def expiry_of(tx: Tx, ids: Collection[int]) -> dict[int, datetime]:
    """When the erasure of each of these DIDs begins, or began, if it has one."""
    return {row[0]: row[1] for row in await tx.rows(SQL.expiry, list(ids))}


async def page(tx: Tx, *, account: int | None, after: int, size: int) -> list[asyncpg.Record]:
    """Rows for `describe`, in order of `id`.

    Only the last page is short, although some end while it is read. A spread collection's is listed at its home.
    """
    rows: list[asyncpg.Record] = []
    while (wanted := size - len(rows)) > 0:
        ids = await tx.column(SQL.of_account if account else SQL.of_all, account, after, wanted, tx.grid.cell)
        rows += await tx.rows(SQL.of_dids, ids, tx.grid[ERASURE_WINDOW])
        if len(ids) < wanted:
            break
        after = max(ids)
    return rows


async def concerning(tx: Tx, did: int) -> list[int]:
    """The DID, and the datasets with which it goes."""
    return [did, *{threat.on for threat in (await forecast.threats(tx, [did]))[did]} - {did}]


async def of(tx: Tx, ids: list[int]) -> list[Erasure]:
    """With those that a "delete after" or a mark will begin. Ask at the DIDs' home, whose dates alone count."""
    standing = await orders.in_force(tx, await subjects.load(tx, ids))
    own = await describe(tx, await tx.rows(SQL.of_dids, ids, tx.grid[ERASURE_WINDOW]))
    erasing = [rule for given in standing.values() for rule in given if isinstance(rule, UUID)]
    return own + await _by_marks(tx, ids) + await _foretold(tx, erasing)


async def _by_marks(tx: Tx, ids: list[int]) -> list[Erasure]:
    """Those that the next sweep will schedule."""
    found = []
    for one in chain(*(await forecast.threats(tx, ids)).values()) if tx.grid[SCRATCH].times else ():
        if one.after:
            account, due = await tx.value(SQL.account_name, one.order.account), await tx.now() + one.after
            found.append(Erasure(one.name, DidKind.FILE, account, Cause.HELD, "scheduled", due, [], []))
    return found


async def page_by_rules(
    tx: Tx, account: int | None, after: tuple[int, int], size: int
) -> tuple[list[Erasure], tuple[int, int] | None]:
    """All that a "delete after" will begin, and the key of the next page if there may be one."""
    rows = await tx.rows(SQL.erasing_rules, account, *after, size, tx.grid.cell)
    standing = await orders.in_force(tx, await subjects.load(tx, {row["did"] for row in rows}))
    erasing = [row["uuid"] for row in rows if row["uuid"] in standing.get(row["did"], ())]
    return await _foretold(tx, erasing), (rows[-1]["account"], rows[-1]["did"]) if rows else None


async def _foretold(tx: Tx, erasing: Sequence[UUID]) -> list[Erasure]:
    return [
        Erasure(name, kind, account, Cause.DELETE_AFTER, "scheduled", due, [], [], rule=rule.hex)
        for name, kind, account, due, rule in await tx.rows(SQL.by_rules, erasing)
    ]


async def describe(tx: Tx, rows: Sequence[asyncpg.Record]) -> list[Erasure]:
    waits = await obstacles(tx, [row["id"] for row in rows if row["stage"] in ("waiting", "window")])
    paused = ["deletion to be resumed"] if tx.grid[DELETION_PAUSED] else []

    def one(row: asyncpg.Record) -> Erasure:
        held_up = [] if row["stage"] == "scheduled" else waits.get(row["id"], [])
        return Erasure(
            type=row["kind"],
            **{name: row[name] for name in ("did", "account", "cause")},
            stage="waiting" if held_up else row["stage"],
            due=row["due"] if row["stage"] in ("scheduled", "window") and not held_up else None,
            waits_for=held_up + paused,
            ended_rules=[UUID(rule["uuid"]).hex for rule in row["ended"]],
        )

    return list(map(one, rows))
