"""How far the catalogue is if a proxy stands between. The kernel then knows only the way to the proxy.

No statement is quicker than the way there and back, so the quickest ever seen tells. Overload cannot raise that.
"""

import time

import asyncpg

NEAR = 0.01  # Seconds. Less needs no allowance, and may be a busy machine's doing.
TRIES = 3


class Distance:
    def __init__(self) -> None:
        self.beyond_a_proxy = 0.0
        self._server: object = None

    async def measure(self, connection: asyncpg.Connection, server: object) -> None:
        """Once for each start of a server. A time counts only if this process was mostly idle meanwhile."""
        if server == self._server:
            return
        times = []
        for _ in range(TRIES):
            began, used = time.monotonic(), time.thread_time()
            await connection.execute("SELECT")
            if (took := time.monotonic() - began) < NEAR or time.thread_time() - used < took / 2:
                times.append(took)
            if took < NEAR:
                break
        if times:
            self._server, self.beyond_a_proxy = server, times[0]
            self.at_most(min(times))

    def at_most(self, seconds: float) -> None:
        """Something has been there and back in that time."""
        self.beyond_a_proxy = 0.0 if seconds < NEAR else min(self.beyond_a_proxy, seconds)
