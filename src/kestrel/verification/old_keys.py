"""Gives a signing key from an old release, or from its backup, an RSA part once a store needs that."""

import asyncio
from functools import partial

from kestrel.catalogue.grid import signing_keys
from kestrel.decisions.store_habits import habits_of
from kestrel.runner.context import Context
from kestrel.storage.tokens import SigningKey, new_rsa_pem


async def complete_old_keys(context: Context) -> None:
    grid = context.db.grid
    old = [key for key in grid.keys if not SigningKey(key.id, key.private_pem).rsa_pem]
    if old and any(habits_of(store).needs_rsa for store in grid.stores.values()):
        for key in old:
            more = await asyncio.to_thread(new_rsa_pem)
            await context.db.run(partial(signing_keys.extend, key_id=key.id, private_pem=key.private_pem, more=more))
        await context.db.refresh_grid()
