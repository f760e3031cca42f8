"""A store with no address is switched off. What its operator has switched off is kept aside until it has one."""

from collections.abc import Mapping

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores

SWITCHED_OFF = {"can_read": False, "can_write": False, "can_delete": False}
KEEP = """INSERT INTO switches_aside SELECT * FROM unnest($1::int[], $2::text[], $3::bool[])
    ON CONFLICT (store, switch) DO UPDATE SET is_on = excluded.is_on"""
TAKE = "DELETE FROM switches_aside WHERE store = $1 RETURNING switch, is_on"


async def give(tx: Tx, name: str, url: str) -> None:
    aside = dict(map(tuple, await tx.rows(TAKE, tx.grid.store_named(name).id)))
    await stores.change(tx, name, url=url, **dict.fromkeys(SWITCHED_OFF, True) | aside)


async def take_away(tx: Tx, name: str) -> None:
    store = (await stores.hold(tx))[name]
    await tx.for_all(KEEP, ((store.id, switch, getattr(store, switch)) for switch in SWITCHED_OFF))
    await stores.change(tx, name, url="", **SWITCHED_OFF)


async def change(tx: Tx, name: str, fields: Mapping[str, bool]) -> None:
    """Like `stores.change`, for a store that may have no address."""
    tx.grid.store_named(name)
    store = (await stores.hold(tx))[name]
    aside = {} if store.url else {switch: on for switch, on in fields.items() if switch in SWITCHED_OFF}
    await tx.for_all(KEEP, ((store.id, *pair) for pair in aside.items()))
    await stores.change(tx, name, **{field: value for field, value in fields.items() if field not in aside})
