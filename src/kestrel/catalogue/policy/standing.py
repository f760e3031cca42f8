"""The figures of a rule that exists already, for a repeated request whose first answer may have been lost."""

from typing import NamedTuple
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import sharing
from kestrel.catalogue.policy import planning, rules
from kestrel.decisions.placing import plans
from kestrel.decisions.quota.budget import Budget

PLACEMENTS = "SELECT dataset, stores FROM placements WHERE rule = $1"


class Standing(NamedTuple):
    stores: set[int]
    files: int
    bytes: int
    to_move: int  # Bytes, of those whose stores have been chosen as a whole.
    at_most: bool  # A file may count once for each of its datasets.


async def of(tx: Tx, id_: UUID) -> Standing | None:
    """None if it has ended, or has grown too wide to count."""
    rule = (await rules.get(tx, [id_])).get(id_)
    if not rule or await planning.wider_than(tx, [rule.did], planning.MOST_UNITS):
        return None
    units = (await planning.units_beneath(tx, [rule.did]))[rule.did]
    placements = {} if rule.stores else {row[0]: row[1] for row in await tx.rows(PLACEMENTS, rule.id)}
    made = plans.Plan(Budget("", []), rule.stores, placements)
    for unit in units:
        made.add(unit, rule.stores or placements.get(unit.id, ()))
    if groups := await sharing.files_beneath(tx, rule.did, in_all_parts=True) if len(units) > 1 else []:
        made = plans.counted_once(made, groups, alone=False)
    stores = set(rule.stores or ()).union(*placements.values()) & tx.grid.stores.keys()
    return Standing(stores, made.files, made.bytes, made.to_move.total(), groups is None)
