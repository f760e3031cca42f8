"""Finds the rules that are stuck for quota or stores, and that deserve another try because something has changed."""

from kestrel.catalogue import quotas
from kestrel.catalogue.transaction import Tx

SHORT_RULES = """
    SELECT id, account, EXISTS (SELECT FROM pending p WHERE p.rule = r.id) FROM rules r WHERE shortfall IS NOT NULL"""

# The grid's version, and what was left of each of the account's limits.
Outlook = tuple[int, dict[str, float]]


async def hopeful(tx: Tx, earlier: dict[int, Outlook]) -> tuple[list[int], dict[int, Outlook]]:
    """The rules whose outlook is better than `earlier`, and the outlooks to pass next time."""
    short = await tx.rows(SHORT_RULES)
    budgets = await quotas.budgets(tx, (row["account"] for row in short))
    outlooks = {}
    found = []
    for rule, account, walking in short:
        if walking:
            if rule in earlier:
                outlooks[rule] = earlier[rule]
            continue
        left = {limit.expression: limit.left for limit in budgets[account].limits}
        outlooks[rule] = tx.grid.version, left
        version, before = earlier.get(rule, (None, {}))
        if version != tx.grid.version or left.keys() != before.keys() or any(left[key] > before[key] for key in left):
            found.append(rule)
    return found, outlooks
