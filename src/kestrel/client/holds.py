"""At a store that is short of room, a job must say that it is alive, or a repeat takes the place of its uploads."""

import threading
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Self

from kestrel.client.transport import Transport
from kestrel.model.attempts import HOLD
from kestrel.model.errors import KestrelError

EVERY = HOLD.total_seconds() / 4


class Holds:
    """Renews those of one batch while it is entered."""

    def __init__(self, api: Transport, attempts: Iterable[str]) -> None:
        self._api, self._attempts = api, list(attempts)
        self._ended: set[str] = set()
        self._asked_at = time.monotonic()
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._keep, daemon=True)

    def __enter__(self) -> Self:
        if self._attempts:
            self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._over.set()
        if self._attempts:
            self._thread.join()

    def has_lost(self, attempt: str) -> bool:
        """Whether its room may be another's, as after this process was suspended."""
        if self._attempts and time.monotonic() - self._asked_at > 3 * EVERY:
            self._renew()
        return attempt in self._ended

    def _keep(self) -> None:
        while not self._over.wait(EVERY):
            self._renew()

    def _renew(self) -> None:
        with suppress(KestrelError):  # Writing needs no API. The job meets the trouble itself, if it lasts.
            outcomes = self._api.post("/v1/uploads/finish", {"attempts": self._attempts, "sending": True})
            self._ended |= {one["attempt"] for one in outcomes if one["state"] != "open"}
        self._asked_at = time.monotonic()
