"""Finds the root:// doors that insist on TLS. Only for those is a token signed into a root:// URL.

Any other gets roots://, which makes XRootD's client insist, and which neither ROOT nor uproot can open.
"""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.model import read_urls
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.root.doors import Silent, insists_on_tls

EVERY = 60.0  # Seconds.


def to_try(store: Store) -> list[str]:
    return [url for url in store.read_urls if read_urls.secured(store, url) != url]


async def problem_of(store: Store, door: str) -> str | None:
    try:
        if await insists_on_tls(door, store.marked_at):
            return None
    except Silent as silence:
        return str(silence)
    return "it lets clients in without TLS, or may send them to a server that does (see `xrootd.tls all`)"


async def watch(context: Context) -> None:
    """Takes a door's standing away once it stops insisting. Only `kestrel store test` gives it."""
    await asyncio.gather(*(_check(context, store) for store in context.db.grid.stores.values() if store.tls_doors))


async def _check(context: Context, store: Store) -> None:
    if lax := await _lax(store, set(store.tls_doors).intersection(store.read_urls)):
        await grid_changes.note(
            context.db, partial(stores.note_doors, tried=store, insisting=dict.fromkeys(lax, False))
        )


async def _lax(store: Store, doors: Iterable[str]) -> list[str]:
    found = []
    for door in doors:
        with suppress(Silent):  # One that is down is sent no token.
            found += [] if await insists_on_tls(door, store.marked_at) else [door]
    return found
