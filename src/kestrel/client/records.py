"""What the client's calls take and return."""

import json
from collections.abc import Mapping
from datetime import datetime
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any, Protocol, Self

from msgspec import Struct, field

from kestrel.model.names import Did

WORKERS = 8  # Files moved at once, by default.


class File(Struct):
    did: str
    bytes: int
    adler32: str
    md5: str | None  # As its uploader gave it.


class FileReplicas(File):
    states: dict[str, str]  # By store: AVAILABLE, COPYING, BAD and so on.


class Placement(Struct):
    """A rule that was accepted, or that would be."""

    id: str | None
    stores: list[str]
    files: int
    bytes: int  # Of one copy.
    bytes_to_move: int
    quota_left: dict[str, int | None] = {}  # By limit; None if unlimited.
    understood: list[str] = []  # What a sentence was taken to mean.
    at_most: bool = False  # The figures may count a file once for each of its datasets.
    notes: list[str] = []  # On terms of its expressions that no store matches.
    waits: bool = False  # For approval. A note says whose.
    seen: str | None = None  # Of a dry run. A change that gives it is refused unless things are still as they were.


class RuleProgress(Struct):
    state: str  # OK, REPLICATING, STUCK or WAITING_APPROVAL.
    ok: int  # Copies of files.
    replicating: int
    stuck: int
    bytes: int
    bytes_ok: int
    pending: bool  # More copies are still to be worked out.
    error: str | None
    complete: bool = False  # It is OK, and its DID and all beneath are closed.


class Rule(Struct):
    id: str
    did: str
    account: str
    where: str
    copies: int
    state: str
    ok: int
    replicating: int
    stuck: int
    bytes: int | None
    error: str | None
    grouping: str
    activity: str
    locked: bool
    comment: str | None
    created_at: datetime
    expires_at: datetime | None
    wish: str  # Every clause, in words.
    erases: bool  # Its expiry erases the DID.
    heirs: list[str] = []  # The stores that it has been given in the place of drained ones.
    meta: Any = None
    paused: bool = False
    rebalancing: list[str] = []  # The stores that a rebalance is moving it off.
    tapes: int | None = None  # How many of its copies are on tape, if that is known.

    @classmethod
    def from_rucio(cls, rule: Mapping[str, Any]) -> Self:
        same = (
            "id",
            "account",
            "copies",
            "state",
            "bytes",
            "error",
            "grouping",
            "activity",
            "locked",
            "wish",
            "erases",
        )
        return cls(
            **{key: rule[key] for key in same},
            did=f"{rule['scope']}:{rule['name']}",
            where=rule["rse_expression"],
            meta=json.loads(rule.get("meta") or "null"),
            heirs=rule.get("heirs", []),
            paused=rule.get("paused", False),
            rebalancing=rule.get("rebalancing", []),
            tapes=rule.get("tapes"),
            ok=rule["locks_ok_cnt"],
            replicating=rule["locks_replicating_cnt"],
            stuck=rule["locks_stuck_cnt"],
            comment=rule["comments"],
            created_at=parsedate_to_datetime(rule["created_at"]),
            expires_at=rule["expires_at"] and parsedate_to_datetime(rule["expires_at"]),
        )


class Uploaded(Struct):
    sent: list[Did] = field(default_factory=list)  # Verified at the store.
    skipped: list[Did] = field(default_factory=list)  # Already there.
    pending: list[Did] = field(default_factory=list)  # Written, and not yet verified, settled or on tape.
    failed: dict[Did, str] = field(default_factory=dict)
    names_taken: list[Did] = field(default_factory=list)  # Those of the failed that a new name would mend.
    unanswered: set[Did] = field(default_factory=set)  # Those of the failed for which the store was away.
    left_out: list[Path] = field(default_factory=list)  # Files and folders whose names start with a dot.
    excluded: list[Path] = field(default_factory=list)  # Files and folders that matched a pattern.
    renamed: dict[Did, Path] = field(default_factory=dict)  # Files whose own names were unfit.
    size: int = 0  # Of the files sent.


class Downloaded(Struct):
    paths: dict[Did, Path]
    fetched: list[Did] = field(default_factory=list)
    skipped: list[Did] = field(default_factory=list)  # Already in the folder, with the right checksum.
    failed: dict[Did, str] = field(default_factory=dict)
    on_tape: set[Did] = field(default_factory=set)  # Those of the failed that a recall would mend.
    unanswered: set[Did] = field(default_factory=set)  # Those of the failed for which a store was away.
    reported: set[tuple[Did, str]] = field(default_factory=set)  # Replicas found missing or damaged, by store.
    size: int = 0  # Of the files fetched.


class Watcher(Protocol):
    """Is told of progress, from several threads. `size` is negative when bytes turn out to have been wasted."""

    def expect(self, files: int, size: int) -> None: ...

    def advance(self, files: int = 0, size: int = 0) -> None: ...
