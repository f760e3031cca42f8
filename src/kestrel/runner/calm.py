"""Lets the loops that poll the catalogue doze while nothing happens anywhere in the cluster."""

import asyncio
import time

from kestrel.runner.wakeups import wait_for

CALM_AFTER = 30.0
DOZE = 5.0  # So what falls due in a calm, such as a rule's expiry, is this much later at most.


class Calm:
    def __init__(self) -> None:
        self._mark: object = None
        self._since = time.monotonic()
        self._dozing: set[asyncio.Event] = set()

    def note(self, mark: object) -> None:
        """`mark` is anything that changes when the cluster does something."""
        if mark != self._mark:
            self._mark, self._since = mark, time.monotonic()
            for wake in self._dozing:
                wake.set()

    async def doze(self, wake: asyncio.Event) -> None:
        """Returns at once unless it is calm, and as soon as the calm ends or `wake` is set."""
        if time.monotonic() - self._since > CALM_AFTER:
            self._dozing.add(wake)
            try:
                await wait_for(wake, DOZE)
            finally:
                self._dozing.discard(wake)
