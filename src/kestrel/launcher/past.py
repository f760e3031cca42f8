"""What a restore takes over from the catalogues before it: who had access, and which of them to compare with."""

import asyncio
from contextlib import suppress
from datetime import UTC, datetime

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import ledger
from kestrel.catalogue.grid.ledger import MISSING, Earlier
from kestrel.catalogue.people import revocations
from kestrel.catalogue.restoring import doubts, replaced
from kestrel.catalogue.restoring.replaced import Replaced, Unreadable, attempt
from kestrel.catalogue.restoring.witnesses import line_of
from kestrel.launcher.postgres import with_database
from kestrel.storage.tokens import new_signing_key

_NEWEST_NAME = "SELECT id, created_at FROM dids WHERE state = 'registered' ORDER BY id DESC LIMIT 1"
_HAS_NAME = "SELECT true FROM dids WHERE id = $1 AND created_at = $2"


class Past:
    def __init__(self, retired: str, on_server: list[Earlier], trusted: bool, unseen: bool) -> None:
        """`retired` is to be the live catalogue's name. `unseen` if the backup goes further than that has been."""
        self._retired, self._on_server, self._trusted, self._unseen = retired, on_server, trusted, unseen
        self._earlier: dict[str, Earlier] = {}
        self._served: list[revocations.Access] = []  # As each catalogue left it, the oldest first.
        self._later: revocations.Access | None = None  # At the backup's own end.
        self._live_is_read = False
        self._keys: doubts.Keys = []  # The live ones, which stores know already.
        self._fresh: doubts.Keys = []

    async def add_later_moment(self, url: str, entry: Earlier) -> None:
        async with replaced.opened(url) as catalogue:
            self._later = await attempt(catalogue, revocations.read)
        self._earlier[entry.name] = entry

    async def read_earlier(self, live_url: str, staged_url: str) -> None:
        """Those that were replaced since the backup. They can no longer change, so the cluster need not wait."""
        async with replaced.opened(staged_url) as backup:
            done = {one.replaced for one in await backup.read(ledger.listed) if one.compared}
            horizon, newest = await backup.read(ledger.horizon), await backup.read(lambda tx: tx.row(_NEWEST_NAME))
        found = {one.name: one for one in self._on_server if one.at > horizon}
        with suppress(Unreadable):
            async with replaced.opened(live_url) as live:
                found |= {one.name: one for one in await attempt(live, ledger.handed_on) or ()}
                if newest and found.keys() <= done:  # With no restore since, only a disk that was put back lacks it.
                    self._unseen |= not await live.read(lambda tx: tx.value(_HAS_NAME, *newest))
        for one in sorted((one for one in found.values() if one.name not in done), key=lambda one: one.at):
            self._earlier[one.name] = one
            with suppress(Unreadable):
                async with replaced.opened(with_database(live_url, one.name)) as catalogue:
                    await catalogue.bring_up_to_date()
                    self._served.append(await catalogue.read(revocations.read))
        key = await asyncio.to_thread(new_signing_key)
        self._fresh = [(key.id, key.private_pem, datetime.fromtimestamp(0, UTC))]

    async def read_live(self, live: Replaced | None) -> None:
        """While it is sealed."""
        if rights := await attempt(live, revocations.read):
            self._served.append(rights)
            self._live_is_read = True
        self._keys = await attempt(live, doubts.keys) or []

    async def hand_on(self, tx: Tx) -> list[str]:
        """In the backup that has been loaded. Returns what people have lost by it."""
        line = await line_of(tx)
        served = [one for one in self._served if one.founded_at == line]
        # A catalogue that was put back from a snapshot has keys that may have been withdrawn since.
        stale = self._unseen and bool(served)
        missing = self._unseen or (self._live_is_read and not served)
        earlier = list(self._earlier.values())
        if missing:
            earlier.append(Earlier(self._retired + MISSING, await tx.now(), covered=False))
        await ledger.begin(tx, self._retired, earlier, trusted=self._trusted)
        notes = []
        for rights in served:
            notes += await revocations.repeat(tx, rights._replace(keys=[]) if stale else rights)
        if self._later and self._later.founded_at == line:
            notes += await revocations.repeat(tx, self._later)
        if not self._trusted and (missing or not self._live_is_read):
            notes += await doubts.withhold_access(tx, self._fresh if stale else self._keys or self._fresh)
        return list(dict.fromkeys(notes))
