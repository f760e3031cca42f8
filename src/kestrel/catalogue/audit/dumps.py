"""A dump's way from its arrival to its verdicts. Each step applies only if the dump is still in the state before."""

from datetime import datetime, timedelta
from typing import NamedTuple

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.stores.dump_times import Span, require_plausible
from kestrel.model.audit import Dump, DumpState
from kestrel.model.errors import InvalidObject, NotFound, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.settings import AUDIT_EVERY, AUDIT_GRACE, RESTORED_AT
from kestrel.model.timeline import WallTime

SQL = statements_beside(__file__)

QUEUE = "dumps"
CLOCK_SKEW = timedelta(minutes=5)
ABANDONED_AFTER = timedelta(days=1)
MOST_FAILURES = 5
INCOMPLETE, REPEATED = "It is incomplete", "It is dump"  # How the notes begin on one that may lack files.
LOST = "The catalogue's server has crashed or changed since it was collected. The store is asked again."


class Tally(NamedTuple):
    files: int
    missing: int
    differing: int
    unlisted: int


def from_row(row: asyncpg.Record) -> Dump:
    return msgspec.convert(dict(row.items()), Dump)


async def begin(tx: Tx, store: int, name: str, taken_at: datetime | None = None, prefix: str | None = None) -> int:
    if taken_at and taken_at > await tx.wall() + CLOCK_SKEW:
        raise InvalidObject(f"A dump cannot have been taken at {taken_at.isoformat()}, which is in the future.")
    if taken_at:
        require_plausible(taken_at)
    await tx.execute(SQL.forget_abandoned, ABANDONED_AFTER)
    return int(await tx.value(SQL.begin, store, name, tx.actor, taken_at, prefix))


async def unjudged_since_restore(tx: Tx) -> list[str]:
    """The stores whose dark files are not all known yet."""
    date = tx.grid[RESTORED_AT]
    return await tx.column(SQL.stores_without_verdict, tx.grid.timeline.from_wall(date)) if date else []


async def abandon(tx: Tx, id_: int) -> None:
    await tx.execute(SQL.abandon, id_)


async def get(tx: Tx, id_: int) -> Dump:
    if not (row := await tx.row(SQL.get, id_)):
        raise NotFound(f"There is no dump {id_}.")
    return from_row(row)


async def is_still(tx: Tx, id_: int, state: DumpState) -> bool:
    """If it is, it stays so until the transaction ends."""
    return bool(await tx.value(SQL.hold_state, id_) == state)


async def add_part(tx: Tx, id_: int, number: int, data: bytes, *, collected: bool = False) -> None:
    """One that is `collected` lasts only as long as this server runs."""
    if not await is_still(tx, id_, DumpState.RECEIVING):
        raise UnsupportedOperation(f"Dump {id_} is {(await get(tx, id_)).state}, so it takes no more parts.")
    await tx.execute(SQL.add_part.format(table="collected_parts" if collected else "dump_parts"), id_, number, data)


async def finish(tx: Tx, id_: int, parts: int) -> Dump:
    if await tx.value(SQL.finish, id_, parts):
        if await tx.column(SQL.part_numbers, id_) != list(range(parts)):
            raise InvalidObject(f"Dump {id_} does not have exactly the parts 0 to {parts - 1}.")
        tx.wakes.add(QUEUE)
    return await get(tx, id_)


async def part(tx: Tx, id_: int, number: int) -> bytes:
    if (data := await tx.value(SQL.part, id_, number)) is None:
        raise NotFound(f"Dump {id_} has been dealt with by another auditor.")
    return bytes(data)


async def stores_to_inspect(tx: Tx) -> list[int]:
    return await tx.column(SQL.stores_to_inspect)


async def next_to_inspect(tx: Tx, store: int) -> Dump | None:
    row = await tx.row(SQL.next_to_inspect, store)
    return from_row(row) if row else None


async def accept(tx: Tx, dump: Dump, taken: Span, prefix: str) -> None:
    await tx.execute(SQL.accept, dump.id, *taken, prefix)
    tx.wakes.add(QUEUE)


