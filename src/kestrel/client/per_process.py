"""State that a forked process must not share with its parent: connections, threads and locks."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

_forks: list[None] = []  # One for each fork between the program's start and this process.
os.register_at_fork(after_in_child=lambda: _forks.append(None))


class PerProcess(Generic[T]):
    """Each process makes its own. What it has inherited is kept, since closing a TLS connection writes to it."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._made: dict[int, T] = {}

    @property
    def own(self) -> T:
        if (depth := len(_forks)) not in self._made:
            self._made.setdefault(depth, self._make())  # Of two threads, the first wins.
        return self._made[depth]
