"""Finds the rules that name a source, for when its stores leave."""

from collections.abc import Callable
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx

SQL = statements_beside(__file__)


async def some_rules(tx: Tx, concerned: Callable[[str], bool], most: int) -> list[tuple[int, UUID]]:
    """Those of the first source expression that is `concerned`."""
    if expression := next(filter(concerned, await tx.column(SQL.expressions)), None):
        return [(id_, uuid) for id_, uuid in await tx.rows(SQL.rules, expression, most)]
    return []
