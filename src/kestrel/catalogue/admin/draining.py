"""Empties a store.

Rules leave a draining store by themselves, for its heirs if they allow too few others.
 The drain sees to the rest, and only with means that keep every promise: it
gives each last copy a rule of its own for a while, and lifts the marks that keep unlocked replicas from the reaper.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.copies import by_store, files
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import orders
from kestrel.catalogue.grid import rule_stores, stores
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import drift, former_locks, limits, planning, rules
from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import WHOLE, Item, Share
from kestrel.decisions.deletion.dooming import FOR_UNDO
from kestrel.decisions.deletion.sparing import stuck_rules, waiting_rules
from kestrel.decisions.placing import draining
from kestrel.decisions.placing.draining import Cause, Remainder
from kestrel.model.errors import (
    DuplicateRule,
    InsufficientTargetRSEs,
    KestrelError,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import File
from kestrel.model.rules import Clause, RuleRequest, Terms
from kestrel.model.settings import DRAIN_WINDOW

SQL = statements_beside(__file__)

ACCOUNT = "kestrel-drain"  # Owns the rules that carry last copies away. Nobody can sign in as it.
FILES_A_STEP = 500
MOVES_A_STEP = 2000
RULES_NOTED = 1001  # One more than a report shows.


class Drain(NamedTuple):
    store: int
    destination: str
    pass_number: int


class Step(NamedTuple):
    drain: Drain
    last_copies: list[File]  # Those that have no rule of the drain's yet.


async def start(tx: Tx, name: str, destination: str | None, *, move_rules: bool, dead: bool) -> None:
    """Repeating it changes where the rest goes. With `move_rules`, the stores there become its heirs."""
    store = tx.grid.store_named(name)
    destination = destination or f"type={'tape' if store.tape else 'disk'}"
    tx.grid.index.refuse_switches(destination, "a drain")
    tx.grid.index.spelled(destination)
    others = (tx.grid.stores[id_] for id_ in tx.grid.index.matching(destination) if id_ != store.id)
    if not any(other.takes_rules and not other.draining for other in others):
        raise InsufficientTargetRSEs(f"No other store in {destination!r} can be written. Name a destination that can.")
    if move_rules:
        await stores.hold(tx)
        await tx.execute(SQL.set_heirs, store.id, destination)
    await stores.change(tx, name, draining=True)
    await accounts.save(tx, {ACCOUNT: {"kind": "service", "status": "active"}})
    await limits.set_limits(tx, {(ACCOUNT, "*"): None})
    if await tx.value(SQL.start, store.id, destination, move_rules, dead):
        await tx.execute(SQL.hasten_rescues, store.id)
        tx.events.append(Event("store.draining", store=store.id, detail=f"to {destination}{', as dead' * dead}"))


async def cancel(tx: Tx, name: str) -> None:
    """What has moved stays where it is."""
    if not tx.grid.store_named(name).draining:
        raise UnsupportedOperation(f"{name} is not being drained.")
    store = await stores.change(tx, name, draining=False)
    await tx.execute(SQL.set_heirs, store.id, None)
    await tx.execute(SQL.cancel, store.id)


async def doubt_deaths(tx: Tx) -> list[str]:
    """For a catalogue that went back, since a store may have returned later. Returns what the operator should know."""
    return [
        f"{name} is still being drained, but no longer as dead. If it still is, repeat that with --dead."
        for name in sorted(tx.grid.stores[id_].name for id_ in await tx.column(SQL.doubt_deaths))
    ]


async def advance(db: Database) -> bool:
    """Takes each drain one step further. What a crash leaves undone is met again in the next pass."""
    await db.peek(lambda tx: tx.execute(SQL.end_rests))
    return await steps.each(db, DRAINING, [(store,) for store in await db.peek(lambda tx: tx.column(SQL.due))])


async def _advance_one(db: Database, share: Share) -> bool:
    [store] = share.item
    return bool(await steps.attempt(db, replace(SORTING, work=partial(_sort_page, store=store))))


async def _sort_page(db: Database, share: Share, store: int | None = None) -> Step | None:
    """Of that store's files. With no store, the page is one file that was set aside."""
    work = partial(_step, store=store, share=share) if store else partial(_step_again, item=share.item)
    if (step := await db.run(work)) and step.last_copies:
        await db.run(partial(_carry_away, drain=step.drain, last_copies=step.last_copies))
    return step