async def refuse(tx: Tx, dump: Dump, reason: str) -> None:
    if await tx.value(SQL.refuse, dump.id, reason.replace("\0", "")):
        await tx.execute(SQL.drop_parts, dump.id)
        tx.events.append(Event("dump.refused", store=dump.store, detail=f"Dump {dump.id}: {reason}"))


async def note_failure(tx: Tx, dump: Dump, error: str, *, its_own: bool) -> None:
    """One that keeps failing, and not for an outage, is refused, or it would hold up its store's others for ever."""
    if (await tx.value(SQL.note_failure, dump.id, error.replace("\0", ""), its_own) or 0) >= MOST_FAILURES:
        await refuse(tx, dump, f"It failed {MOST_FAILURES} times: {error}".replace("\0", ""))


async def note_newest(tx: Tx, dump: Dump, digest: str, shown: WallTime | None) -> None:
    """Records the newest replica that it shows. An earlier dump's very bytes show nothing newer than they did."""
    await tx.execute(SQL.note_newest, dump.id, dump.store, digest, shown)


async def stores_to_judge(tx: Tx) -> list[int]:
    return await tx.column(SQL.stores_to_judge, tx.grid[AUDIT_GRACE])


async def start_judging(tx: Tx, store: int) -> Dump | None:
    """The earliest dump whose grace period is over, or the one that a dead auditor left.

    That runs from its arrival, since the time that it claims may be only a number in its name.
    """
    row = await tx.row(SQL.start_judging, store, tx.grid[AUDIT_GRACE])
    return from_row(row) if row else None


async def next_to_search(tx: Tx, store: int) -> Dump | None:
    """A probe decides a loss, so what a dump lacks need not wait for its grace period."""
    row = await tx.row(SQL.next_to_search, store)
    return from_row(row) if row else None


async def note_search(tx: Tx, dump: Dump, tally: Tally, notes: list[str]) -> None:
    await tx.execute(SQL.note_search, dump.id, tally.files, tally.missing, tally.differing, " ".join(notes) or None)


async def is_newest(tx: Tx, dump: Dump) -> bool:
    return not await tx.value(SQL.has_newer, dump.store, dump.latest)


async def twin_of(tx: Tx, dump: Dump, digest: str) -> Dump | None:
    """The first judged dump of the store that has the same bytes."""
    row = await tx.row(SQL.twin, dump.store, digest)
    return from_row(row) if row else None


async def conclude(tx: Tx, dump: Dump, digest: str, tally: Tally, notes: list[str]) -> None:
    if await tx.value(SQL.conclude, dump.id, digest, *tally, " ".join(notes) or None):
        await tx.execute(SQL.drop_parts, dump.id)
        counts = ", ".join(f"{count:,} {what}" for what, count in tally._asdict().items())
        tx.events.append(Event("dump.judged", store=dump.store, detail=f"Dump {dump.id}: {counts}."))
        tx.wakes.add(QUEUE)


async def stores_to_collect(tx: Tx) -> list[int]:
    """A new store's first dump is collected one period after it was added.

    None is while an auditor is behind with the store's last, or they would pile up and every finding come ever later.
    """
    await tx.execute(SQL.schedule_new_stores)
    await tx.execute(SQL.collect_lost_again, LOST)
    due = await tx.column(SQL.stores_to_collect, tx.grid[AUDIT_EVERY])
    behind = set(await stores_to_judge(tx)) if due else set()
    return [store for store in due if store not in behind]


async def want_collection(tx: Tx, store: int) -> None:
    await tx.execute(SQL.want_collection, store)
    tx.wakes.add(QUEUE)


async def was_collected(tx: Tx, store: int, name: str) -> bool:
    return bool(await tx.value(SQL.was_collected, store, name))


async def note_collection(tx: Tx, store: int, problem: str | None, *, retry: bool = False) -> None:
    await tx.execute(SQL.note_collection, store, problem, retry)
