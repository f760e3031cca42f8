"""The record of work that is set aside, and of what each process has in hand. `steps` decides what goes there.

An item that is set aside stays in its own queue, so whatever waits for that queue goes on waiting for it.
"""

from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass
from typing import Literal

import asyncpg

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues.workers import SILENCE

SQL = statements_beside(__file__)

LONGEST_REST = 600.0  # Seconds.
PARKED_FOR = 1.0  # Seconds, at least.
CLAIMED_FOR = 2.0  # Seconds. By then it is in hand.
DIED = "Its process ended while working on it."

Item = tuple[int, ...]
Kind = Literal["rule", "did", "pending", "store", "account"]  # What an item's first number is.


@dataclass(slots=True)
class Share:
    """What one try of a step may work on: one item `alone`, or else whatever is not set aside."""

    step: str = ""
    kind: Kind = "did"
    alone: Item | None = None
    failures: int = 0  # Of that item, alone.
    asked: int | None = None  # None unless that item is set aside.
    on_taking: Callable[[list[Item]], Awaitable[None]] | None = None

    @property
    def item(self) -> Item:
        """For a step that works on one at a time."""
        assert self.alone
        return self.alone

    async def take(self, tx: Tx, statement: str, *arguments: object, width: int = 1) -> list[asyncpg.Record]:
        """The statement has two more parameters, for `in_share`. A row begins with its item's `width` numbers."""
        rows = await tx.rows(statement, *arguments, self.step, self.alone)
        await self.took(row[:width] for row in rows)
        return rows

    async def took(self, items: Iterable[Item]) -> None:
        """Call it before working on them. These are then all that a failure is put down to."""
        if self.on_taking:
            await self.on_taking(list(dict.fromkeys(items)))

    async def take_from(self, tx: Tx, items: Collection[Item]) -> list[Item]:
        """Those that are not set aside. The others' next try stands for this one."""
        await self.took(free := await others(tx, self.step, items))
        return free

    async def leave(self, tx: Tx, items: Iterable[Item]) -> None:
        """For items that need a try of their own. Nothing is held against them."""
        await add(tx, self.step, self.kind, items, None)

    async def finish(self, tx: Tx) -> None:
        """Takes back the item that was tried alone. It follows any success, but a step may want it in its commit."""
        if self.asked is not None:
            await tx.execute(SQL.clear, self.step, self.alone, self.asked)


WHOLE = Share()  # For a caller that sets nothing aside.


def _texts(items: Iterable[Item]) -> list[str]:
    return [array_text(item) for item in set(items)]


async def add(tx: Tx, step: str, kind: Kind, items: Iterable[Item], error: str | None) -> None:
    """Each is to be tried alone, at once."""
    if texts := _texts(items):
        await tx.execute(SQL.add, step, kind, texts, error)


async def fail(tx: Tx, step: str, kind: Kind, item: Item, error: str) -> None:
    """It has failed alone. Its rests double."""
    await tx.execute(SQL.fail, step, kind, _texts([item]), error, LONGEST_REST)


async def park(tx: Tx, step: str, kind: Kind, item: Item, error: str, cell: int) -> None:
    """It needs a cell that is away. That is not its own fault, so its rests do not grow."""
    await tx.execute(SQL.park, step, kind, item, error, cell, PARKED_FOR)


async def others(tx: Tx, step: str, items: Collection[Item]) -> list[Item]:
    """Those that are not set aside. Each of the rest will have a try that begins after this commits."""
    if not (items and await waiting(tx, [step])):
        return list(items)
    resting = set(map(tuple, await tx.column(SQL.ask_again, step, _texts(items))))
    return [item for item in items if item not in resting]


async def besides(tx: Tx, step: str, items: Collection[Item]) -> list[Item]:
    """Like `others`, for items that are offered again and again, so that none needs to be noted."""
    resting = set(map(tuple, await tx.column(SQL.of_step, step))) if items else set()
    return [item for item in items if item not in resting]


async def waiting(tx: Tx, steps: Collection[str]) -> list[str]:
    """Those of the steps that have anything set aside."""
    return await tx.column(SQL.waiting, list(steps))


async def claim(tx: Tx, step: str, kind: Kind, silent: Collection[int] = ()) -> Share | None:
    """The step's next item whose rest is over, and that awaits none of those cells."""
    row = await tx.row(SQL.claim, step, LONGEST_REST, CLAIMED_FOR, list(silent))
    return Share(step, kind, tuple(row["item"]), row["failures"], row["asked"]) if row else None


async def take_in_hand(tx: Tx, id_: int, worker: int, share: Share, items: Iterable[Item]) -> None:
    await tx.execute(SQL.take_in_hand, id_, worker, share.step, share.kind, _texts(items))


async def put_down(tx: Tx, ids: Collection[int]) -> None:
    await tx.execute(SQL.put_down, list(ids))


async def put_all_down(tx: Tx, worker: int) -> None:
    await tx.execute(SQL.put_all_down, worker)


async def look_at_hands(tx: Tx, worker: int) -> tuple[set[int], bool]:
    """The worker's own records, and whether a dead one has left any."""
    [(own, dropped)] = await tx.rows(SQL.look_at_hands, SILENCE, worker)
    return set(own), dropped


async def blame_deaths(tx: Tx) -> None:
    """One death is held against nothing, since processes also die for reasons of their own."""
    for step, kind, again in await tx.rows(SQL.dropped, SILENCE):
        if len(again) == 1:
            await tx.execute(SQL.fail, step, kind, again, DIED, LONGEST_REST)
        elif again:
            await tx.execute(SQL.add, step, kind, again, DIED)
