"""Carries erasures out. Each step is one bounded transaction, and returns whether there is more to do.

Lock order: the erasure's row, rules or collections, files.
"""

from collections.abc import Collection, Mapping
from datetime import datetime, timedelta

import asyncpg

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Retry, Tx
from kestrel.catalogue.erasure import delete_after, erasures, orders, recording, scratch, subjects
from kestrel.catalogue.grid import hearing
from kestrel.catalogue.names import metadata_blocks, parts
from kestrel.catalogue.policy import pending, rules, windows
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause, Order, Subject
from kestrel.model.erasure import Stage
from kestrel.model.events import Event
from kestrel.model.files import DidKind, DidState, File
from kestrel.model.settings import ERASURE_WINDOW

SQL = statements_beside(__file__)

BATCH = 500
FILES_AT_ONCE = 1000
SLACK = timedelta(minutes=1)


async def expire_rules(tx: Tx, share: Share = WHOLE) -> bool:
    if expired := await rules.expire(tx, BATCH, share):
        await delete_after.take_over(tx, expired)
    return len(expired) == BATCH


async def review_orders(tx: Tx, share: Share = WHOLE) -> bool:
    """Goes through the orders of an account that has lost a right, so that they lapse now and not when they are due."""
    if not (reviews := await share.take(tx, SQL.take_review)):
        return False
    [review] = reviews
    ids = await tx.column(SQL.orders_of, review["account"], review["after_did"], BATCH)
    if len(ids) == BATCH:
        await tx.execute(SQL.go_on_reviewing, review["account"], ids[-1])
    ids = [id_ for id_ in ids if parts.is_home(tx, id_)]
    taken = await erasures.take(tx, ids)
    await delete_after.review(tx, ids)
    await erasures.lapse(tx, await orders.cases(tx, taken))
    return True


async def review_withdrawn(tx: Tx, share: Share = WHOLE) -> bool:
    """Lets the orders on files that are wanted again lapse now. They have had no force since they were noted."""
    if notes := await share.take(tx, SQL.withdrawn, BATCH):
        await erasures.lapse(tx, await orders.cases(tx, await erasures.take(tx, [did for did, _ in notes])))
        await tx.for_all(SQL.forget_withdrawn, map(tuple, notes))
    return len(notes) == BATCH


async def _take_due(tx: Tx, share: Share, stage: Stage) -> list[asyncpg.Record]:
    """Each cell empties its own part, one dataset at a time. The other stages are the home's."""
    due = await share.take(tx, SQL.take_due, stage, *((1, None) if stage == "final" else (BATCH, tx.grid.cell)))
    reached = await hearing.in_reach(tx, [row["did"] for row in due])
    return [row for row in due if row["did"] in reached]


async def put_off(tx: Tx, lost: Mapping[tuple[int, int], timedelta]) -> None:
    """By DID and serial."""
    await tx.for_all(SQL.put_off, ((*key, by) for key, by in lost.items()))


async def begin_due(tx: Tx, share: Share = WHOLE) -> bool:
    if not (ids := {row["did"] for row in await _take_due(tx, share, "scheduled")}):
        ids = await hearing.in_reach(tx, [did for (did,) in await share.take(tx, SQL.take_joined, BATCH, tx.grid.cell)])
    if not ids or await erasures.lapse(tx, cases := await orders.cases(tx, ids)):
        return bool(ids)
    due = dict(map(tuple, await tx.rows(SQL.beginning, list(ids))))
    if early := {key: lost for key, lost in due.items() if lost}:
        await put_off(tx, early)
    else:
        given = [(id_, case.order) for id_, case in cases.items()] + await orders.queued(tx, ids)
        await erasures.begin(tx, [(id_, order) for id_, order in given if (id_, order.serial) in due])
    return True


async def look_at_waiting(tx: Tx, share: Share = WHOLE) -> bool:
    due = await orders.cases(tx, [row[0] for row in await _take_due(tx, share, "waiting")], ask_homes=True)
    if await erasures.lapse(tx, due):
        return True
    await erasures.reconsider(tx, due)
    return len(due) == BATCH


async def forget_restarts(tx: Tx) -> None:
    await tx.execute(SQL.forget_restarts, tx.grid[ERASURE_WINDOW], SLACK)


async def make_final(tx: Tx, share: Share = WHOLE) -> bool:
    """Invariant: nothing is erased under a rule that was acknowledged before this commits.

    Whoever adds a rule or a link shares the gate of the collection, and whoever attaches a file or states a rule on
    it holds the file. With every gate above taken and the files held, the rules that we then read are all there are.
    """
    due = await _take_due(tx, share, "window")
    if not (ids := [row["did"] for row in due]):
        return False
    if await erasures.lapse(tx, await orders.cases(tx, dict(await orders.queued(tx, ids)))):
        return True  # Rules may have come back.
    gates = set(await tx.column(SQL.gates, ids))
    await tx.lock_alone(Gate.COLLECTION, gates)
    collections = {row["did"]: row["kind"] for row in due if row["kind"] in (DidKind.DATASET, DidKind.CONTAINER)}
    await _hear_parts(tx, collections)
    async with files.hold(tx, set(ids) - collections.keys()) as held:
        if not gates.issuperset(await tx.column(SQL.gates, ids)):
            raise Retry("it joined another collection meanwhile")
        cases = await orders.cases(tx, ids, ask_homes=True)
        clear = set(await erasures.reconsider(tx, cases))
        by_marks = {id_ for id_, case in cases.items() if case.order.cause is Cause.SCRATCH}
        clear -= (saved := await scratch.uncalled_for(tx, clear & by_marks)).keys()
        for id_, why in await tx.rows(SQL.extend_windows, list(clear), tx.grid[ERASURE_WINDOW]):
            clear.remove(id_)
            tx.events.append(Event("erasure.postponed", id_, detail=why))
        for row in due:
            subject, order = cases[row["did"]]
            if row["did"] in clear and row["did"] in held:
                _end(tx, held[row["did"]], subject, order, row["person"])
            elif row["did"] in clear and row["did"] in collections:
                tx.events.append(Event(f"{row['kind']}.erased", row["did"], actor=row["person"]))
    await metadata_blocks.forget(tx, clear - collections.keys())
    await tx.execute(SQL.finish, list(clear - collections.keys()))
    await erase_collections(tx, list(clear & collections.keys()))
    await scratch.call_off(tx, saved)
    return len(due) == BATCH


