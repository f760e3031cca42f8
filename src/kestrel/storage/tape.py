"""What Kestrel asks of a tape system: whether files have reached tape, and to bring them back to disk."""

from collections.abc import Sequence
from enum import StrEnum
from typing import NamedTuple, Protocol

from kestrel.model.stores import Store

DISCOVERY = "/.well-known/wlcg-tape-rest-api"


class Locality(StrEnum):
    DISK = "DISK"
    STRANDED = "STRANDED"  # Our word for DISK with an error: the store has given up writing it to tape.
    TAPE = "TAPE"
    DISK_AND_TAPE = "DISK_AND_TAPE"
    NONE = "NONE"  # An empty file, which no site puts on tape.
    LOST = "LOST"
    UNAVAILABLE = "UNAVAILABLE"  # For now. Also stands for any error, since `Driver.stat` is what tells a missing file.

    @property
    def on_tape(self) -> bool:
        return self in (Locality.TAPE, Locality.DISK_AND_TAPE)

    @property
    def readable(self) -> bool:
        return self in (Locality.DISK, Locality.STRANDED, Locality.DISK_AND_TAPE, Locality.NONE)


class Recall(NamedTuple):
    """A file that is neither on disk nor failed is still waiting."""

    on_disk: bool
    error: str | None = None


class Tape(Protocol):
    """Paths are relative to the store's URL, as for the driver."""

    async def localities(self, store: Store, paths: Sequence[str]) -> dict[str, Locality]:
        """Has an entry for each path."""

    async def stage(self, store: Store, paths: Sequence[str], hold_seconds: int = 86400) -> str:
        """Returns the request's id. The site may drop the disk copies sooner than it was asked to."""

    def most_files(self, store: Store) -> int | None:
        """In one stage request, if the store has lately refused one as too large."""

    async def poll(self, store: Store, request: str) -> dict[str, Recall] | None:
        """None if the store has forgotten the request, which must then be made again."""

    async def release(self, store: Store, request: str, paths: Sequence[str]) -> None:
        """Lets the store drop these files from its buffer."""

    async def forget(self, store: Store, request: str) -> None:
        """Ends the request, cancels what is left of it, and gives up its pins."""
