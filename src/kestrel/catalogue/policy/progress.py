"""A rule's state, worked out whenever it is asked for, and announced when it changes."""

import json
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import partial
from itertools import chain

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Away, Gate, Retry, Tx, side_by_side
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import drift, moves, piecemeal, rule_rows
from kestrel.catalogue.policy.buffers import NOT_ARCHIVED
from kestrel.catalogue.policy.drift import ANNOUNCER, Drift, clauses_of
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.placing import moving
from kestrel.decisions.reports.explaining import pause_of
from kestrel.decisions.traffic.closures import Closures, closures
from kestrel.model.counts import LockStatus
from kestrel.model.events import Event
from kestrel.model.grid import Grid
from kestrel.model.rules import Grouping, MoveState, Progress, Reason, RuleState
from kestrel.model.tasks import STUCK_AFTER
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

QUEUE = "stirred"
ANNOUNCED_AT_ONCE = 1000  # Rules, and the rest of the last row.
FEW_PENDING = 2000  # Rows.
UNPLACED = "Some copies could not be placed within the quota."
NOT_THERE = Progress(RuleState.REPLICATING, 0, 0, 0, 0, 0, True, None)  # Of a part that lacks the rule.
SUMMED = "ok", "replicating", "stuck", "bytes", "bytes_ok"


async def of(tx: Tx, rules: Collection[int]) -> dict[int, Progress]:
    """Invariant: a rule is OK only if, in one snapshot, nothing beneath it is pending and every lock is met.

    A rule that has ended in that snapshot is left out: once its locks are released it would seem OK.
    """
    homes = await parts.by_home(tx, rules, int)
    return {
        row["id"]: progress
        for home, ids in homes.items()
        for row, progress in await _whole(home, ids)
        if not row["ended"]
    }


async def here(tx: Tx, rules: Collection[int], *, deep: bool = True) -> dict[int, Progress]:
    """Like `of`, for what this cell alone has of each. Unless `deep`, no container's rule is found complete."""
    return {row["id"]: progress for row, progress in await _read(tx, rules, deep=deep) if not row["ended"]}


async def _whole(tx: Tx, rules: Collection[int], *, news: bool = False) -> list[tuple[asyncpg.Record, Progress]]:
    """Each rule's row here. For those that were born here, the progress is that of all their parts.

    Mere `news` needs no crossing, since a part that changes after it was read stirs the rule again. A move's end does.
    """
    if not tx.grid.cells:
        return await _read(tx, rules)
    found, spread = await _summed(tx, rules, news)
    # A file may join a part that has been read, and its dataset be closed before another is. So read again.
    if again := {row["id"] for row, one in found if one.complete and row["of_container"] and row["id"] in spread}:
        found = [pair for pair in found if pair[0]["id"] not in again] + (await _summed(tx, again, news))[0]
    return found


async def _summed(tx: Tx, rules: Collection[int], news: bool) -> tuple[list[tuple[asyncpg.Record, Progress]], set[int]]:
    """Also gives those that have other parts."""
    born = await tx.rows(SQL.dids, [id_ for id_ in rules if parts.is_home(tx, id_)])
    others: dict[int, list[Progress]] = defaultdict(list)

    async def look(part: Tx, dids: set[int]) -> dict[int, Progress]:
        if not part.crossing:
            await part.execute(SQL.pass_briefly, Gate.FOLLOWING, list(dids))
        found = await here(part, ids := [id_ for id_, did, _ in born if did in dids])
        return {id_: found.get(id_, NOT_THERE) for id_ in ids}

    on, seen = {did for _, did, _ in born}, None
    cells = await parts.elsewhere(tx, on) if news else {}
    if cells:  # Again, now that no move can begin.
        born = await tx.rows(SQL.dids, [id_ for id_, _, _ in born])
    if news and not any(moved for _, _, moved in born):
        with suppress(Away, asyncpg.LockNotAvailableError):  # A large or busy part takes longer than a glance may.
            seen = await side_by_side(tx.glance(cell, partial(look, dids=set(own))) for cell, own in cells.items())
    if seen is None:
        each = await parts.at_rest(tx, on)
        seen = await side_by_side(look(part, set(own)) for part, own in each.items() if part is not tx)
    for id_, progress in chain.from_iterable(one.items() for one in seen):
        others[id_].append(progress)
    return [(row, summed(own, *others.get(row["id"], ()))) for row, own in await _read(tx, rules)], set(others)


