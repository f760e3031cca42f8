"""Removes a store that nothing uses."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import DEADLINE, Database, Work
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.grid import rule_stores, settings, stores
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.stores import Store

SQL = statements_beside(__file__)

MOST_NAMED = 5
ONLY_SOURCE = {
    "subscription": "The rules of {owner}'s subscription {name!r} may copy only from {store}, and could never make a "
    "copy again. Drain it with --move-rules, or give the subscription another source.",
    "rule": "Some rules may copy only from {store}, and could never make or replace a copy again. Drain it with "
    "--move-rules, or give each another source, as in: kestrel rule update {name} --source STORES",
    "erasure": "Undoing the erasure of {name} would bring back a rule that may copy only from {store}. Drain it with "
    "--move-rules, or wait until that erasure is final.",
}


async def remove(
    db: Database, name: str, write: Callable[[Work[None]], Awaitable[None]], this_try: tries.Try | None = None
) -> None:
    """Invariant: no replica, lock or rule is left pointing at a store that is gone.

    The store is closed to new data first, as for a drain, and cancelling that opens it again should this be cut short.
    It is judged again only after every transaction that saw it open has ended.
    `write` runs each step as a long transaction, and returns once every cell has it.
    """
    await write(lambda tx: _close(tx, name))
    for each in list(map(db.cell, db.grid.cells)) or [db]:
        await _outlast_writers(each, name)
    await write(lambda tx: _remove(tx, name, this_try))


async def _outlast_writers(db: Database, name: str) -> None:
    closed_at = await db.read(Tx.wall)
    give_up = time.monotonic() + DEADLINE
    while await db.read(lambda tx: tx.value(SQL.older_transactions, closed_at)):
        if time.monotonic() > give_up:
            raise UnsupportedOperation(f"{name} is closed, but a long transaction may still use it. Try again later.")
        await asyncio.sleep(0.1)


async def _close(tx: Tx, name: str) -> None:
    store = tx.grid.store_named(name)
    for each in await tx.everywhere():
        await refuse_if_used(each, store)
    await stores.change(tx, name, draining=True)


async def _remove(tx: Tx, name: str, this_try: tries.Try | None) -> None:
    store = tx.grid.store_named(name)
    everywhere = await tx.everywhere()
    for each in everywhere:
        async with each.impatient():
            await each.lock(Gate.STORE, [store.id])
        await refuse_if_used(each, store)
    if not (await stores.hold(tx)).get(name, store).draining:
        raise UnsupportedOperation(f"{name} was opened for writing again meanwhile.")
    for each in everywhere:
        await each.execute(SQL.clear, store.id)
    await settings.unmark(tx, name)
    await tx.execute(SQL.remove, store.id, name)
    tx.events.append(Event("store.removed", detail=f"{name} at {store.url}"))
    if this_try:
        tries.finish(tx, [this_try._replace(whole=True)])


async def clear(tx: Tx, store: Store) -> None:
    """For a cell that was restored to before the store's removal."""
    try:
        await refuse_if_used(tx, store)
    except UnsupportedOperation as refusal:
        raise UnsupportedOperation(
            f"The other cells have removed a store that the backup of cell {tx.grid.cell} needs. {refusal.message} "
            "Restore a later backup of that cell, or all cells together."
        ) from None
    await tx.execute(SQL.clear, store.id)


async def refuse_if_used(tx: Tx, store: Store) -> None:
    rules, locks = await tx.value(SQL.rules_using, store.id), await tx.value(SQL.locks, store.id)
    replicas, _ = (await stores.contents(tx, [store.id]))[store.id]
    if replicas or locks or rules:
        raise UnsupportedOperation(
            f"{store.name} is still in use: replicas {replicas:,}, locks {locks:,}, rules {rules:,}.",
            replicas=replicas,
            locks=locks,
            rules=rules,
        )
    if needing := await rule_stores.needing(tx, store.id, MOST_NAMED):
        raise UnsupportedOperation(
            f"Without {store.name}, no stores could meet some rules, such as "
            f"{', '.join(f'{rule.uuid.hex} on {rule.name}' for rule in needing)}. Give each other stores with "
            "kestrel rule move, or remove it."
        )

    for source, kind, owner, name in await tx.rows(SQL.sources):
        if tx.grid.sources_for(source) == {store.id}:
            raise UnsupportedOperation(ONLY_SOURCE[kind].format(store=store.name, owner=owner, name=name))
