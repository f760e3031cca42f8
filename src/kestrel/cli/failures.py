"""Ends a command that worked on many files and failed on some."""

from collections.abc import Mapping

import click

from kestrel.cli import output
from kestrel.cli.root import Exit

SHOWN = 10


def exit_if_any(failures: Mapping[str, str], *advice: str, noun: str = "file", passing: bool = False) -> None:
    """`passing` says that every failure came from a store that was away."""
    if not failures:
        return
    output.warn(f"{output.plural(len(failures), noun)} failed:")
    for name, reason in sorted(failures.items())[:SHOWN]:
        output.warn(output.inline(f"  {name}: {reason}"))
    if len(failures) > SHOWN:
        output.warn(f"  ... and {len(failures) - SHOWN:,} more, which --json lists.")
    for line in advice:
        output.warn(line)
    click.get_current_context().exit(Exit.TRY_AGAIN if passing else Exit.FAILED)