def summed(*all_: Progress) -> Progress:
    states = {one.state for one in all_}
    state = next(state for state in (RuleState.STUCK, RuleState.REPLICATING, RuleState.OK) if state in states)
    ok, replicating, stuck, size, size_ok = (sum(getattr(one, name) for one in all_) for name in SUMMED)
    errors = [one.error for one in sorted(all_, key=lambda one: not one.stuck) if one.error]
    pending = any(one.pending for one in all_)
    complete = all(one.complete for one in all_)
    return Progress(state, ok, replicating, stuck, size, size_ok, pending, errors[0] if errors else None, complete)


async def _read(tx: Tx, rules: Collection[int], *, deep: bool = True) -> list[tuple[asyncpg.Record, Progress]]:
    closed = closures(tx.grid, clock.of(tx.grid.cell).now())
    hindrances = STUCK_AFTER, list(closed.unwritable), list(closed.unreadable)
    rows = await tx.rows(SQL.progress, list(rules), *hindrances, FEW_PENDING, drift.STEP, deep)
    return [(row, _progress(row, tx.grid, closed)) async for row in tx.paced(rows)]


def _progress(row: asyncpg.Record, grid: Grid, closed: Closures) -> Progress:
    count, size = [0] * len(LockStatus), [0] * len(LockStatus)
    for status, files, bytes_ in row["locks"]:
        count[status], size[status] = files, bytes_
    ok, replicating, lost, unplaced = count
    record = rule_rows.moves_of(row["moves"])
    due = row["unfollowed"] is None and any(move.state is MoveState.DUE for move in record)
    if due or (row["walking"] and not row["shortfall"]):
        replicating, unplaced = replicating + unplaced, 0  # It has yet to look for other stores, or to go to them.
    failing = min(replicating, (row["failing"] or 0) + (row["hindered"] or 0) + (row["buffered"] or 0))
    error = None
    if lost:
        error = "Some files are lost: no good copy of them is left."
    elif unplaced:
        error = row["shortfall"] or UNPLACED
    elif failing:
        error = closed.cause(row["hindered_at"], row["hindered_from"]) or row["failure"]
        error = error or closed.cause(row["buffered_at"], ())
        if not error and (tape := grid.stores.get(row["buffered_at"])):
            error = f"{tape.name} {NOT_ARCHIVED}"
    elif row["unfollowed"]:
        error = f"It could not be placed again after a change to a store, and is being tried again. {row['unfollowed']}"
    if replicating and not (lost or unplaced) and (pause := pause_of(grid, row["activity"], paused=row["paused"])):
        error = pause
    stuck = lost + unplaced + failing
    pending = (
        row["pending"]
        or due
        or row["unfollowed"] is not None
        or any(
            Drift(grid, store, tape, json.loads(attributes)).concerns(
                clauses_of(json.loads(clauses)), weight, stores, record
            )
            for store, tape, attributes, clauses, weight, stores in row["drifts"] or ()
        )
    )
    state = RuleState.STUCK if stuck else RuleState.REPLICATING if replicating or pending else RuleState.OK
    complete = state is RuleState.OK and row["closed"]
    return Progress(state, ok, replicating - failing, stuck, sum(size), size[LockStatus.OK], pending, error, complete)


