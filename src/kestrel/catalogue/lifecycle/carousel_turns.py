"""Turns the carousels. Each dataset gets an ordinary rule, which commits together with its row, in whatever cells.

Invariant: a dataset begins only if it fits the carousel's disk, and occupies that until its bytes are gone.
"""

from collections.abc import Collection
from datetime import timedelta
from functools import partial
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import tape_folders
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import progress, rules
from kestrel.catalogue.policy.carousels import MOST_FILES
from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import Share
from kestrel.model.carousels import ACTIVITY, MADE_BY, Stage
from kestrel.model.errors import (
    AccessDenied,
    DataIdentifierNotFound,
    DuplicateRule,
    KestrelError,
    RSENotFound,
    ServiceUnavailable,
)
from kestrel.model.events import Event
from kestrel.model.names import Did
from kestrel.model.rules import Clause, Rule, RuleRequest, RuleState, Terms
from kestrel.model.units import format_size

SQL = statements_beside(__file__)

BEGUN_AT_ONCE, FOLLOWED_AT_ONCE = 20, 500
REST = timedelta(seconds=5)  # After a refusal.
UNKEPT = "No rule keeps {:,} of its files at another store."
HELD = "Some of its copies may stay until its other rules are met."


async def _turn(db: Database, share: Share) -> bool:
    id_ = share.item[1]
    active = await db.read(lambda tx: tx.rows(SQL.active, id_))
    ruled = [row["position"] for row in active if row["state"] != Stage.LEAVING]
    for start in range(0, len(ruled), FOLLOWED_AT_ONCE):
        await db.run(partial(_follow, id_=id_, positions=ruled[start : start + FOLLOWED_AT_ONCE]))
    for row in active:
        if row["state"] == Stage.LEAVING:
            await _see_off(db, id_, row)
    try:
        for _ in range(BEGUN_AT_ONCE):
            if not await db.run(partial(_begin_next, id_=id_)):
                return False
    except ServiceUnavailable:
        raise
    except KestrelError as refusal:
        await db.run(partial(_note_refusal, id_=id_, why=refusal.message))
        return False
    return True


STEP = steps.Step("Turning a carousel", "did", _turn, limit=None)


async def turn_all(db: Database) -> bool:
    """Returns whether more datasets may begin at once."""
    running = [] if db.grid.cell else await db.peek(lambda tx: tx.rows(SQL.running))
    return await steps.each(db, STEP, list(map(tuple, running)), at_once=4)


async def _rules_of(tx: Tx, rows: Collection[asyncpg.Record]) -> dict[UUID, Rule]:
    found: dict[UUID, Rule] = {}
    for home, own in (await parts.by_home(tx, rows, lambda row: row["dataset"])).items():
        found |= await rules.get(home, [row["rule"] for row in own])
    return found


async def _follow(tx: Tx, id_: int, positions: list[int]) -> None:
    """Announces the datasets that are whole, and ends the rules of those that are freed.

    A rule that ends in any other way frees its dataset. One that has been locked or given away is no longer ours.
    """
    if not (carousel := await tx.row(SQL.take, id_)):
        return
    rows = await tx.rows(SQL.ruled, id_, positions)
    live = await _rules_of(tx, rows)
    states = await progress.of(tx, [rule.id for rule in live.values()])
    changes: list[tuple[int, int, Stage, int, str | None]] = []
    for position, dataset, uuid, state, occupies, note in rows:
        home, now = await parts.home(tx, dataset), states.get(rule.id) if (rule := live.get(uuid)) else None
        if not rule or not now or state == Stage.FREED:
            if rule and not rule.terms.locked and rule.account == carousel["account"]:
                await rules.end(home, [rule.id], "rule.removed", _actor(carousel))
            why = "Its rule ended before it was whole." if state == Stage.RECALLING else note
            changes.append((id_, position, Stage.LEAVING, occupies, why))
            continue
        if ripe := state == Stage.RECALLING and now.state is RuleState.OK:
            home.events.append(Event("carousel.ready", dataset, uuid, carousel["store"], carousel["uuid"].hex))
        if ripe or now.bytes > occupies or now.error != note:
            changes.append((id_, position, Stage.READY if ripe else Stage(state), max(occupies, now.bytes), now.error))
    await tx.for_all(SQL.change, changes)


