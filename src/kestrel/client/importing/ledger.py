"""What an import has done, what it has left behind, and what an operator must mend."""

import threading
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from kestrel.client.importing import fields
from kestrel.model.errors import AccessDenied, CannotAuthenticate, KestrelError, ServiceUnavailable


@dataclass
class LeftBehind:
    count: int
    example: str  # Who has it. Never its value, which may be a secret.


@dataclass
class Comparison:
    """The stores that an expression picks in each system."""

    in_rucio: str
    in_kestrel: str
    both: list[str]
    only_rucio: list[str]
    only_kestrel: list[str]


@dataclass
class Ends:
    """Of a lifetime on which the two systems disagreed. None is for no end."""

    in_rucio: str | None
    in_kestrel: str | None
    kept: str | None


class Ledger:
    """Nothing is remembered from one run to the next: each compares the two catalogues afresh."""

    def __init__(self, tell: Callable[[str, int], None]) -> None:
        self._tell = tell
        self._lock = threading.Lock()
        self.counts: Counter[str] = Counter()
        self.problems: dict[str, str] = {}
        self.not_imported: dict[str, LeftBehind] = {}
        self.later_ends: dict[str, Ends] = {}  # By DID.
        self.renamed: dict[str, str] = {}
        self.expressions: list[Comparison] = []
        self.not_exclusive: list[str] = []  # Stores at which the imported bytes will never be deleted.

    def count(self, what: str, number: int = 1) -> None:
        with self._lock:
            self.counts[what] += number
            self._tell(what, self.counts[what])

    def leave(self, what: str, example: str, number: int = 1) -> None:
        """For what Kestrel has no place for. There is nothing to mend, so it is no problem."""
        with self._lock:
            self.not_imported.setdefault(what, LeftBehind(0, example)).count += number

    def leave_rest(self, kind: str, name: str, record: Mapping[str, Any]) -> None:
        for key in fields.left_over(kind, record):
            self.leave(f"{kind}: {key}", name)

    @contextmanager
    def trying(self, thing: str) -> Iterator[None]:
        """A refusal is noted, and the import goes on. It stops when a server is away or will not have us."""
        try:
            yield
        except (ServiceUnavailable, CannotAuthenticate, AccessDenied):
            raise
        except KestrelError as refusal:
            self.problems[thing] = refusal.message
