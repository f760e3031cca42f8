"""What the audit has found, as the API reports it."""

from datetime import datetime

from msgspec import Struct

from kestrel.model.audit import DarkState, Dump, LossOutcome

NO_COPY_LEFT = "Files with no copy left"


class StoreAudit(Struct):
    store: str
    last_dump: Dump | None  # The latest to arrive, in whatever state.
    last_judged: Dump | None
    suspected: int  # Replicas that the verifier has yet to look at.
    losses: dict[LossOutcome, int]
    dark: dict[DarkState, int]
    dark_bytes: int  # Of those that are still there.
    waiting: list[str]  # For an operator: what is wrong, and the command that helps.


class DarkFinding(Struct):
    path: str
    state: DarkState
    bytes: int | None
    first_dump: int
    second_dump: int | None
    changed_at: datetime
    note: str | None


class Loss(Struct):
    did: str
    store: str
    owner: str
    bytes: int
    outcome: LossOutcome
    found_at: datetime
    dump: int | None
    evidence: str


class SoleCopy(Struct):
    did: str
    owner: str
    bytes: int


class Declaration(Struct):
    replicas: int
    bytes: int
    sole_copies: list[SoleCopy]
    unknown: list[str]  # Names that are not available at the store.
    next: int | None  # For a whole store: where to go on from.
    before: datetime
