"""The expirer: ends the rules whose time has come, and carries out erasures."""

from collections.abc import Coroutine
from functools import partial
from typing import Any

from kestrel.catalogue import erasing, rules
from kestrel.catalogue.database import Work
from kestrel.catalogue.transaction import Tx
from kestrel.model.settings import DELETION_PAUSED
from kestrel.runner.context import Context
from kestrel.runner.process import together

BATCH = 500


async def expire_rules(tx: Tx) -> bool:
    return await rules.expire(tx, BATCH) == BATCH


STEPS = (expire_rules, erasing.begin_due, erasing.look_at_waiting, erasing.make_final, erasing.empty_datasets)


async def unless_paused(step: Work[bool], tx: Tx) -> bool:
    return not tx.grid[DELETION_PAUSED] and await step(tx)


async def main(context: Context) -> None:
    """Each step has a loop of its own, so that emptying a huge dataset holds up no expiry."""

    def repeated(step: Work[bool]) -> Coroutine[Any, Any, None]:
        wake = context.wakeups.listen(rules.EXPIRY_QUEUE) if step is expire_rules else None
        run = partial(context.db.run, partial(unless_paused, step))
        return context.repeat(run, every=0.5, woken_by=wake, pace=0.02)

    await together(*map(repeated, STEPS))