def _drain(row: asyncpg.Record) -> Drain:
    return Drain(row["store"], row["destination"], row["pass"])


async def _step(tx: Tx, store: int, share: Share) -> Step | None:
    if not (row := await tx.row(SQL.take, store)):
        return None
    drain = _drain(row)
    empty = not (await stores.contents(tx, [store]))[store][0]
    if empty or not (ids := await by_store.page(tx, store, row["after_file"], FILES_A_STEP)):
        needing = await rule_stores.needing(tx, store, RULES_NOTED) if empty else []
        await tx.for_all(
            SQL.note_remains, ((store, drain.pass_number, Cause.RULE, rule.id, 0, 0, rule.name) for rule in needing)
        )
        done = empty and not (needing or await tx.value(SQL.drifting, store, drift.STEP))
        await tx.execute(SQL.end_pass, store, drain.pass_number, done)
        if done and not row["emptied"] and await _is_last_to_finish(tx, store):
            tx.events.append(Event("store.drained", store=store))
        return Step(drain, [])
    if not row["after_file"]:
        await tx.execute(SQL.hasten_deletions, store, FOR_UNDO)  # A drain waits for no undo.
    await tx.execute(SQL.advance, store, ids[-1])
    ids = [id_ for id_, _ in await share.take_from(tx, [(id_, store) for id_ in ids])]
    remains, last_copies = await _look_at(tx, store, ids, dead=row["dead"])
    await tx.for_all(
        SQL.note_remains,
        (
            (store, drain.pass_number, *why, len(alike), sum(file.bytes for file in alike), str(alike[0].did))
            for why, alike in remains.items()
        ),
    )
    return Step(drain, last_copies)


async def _is_last_to_finish(tx: Tx, store: int) -> bool:
    """Cells that finish together take turns, on cell 0's row."""
    if tx.grid.cell:
        await (await tx.at(0)).execute(SQL.get, store)
    return all((await tx.elsewhere(lambda cell: cell.value(SQL.is_emptied, store))).values())


async def _step_again(tx: Tx, item: Item) -> Step | None:
    file, store = item
    if not (row := await tx.row(SQL.get, store)):
        return None
    _, last_copies = await _look_at(tx, store, [file], dead=row["dead"])
    return Step(_drain(row), last_copies)


async def _look_at(tx: Tx, store: int, ids: list[int], *, dead: bool) -> tuple[dict[Remainder, list[File]], list[File]]:
    """Returns the files that remain at the store, and those of them that need a rule of the drain's."""
    found = await files.look(tx, ids)
    found |= await _let_go(tx, store, found.values(), dead=dead)
    moves = await tx.rows(SQL.moves_of, ids)
    remains = await _sort(
        tx, store, [file for file in found.values() if draining.is_at(file, store)], {rule for _, rule in moves}
    )
    moving = {file for file, _ in moves}
    return remains, [file for file in remains.get(Remainder(Cause.LAST_COPY), ()) if file.id not in moving]


# An item is a store, or a file and a store.
STEPS = (
    DRAINING := steps.Step("Draining a store", "store", _advance_one, limit=None),
    SORTING := steps.Step("Draining a file", "did", _sort_page),
)


async def _let_go(tx: Tx, store: int, found: Collection[File], *, dead: bool) -> dict[int, File]:
    """Holds only the files that it changes, and returns them."""
    ids = [
        file.id
        for file in found
        if draining.kept_unlocked(file, store)
        or draining.stop_locks(file, store)
        or (dead and (draining.forgettable(file, store) or draining.unfinished(file, store)))
    ]
    async with files.hold(tx, ids) as held:
        for file in held.values():
            if stops := draining.stop_locks(file, store):
                file.locks -= stops
            for replica in draining.kept_unlocked(file, store):
                file.change(replica, cached_at=None, keep_until=None)
                tx.events.append(Event("replica.released", file.id, store=store, detail="its store is being drained"))
            for replica in draining.forgettable(file, store) if dead else ():
                file.forget(replica)
                tx.events.append(Event("replica.forgotten", file.id, store=store, detail="its store is dead"))
    if dead:  # Otherwise only the store's answer ends a write. What is left of it is forgotten in the next pass.
        writes = ((file.id, replica) for file in held.values() for replica in draining.unfinished(file, store))
        await replicas.record(tx, [Observation(*write, Verdict.FAULTY, "its store is dead") for write in writes])
    return held


