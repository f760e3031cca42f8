"""Lets long loops share the event loop."""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable
from functools import partial
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

FEW = 20  # Items that are not worth pacing.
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


async def mapped(function: Callable[[T], R], items: Collection[T]) -> list[R]:
    """Like `map`, and paced if there are many."""
    return list(map(function, items)) if len(items) <= FEW else [function(item) async for item in paced(items)]
