"""What the client's calls return."""

from collections.abc import Mapping
from datetime import datetime
from email.utils import parsedate_to_datetime
from typing import Any, Self

from msgspec import Struct


class File(Struct):
    did: str
    bytes: int
    adler32: str


class FileReplicas(File):
    states: dict[str, str]  # By store: AVAILABLE, COPYING, BAD and so on.


class Placement(Struct):
    """A rule that was accepted, or that would be."""

    id: str | None
    stores: list[str]
    files: int
    bytes: int  # Of one copy.
    bytes_to_move: int


class RuleProgress(Struct):
    state: str  # OK, REPLICATING or STUCK.
    ok: int  # Copies of files.
    replicating: int
    stuck: int
    bytes: int
    bytes_ok: int
    pending: bool  # More copies are still to be worked out.
    error: str | None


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

    @classmethod
    def from_rucio(cls, rule: Mapping[str, Any]) -> Self:
        same = ("id", "account", "copies", "state", "bytes", "error", "grouping", "activity", "locked")
        return cls(
            **{key: rule[key] for key in same},
            did=f"{rule['scope']}:{rule['name']}",
            where=rule["rse_expression"],
            ok=rule["locks_ok_cnt"],
            replicating=rule["locks_replicating_cnt"],
            stuck=rule["locks_stuck_cnt"],
            comment=rule["comments"],
            created_at=parsedate_to_datetime(rule["created_at"]),
            expires_at=rule["expires_at"] and parsedate_to_datetime(rule["expires_at"]),
        )
