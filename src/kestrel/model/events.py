"""What happened, for `kestrel history` and the event feed."""

from collections.abc import Collection, Iterable
from typing import NamedTuple
from uuid import UUID

from kestrel.model.errors import InvalidObject
from kestrel.model.spelling import suggestion

_BY_NOUN = {
    "account": "added changed retired",
    "carousel": "started ready ended",
    "campaign": "notice undone",
    "catalogue": "restored",
    "cell": "added opened closed",
    "container": "created opened closed erased",
    "content": "detached",
    "dark": "held approved adopted deleted",
    "dataset": "created opened closed erased",
    "deletion": "paused resumed",
    "dump": "judged refused",
    "erasure": "asked due postponed lapsed undone",
    "exception": "asked approved rejected",
    "file": "lost recovered erased written_off reinstated abandoned billed",
    "key": "added",
    "member": "added removed",
    "metadata": "changed",
    "password": "set",
    "quota": "set removed",
    "replica": "written uploaded registered copied archived rewritten suspected bad recovered hidden evicted released "
    "deleted forgotten",
    "rule": "added progress ok complete stuck changed replaced expired removed erased abandoned refused "
    "asked approved denied withdrawn",
    "scope": "assigned granted revoked",
    "setting": "changed",
    "link": "broken reset",
    "store": "added changed sick recovered overlapping accepted draining drained removed",
    "subscription": "changed removed",
    "token": "minted revoked",
    "upload": "failed",
    "webhook": "added changed removed",
}
KINDS = frozenset(f"{noun}.{what}" for noun, words in _BY_NOUN.items() for what in words.split())


class Event(NamedTuple):
    kind: str  # A noun and what befell it, such as rule.ok or replica.deleted.
    did: int | None = None
    rule: UUID | None = None
    store: int | None = None
    detail: str | None = None
    actor: str | None = None  # The person; None for the process that commits it.


def check_kinds(asked: Iterable[str]) -> None:
    """Each is a kind or a noun. A reader that waits for any other would wait for ever."""
    known = KINDS.union(_BY_NOUN)
    if unknown := sorted(set(asked) - known):
        raise InvalidObject(f"{unknown[0][:100]!r} is no kind of event.{suggestion(unknown[0], known)}")


def kinds_meant(asked: Collection[str]) -> set[str]:
    return {kind for kind in KINDS if kind in asked or kind.partition(".")[0] in asked}
