"""Carries erasures out. Each step is one bounded transaction, and returns whether there is more to do.

Lock order: the erasure's row, rules or collections, files.
"""

from datetime import timedelta

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Retry, Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.names import dids
from kestrel.catalogue.policy import pending
from kestrel.decisions import transitions
from kestrel.model.events import Event
from kestrel.model.files import LIVE, DidKind, DidState, File
from kestrel.model.settings import ERASURE_WINDOW

SQL = statements_beside(__file__)

BATCH = 500
FILES_AT_ONCE = 1000
UNWATCHED = timedelta(minutes=1)


async def begin_due(tx: Tx) -> bool:
    if due := await tx.column(SQL.take_due, "scheduled", BATCH):
        await erasures.begin(tx, due)
    return len(due) == BATCH


async def look_at_waiting(tx: Tx) -> bool:
    if due := await tx.column(SQL.take_due, "waiting", BATCH):
        await erasures.reconsider(tx, due)
    return len(due) == BATCH


async def watch_clock(tx: Tx) -> None:
    """A long gap between two readings is a jump of the clock, or an outage. Nobody could undo anything in it."""
    if (gap := await tx.value(SQL.watch_clock)) and gap > UNWATCHED:
        await tx.execute(SQL.extend_windows, gap, tx.grid[ERASURE_WINDOW])


async def make_final(tx: Tx) -> bool:
    """Invariant: nothing is erased under a rule that was acknowledged before this commits.

    Whoever adds a rule or a link shares the gate of the collection, and whoever attaches a file or states a rule on
    it holds the file. With every gate above taken and the files held, the rules that we then read are all there are.
    """
    await watch_clock(tx)
    due = await tx.rows(SQL.take_due, "window", BATCH)
    if not (ids := [row["did"] for row in due]):
        return False
    gates = set(await tx.column(SQL.gates, ids))
    await tx.lock(Gate.COLLECTION, gates)
    collections = {row["did"]: row["kind"] for row in due if row["kind"] in (DidKind.DATASET, DidKind.CONTAINER)}
    async with files.hold(tx, set(ids) - collections.keys()) as held:
        if not gates.issuperset(await tx.column(SQL.gates, ids)):
            raise Retry("it joined another collection meanwhile")
        clear = set(await erasures.reconsider(tx, ids))
        clear -= set(await tx.column(SQL.restart_windows, list(clear), tx.grid[ERASURE_WINDOW]))
        for row in due:
            if row["did"] in clear and row["did"] in held:
                _unregister(tx, held[row["did"]], row["person"])
            elif row["did"] in clear and row["did"] in collections:
                tx.events.append(Event(f"{row['kind']}.erased", row["did"], actor=row["person"]))
    await tx.execute(SQL.finish, list(clear - collections.keys()))
    if erased := list(clear & collections.keys()):
        # Rules that have ended may not have released what is beneath, and can no longer reach it.
        orphans = await tx.column(SQL.erase_collections, erased)
        await pending.add_walks(tx, (pending.Walk(child, releasing=True) for child in orphans))
    return len(due) == BATCH


async def empty_datasets(tx: Tx) -> bool:
    """Takes files out of an erased dataset, and unregisters those of its owner that nothing else wants."""
    if not (due := await tx.rows(SQL.take_due, "final", 1)):
        return False
    dataset, account, person, _ = due[0]
    if not (ids := await tx.column(SQL.next_files, dataset, FILES_AT_ONCE)):
        await tx.execute(SQL.finish, [dataset])
        return True
    async with files.hold(tx, ids) as held:
        ruled = set(await tx.column(SQL.with_rules, ids))
        scope_owners = await dids.scope_owners(tx, (file.scope for file in held.values()))
        for file in held.values():
            file.datasets -= {dataset}
            # Anyone may put anyone's file in a dataset, so erasing that gives no right over the file.
            if not file.datasets and file.id not in ruled and account in (file.owner, scope_owners.get(file.scope)):
                _unregister(tx, file, person)
    await pending.add_files(tx, {dataset: [file.id for file in held.values() if file.locks]}, releasing=True)
    await tx.execute(SQL.yield_turn, dataset)
    return True


def _unregister(tx: Tx, file: File, person: str | None) -> None:
    if file.state in LIVE:
        transitions.unregister(file, DidState.ERASED if file.state is DidState.REGISTERED else DidState.ABANDONED)
        tx.events.append(Event("file.erased", file.id, actor=person))
