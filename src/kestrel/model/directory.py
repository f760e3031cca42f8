"""What the directory knows a name by, and the rule ids that need no directory."""

import re
from functools import lru_cache
from hashlib import blake2b
from uuid import UUID, uuid4

from kestrel.model.names import Did

Name = Did | UUID  # Of a file or a collection, or of a rule.

SHORT_ID = 12  # Digits of a rule's id. They are unique among ten million rules for all but a few.
_DIGIT = re.compile("[0-9]")
_VERSION, _CELL = 0xF << 76, 0xFFFF
_MARKED = 8 << 76  # The version of UUID whose layout is its maker's affair.


@lru_cache(maxsize=4096)  # A call needs it several times.
def key_of(name: Name) -> int:
    return key_of_text(str(name))


def key_of_text(text: str) -> int:
    """Stored, so it can never change. Names that differ only in their last four digits get neighbouring keys."""
    family = _DIGIT.sub("#", text[::-1], count=4)
    return int.from_bytes(_digest(family) + _digest(text), signed=True)


def holder_of(key: int, cells: list[int]) -> int:
    """Which of the directory's cells has the key."""
    return cells[(key >> 32) % len(cells)]


def _digest(text: str) -> bytes:
    return blake2b(text.encode(), digest_size=4).digest()


class DrawnId(UUID):
    """A rule id that no client chose, and that nobody knows yet."""


def draw_id() -> UUID:
    return DrawnId(int=uuid4().int)


def marked(id_: UUID, cell: int) -> UUID:
    """The number goes last, since users tell ids apart by their first digits."""
    return DrawnId(int=id_.int & ~(_VERSION | _CELL) | _MARKED | cell)


def mark_of(id_: UUID) -> int | None:
    """The cell that seems to have made it. A client may choose an id that looks the same."""
    return id_.int & _CELL if id_.int & _VERSION == _MARKED else None
