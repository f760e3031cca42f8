"""The expirer: ends the rules whose time has come."""

from kestrel.catalogue import rules
from kestrel.catalogue.transaction import Tx
from kestrel.model.settings import DELETION_PAUSED
from kestrel.runner.context import Context

BATCH = 500


async def expire_rules(tx: Tx) -> bool:
    return not tx.grid[DELETION_PAUSED] and await rules.expire(tx, BATCH) == BATCH


async def main(context: Context) -> None:
    await context.repeat(lambda: context.db.run(expire_rules), every=0.5)