async def announce(tx: Tx, limit: int, share: Share = WHOLE) -> bool:
    """Looks at the stirred rules: tells the event feed of new states, refunds surplus quota and drops ended rules.

    It takes at most `limit` rows of them, and returns whether there may be more.
    """
    if share.alone:
        await tx.lock(Gate.SINGLETON, [ANNOUNCER])
        await _announce(tx, list(share.alone))
        return False
    if not await tx.try_lock(Gate.SINGLETON, ANNOUNCER) or not (rows := await tx.rows(SQL.oldest_stirred, limit)):
        return False
    stirred, passed = set[int](), []
    for id_, rules in rows:
        stirred.update(rules)
        passed.append(id_)
        if len(stirred) >= ANNOUNCED_AT_ONCE:
            break
    await tx.execute(SQL.pass_stirred, passed)
    await _announce(tx, [rule for (rule,) in await share.take_from(tx, [(rule,) for rule in stirred])])
    return len(passed) == limit or len(stirred) >= ANNOUNCED_AT_ONCE


def _tenths(progress: Progress) -> int | None:
    """Of its copies that are there. It is unknown until all its locks are made."""
    total = progress.ok + progress.replicating + progress.stuck
    return 10 * progress.ok // total if total and not progress.pending else None


async def _announce(tx: Tx, ids: list[int]) -> None:
    changed, finished, walked, advanced, arrived = [], [], [], [], {}
    for row, progress in await _whole(tx, ids, news=True):
        if row["ended"]:
            if not row["walking"] and not any(files for _, files, _ in row["locks"]):
                finished.append(row["id"])
            continue
        if row["grouping"] == Grouping.NONE and not row["walking"]:
            walked.append((row["id"],))
        if not (at_home := parts.is_home(tx, row["id"])):
            (await parts.home(tx, row["id"])).stirred.add(row["id"])  # Only there is the whole known.
        elif row["moves"] and not progress.pending:
            record, met = rule_rows.moves_of(row["moves"]), progress.state is RuleState.OK
            if moving.ended(record, reasons := set(Reason) if met else {Reason.REVIEW}) != record:
                arrived[row["id"]] = (row["updated_at"], record), reasons
        short = any(status == LockStatus.UNPLACED and files for status, files, _ in row["locks"])
        short = bool(row["shortfall"]) if row["walking"] else short  # The reason comes and goes before the locks.
        completes = at_home and progress.complete and not row["completed"]
        if completes or progress.state != row["announced"] or short != bool(row["shortfall"]):
            changed.append((row["id"], progress.state, short, UNPLACED, row["shortfall"], completes))
        if at_home and row["notify"] == "P" and (tenths := _tenths(progress)) not in (None, row["tenths"]):
            advanced.append((row["id"], tenths))
            tx.events.append(Event("rule.progress", row["did"], row["uuid"], detail=f"{10 * (tenths or 0)}%"))
        if at_home and progress.state != row["announced"] and progress.state is not RuleState.REPLICATING:
            tx.events.append(Event(f"rule.{progress.state.lower()}", row["did"], row["uuid"], detail=progress.error))
    told = await tx.for_all(SQL.announce, sorted(changed))
    tx.events += [Event("rule.complete", did, uuid, detail=meta) for complete, did, uuid, meta in told if complete]
    await tx.for_all(SQL.note_tenths, sorted(advanced))
    await _end_moves(tx, arrived)
    await tx.for_all(SQL.forget_runs, walked)
    await tx.execute(SQL.refund, ids)
    if finished and await tx.rows(SQL.drop_ended, finished):
        raise Retry("an ended rule gained a late lock")


async def _end_moves(tx: Tx, arrived: Mapping[int, tuple[object, set[Reason]]]) -> None:
    """Each rule comes with the state in which it was seen, and the reasons of the moves that were over then."""
    ended = {}
    for rule in await moves.take(tx, arrived):
        seen, reasons = arrived[rule.id]
        if (rule.updated_at, rule.moves) != seen:
            continue
        if rule.has_move(Reason.REVIEW, MoveState.MOVING):
            await piecemeal.drop_outdated(tx, rule)
        if Reason.DRAIN in reasons and await moves.lacks_stores(tx, rule):  # For what has no files yet.
            reasons = reasons - {Reason.DRAIN}
        if (record := moving.ended(rule.moves, reasons, await tx.now())) != rule.moves:
            ended[rule.id] = record
    await moves.put(tx, ended)
    await moves.forget_clashes(tx, [id_ for id_ in ended if Reason.DRAIN in arrived[id_][1]])
