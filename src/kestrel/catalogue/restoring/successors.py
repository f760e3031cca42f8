"""Which dataset stands for one that a replaced catalogue has.

Invariant: only one that has its id, or that was made for it. A name alone may be another's by now.
"""

from functools import partial
from typing import NamedTuple

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import homes
from kestrel.catalogue.restoring import made_twice, newer
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.model.errors import Conflict
from kestrel.model.names import Did

_IDS = """SELECT d.scope, d.name, id || coalesce((SELECT was FROM recovered_datasets WHERE id = d.id), '{}')
    FROM unnest($1::text[], $2::text[]) wanted (scope, name), did_named(wanted.scope, wanted.name) d"""
_REMEMBER = """INSERT INTO recovered_datasets AS r VALUES ($1, $2)
    ON CONFLICT (id) DO UPDATE SET was = ARRAY(SELECT DISTINCT unnest(r.was || excluded.was))"""


class Succession(NamedTuple):
    was: Did  # In the replaced catalogue.
    ids: frozenset[int]  # There, and in those before it.
    name: Did  # Here. It may be yet to be made, or erased.
    beside: bool = False  # Something else has its former name, and no restore has renamed it.


async def of(db: Database, replaced: Replaced, id_: int, was: Did) -> Succession:
    ids = frozenset({id_}).union(*(await replaced.read(partial(_ids, names=[was]))).values())
    beside = made_twice.with_suffix(was, f".recovered-{id_:x}")
    found = await homes.read(db, names := (made_twice.renamed(id_, was), was, beside), _ids)
    name = next((one for one in names if ids & found.get(one, set())), beside if was in found else was)
    return Succession(was, ids, name, name == beside)


async def make(tx: Tx, succession: Succession, owner: int) -> int:
    """At its home, unless it is there."""
    found = (await _ids(tx, [succession.name])).get(succession.name)
    if found and not found & succession.ids:
        raise Conflict(f"{succession.name} is another dataset than the one that had these files.")
    id_ = await newer.made_again(tx, succession.name, owner)
    if unknown := succession.ids - (found or {id_}):
        await tx.execute(_REMEMBER, id_, list(unknown))
    return id_


async def _ids(tx: Tx, names: list[Did]) -> dict[Did, set[int]]:
    return {Did(scope, name): set(ids) for scope, name, ids in await tx.for_all(_IDS, names)}
