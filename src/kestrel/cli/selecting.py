"""The options that select among an account's files."""

from collections.abc import Callable
from fnmatch import fnmatchcase
from typing import Any

import click

from kestrel.cli import connect


def selecting(command: Callable[..., None]) -> Callable[..., None]:
    command = click.option("--store", help="Only those at this store.")(command)
    command = click.option("--account", help="Whose files, if not yours.")(command)
    return click.argument("pattern", metavar="[PATTERN]", default="*")(command)


def selection(pattern: str, account: str | None, store: str | None) -> dict[str, Any]:
    return {"pattern": pattern, "account": account or connect().whoami(), "store": store}


def matches(pattern: str, did: str) -> bool:
    """Only * is special."""
    return fnmatchcase(did, pattern.replace("[", "[[]").replace("?", "[?]"))
