"""Has a store's files read by a reader at its site, so that their bytes are neither copied nor sent to us.

Invariant: a reader's word can acquit a replica, and never condemns one. See journal/readers.md.
"""

import asyncio
import logging
import secrets
import time
from collections import Counter
from functools import cached_property
from typing import TYPE_CHECKING

import msgspec

from kestrel.decisions.stores.store_habits import may_go_plain
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.byte_scale import scaled
from kestrel.model.readers import ALIVE_PATH, PULSE, READ_PATH, Finding, Order
from kestrel.model.settings import READ_DIRECTLY
from kestrel.model.store_words import without_secrets
from kestrel.model.stores import Store
from kestrel.model.throttling import TOO_MANY
from kestrel.net.client import Http
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.runner.reading_slots import ReadingSlots
from kestrel.storage.driver import Sums
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tokens import can_be_lent

if TYPE_CHECKING:
    from kestrel.runner.context import Context

log = logging.getLogger(__name__)

SILENCE = 3 * PULSE
REST = 10.0  # Seconds for which a reader that has failed is passed over.
URL_LIFE = 300.0  # Seconds. A store looks at it only when the reading begins.
ALLOWED, SLOWEST = 120.0, scaled(1e6)  # A reading may take so many seconds, and more for its bytes at this rate.
_LONGEST_ANSWER = 1 << 20


class NoAnswer(Exception):
    """Which says nothing of the file."""


class Absent(NoAnswer):
    """The reader itself has failed."""


class Readers:
    def __init__(self, context: "Context") -> None:
        self._context = context
        self.slots = ReadingSlots(context.db)
        self._in_hand: Counter[str] = Counter()
        self._rests_until: dict[tuple[str, int], float] = {}  # By reader and store.

    def serve(self, store: Store, path: str, size: int) -> bool:
        """Whether one may be asked for this file now. A small one is as quickly read here."""
        if not store.readers or size <= self._context.db.grid[READ_DIRECTLY]:
            return False
        return bool(self._at_hand(store)) and can_be_lent(store, path) and not store.awaits_marker

    async def vouch(self, store: Store, path: str, wanted: Sums, *, listed: bool = False) -> bool | None:
        """Whether the bytes are those wanted, or None if no reader says. It raises if the store is busy or unmounted.

        The marker is seen to as in `Driver.check`.
        """
        if not self.serve(store, path, wanted.size):
            return None
        if self.slots.is_crowded(store):
            raise StorageError(f"{store.name} has many readings in hand.", store=store.id, kind=Failure.BUSY)
        driver = self._context.driver
        with self.slots.holding(store):
            if not listed and trust_in(store).mounts_as_one:  # Else the reader looks, at the door that it reads from.
                async with driver.mounted(store):
                    pass
            try:
                async with self.slots.turn(store, wanted.size):
                    found = await self._ask_any(store, path, wanted, listed)
            except NoAnswer:
                return None
        if found == wanted and not listed:
            await driver.require_own_mount(store, path)
        return found == wanted

    async def _ask_any(self, store: Store, path: str, wanted: Sums, listed: bool) -> Sums:
        while urls := self._at_hand(store):
            url = min(urls, key=self._in_hand.__getitem__)
            try:
                return await self.ask(url, store, path, wanted.size, md5=bool(wanted.md5), listed=listed)
            except Absent as error:
                if url in self._at_hand(store):
                    log.warning("the reader %s is passed over at %s: %s", url, store.name, error)
                self._rests_until[url, store.id] = time.monotonic() + REST
        raise NoAnswer

    def _at_hand(self, store: Store) -> list[str]:
        now = time.monotonic()
        return [url for url in store.sound_readers if self._rests_until.get((url, store.id), 0) <= now]

    async def ask(self, url: str, store: Store, path: str, size: int, *, md5: bool, listed: bool = False) -> Sums:
        """What one reader finds."""
        sign, expires = self._context.driver.sign, clock.seconds() + URL_LIFE
        looks = store.marker and not listed and not trust_in(store).mounts_as_one
        marker = sign(store, "read", store.marker or "", expires) if looks else ""
        order = Order(secrets.token_hex(16), sign(store, "read", path, expires), marker, md5, may_go_plain(store))
        self._in_hand[url] += 1
        try:
            async with asyncio.timeout(ALLOWED + size / SLOWEST):
                answer = await self._call("POST", url + READ_PATH, msgspec.json.encode(order))
            found = msgspec.json.decode(answer, type=Finding)
            sums = Sums(found.bytes, found.adler32, bytes.fromhex(found.md5) if md5 else None)
        except TimeoutError:
            raise Absent("it took too long") from None
        except (msgspec.DecodeError, ValueError):
            raise Absent("its answer is unreadable") from None
        finally:
            self._in_hand[url] -= 1
        if found.nonce != order.nonce:
            raise Absent("it answered another order")
        if found.status == TOO_MANY:
            raise StorageError(f"{store.name} is too busy for its reader.", store=store.id, kind=Failure.BUSY)
        if found.problem or found.status != 200:
            raise NoAnswer(without_secrets(found.problem))
        return sums

    async def require_alive(self, url: str) -> None:
        await self._call("GET", url + ALIVE_PATH, None)

    async def _call(self, method: str, url: str, body: bytes | None) -> bytes:
        try:
            with await self._http.send(method, url, {}, SILENCE, body, False, False) as reply:
                answer = await reply.read(_LONGEST_ANSWER)
        except HttpError as error:
            raise Absent(f"{error}. Check that it runs, and that each side trusts the other's certificate") from None
        if reply.status != 200:
            raise Absent(without_secrets(f"it answers {reply.status}: {answer[:200].decode(errors='replace')}"))
        return answer

    @cached_property
    def _http(self) -> Http:
        config = self._context.config
        if not config.tls_cert:
            raise Absent(f"the {self._context.role} has no KESTREL_TLS_CERT to show it")
        http = Http(config.ca_file)
        try:
            http.tls.load_cert_chain(config.tls_cert, config.tls_key)
        except OSError as error:
            raise Absent(f"the {self._context.role} cannot use its KESTREL_TLS_CERT: {error}") from None
        return http

    async def close(self) -> None:
        if "_http" in vars(self):
            await self._http.close()
