"""One line on standard error that says how long work is getting on."""

import shutil
import sys
import threading
import time
from collections import deque
from datetime import timedelta
from typing import Self

from kestrel.cli.output import plain
from kestrel.model.units import format_duration, format_size

REDRAW = 0.1
LOG_EVERY = 10.0  # When standard error is a file.
RATE_SPAN = 15.0
BAR = 24


class Progress:
    """A context manager that threads may share."""

    def __init__(self, label: str, files: int = 0, size: int = 0, *, unit: str = "files") -> None:
        self.label, self.unit = label, unit
        self.total_files, self.total_size = files, size
        self.note = ""  # What is in the way. Meanwhile there is no telling the time left.
        self._files = self._size = 0
        self._terminal = sys.stderr.isatty()
        self._drawn_at = time.monotonic()
        self._history: deque[tuple[float, int, int]] = deque()
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._terminal:
            sys.stderr.write("\r\x1b[K")
            sys.stderr.flush()

    def expect(self, files: int, size: int) -> None:
        self.total_files, self.total_size = files, size

    def advance(self, files: int = 0, size: int = 0) -> None:
        with self._lock:
            self._move(self._files + files, self._size + size)

    def wait(self, why: str) -> None:
        """A log is told at once that the work has begun to wait."""
        with self._lock:
            if not self.note:
                self._drawn_at -= LOG_EVERY
            self.note = why
            self._move(self._files, self._size)

    def reach(self, files: int, size: int = 0) -> None:
        with self._lock:
            self._move(files, size)

    def _move(self, files: int, size: int) -> None:
        self._files, self._size = files, size
        now = time.monotonic()
        if not self._history or now - self._history[-1][0] >= REDRAW:
            self._history.append((now, files, size))
        while len(self._history) > 2 and now - self._history[0][0] > RATE_SPAN:
            self._history.popleft()
        if now - self._drawn_at < (REDRAW if self._terminal else LOG_EVERY):
            return
        self._drawn_at = now
        line = plain(self._line(now))
        sys.stderr.write(f"\r{line[: shutil.get_terminal_size().columns - 1]}\x1b[K" if self._terminal else f"{line}\n")
        sys.stderr.flush()

    def _line(self, now: float) -> str:
        then, files_then, size_then = self._history[0]
        done, total, gained = (
            (self._size, self.total_size, self._size - size_then)
            if self.total_size
            else (self._files, self.total_files, self._files - files_then)
        )
        parts = [self.label]
        parts.append(f"{self._files:,}{f'/{self.total_files:,}' if self.total_files else ''} {self.unit}")
        if self._size:
            parts.append(format_size(self._size))
        if now > then and self._size > size_then:
            parts.append(f"{format_size((self._size - size_then) / (now - then))}/s")
        if now > then and gained > 0 and total > done and not self.note:
            parts.append(f"{format_duration(timedelta(seconds=int((total - done) * (now - then) / gained) + 1))} left")
        bar = min(BAR, shutil.get_terminal_size().columns - len("  ".join(parts)) - len(self.note) - 5)
        if total and self._terminal and bar >= BAR // 4:
            parts.append(("#" * (bar * min(done, total) // total)).ljust(bar, "."))
        return "  ".join([*parts, self.note]).rstrip()
