"""Lets long loops share the event loop."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from typing import TypeVar

T = TypeVar("T")

_STEP_ASIDE = partial(asyncio.sleep, 0)


async def paced(
    items: Iterable[T], pause: Callable[[], Awaitable[object]] = _STEP_ASIDE, turn: float = 0.01
) -> AsyncIterator[T]:
    """The items, with a pause whenever work on them has taken `turn` seconds."""
    due = time.monotonic() + turn
    for item in items:
        yield item
        if time.monotonic() > due:
            await pause()
            due = time.monotonic() + turn
