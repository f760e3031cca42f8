"""What an import has done, and what it could not."""

import hashlib
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from kestrel.model.errors import AccessDenied, CannotAuthenticate, KestrelError, ServiceUnavailable


class Ledger:
    """Every step of an import can be repeated. The file only saves time, by naming the batches that went well."""

    def __init__(self, file: Path, pair: str, tell: Callable[[str, int], None]) -> None:
        self._file, self._pair, self._tell = file, pair, tell
        self._finished = set(file.read_text().split()) if file.exists() else set()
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

    def once(self, step: str, names: list[str], work: Callable[[list[str]], bool]) -> None:
        """`work` returns whether all went well."""
        digest = hashlib.sha256("\n".join([self._pair, step, *names]).encode()).hexdigest()[:32]
        if digest in self._finished:
            self.count(f"{step} done earlier", len(names))
        elif work(names):
            with self._lock, self._file.open("a") as file:
                file.write(f"{digest}\n")

    def close(self) -> None:
        """The next import reads everything again, and so catches up."""
        self._file.unlink(missing_ok=True)
