"""Finds the rules that are stuck for quota or stores, and that deserve another try because something has changed."""

from kestrel.catalogue import planning, quotas, rules
from kestrel.catalogue.transaction import Tx

SHORT_RULES = """
    SELECT *, EXISTS (SELECT FROM pending p WHERE p.rule = r.id) AS walking FROM rules r WHERE shortfall IS NOT NULL"""

# The quota left at each store that the rule may write to, by clause, store and site.
Outlook = dict[tuple[int, int, str], float]


async def hopeful(tx: Tx, earlier: dict[int, Outlook]) -> tuple[list[int], dict[int, Outlook]]:
    """The rules whose outlook is better than `earlier`, and the outlooks to pass next time."""
    short = await tx.rows(SHORT_RULES)
    budgets = await quotas.budgets(tx, (row["account"] for row in short))
    outlooks = {row["id"]: earlier[row["id"]] for row in short if row["id"] in earlier}
    found = []
    for rule in (rules.from_row(row) for row in short if not row["walking"]):
        outlook = outlooks[rule.id] = {
            (clause, store.id, store.site): budgets[rule.account].room(store.id)
            for clause, stores in enumerate(planning.placer_for(rule.terms, tx.grid).eligible)
            for store in stores.values()
            if store.can_write
        }
        before = earlier.get(rule.id)
        if before is None or any(key not in before or room > before[key] for key, room in outlook.items()):
            found.append(rule.id)
    return found, outlooks
