"""What a restore does with a change since its backup, as schema/fates.toml declares it."""

import tomllib
from pathlib import Path

DECLARED = tomllib.loads((Path(__file__).parents[1] / "schema" / "fates.toml").read_text())


def listed(table: str) -> list[str]:
    """The columns that the list of losses compares."""
    columns: list[str] = DECLARED["columns"][table]["listed"]
    return columns
