"""Empties a store.

Rules leave a draining store by themselves. The drain sees to the rest, and only with means that keep every promise: it
gives each last copy a rule of its own for a while, and lifts the marks that keep unlocked replicas from the reaper.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.copies import by_store, files
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import orders
from kestrel.catalogue.grid import rule_sources, rule_stores, stores
from kestrel.catalogue.lifecycle import replicas
from kestrel.catalogue.lifecycle.replicas import Observation, Verdict
from kestrel.catalogue.names import members
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import claims, drift, former_locks, limits, neighbours, pending, revision, rules
from kestrel.catalogue.queues import steps
from kestrel.catalogue.queues.aside import WHOLE, Item, Share
from kestrel.decisions import draining
from kestrel.decisions.dooming import FOR_UNDO
from kestrel.decisions.draining import Cause, Claim, Remainder
from kestrel.decisions.sparing import stuck_rules, waiting_rules
from kestrel.model.errors import (
    DuplicateRule,
    InsufficientTargetRSEs,
    KestrelError,
    ServiceUnavailable,
    UnsupportedOperation,
)
from kestrel.model.events import Event
from kestrel.model.files import File
from kestrel.model.rules import Clause, Rule, RuleRequest, Terms
from kestrel.model.settings import DRAIN_WINDOW

SQL = statements_beside(__file__)

ACCOUNT = "kestrel-drain"  # Owns the rules that carry last copies away. Nobody can sign in as it.
FILES_A_STEP = 500
MOVES_A_STEP = 2000
SOURCES_A_PASS = 500
RULES_NOTED = 1001  # One more than a report shows.


class Drain(NamedTuple):
    store: int
    destination: str
    move_rules: bool
    pass_number: int


class Step(NamedTuple):
    drain: Drain
    last_copies: list[File]  # Those that have no rule of the drain's yet.
    pinned_rules: dict[int, int]  # Each with its DID.


class Others(NamedTuple):
    """What a rule that moves must keep away from."""

    taken: set[int]
    claims: set[Claim]
    empty: bool  # The rule itself has no locks.
    unknown: bool  # It has no files to show which copies are separate, and other rules will apply to them.


async def start(tx: Tx, name: str, destination: str | None, *, move_rules: bool, dead: bool) -> None:
    """Repeating it changes where the rest goes."""
    store = tx.grid.store_named(name)
    destination = destination or f"type={'tape' if store.tape else 'disk'}"
    tx.grid.index.checked(destination)
    others = (tx.grid.stores[id_] for id_ in tx.grid.index.matching(destination) if id_ != store.id)
    if not any(other.takes_rules and not other.draining for other in others):
        raise InsufficientTargetRSEs(f"No other store in {destination!r} can be written. Name a destination that can.")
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
    await tx.execute(SQL.cancel, (await stores.change(tx, name, draining=False)).id)


async def doubt_deaths(tx: Tx) -> list[str]:
    """For a restore, since a store may have come back after the backup. Returns what the operator should know."""
    return [
        f"{name} is being drained, as in the backup, but no longer as dead. If it still is, repeat that with --dead."
        for name in sorted(tx.grid.stores[id_].name for id_ in await tx.column(SQL.doubt_deaths))
    ]


async def advance(db: Database) -> bool:
    """Takes each drain one step further. What a crash leaves undone is met again in the next pass."""
    await db.peek(lambda tx: tx.execute(SQL.end_rests))
    return await steps.each(db, DRAINING, [(store,) for store in await db.peek(lambda tx: tx.column(SQL.due))])


async def _advance_one(db: Database, share: Share) -> bool:
    [store] = share.item
    step = await steps.attempt(db, replace(SORTING, work=partial(_sort_page, store=store)))
    if isinstance(step, Step) and step.pinned_rules:
        await _move_rules(db, step.drain, step.pinned_rules)
    return bool(step)


async def _sort_page(db: Database, share: Share, store: int | None = None) -> Step | None:
    """Of that store's files. With no store, the page is one file that was set aside."""
    work = partial(_step, store=store, share=share) if store else partial(_step_again, item=share.item)
    if (step := await db.run(work)) and step.last_copies:
        await db.run(partial(_carry_away, drain=step.drain, last_copies=step.last_copies))
    return step


def _drain(row: asyncpg.Record) -> Drain:
    return Drain(row["store"], row["destination"], row["move_rules"], row["pass"])