def _actor(carousel: asyncpg.Record) -> str:
    return f"carousel {carousel['uuid'].hex[:12]}"


async def _see_off(db: Database, id_: int, row: asyncpg.Record) -> None:
    """Copies that stay for an unmet rule keep their room from later datasets, but do not keep the carousel running."""

    async def remains(tx: Tx, datasets: list[int]) -> list[asyncpg.Record]:
        return await tx.rows(SQL.remains, *datasets, row["store"], row["rule"])

    each = await parts.read_each(db, [row["dataset"]], remains)
    left, held = (sum(own[column] for [own] in each) for column in range(2))
    if left == held and not row["others_wait"]:
        left = 0
    note = f"{(row['note'] or '').removesuffix(HELD).strip()} {HELD if held else ''}".strip() or None
    if (left, note) != (row["occupies"], row["note"]) or not left:
        await db.run(lambda tx: tx.execute(SQL.shrink, id_, row["position"], left, note))


async def _begin_next(tx: Tx, id_: int) -> bool:
    """Returns whether the next has begun or been skipped."""
    if not (carousel := await tx.row(SQL.take, id_)):
        return False
    if not (row := await tx.row(SQL.next, id_)):
        if await tx.value(SQL.end, id_):
            how = "stopped" if carousel["stopped"] else "done"
            tx.events.append(Event("carousel.ended", detail=f"{carousel['uuid'].hex}: {carousel['name']} is {how}"))
        return False
    room = carousel["disk"] - await tx.value(SQL.occupied, id_)
    if room < row["bytes"] <= carousel["disk"] or await tx.value(SQL.resting, id_, REST):
        return False
    each, dataset = await parts.of(tx, row["dataset"]), row["dataset"]
    totals = [(await tape_folders.totals(part, [dataset]))[dataset] for part in each]
    files, size = sum(files for files, _ in totals), sum(size for _, size in totals)
    await tx.execute(SQL.resize, id_, row["position"], files, size)
    if size > carousel["disk"] or files > MOST_FILES:
        return await _skip(tx, id_, row, f"It has grown to {files:,} files and {format_size(size)}.")
    if size > room:
        return False
    if unkept := sum([await part.value(SQL.unkept, dataset, carousel["store"]) for part in each]):
        if any([await part.value(SQL.unsettled, dataset) for part in each]):
            return False
        return await _skip(tx, id_, row, UNKEPT.format(unkept))
    if not (uuid := await _state_rule(tx, carousel, row)):
        return await _skip(tx, id_, row, "It has been erased.")
    await tx.execute(SQL.begin, id_, row["position"], uuid)
    return True


async def _state_rule(tx: Tx, carousel: asyncpg.Record, row: asyncpg.Record) -> UUID | None:
    """In words of its own, or the account's own rule for that store would be refused as its duplicate."""
    if not (store := tx.grid.stores.get(carousel["store"])):
        raise RSENotFound("Its store has been removed.")
    if not await tx.value(SQL.is_active, carousel["account"]):
        raise AccessDenied("Its account is not active.")
    clauses, comment = (Clause(1, store.name),), MADE_BY + carousel["uuid"].hex
    terms = Terms(clauses, activity=ACTIVITY, priority=carousel["priority"], purge=True, comment=comment)
    home, did, actor = await parts.home(tx, row["dataset"]), Did(row["scope"], row["name"]), _actor(carousel)
    while True:
        terms = terms.reworded()
        [outcome] = await rules.add(home, [RuleRequest(did, carousel["account"], terms, actor=actor, own_word=True)])
        if not isinstance(outcome, KestrelError):
            return outcome.uuid
        if isinstance(outcome, DataIdentifierNotFound):
            return None
        if not isinstance(outcome, DuplicateRule):
            raise outcome


async def _skip(tx: Tx, id_: int, row: asyncpg.Record, why: str) -> bool:
    await tx.execute(SQL.skip, id_, row["position"], why)
    return True


async def _note_refusal(tx: Tx, id_: int, why: str) -> None:
    await tx.execute(SQL.note_refusal, id_, why)
