"""The quota that a rule's answer says is left. With several cells, its plan may know only its own cell's use."""

from contextlib import suppress
from dataclasses import replace

from kestrel.api.batching.merging import Merged
from kestrel.api.call import Call
from kestrel.catalogue.db.transaction import Away, Tx
from kestrel.catalogue.policy import quotas
from kestrel.decisions.placing.plans import Plan
from kestrel.decisions.quota.budget import Budget
from kestrel.runner.pace import PATIENT


async def _read(tx: Tx, accounts: list[int]) -> list[Budget | None]:
    """An answer can do without the figure, so it waits for no cell."""
    with suppress(Away):
        return list(map((await quotas.budgets(tx, accounts, whole=True)).get, accounts))
    return [None] * len(accounts)


_BUDGETS: Merged[int, Budget | None] = Merged(_read, writes=False, reading=PATIENT, pooled_as="budgets", wide=True)


async def after_commit(call: Call, plan: Plan, account: int, known: dict[int, Budget | None]) -> Plan:
    """`known` has what the call has read since its last commit."""
    if plan.budget.uncounted is None:
        return plan
    if account not in known:
        known[account] = await _BUDGETS.one(call, account)
    return replace(plan, budget=whole.copy()) if (whole := known[account]) else plan


async def before_commit(tx: Tx, plan: Plan, account: int) -> Plan:
    """For a plan that this transaction has written."""
    if plan.budget.uncounted is None:
        return plan
    await tx.flush()
    return replace(plan, budget=(await _read(tx, [account]))[0] or plan.budget)
