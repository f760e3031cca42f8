"""Where each table lives, as schema/sides.toml declares it, and the statements that copy rows by that."""

import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

DECLARED = tomllib.loads((Path(__file__).parents[1] / "schema" / "sides.toml").read_text())
FIRST: list[str] = DECLARED["first"]


@dataclass(frozen=True)
class Copied:
    """Each statement that writes takes the `grid_changes` of one kind, as a JSON array."""

    name: str
    key: Sequence[str]
    copied: Sequence[str]
    moments: Sequence[str] = ()
    local: Sequence[str] = ()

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
        values = [f"{column} = n.{column}" for column in self.copied] + [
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
    return f"n.{column} + make_interval(secs => extract(epoch FROM catalogue_now()) - extract(epoch FROM c.at))"


COPIED = {name: Copied(name, **columns) for name, columns in DECLARED["copied"].items()}
