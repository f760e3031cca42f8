"""Reads the files beneath a rule, for a plan that the totals cannot settle."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx, side_by_side
from kestrel.decisions.placing.planner import Held

SQL = statements_beside(__file__)


async def rows_in_time(tx: Tx, seconds: float, statement: str, *arguments: object) -> Sequence[Any] | None:
    """Gives up once the transaction is that old, since being cut off would look like an outage and be tried again."""
    await tx.execute("SAVEPOINT counting")
    await tx.execute(SQL.allow_time, seconds)
    try:
        rows = await tx.rows(statement, *arguments)
    except asyncpg.QueryCanceledError:
        rows = None
    await tx.connection.execute("ROLLBACK TO counting; RELEASE counting")
    return rows


async def held_beside(tx: Tx, account: int, did: int, seconds: float) -> Counter[int] | None:
    """By store, the held bytes that will still count once a rule on the DID has its locks. None if time ran out."""
    dids = [did, *await tx.column(SQL.being_locked, account)]
    if not (rows := await rows_in_time(tx, seconds, SQL.held_beneath, dids, account, [])):
        return None
    [(held, spare, found)] = rows
    left = Counter[int](dict(held)) - Counter[int](dict(spare))
    for _, store, size in found:
        left[store] -= size
    return left


class Holdings:
    """`_InCell`, summed over all cells."""

    def __init__(self, account: int) -> None:
        self._account = account
        self._accepted: list[int] = []
        self._cells: dict[Tx, _InCell] = {}

    def accept(self, did: int) -> None:
        self._accepted.append(did)

    async def beside(self, tx: Tx, did: int, seconds: float) -> Held:
        """For a rule on the DID."""
        self._cells = self._cells or {there: _InCell(self._account) for there in await tx.everywhere()}
        accepted, self._accepted = self._accepted, []
        each = await side_by_side(own.beside(there, did, accepted, seconds) for there, own in self._cells.items())
        known = [one.totals for one in each if one.totals]
        totals = _summed(held for held, _ in known), _summed(spare for _, spare in known)
        taken, claimed = _summed(one.taken for one in each), _summed(one.claimed for one in each)
        return Held(totals if len(known) == len(each) else None, taken, claimed, all(one.counted for one in each))


def _summed(each: Iterable[Mapping[int, int]]) -> Counter[int]:
    return sum(map(Counter, each), Counter[int]())


class _InCell:
    """Which of an account's held bytes its rules are about to take over, as one transaction plans them.

    Until a rule has its locks, those bytes are both held and reserved. They must count once, and make room only once.
    """

    def __init__(self, account: int) -> None:
        self._account = account
        self._held: dict[int, int] | None = None  # By store, as the first count saw it.
        self._spare: dict[int, int] = {}  # Of that, what counts against no rule.
        self._claimed: Counter[int] = Counter()  # Of the rest, what lies beneath the DIDs in `_counted`.
        self._counted: list[int] = []

    async def beside(self, tx: Tx, did: int, accepted: list[int], seconds: float) -> Held:
        """Rules on the `accepted` DIDs have been planned since the last call."""
        if self._held is None:
            accepted = accepted + await tx.column(SQL.being_locked, self._account)
        if accepted and (others := await self._count(tx, accepted, seconds / 2)):
            self._claimed += others[0] + others[1]
            self._counted += accepted
        own = await self._count(tx, [did], seconds)
        taken, locked = own or (Counter(), Counter())
        totals = None if self._held is None else (self._held, self._spare)
        return Held(totals, taken, self._claimed + locked, own is not None)

    async def _count(self, tx: Tx, dids: list[int], seconds: float) -> tuple[Counter[int], Counter[int]] | None:
        """The bytes not yet claimed, by store: of files on which the account has no lock, and of the others."""
        if not (rows := await rows_in_time(tx, seconds, SQL.held_beneath, dids, self._account, self._counted)):
            return None
        [(held, spare, found)] = rows
        if self._held is None:
            self._held, self._spare = dict(held), dict(spare)
        sizes = Counter[int](), Counter[int]()
        for locked, store, size in found:
            sizes[locked][store] = size
        return sizes