async def _step(tx: Tx, store: int, share: Share) -> Step | None:
    if not (row := await tx.row(SQL.take, store)):
        return None
    drain = _drain(row)
    empty = not (await stores.contents(tx, [store]))[store][0]
    if empty or not (ids := await by_store.page(tx, store, row["after_file"], FILES_A_STEP)):
        widened = drain.move_rules and await _widen_sources(tx, drain)
        needing = await rule_stores.needing(tx, store, RULES_NOTED) if empty else []
        await tx.for_all(
            SQL.note_remains, ((store, drain.pass_number, Cause.RULE, rule.id, 0, 0, rule.name) for rule in needing)
        )
        done = empty and not (widened or needing or await tx.value(SQL.drifting, store, drift.STEP))
        await tx.execute(SQL.end_pass, store, drain.pass_number, done)
        if done and not row["emptied"]:
            tx.events.append(Event("store.drained", store=store))
        return Step(drain, [], await _pinned_rules(tx, store) if drain.move_rules else {})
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
    return Step(drain, last_copies, {})


async def _step_again(tx: Tx, item: Item) -> Step | None:
    file, store = item
    if not (row := await tx.row(SQL.get, store)):
        return None
    _, last_copies = await _look_at(tx, store, [file], dead=row["dead"])
    return Step(_drain(row), last_copies, {})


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


async def _widen_sources(tx: Tx, drain: Drain) -> bool:
    """Lets some rules that may copy only from draining stores copy from the destination too. False if none needs it."""
    if all(tx.grid.stores[id_].draining for id_ in tx.grid.index.matching(drain.destination)):
        return False
    pinned = partial(draining.pins, store=drain.store, grid=tx.grid)
    widened = partial(draining.widened, destination=drain.destination)
    found = await rule_sources.some_rules(tx, pinned, SOURCES_A_PASS)
    for id_, _ in found:
        if (rule := await revision.take(tx, id_)) and (source := rule.terms.source_expression) and pinned(source):
            await revision.redirect_source(tx, rule, widened(source))
    ended = await rule_sources.widen_ended(tx, pinned, widened, SOURCES_A_PASS)
    return await rule_sources.widen_subscriptions(tx, pinned, widened) or bool(found) or ended


async def _pinned_rules(tx: Tx, store: int) -> dict[int, int]:
    """Not found through the files, since such a rule may have none at the store. One that has any becomes short."""
    named = await rule_stores.rules(tx, lambda all_: any(draining.pins(one.expression, store, tx.grid) for one in all_))
    empty = await claims.without_locks(tx, [rule.id for rule in named])
    return {rule.id: rule.did for rule in named if rule.id in empty} | {
        id_: did
        for id_, did, clauses in await tx.rows(SQL.short_rules)
        if any(draining.pins(one["expression"], store, tx.grid) for one in clauses)
    }


async def _move_rules(db: Database, drain: Drain, pinned: Mapping[int, int]) -> None:
    """All are looked at before any moves, since rules that share a copy may go on sharing one."""
    others_moved = await db.read(lambda tx: tx.value(SQL.others_redirects, drain.store))
    takens: dict[Item, Others] = {}

    async def look(db: Database, share: Share) -> None:
        rule, store = share.item
        if (taken := await _taken(db, store, rule, pinned[rule])) is not None:
            takens[share.item] = taken

    async def move(db: Database, share: Share) -> None:
        await _move_rule(db, drain, share.item[0], takens[share.item], others_moved)

    await steps.each(db, replace(REDIRECTING, work=look), [(rule, drain.store) for rule in pinned])
    await steps.each(db, replace(REDIRECTING, work=move), takens)


async def _move_again(db: Database, share: Share) -> None:
    rule, store = share.item
    if not (row := await db.run(lambda tx: tx.row(SQL.get, store))) or not row["move_rules"]:
        return
    others_moved = await db.read(lambda tx: tx.value(SQL.others_redirects, store))
    did = (await db.read(partial(_pinned_rules, store=store))).get(rule)
    if did and (taken := await _taken(db, store, rule, did)) is not None:
        await _move_rule(db, _drain(row), rule, taken, others_moved)


async def _move_rule(db: Database, drain: Drain, rule: int, taken: Others, others_moved: int) -> None:
    try:
        await db.run(partial(_redirect, drain=drain, id_=rule, taken=taken, others_moved=others_moved))
    except ServiceUnavailable:
        raise
    except KestrelError as refusal:
        await db.run(partial(_note_refusal, drain=drain, of=Remainder(Cause.RULE, rule), why=refusal))


# An item is a store, a file and a store, or a rule and a store.
STEPS = (
    DRAINING := steps.Step("Draining a store", "store", _advance_one, limit=None),
    SORTING := steps.Step("Draining a file", "did", _sort_page),
    REDIRECTING := steps.Step("Moving a rule for a drain", "rule", _move_again, limit=None),
)


