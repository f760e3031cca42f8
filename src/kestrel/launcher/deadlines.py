"""A limit for a command's waits, so that it says what it lacks rather than hang."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from kestrel.launcher.errors import LaunchError

PATIENCE = 600.0  # Seconds.


@asynccontextmanager
async def waiting_for(what: str) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(PATIENCE) as limit:
            yield
    except TimeoutError:
        if not limit.expired():
            raise
        raise LaunchError(
            f"Waited {PATIENCE / 60:g} minutes for {what}. See `kestrel ps` and the logs, and repeat this command."
        ) from None
