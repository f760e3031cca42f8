"""Finds the rules, subscriptions and undoable erasures that name a source, for when its stores leave."""

from collections.abc import Callable
from uuid import UUID

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.events import Event

SQL = statements_beside(__file__)


async def some_rules(tx: Tx, concerned: Callable[[str], bool], most: int) -> list[tuple[int, UUID]]:
    """Those of the first source expression that is `concerned`."""
    if expression := next(filter(concerned, await tx.column(SQL.expressions)), None):
        return [(id_, uuid) for id_, uuid in await tx.rows(SQL.rules, expression, most)]
    return []


async def subscriptions(tx: Tx, concerned: Callable[[str], bool]) -> list[tuple[str, str]]:
    """The owner and name of each."""
    return [(owner, name) for _, owner, name, *_, source in await tx.rows(SQL.of_subscriptions) if concerned(source)]


async def widen_subscriptions(tx: Tx, concerned: Callable[[str], bool], widened: Callable[[str], str]) -> bool:
    """Returns whether there were any."""
    found = [row for row in await tx.rows(SQL.of_subscriptions) if concerned(row[-1])]
    for id_, _, name, position, _, source in found:
        await tx.execute(SQL.set_of_subscription, id_, position, source, widened(source))
        tx.events.append(Event("subscription.changed", detail=f"{name}: source {source} -> {widened(source)}"[:1000]))
    return bool(found)


async def some_erasure(tx: Tx, concerned: Callable[[str], bool]) -> str | None:
    """The DID of one whose undo would bring back a rule with such a source."""
    did = next((did for source, did in await tx.rows(SQL.of_erasures) if concerned(source)), None)
    return str(await tx.value(SQL.name_of, did)) if did else None


async def widen_ended(tx: Tx, concerned: Callable[[str], bool], widened: Callable[[str], str], most: int) -> bool:
    """For the rules that some erasures have ended. Returns whether there were any."""
    if source := next(filter(concerned, await tx.column(SQL.of_erasures)), None):
        await tx.execute(SQL.set_of_erasures, source, widened(source), most)
    return bool(source)
