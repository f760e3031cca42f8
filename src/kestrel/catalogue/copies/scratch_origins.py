"""Records, as files come to marked stores, whether their owners sent them. See journal/scratch-origins.md.

Invariant: a store's mark erases only a file that is known to have been sent. One with no record came before the mark,
or under 0.6, so its history or its owner's rule must show that.
"""

from collections.abc import Collection, Iterable, Mapping
from datetime import timedelta

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.files import DISCARDED, DidState, File, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.rules import Clause
from kestrel.model.settings import HISTORY_KEEP, SCRATCH

SQL = statements_beside(__file__)

VERIFIED = ReplicaState.AVAILABLE, ReplicaState.ARCHIVING


async def were_sent(tx: Tx, files: Mapping[int, File]) -> set[int]:
    """Those that lie only at marked stores, by their owners' choice."""
    recorded, shown = await _origins(tx, files)
    return recorded | shown


async def note_shown(tx: Tx, files: Mapping[int, File]) -> None:
    """What shows it now may be gone when the mark's time is up: rules end, and history is trimmed."""
    _, shown = await _origins(tx, files)
    tx.defer(SQL.note_shown, ((id_,) for id_ in sorted(shown)))


async def _origins(tx: Tx, files: Mapping[int, File]) -> tuple[set[int], set[int]]:
    """Those that are recorded as sent, and those with no record that can be shown to be."""
    marked = tx.grid.scratch_stores
    inside = {id_: one for id_, one in files.items() if one.holders and not _lies_outside(one, marked)}
    recorded = dict(map(tuple, await tx.rows(SQL.recorded, list(inside)))) if inside else {}
    unknown = [one for id_, one in inside.items() if id_ not in recorded]
    shown = await _by_owners_rules(tx, unknown)
    if others := [one.id for one in unknown if one.id not in shown]:
        for id_, put_at, copied_to in await tx.rows(SQL.arrivals, others, tx.grid[HISTORY_KEEP]):
            if set(inside[id_].holders) <= set(put_at) - set(copied_to) and marked.issuperset(put_at):
                shown.add(id_)
    return {id_ for id_, sent in recorded.items() if sent}, shown


async def follow(tx: Tx, changes: Iterable[tuple[File | None, File]]) -> None:
    """Takes held files as they were, unless they are new, and as they are."""
    marks, marked = tx.grid[SCRATCH], tx.grid.scratch_stores
    sent: dict[int, bool] = {}
    stranded: set[int] = set()
    ruled: list[File] = []
    for before, file in changes:
        was, now = _inside(before, marked), _inside(file, marked)
        if before and bool(before.locks) != bool(file.locks) and (was or file.scope in marks.scopes):
            tx.defer(SQL.withdraw_orders, [(file.id,)])
        if not now:
            tx.defer(SQL.forget, [(file.id,)] if was else [])
            continue
        alone = not _lies_outside(file, marked)
        hastened = before and _longest(file, tx.grid) < _longest(before, tx.grid)
        if not was:
            first = not before or before.state is DidState.PROVISIONAL
            sent[file.id] = first and alone and ReplicaState.COPYING not in now
        elif hastened:  # It was sent to a store with a longer time, if to any.
            sent[file.id] = False
        elif before and alone and _lies_outside(before, marked):
            stranded.add(file.id)
        if alone and (hastened or file.id in stranded or (before and not file.locks <= before.locks)):
            ruled.append(file)
    sent |= dict.fromkeys(await _by_owners_rules(tx, ruled), True)
    tx.defer(SQL.put, sent.items())
    tx.defer(SQL.strand, ((id_,) for id_ in stranded - sent.keys()))


def _inside(file: File | None, marked: Collection[int]) -> set[ReplicaState]:
    return {one.state for one in file.replicas if one.store in marked} - DISCARDED if file else set()


def _lies_outside(file: File, marked: Collection[int]) -> bool:
    return any(one.state in VERIFIED and one.store not in marked for one in file.replicas)


def _longest(file: File, grid: Grid) -> timedelta:
    """Of the marks of the stores that have it."""
    times, stores = grid[SCRATCH].stores, grid.scratch_stores.intersection(file.holders)
    return max((times[grid.stores[id_].name] for id_ in stores), default=timedelta())


async def _by_owners_rules(tx: Tx, files: Iterable[File]) -> set[int]:
    own = ((file.id, lock) for file in files for lock in file.locks if lock.account == file.owner)
    locks = [(id_, lock) for id_, lock in own if lock.store in tx.grid.scratch_stores]
    asked = await _only_for_scratch(tx, {lock.rule for _, lock in locks})
    return {id_ for id_, lock in locks if (lock.rule, lock.store) in asked}


async def _only_for_scratch(tx: Tx, rules: Collection[int]) -> set[tuple[int, int]]:
    """Each rule with the stores of those of its clauses that name only marked ones. Any other is Kestrel's choice."""
    found = set()
    for id_, clauses in await tx.rows(SQL.clauses, list(rules)) if rules else ():
        for clause in msgspec.convert(clauses, list[Clause]):
            if (named := tx.grid.named_by(clause.expression)) <= tx.grid.scratch_stores:
                found |= {(id_, store) for store in named}
    return found
