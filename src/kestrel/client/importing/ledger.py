"""What an import has done, and what it could not."""

import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from kestrel.model.errors import AccessDenied, CannotAuthenticate, KestrelError, ServiceUnavailable


class Ledger:
    """Nothing is remembered from one run to the next: each compares the two catalogues afresh."""

    def __init__(self, tell: Callable[[str, int], None]) -> None:
        self._tell = tell
        self._lock = threading.Lock()
        self.counts: Counter[str] = Counter()
        self.problems: dict[str, str] = {}

    def count(self, what: str, number: int = 1) -> None:
        with self._lock:
            self.counts[what] += number
            self._tell(what, self.counts[what])

    @contextmanager
    def trying(self, thing: str) -> Iterator[None]:
        """A refusal is noted, and the import goes on. It stops when a server is away or will not have us."""
        try:
            yield
        except (ServiceUnavailable, CannotAuthenticate, AccessDenied):
            raise
        except KestrelError as refusal:
            self.problems[thing] = refusal.message