async def _hear_parts(tx: Tx, collections: Collection[int]) -> None:
    """What has started a window anew in a part does so here, as long ago. Nothing then joins any until the commit."""
    for part, ids in (await parts.of_each(tx, collections)).items():
        if part is not tx:
            await part.lock_alone(Gate.COLLECTION, ids)
            ages, now = await part.rows(SQL.restart_ages, ids, window := tx.grid[ERASURE_WINDOW]), await tx.now()
            told = ((id_, tx.grid.timeline.before(now, age), was if was > window else None) for id_, age, was in ages)
            await tx.for_all(SQL.note_restarts, told)


async def erase_collections(tx: Tx, erased: list[int]) -> None:
    """Each cell then empties its own part."""
    if erased:
        # Rules that have ended may not have released what is beneath, and can no longer reach it.
        orphans = await tx.rows(SQL.erase_collections, erased)
        await pending.add_walks(tx, (pending.Walk(child, releasing=True) for child, _ in orphans))
        # From now on these hold up no erasure of what is in them.
        windows.note_release(tx, erased + [child for child, was_monotonic in orphans if was_monotonic])


async def empty_datasets(tx: Tx, share: Share = WHOLE) -> bool:
    """Takes files out of an erased dataset, and unregisters those of its owner that nothing else wants.

    A file that something else kept until less than a window ago gets an erasure of its own, for the rest of that time.
    One that only another owner's order takes gets a whole window, since that order may have joined late.
    """
    if not (due := await _take_due(tx, share, "final")):
        return False
    dataset, person, _ = due[0]
    if not (ids := await tx.column(SQL.next_files, dataset, FILES_AT_ONCE)):
        await tx.execute(SQL.finish, [dataset])
        return True
    order, window = ending.for_members((await orders.of(tx, [dataset]))[dataset]), tx.grid[ERASURE_WINDOW]
    joined, now = [ending.for_members(other) for _, other in await orders.queued(tx, [dataset])], await tx.now()
    async with files.hold(tx, ids) as held:
        members = await subjects.load(tx, held)
        released = {id_: (at, until) for id_, at, until in await tx.rows(SQL.lately_released, ids, window)}
        released |= await _in_others_erased(tx, held, members, dataset)
        own_windows = []
        for file in held.values():
            if dataset not in file.datasets:  # It may have ended while we waited for it.
                continue
            file.datasets -= {dataset}
            if not (member := members.get(file.id)):
                continue
            verdict = ending.judge(member, order)
            if verdict.clear and file.id in released:
                own_windows.append(recording.Record(file.id, order, person, None, *released[file.id]))
            elif verdict.clear:
                _end(tx, file, member, order, person)
            elif takers := [other for other in joined if ending.judge(member, other).clear]:
                own_windows.append(recording.Record(file.id, takers[0], None, None, now, now + window))
            elif verdict.void:
                windows.note_release(tx, [file.id])  # This window was no warning to its owner.
    await metadata_blocks.forget(tx, [file.id for file in held.values() if file.state is DidState.ERASED])
    tx.events += [
        Event("erasure.due", id_, detail=f"can be undone until {tx.grid.timeline.to_wall(until):%F %T} UTC")
        for id_, until in (await recording.give(tx, own_windows)).items()
        if until
    ]
    await pending.add_files(tx, {dataset: [file.id for file in held.values() if file.locks]}, releasing=True)
    await tx.execute(SQL.yield_turn, dataset)
    return True


async def _in_others_erased(
    tx: Tx, held: files.Held, members: dict[int, Subject], dataset: int
) -> dict[int, tuple[datetime, datetime]]:
    """The files that an erased dataset has yet to let go of, and cannot take. They count as released now."""
    erased = {
        id_: held[id_].datasets - {dataset, *(parent.id for parent in member.parents)}
        for id_, member in members.items()
        if id_ in held
    }
    if not (given := await orders.of(tx, set[int]().union(*erased.values()))):
        return {}
    now = await tx.now()
    return {
        id_: (now, now + tx.grid[ERASURE_WINDOW])
        for id_, others in erased.items()
        if any(ending.judge(members[id_], ending.for_members(given[other])).void for other in others & given.keys())
    }


def _end(tx: Tx, file: File, subject: Subject | None, order: Order, person: str | None) -> None:
    if subject and ending.end(file, subject, order):
        tx.events.append(Event("file.erased", file.id, actor=person))
