"""Threads that work through many files in batches, so that each call to the API serves many files."""

import math
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor, as_completed

from kestrel.client.records import Watcher
from kestrel.model.names import Did

BATCH_FILES = 200
BATCH_BYTES = 64 << 20


class Stopped(Exception):
    """Another thread has failed, or the user has interrupted."""


class Crew:
    def __init__(self, workers: int, watcher: Watcher | None) -> None:
        self._workers = workers
        self._watcher = watcher
        self._stopping = threading.Event()

    def run(self, sizes: Mapping[Did, int], work: Callable[[list[Did]], None]) -> None:
        """The first exception stops every thread at its next step, and is raised once they have tidied up."""
        if self._watcher:
            self._watcher.expect(len(sizes), sum(sizes.values()))
        with ThreadPoolExecutor(self._workers) as pool:
            try:
                for future in as_completed(pool.submit(work, batch) for batch in self._batches(sizes)):
                    future.result()
            except BaseException:
                self._stopping.set()
                pool.shutdown(cancel_futures=True)
                raise

    def advance(self, files: int = 0, size: int = 0) -> None:
        if self._stopping.is_set():
            raise Stopped
        if self._watcher:
            self._watcher.advance(files, size)

    def wait(self, why: str) -> None:
        """A watcher with a method `wait` is told what the work waits for."""
        if tell := getattr(self._watcher, "wait", None):
            tell(why)

    def _batches(self, sizes: Mapping[Did, int]) -> Iterator[list[Did]]:
        most_files = min(BATCH_FILES, math.ceil(len(sizes) / self._workers))
        batch: list[Did] = []
        size = 0
        for did in sizes:
            if len(batch) == most_files or (batch and size + sizes[did] > BATCH_BYTES):
                yield batch
                batch, size = [], 0
            batch.append(did)
            size += sizes[did]
        if batch:
            yield batch


class Meter:
    """Counts the bytes of one try at one file, so that they can be taken back if it fails."""

    def __init__(self, crew: Crew) -> None:
        self._crew = crew
        self._size = 0

    def __call__(self, size: int) -> None:
        self._size += size
        self._crew.advance(size=size)

    def undo(self) -> None:
        self(-self._size)
