"""Where each table lives, as schema/sides.toml declares it, and the statements that copy rows by that."""

import json
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

DECLARED = tomllib.loads((Path(__file__).parents[1] / "schema" / "sides.toml").read_text())
FIRST: list[str] = DECLARED["first"]


class Change(NamedTuple):
    revision: int
    table: str
    text: str  # Its row of `grid_changes`, as JSON. The cell gets this, so that no number is rounded on the way.
    was: dict[str, Any]  # Empty for a new row.
    becomes: dict[str, Any]  # Empty for one that is deleted.
    mark: int = 0  # Its revision's, and that of the one before.
    follows: int = 0

    @classmethod
    def of(cls, revision: int, table: str, text: str) -> "Change":
        row = json.loads(text)
        marks = row.get("mark", 0), row.get("follows", 0)
        return cls(revision, table, text, row.get("was") or {}, row["becomes"] or {}, *marks)

    @property
    def row(self) -> dict[str, Any]:
        return self.becomes or self.was

    def alters(self, *columns: str) -> bool:
        return bool(self.was and self.becomes) and any(self.was[one] != self.becomes[one] for one in columns)


@dataclass(frozen=True)
class Copied:
    """Each statement that writes takes the `grid_changes` of one kind, as a JSON array."""

    name: str
    key: Sequence[str]
    copied: Sequence[str]
    moments: Sequence[str] = ()
    local: Sequence[str] = ()
    once: Sequence[str] = ()

    @property
    def export(self) -> str:
        """All its rows, as changes that add them."""
        own = " WHERE key <> 'check.following'" if self.name == "settings" else ""
        row = f"to_jsonb(t) - '{{{','.join(self.local)}}}'::text[]"
        return f"SELECT jsonb_build_object('at', catalogue_now(), 'becomes', {row})::text FROM {self.name} t{own}"

    @property
    def insert(self) -> str:
        plain = [*self.key, *self.copied]
        values = [*(f"n.{column}" for column in plain), *map(_by_our_clock, self.moments)]
        return (
            f"INSERT INTO {self.name} ({', '.join([*plain, *self.moments])}) OVERRIDING SYSTEM VALUE "
            f"SELECT {', '.join(values)} FROM {self._changes}"
        )

    @property
    def update(self) -> str:
        values = [f"{column} = n.{column}" for column in self.copied if column not in self.once] + [
            f"{one} = CASE WHEN n.{one} IS NOT DISTINCT FROM o.{one} THEN t.{one} ELSE {_by_our_clock(one)} END"
            for one in self.moments
        ]
        return f"UPDATE {self.name} t SET {', '.join(values)} FROM {self._changes} WHERE {self._found}"

    @property
    def delete(self) -> str:
        return f"DELETE FROM {self.name} t USING {self._changes} WHERE {self._found}"

    @property
    def _changes(self) -> str:
        return (
            "jsonb_to_recordset($1::text::jsonb) c (at timestamptz, was jsonb, becomes jsonb), "
            f"jsonb_populate_record(NULL::{self.name}, c.was) o, jsonb_populate_record(NULL::{self.name}, c.becomes) n"
        )

    @property
    def _found(self) -> str:
        return " AND ".join(f"t.{column} = o.{column}" for column in self.key)


def _by_our_clock(column: str) -> str:
    """In seconds, since a day of an interval need not have 24 hours."""
    ahead = "extract(epoch FROM catalogue_now()) - extract(epoch FROM c.at)"
    return f"n.{column} + make_interval(secs => coalesce({ahead}, 0))"


COPIED = {name: Copied(name, **columns) for name, columns in DECLARED["copied"].items()}
