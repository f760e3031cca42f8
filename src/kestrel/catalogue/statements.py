"""Loads the named statements of a .sql file."""

import re
from pathlib import Path
from types import SimpleNamespace


def statements_beside(module_file: str) -> SimpleNamespace:
    """The statements in the module's .sql file, each introduced by a line `-- name: NAME`."""
    _, *parts = re.split(r"^-- name: (\w+)\n", Path(module_file).with_suffix(".sql").read_text(), flags=re.MULTILINE)
    return SimpleNamespace(**dict(zip(parts[::2], parts[1::2], strict=True)))
