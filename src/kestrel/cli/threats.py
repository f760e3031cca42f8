"""For commands that would otherwise let data seem safe."""

from collections.abc import Sequence
from contextlib import suppress

from kestrel.cli import connect, output
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.names import Did
from kestrel.model.scratch_marks import but_for_scratch

NAMED = 10
ASKED_AT_ONCE = 1000


def to_be_erased(did: Did | str, *, beneath: bool = False, but_for: str = "") -> list[str]:
    """In words. `but_for` is a rule that is being removed, and its "delete after" with it."""
    names: dict[str, None] = {}
    with suppress(DataIdentifierNotFound):  # A listing that breaks off raises, so silence is never taken for safety.
        for one in connect().stream("GET", "/v1/erasures", query={"did": str(did), "beneath": beneath}):
            if one["rule"] != but_for:
                names[one["did"]] = None
            if len(names) > NAMED:
                break
    lines = [f"{name} is to be ERASED, last copies included. See: kestrel erase --list {name}" for name in names]
    return lines[:NAMED] + ["So are others. See: kestrel erase --list"] * (len(lines) > NAMED)


def to_each(dids: Sequence[Did]) -> list[str]:
    """In words, for DIDs that have just joined or left a collection."""
    lines: list[str] = []
    for start in range(0, len(dids), ASKED_AT_ONCE):
        lines += connect().post("/v1/threats", {"dids": list(map(str, dids[start : start + ASKED_AT_ONCE]))})
        if len(lines) > NAMED:
            return [*lines[:NAMED], "So are others. See: kestrel erase --list"]
    return lines


def last_copies() -> str:
    """For data that has no erasure."""
    marks = {one["key"]: one["value"] for one in connect().get("/v1/settings")}.get("erasure.scratch", "")
    return f"The last copy of each file stays{but_for_scratch(marks)}."


def warn_before_filling(dataset: Did) -> None:
    for line in to_be_erased(dataset):
        output.warn(f"New files go with their dataset, and {line}")
