"""Carries word of a take-over to the old nodes' side through the stores, where a cut has left any that both reach.

A sign is an empty folder under a store's root, named for a catalogue and its era. It stops an API or a reaper, so it is
sealed with the signing key, which both sides have and no site has. See journal/take-over.md.
"""

import asyncio
import hmac
import logging
import random
import re
import time
from contextlib import suppress
from math import inf

from kestrel.catalogue.db import primary
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError

log = logging.getLogger(__name__)

_SIGN = re.compile(r"\.kestrel-era-([0-9]{1,20})-([0-9]{1,18})-[0-9a-f]{32}")
_BEHIND = "A take-over has left this side's catalogue behind, says %s%s. See docs/lost-site.md."
EVERY, _ASK_AGAIN, _PATIENCE, _LEAVE_AGAIN = 2.0, 10.0, 10.0, 30.0  # Seconds.
_AT_ONCE = 3  # Stores that one process asks.


def signs_of(grid: Grid, system: str, era: int) -> set[str]:
    """One for each key, since either side may have rotated."""
    said = f".kestrel-era-{system}-{era}"
    return {f"{said}-{hmac.digest(key.private_pem.encode(), said.encode(), 'sha256')[:16].hex()}" for key in grid.keys}


class EraSigns:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._left: dict[str, set[str]] = {}  # By the store's URL.
        self._turns: dict[int, float] = {}  # When each store's last began.

    async def leave(self) -> None:
        """It needs no commit, so it does not wait for the survivor's first replacement."""
        grid = self._context.db.grid
        signs = {sign for one in primary.sightings() if one.era for sign in signs_of(grid, one.system, one.era)}
        due = [store for store in self._rested(_LEAVE_AGAIN) if signs - self._left.get(store.url, set())]
        await asyncio.gather(*(self._leave_at(store, signs) for store in due))

    async def look(self) -> None:
        """Only while a node is silent, since one that answers tells of its own take-over."""
        if any(one.lacks_a_node for one in primary.sightings()):
            due = self._rested(_ASK_AGAIN)
            await asyncio.gather(*map(self._look_at, random.sample(due, min(len(due), _AT_ONCE))))

    def _rested(self, seconds: float) -> list[Store]:
        stores = (one for one in self._context.db.grid.stores.values() if one.marker and one.in_use)
        return [one for one in stores if time.monotonic() - self._turns.get(one.id, -inf) >= seconds]

    async def _leave_at(self, store: Store, signs: set[str]) -> None:
        self._turns[store.id], driver = time.monotonic(), self._context.pinger
        with suppress(StorageError, TimeoutError):
            async with asyncio.timeout(_PATIENCE):
                for sign in signs:
                    await driver.pass_marker_on(store, store.marker or "", sign)
                    if await driver.has_folder(store, sign):
                        self._left.setdefault(store.url, set()).add(sign)

    async def _look_at(self, store: Store) -> None:
        """It lists, and asks for no name, which a site could then make."""
        self._turns[store.id] = time.monotonic()
        with suppress(StorageError, TimeoutError):
            async with asyncio.timeout(_PATIENCE):
                entries = await self._context.pinger.list_folder(store, "") or ()
            for sign in filter(None, (_SIGN.fullmatch(entry.name) for entry in entries)):
                system, era = sign[1], int(sign[2])
                behind = any(one.system == system and one.era < era for one in primary.sightings())
                if behind and sign[0] in signs_of(self._context.db.grid, system, era):
                    log.warning(_BEHIND, store.url, sign[0])
                    await primary.hear_of(system, era)