async def _taken(db: Database, store: int, rule: int, did: int) -> Others | None:
    """None while other rules may be about to lock its files somewhere."""
    has_files = False

    async def among(tx: Tx, ids: list[int]) -> set[int] | None:
        nonlocal has_files
        datasets = {id_: file.datasets for id_, file in (await files.look(tx, ids)).items()}
        has_files |= bool(datasets)
        if await pending.could_lock(tx, datasets):
            return None
        found = (await files.look(tx, ids)).values()  # With what that work has just done.
        gone = await neighbours.departures(tx, (file.locks for file in found))
        records = await former_locks.of(tx, ids, awaited=True)
        former = {id_: [had for uuid, had in record.items() if uuid != own] for id_, record in records.items()}
        return draining.taken(found, rule, store, gone, former)

    own = await db.read(lambda tx: tx.value(SQL.uuid, rule))

    if (taken := await db.read(partial(among, ids=[did]))) is None:  # It may be a file itself.
        return None
    collections = await db.read(lambda tx: tx.column(SQL.beneath, did))
    async for ids in members.pages(db, collections, FILES_A_STEP):
        if (more := await db.read(partial(among, ids=ids))) is None:
            return None
        taken |= more
    empty = bool(await db.read(partial(claims.without_locks, ids=[rule])))
    others = await claims.of_others(db, rule, store if has_files else None, collections, empty=empty)
    return Others(taken, others, empty, unknown=bool(others) and not has_files)


async def _let_go(tx: Tx, store: int, found: Collection[File], *, dead: bool) -> dict[int, File]:
    """Holds only the files that it changes, and returns them."""
    ids = [
        file.id
        for file in found
        if draining.kept_unlocked(file, store)
        or (dead and (draining.forgettable(file, store) or draining.unfinished(file, store)))
    ]
    async with files.hold(tx, ids) as held:
        for file in held.values():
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
    where = draining.outside_caches(drain.destination, tx.grid)
    terms = Terms((Clause(1, where),), activity="Drain", priority=2, comment=f"Draining {store.name}")
    outcomes = await rules.add(tx, [RuleRequest(file.did, account.id, terms) for file in last_copies[:room]])
    await tx.execute(SQL.add_moves, [one.uuid for one in outcomes if not isinstance(one, KestrelError)], drain.store)
    if refusals := [one for one in outcomes if isinstance(one, KestrelError) and not isinstance(one, DuplicateRule)]:
        await _note_refusal(tx, drain, Remainder(Cause.LAST_COPY), refusals[0])


async def _redirect(tx: Tx, drain: Drain, id_: int, taken: Others, others_moved: int) -> None:
    """Points the clauses that allow nothing but draining stores at the destination.

    A rule with no locks keeps its old words too. Nothing else tells it from one that comes from another store.
    """
    if taken.unknown:
        raise UnsupportedOperation(
            "The rule has no files yet, and other rules will apply to them too, so moving it could leave a copy "
            "fewer. Give it other stores with `kestrel rule move`, or remove it."
        )

    def redirected(rule: Rule, clause: Clause) -> Clause:
        if not draining.pins(clause.expression, drain.store, tx.grid):
            return clause
        open_to = set(tx.grid.index.matching(drain.destination)) - neighbours.draining_stores(tx.grid) - taken.taken
        claimed = draining.claimed(rule, drain.store, open_to, taken.claims, tx.grid)
        where = draining.elsewhere(drain.destination, taken.taken | claimed, tx.grid)
        if taken.empty:
            where = draining.widened(clause.expression, where) if open_to else clause.expression
        return replace(clause, expression=where)

    await tx.execute(SQL.take_all)
    if await tx.value(SQL.others_redirects, drain.store) == others_moved and (rule := await revision.take(tx, id_)):
        await tx.execute(SQL.note_redirect, drain.store)
        await revision.redirect(tx, rule, tuple(redirected(rule, clause) for clause in rule.terms.clauses))


async def _note_refusal(tx: Tx, drain: Drain, of: Remainder, why: KestrelError) -> None:
    await tx.execute(SQL.note_refusal, drain.store, drain.pass_number, *of, why.message)


async def end_moves(tx: Tx, after: int, share: Share = WHOLE) -> int:
    """Looks at a page of the drains' rules. Returns the file to go on after, or 0 at the end.

    A rule lasts until the old replica has gone. Without it the reaper could as well take the new one.
    """
    if share.alone:
        page = rows = await tx.rows(SQL.review_moves, share.alone[0] - 1, 1)
    else:
        page = await tx.rows(SQL.review_moves, after, MOVES_A_STEP)
        free = set(await share.take_from(tx, [row[:1] for row in page]))
        rows = [row for row in page if row[:1] in free]
    doomed = await orders.doomed(tx, [row["file"] for row in rows])
    over = [(file, rule) for file, rule, is_over in rows if is_over or file in doomed]
    await tx.for_all(SQL.forget_moves, over)
    await rules.end(tx, [rule for _, rule in over], "rule.removed")
    return page[-1]["file"] if len(page) == MOVES_A_STEP and not share.alone else 0
