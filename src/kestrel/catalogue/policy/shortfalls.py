"""Finds the rules that are stuck for quota or stores, and that deserve another try because something has changed."""

from typing import NamedTuple

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import planning, quotas, rules
from kestrel.model.counts import LockStatus

SQL = statements_beside(__file__)


class Outlook(NamedTuple):
    room: dict[tuple[int, int, str], float]  # The quota left at each writable store, by clause, id and site.
    unplaced: int  # Bytes.

    def is_better_than(self, earlier: "Outlook") -> bool:
        more_room = any(key not in earlier.room or room > earlier.room[key] for key, room in self.room.items())
        return more_room or self.unplaced < earlier.unplaced


async def hopeful(tx: Tx, earlier: dict[int, Outlook]) -> tuple[list[int], dict[int, Outlook]]:
    """The rules whose outlook is better than `earlier` or that have rested long, and the outlooks to pass next time."""
    short = await tx.rows(SQL.short_rules, LockStatus.UNPLACED)
    budgets = await quotas.budgets(tx, (row["account"] for row in short))
    outlooks = {row["id"]: earlier[row["id"]] for row in short if row["id"] in earlier}
    found = []
    for row in (row for row in short if not row["walking"]):
        rule = rules.from_row(row)
        room = {
            (clause, store.id, store.site): budgets[rule.account].room(store.id)
            for clause, stores in enumerate(planning.placer_for(rule.terms, tx.grid).eligible)
            for store in stores.values()
            if store.can_write
        }
        outlook = outlooks[rule.id] = Outlook(room, row["unplaced"])
        if row["rested"] or rule.id not in earlier or outlook.is_better_than(earlier[rule.id]):
            found.append(rule.id)
    return found, outlooks
