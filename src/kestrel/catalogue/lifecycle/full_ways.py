"""Notes on its task that a file cannot go round for lack of room. That makes the rule stuck, unless room is coming."""

from collections.abc import Collection, Mapping
from typing import NamedTuple

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.decisions.placing import hindrances
from kestrel.decisions.traffic import detours
from kestrel.model.tasks import NO_ROOM, STUCK_AFTER
from kestrel.model.transfers import Ticket
from kestrel.model.units import format_size

SQL = statements_beside(__file__)

NO_WAY = "So these files cannot go round."


class Lack(NamedTuple):
    store: int
    bytes: int


async def note(tx: Tx, tickets: Collection[Ticket], lacks: Mapping[int, Lack]) -> set[int]:
    """`lacks` is by task, and the other tickets lose their notes. Returns the tasks that are stuck.

    Each look counts as an attempt, since one may fall between a file's hops.
    """
    if others := [ticket.id for ticket in tickets if ticket.id not in lacks]:
        tx.stirred.update(await tx.column(SQL.clear, others, NO_WAY))
    rules = {ticket.rule for ticket in tickets if ticket.id in lacks and ticket.rule}
    moving = {rule for rule in rules if await _is_moving(tx, rule)}
    limited = {lack.store for lack in lacks.values() if tx.grid.stores[lack.store].limit is not None}
    outlooks, stuck = {store: await space.outlook(tx, store) for store in limited}, set()
    for ticket, (store, size) in ((ticket, lacks[ticket.id]) for ticket in tickets if ticket.id in lacks):
        free, going = outlooks.get(store, (0, 0))
        hopeful = ticket.rule in moving or free < size <= free + going
        error = f"{tx.grid.stores[store].name} {NO_ROOM} {format_size(size)} more. {NO_WAY}"
        if await tx.value(SQL.note, ticket.id, error, store, 1 if hopeful else STUCK_AFTER) == STUCK_AFTER:
            stuck.add(ticket.id)
    tx.stirred.update(rules)
    return stuck


async def _is_moving(tx: Tx, rule: int) -> bool:
    """Whether it has copies that can be made. Its own files may be what fills the stop."""
    grid, now = tx.grid, await tx.now()
    return any(
        not grid.network.is_cut(source, store)
        for store, sources, expression in await tx.rows(SQL.hops, rule, STUCK_AFTER)
        if store in grid.stores and not hindrances.at(grid.stores[store], now)
        for source in detours.usable_sources(grid, now, sources, expression)
    )
