"""How a store fails."""

import re
from enum import StrEnum

from kestrel.model.store_words import without_secrets

_FULL = re.compile(
    "no space (?:left|available)|quota exceeded|insufficient storage|all pools are full|not have enough space"
    "|no quota defined or exhausted",
    re.IGNORECASE,
)
_TOO_SMALL = re.compile(r"File too small: minimum size (\d{1,18}) bytes")


class Failure(StrEnum):
    UNREACHABLE = "unreachable"
    TIMEOUT = "timeout"
    MISSING = "missing"
    DENIED = "denied"
    FULL = "full"
    EXISTS = "exists"
    BUSY = "busy"  # It works, and asks us to come back later. Nothing is held against it or its files.
    OTHER = "other"


class StorageError(Exception):
    """`store` is the id of the store at fault, or None if a failed copy leaves the side unknown."""

    def __init__(self, message: str, *, store: int | None, kind: Failure) -> None:
        super().__init__(without_secrets(message))
        self.store = store
        self.kind = kind


class OffMarker(StorageError):
    """The file was found, but not beside the marker. That is no sign of a loss, however long it lasts."""


class WithoutTls(StorageError):
    """The store offers the file only over plain http. That is no sign of a loss either."""


class StillOpen(StorageError):
    """The file is being written. Its kind is BUSY, since that is no fault of the store."""


class Spoilt(StorageError):
    """A sync was sent, and is not known to have succeeded.

    Linux reports a failed write-back once, and goes on serving the file from memory. So no later answer clears it.
    """


class CanOverwrite(StorageError):
    """An uploader's token can do more there than make its own file."""


class TooSmall(StorageError):
    """The store takes no file of less than `least` bytes, as StoRM can be set to. It is well otherwise."""

    least: int

    @classmethod
    def told_in(cls, message: str, store: int) -> "TooSmall | None":
        if not (told := _TOO_SMALL.search(message)):
            return None
        error = cls(message, store=store, kind=Failure.OTHER)
        error.least = int(told[1])
        return error


class NoServerWithRoom(StorageError):
    """A redirector's word that its cluster is full. It hears of room that is made there only minutes later."""


def says_full(text: str) -> bool:
    """Of a write's failure. Few stores give it the status 507."""
    return bool(_FULL.search(text))


def failure_of(status: int) -> Failure:
    return _BY_STATUS.get(status, Failure.OTHER)


_BY_STATUS = {
    401: Failure.DENIED,
    403: Failure.DENIED,
    404: Failure.MISSING,
    412: Failure.EXISTS,
    429: Failure.BUSY,
    502: Failure.UNREACHABLE,
    503: Failure.UNREACHABLE,
    504: Failure.TIMEOUT,
    507: Failure.FULL,
}
