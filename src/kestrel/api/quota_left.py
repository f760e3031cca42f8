"""The quota that a rule's answer says is left. With several cells, its plan may know only its own cell's use."""

import time
from contextlib import suppress
from dataclasses import replace

from kestrel.api.call import Call
from kestrel.api.merging import Merged
from kestrel.catalogue.db.transaction import Away, Tx
from kestrel.catalogue.policy import quotas
from kestrel.decisions.budget import Budget
from kestrel.decisions.plans import Plan
from kestrel.runner.context import Context
from kestrel.runner.pace import PATIENT

SPAN, FRESH = 2.0, 10  # In so many seconds, a process makes so many readings before it reuses any.


async def _read(tx: Tx, accounts: list[int]) -> list[Budget | None]:
    """An answer can do without the figure, so it waits for no cell."""
    with suppress(Away):
        return list(map((await quotas.budgets(tx, accounts, whole=True)).get, accounts))
    return [None] * len(accounts)


_BUDGETS: Merged[int, Budget | None] = Merged(_read, writes=False, reading=PATIENT, pooled_as="budgets", wide=True)


class Readings:
    """Each asks every cell, which a stream of rules must not."""

    def __init__(self, _context: Context) -> None:
        self._latest: dict[int, Budget | None] = {}
        self._until, self._made = 0.0, 0

    async def of(self, call: Call, account: int) -> Budget | None:
        if (now := time.monotonic()) > self._until:
            self._latest, self._until, self._made = {}, now + SPAN, 0
        latest = self._latest
        if self._made < FRESH or account not in latest:
            self._made += 1
            latest[account] = await _BUDGETS.one(call, account)
        return latest[account]


async def after_commit(call: Call, plan: Plan, account: int) -> Plan:
    whole = None if plan.budget.uncounted is None else await call.shared(Readings).of(call, account)
    return replace(plan, budget=whole.copy()) if whole else plan


async def before_commit(tx: Tx, plan: Plan, account: int) -> Plan:
    """For a plan that this transaction has written."""
    if plan.budget.uncounted is None:
        return plan
    await tx.flush()
    return replace(plan, budget=(await _read(tx, [account]))[0] or plan.budget)
