"""Reads the progress of spread rules cell by cell, with no transaction across them. See journal/reading-cells.md.

A change that is prepared in a cell keeps the collection's gates shut there. So whoever has passed them sees all that
had been decided before, in any cell. Read the home first: each part then has at least what the home had.
"""

from collections.abc import Collection, Sequence
from contextlib import suppress
from typing import NamedTuple

import asyncpg

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import parts
from kestrel.catalogue.policy import progress, rules
from kestrel.model.rules import Progress, Rule

SQL = statements_beside(__file__)

GATES = [Gate.PARTS, Gate.FOLLOWING]
MOST_AWAITED = 20


class Reading(NamedTuple):
    rule: Rule
    progress: Progress  # At its home, until the parts' have been added.
    parts: Sequence[int] = ()  # The other cells that have it.
    sure: bool = True  # If not, a change is being committed, and it must be read again.
    nested: bool = False  # It is complete here, but on a spread container, whose datasets other homes close.


async def at_home(tx: Tx, found: Collection[Rule], *, deep: bool = True) -> list[Reading]:
    """In a read. It leaves out the rules that have ended meanwhile, and those of other homes."""
    cells: dict[int, list[int]] = {}
    shut: Collection[int] = ()
    dids: list[int] = []
    if tx.grid.cells and (found := [rule for rule in found if parts.is_home(tx, rule.id)]):
        shut = await _pass_gates(tx, dids := list({rule.did for rule in found}))
    states = await progress.here(tx, [rule.id for rule in found], deep=deep)
    # Afterwards, so that what was found closed has no part that is not listed.
    for did, cell in await tx.rows(parts.LISTED, dids) if dids else ():
        cells.setdefault(did, []).append(cell)
    closed = [rule.did for rule in found if rule.did in cells and rule.id in states and states[rule.id].complete]
    nested = set(await tx.column(SQL.with_children, closed) if closed else ())
    return [
        Reading(rule, states[rule.id], cells.get(rule.did, ()), rule.did not in shut, rule.did in nested)
        for rule in found
        if rule.id in states
    ]


async def in_part(tx: Tx, as_at_home: Sequence[Rule]) -> list[Progress | None]:
    """In a read. None is for a rule that must be read again, and NOT_THERE for one that is otherwise here."""
    shut = await _pass_gates(tx, list({rule.did for rule in as_at_home}))
    states = await progress.here(tx, {rule.id for rule in as_at_home})
    own = await rules.get(tx, {rule.uuid for rule in as_at_home})

    def state(rule: Rule) -> Progress:
        same = rule.uuid in own and rule.id in states and wish_of(own[rule.uuid]) == wish_of(rule)
        return states[rule.id] if same else progress.NOT_THERE

    return [None if rule.did in shut else state(rule) for rule in as_at_home]


def wish_of(rule: Rule) -> object:
    return rule.id, rule.account, rule.terms, rule.stores


async def _pass_gates(tx: Tx, dids: list[int]) -> set[int]:
    """Returns those whose gates stay shut. It queues for a moment, since a busy collection's are seldom open."""
    if not (shut := await tx.column(SQL.shut, dids, GATES)):
        return set()
    with suppress(asyncpg.LockNotAvailableError, asyncpg.DeadlockDetectedError):
        await tx.execute(SQL.queue_up, shut[:MOST_AWAITED], GATES)
        del shut[:MOST_AWAITED]
    return set(await tx.column(SQL.shut, shut, GATES))
