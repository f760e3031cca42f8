"""Gathers the facts on which `decisions.ending` judges.

They are sure to stay true only for a file that is held, and while the collections above are gated.
"""

from collections import defaultdict
from collections.abc import Collection
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.decisions.deletion.ending import Cover, Parent, Subject, Tenure
from kestrel.model.files import DidKind

SQL = statements_beside(__file__)


async def load(tx: Tx, ids: Collection[int], *, ask_homes: bool = False) -> dict[int, Subject]:
    """Ids that name nothing live are left out. `ask_homes` also finds the matches that wait in other cells."""
    if not ids:
        return {}
    rows = await tx.rows(SQL.subjects, list(ids))
    parent_ids = {parent for row in rows for parent in row["parents"]}
    parents = {
        id_: Parent(id_, name, DidKind(kind), frozenset(owners), monotonic)
        for id_, name, kind, owners, monotonic in await tx.for_all(SQL.parents, ((id_,) for id_ in parent_ids))
    }
    covers: dict[int, list[Cover]] = defaultdict(list)
    for did, *rule in await tx.rows(SQL.covers, list(parent_ids.union(ids))):
        covers[did].append(Cover(*rule))
    collections = parent_ids.union(row["id"] for row in rows if row["kind"] != DidKind.FILE)
    for did, awaited in await _awaited(tx, collections, ask_homes):
        covers[did].append(awaited)
    return {
        id_: Subject(
            id_,
            name,
            DidKind(kind),
            frozenset(Tenure(*owner) for owner in owners),
            tuple(sorted({rule for did in (id_, *above) for rule in covers[did]})),
            tuple(parents[parent] for parent in above if parent in parents),
            withdrawn=frozenset(withdrawn),
            written_off=written_off,
            once_written_off=once,
        )
        for id_, name, kind, owners, above, withdrawn, written_off, once in rows
    }


async def _awaited(tx: Tx, collections: Collection[int], ask_homes: bool) -> list[tuple[int, Cover]]:
    """Each with the collection that it is on or above."""
    below = defaultdict(list)
    for did, ancestor in await tx.rows(SQL.above, list(collections)) if collections else ():
        if ask_homes or parts.is_home(tx, ancestor):
            below[ancestor].append(did)
    return [
        (did, Cover(0, UUID(int=0), on, target, account, account_name, awaited_by=name))
        for home, ids in (await parts.by_home(tx, below, int)).items()
        for on, target, account, account_name, name in await home.rows(SQL.awaited, ids)
        for did in below[on]
    ]
