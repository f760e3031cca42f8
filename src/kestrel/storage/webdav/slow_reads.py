"""Files whose reading was slow to begin. dCache answers a GET only once a pool has begun to serve the file.

A busy pool takes minutes, and a dead one for ever. So a file gets the usual time at first, and more each time that this
has run out. Those longer waits have slots of their own, and hold up no other file.
"""

from collections.abc import Awaitable, Callable
from itertools import islice
from typing import TypeVar

from kestrel.decisions.stores.store_habits import habits_of
from kestrel.model.stores import Store
from kestrel.storage.errors import Failure, StorageError

GROWTH, MOST_TRIES = 4, 4  # From 10 s, the last try outlasts dCache's own limits.
_REMEMBERED = 20_000

T = TypeVar("T")


async def insisting(store: Store, read: Callable[[], Awaitable[T]], is_shown: Callable[[], Awaitable[bool]]) -> T:
    """For a file that has just been written. To give that up would cost its writing, and the next would be as slow."""
    for _ in range(MOST_TRIES - 1 if habits_of(store).slow_to_serve else 0):
        try:
            return await read()
        except StorageError as error:
            if error.kind is not Failure.TIMEOUT or not await is_shown():
                raise
    return await read()


class SlowReads:
    def __init__(self) -> None:
        self._silences: dict[str, int] = {}

    def factor(self, url: str) -> int:
        """For its timeout."""
        return int(GROWTH ** self._silences.get(url, 0))

    def was_silent(self, store: Store, method: str, url: str) -> None:
        if method == "GET" and habits_of(store).slow_to_serve:
            if len(self._silences) >= _REMEMBERED:
                self._silences = dict(islice(self._silences.items(), _REMEMBERED // 2, None))
            self._silences[url] = min(self._silences.get(url, 0) + 1, MOST_TRIES - 1)
