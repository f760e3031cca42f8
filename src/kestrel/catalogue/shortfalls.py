"""Gives rules that are stuck for quota or stores another try when something has changed."""

from kestrel.catalogue import pending, quotas
from kestrel.catalogue.transaction import Tx

SHORT_RULES = """
    SELECT id, did, account FROM rules r
    WHERE shortfall IS NOT NULL AND NOT EXISTS (SELECT FROM pending p WHERE p.rule = r.id)"""

# The grid's version, and what was left of each of the account's limits.
Outlook = tuple[int, dict[str, float]]


async def retry(tx: Tx, earlier: dict[int, Outlook]) -> dict[int, Outlook]:
    """Walks each such rule again unless its outlook is no better than `earlier`. Returns the present outlooks."""
    short = await tx.rows(SHORT_RULES)
    budgets = await quotas.budgets(tx, (row["account"] for row in short))
    outlooks = {}
    walks = []
    for rule, did, account in short:
        left = {limit.expression: limit.left for limit in budgets[account].limits}
        outlooks[rule] = tx.grid.version, left
        version, before = earlier.get(rule, (None, {}))
        if version != tx.grid.version or left.keys() != before.keys() or any(left[key] > before[key] for key in left):
            walks.append(pending.Walk(did, rule))
    await pending.add_walks(tx, walks)
    return outlooks
