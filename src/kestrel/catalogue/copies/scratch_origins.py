"""Records, as files come to marked stores, whether their owners sent them. See journal/scratch-origins.md.

Invariant: a store's mark erases no file that came there in another way, or whose other copies went while it lay there
unsent. A file with no record lay only there when the store was marked.
"""

from collections.abc import Collection, Iterable

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.files import DISCARDED, DidState, File, Lock, ReplicaState
from kestrel.model.rules import Clause
from kestrel.model.settings import SCRATCH

SQL = statements_beside(__file__)

VERIFIED = ReplicaState.AVAILABLE, ReplicaState.ARCHIVING


async def displaced(tx: Tx, ids: Collection[int]) -> set[int]:
    return set(await tx.column(SQL.displaced, list(ids))) if ids else set()


async def follow(tx: Tx, changes: Iterable[tuple[File | None, File]]) -> None:
    """Takes held files as they were, unless they are new, and as they are."""
    marks, marked = tx.grid[SCRATCH], tx.grid.scratch_stores
    sent: dict[int, bool] = {}
    stranded: set[int] = set()
    owners_locks: dict[int, list[Lock]] = {}
    for before, file in changes:
        was, now = _inside(before, marked), _inside(file, marked)
        if before and bool(before.locks) != bool(file.locks) and (was or file.scope in marks.scopes):
            tx.defer(SQL.withdraw_orders, [(file.id,)])
        if not now:
            tx.defer(SQL.forget, [(file.id,)] if was else [])
            continue
        alone = not _lies_outside(file, marked)
        if not was:
            first = not before or before.state is DidState.PROVISIONAL
            sent[file.id] = first and alone and ReplicaState.COPYING not in now
        elif before and alone and _lies_outside(before, marked):
            stranded.add(file.id)
        if alone and (file.id in stranded or (before and not file.locks <= before.locks)):
            owners_locks[file.id] = [one for one in file.locks if one.account == file.owner and one.store in marked]
    asked = await _only_for_scratch(tx, {lock.rule for locks in owners_locks.values() for lock in locks})
    sent |= {id_: True for id_, locks in owners_locks.items() if any((one.rule, one.store) in asked for one in locks)}
    tx.defer(SQL.put, sent.items())
    tx.defer(SQL.strand, ((id_,) for id_ in stranded - sent.keys()))


def _inside(file: File | None, marked: Collection[int]) -> set[ReplicaState]:
    return {one.state for one in file.replicas if one.store in marked} - DISCARDED if file else set()


def _lies_outside(file: File, marked: Collection[int]) -> bool:
    return any(one.state in VERIFIED and one.store not in marked for one in file.replicas)


async def _only_for_scratch(tx: Tx, rules: Collection[int]) -> set[tuple[int, int]]:
    """Each rule with the stores of those of its clauses that name only marked ones. Any other is Kestrel's choice."""
    found = set()
    for id_, clauses in await tx.rows(SQL.clauses, list(rules)) if rules else ():
        for clause in msgspec.convert(clauses, list[Clause]):
            if (named := tx.grid.named_by(clause.expression)) <= tx.grid.scratch_stores:
                found |= {(id_, store) for store in named}
    return found