async def _sort(tx: Tx, store: int, found: Collection[File], moves: set[int]) -> dict[Remainder, list[File]]:
    """A last copy that is being erased is not worth moving."""
    causes = {file.id: draining.remainder(file, store, tx.grid, moves) for file in found}
    for id_ in await orders.doomed(tx, [id_ for id_, why in causes.items() if why.cause is Cause.LAST_COPY]):
        causes[id_] = Remainder(Cause.ERASING)
    going = (file for file in found if causes[file.id].cause is Cause.DELETING and store in file.holders)
    unmet = {file.id: waiting_rules(file) | stuck_rules(file) for file in going}
    for id_, had in (await former_locks.needed_by(tx, unmet)).items():
        if keeping := [rule for rule, former in had.items() if store in former]:
            causes[id_] = Remainder(Cause.RULE, min(keeping))
    remains = defaultdict(list)
    for file in found:
        remains[causes[file.id]].append(file)
    return remains


async def _carry_away(tx: Tx, drain: Drain, last_copies: list[File]) -> None:
    room = tx.grid[DRAIN_WINDOW] - await tx.value(SQL.moves)
    if room <= 0 or not (store := tx.grid.stores.get(drain.store)):
        return
    account = await accounts.named(tx, ACCOUNT)
    choices = (await _choices(tx))(drain.store, drain.destination)

    def terms(file: File) -> Terms:
        where = draining.with_room_for(file, choices)[0]
        return Terms((Clause(1, where),), activity="Drain", priority=2, comment=f"Draining {store.name}")

    outcomes = await rules.add(
        tx, [RuleRequest(file.did, account.id, terms(file)) for file in last_copies[:room]], draining=True
    )
    await tx.execute(SQL.add_moves, [one.uuid for one in outcomes if not isinstance(one, KestrelError)], drain.store)
    if refusals := [one for one in outcomes if isinstance(one, KestrelError) and not isinstance(one, DuplicateRule)]:
        await _note_refusal(tx, drain, Remainder(Cause.LAST_COPY), refusals[0])


async def _choices(tx: Tx) -> Callable[[int, str], dict[str, float]]:
    """For the last copies of a store that is drained to a destination."""
    free, now = await planning.free_space(tx), await tx.now()
    return cache(lambda store, to: draining.for_last_copies(tx.grid.stores[store], to, tx.grid, free, now))


async def _note_refusal(tx: Tx, drain: Drain, of: Remainder, why: KestrelError) -> None:
    await tx.execute(SQL.note_refusal, drain.store, drain.pass_number, *of, why.message)


async def end_moves(tx: Tx, after: int, share: Share = WHOLE) -> int:
    """Looks at a page of the drains' rules. Returns the file to go on after, or 0 at the end.

    A rule lasts until the old replica has gone. Without it the reaper could as well take the new one.
    It also ends once its words are out of date, or leave it no room where wider ones might.
    """
    if share.alone:
        page = rows = await tx.rows(SQL.review_moves, share.alone[0] - 1, 1)
    else:
        page = await tx.rows(SQL.review_moves, after, MOVES_A_STEP)
        free = set(await share.take_from(tx, [row[:1] for row in page]))
        rows = [row for row in page if row[:1] in free]
    if not page:
        return 0
    doomed = await orders.doomed(tx, [row["file"] for row in rows])
    choices, over, rooms = await _choices(tx), [], {}
    for file, rule, is_over, words, *drain in rows:
        if is_over or file in doomed or words not in choices(*drain):
            over.append((file, rule))
        elif (room := choices(*drain)[words]) < math.inf:
            rooms[file] = rule, room
    for file in (await files.look(tx, list(rooms)) if rooms else {}).values():
        rule, room = rooms[file.id]
        if file.bytes > room and not draining.has_set_out(file, rule):
            over.append((file.id, rule))
    await tx.for_all(SQL.forget_moves, over)
    await rules.end(tx, [rule for _, rule in over], "rule.removed")
    return page[-1]["file"] if len(page) == MOVES_A_STEP and not share.alone else 0
