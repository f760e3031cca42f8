"""The record of one attempt to upload a file. Only `decisions.attempts.step` changes it."""

from datetime import datetime, timedelta
from enum import StrEnum
from uuid import UUID

from msgspec import Struct

from kestrel.model.stores import Seal

HOLD = timedelta(seconds=6)  # After a job's last word, for which a repeat waits for its attempt.


class Stage(StrEnum):
    OPEN = "open"  # Its client may write. It has been promised nothing.
    PENDING = "pending"  # Its client has been told that Kestrel will finish it.
    SETTLING = "settling"  # Sealed and verified on disk, and a source for copies. A power cut could still lose it.
    BUFFERED = "buffered"  # Sealed and verified in a tape's buffer.
    SAVED = "saved"  # Listed. The record ends.
    SPARE = "spare"  # The store has the file from another attempt, or the file has ended.
    FAILED = "failed"
    LOST = "lost"  # It failed after it was pending, and its file is listed as lost.


UNSEALED = frozenset({Stage.OPEN, Stage.PENDING})
GIVEN_UP = frozenset({Stage.SPARE, Stage.FAILED, Stage.LOST})


class Evidence(StrEnum):
    """That it arrived whole."""

    NONE = "none"
    WORD = "word"  # Its writer says that the store took it, which vouches for no content.
    SEEN = "seen"  # The store has shown Kestrel the right size and checksum.


class Attempt(Struct, frozen=True, omit_defaults=True, gc=False):
    """It goes with the replica that has its bytes: the client's path until it is verified, and then the final one."""

    stage: Stage
    client: int | None  # The incarnation of the client's path. None for bytes that Kestrel copied or rescued.
    final: int  # That of the path to be listed, for which no client ever gets a token.
    seal: Seal
    server: str = ""  # At a cluster, the one data server for which its URLs are signed.
    first: bool = False  # The call that got its path registered the file, so the file's MD5 is its writer's own.
    by_name: bool = False  # Its client asks for its path, and claims it, by the file's name alone. Rucio's does.
    held_until: datetime | None = None  # Where room may run short, its job counts as alive until then.
    holder: UUID | None = None  # The numbered call that opened it, if it is held.
    evidence: Evidence = Evidence.NONE
    restored: bool = False  # It was open at a restore, so nobody knows what its client has been told since.
    tries: int = 0  # At sealing it by a copy.
    copier: int | None = None  # Tells the process that has the lease from others that asked for it.
    copying_until: datetime | None = None  # The lease of the try that is under way.
    resting_until: datetime | None = None  # After a try that failed.
    syncer: int = 0  # Tells the process that may be syncing the final path, until it has recorded the result.
    syncing_until: datetime | None = None
    synced: int | None = None  # The final path whose sync has succeeded.
    spoilt: int | None = None  # A former final path to which it was moved, and whose sync failed or may have.
    lends: bool = False  # While it is sealed by a copy, its client's path is a source of the copies that may save it.
    guards: tuple[int, ...] = ()  # The stores that are to get a guard copy.
    copied: bool = False  # A mover made it, at the site of its unsaved source.
    stated: bool = False  # It is pending only for a registration, whose figures may be what is wrong.
    source: str | None = None  # A path of `early_paths` that it is copied from. Nobody writes its client's path.


def guard_rule(account: int) -> int:
    """What a task for guard copies has in place of a rule. Each account's take their own turns."""
    return -account
