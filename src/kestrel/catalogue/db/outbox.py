"""Adds figures that a process has gathered in memory to the catalogue, each once."""

import secrets
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import ServiceUnavailable, TookTooLong

T = TypeVar("T")

_IS_NEW = """
    INSERT INTO receipts AS r VALUES ($1, $2, catalogue_now())
    ON CONFLICT (sender) DO UPDATE SET batch = excluded.batch, at = excluded.at WHERE r.batch < excluded.batch
    RETURNING true"""
_FORGET = "DELETE FROM receipts WHERE at < catalogue_now() - interval '7 days'"


class Outbox(Generic[T]):
    """A batch is kept through an outage. It has a number, since a commit whose answer was lost is tried again."""

    def __init__(self, empty: Callable[[], T], write: Callable[[Tx, T], Awaitable[None]]) -> None:
        self.gathered = empty()
        self._empty, self._write = empty, write
        self._sender, self._number = secrets.randbits(63), 0
        self._unsent = empty()

    async def send(self, db: Database) -> None:
        """Always to the same cell, and one call at a time."""
        if self._unsent:
            await self._deliver(db)
        if self.gathered:
            self._unsent, self.gathered, self._number = self.gathered, self._empty(), self._number + 1
            await self._deliver(db)

    async def _deliver(self, db: Database) -> None:
        try:
            await db.run(self._write_once)
        except (ServiceUnavailable, TookTooLong):
            raise
        except Exception:  # A batch that is refused must not hold up all later ones.
            self._unsent = self._empty()
            raise
        self._unsent = self._empty()

    async def _write_once(self, tx: Tx) -> None:
        if await tx.value(_IS_NEW, self._sender, self._number):
            await self._write(tx, self._unsent)


async def forget_senders(tx: Tx) -> None:
    await tx.execute(_FORGET)
