"""What happened, for `kestrel history` and the event feed."""

from typing import NamedTuple
from uuid import UUID


class Event(NamedTuple):
    kind: str  # A noun and what befell it, such as rule.ok or replica.deleted.
    did: int | None = None
    rule: UUID | None = None
    store: int | None = None
    detail: str | None = None
    actor: str | None = None  # The person; None for the process that commits it.
