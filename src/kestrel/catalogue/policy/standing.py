"""The figures of a rule that exists already, for a repeated request whose first answer may have been lost."""

from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning, rules

PLACEMENTS = "SELECT dataset, stores FROM placements WHERE rule = $1"


class Standing(NamedTuple):
    stores: set[int]
    files: int
    bytes: int
    to_move: int  # Bytes, of those whose stores have been chosen as a whole.


async def of(tx: Tx, id_: UUID) -> Standing | None:
    """None if it has ended, or has grown too wide to count."""
    rule = (await rules.get(tx, [id_])).get(id_)
    if not rule or await planning.wider_than(tx, [rule.did], planning.MOST_UNITS):
        return None
    units = (await planning.units_beneath(tx, [rule.did]))[rule.did]
    placements = {} if rule.stores else {row[0]: row[1] for row in await tx.rows(PLACEMENTS, rule.id)}
    chosen = ((unit, store) for unit in units for store in rule.stores or placements.get(unit.id, ()))
    to_move = sum(unit.bytes - unit.present.get(store, 0) for unit, store in chosen)
    stores = set(rule.stores or ()).union(*placements.values()) & tx.grid.stores.keys()
    return Standing(stores, sum(unit.files for unit in units), sum(unit.bytes for unit in units), to_move)
