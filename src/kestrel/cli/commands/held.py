from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.root import Exit
from kestrel.cli.selecting import selecting, selection
from kestrel.cli.threats import NAMED


@dataclass
class Remarks:
    """On any number of files, of which only the first are named."""

    files: int = 0
    lines: list[str] = field(default_factory=list)

    def add(self, lines: list[str]) -> None:
        self.files += bool(lines)
        self.lines += lines if self.files <= NAMED else []

    def said(self, heading: str) -> str:
        some = ", such as" * (self.files > NAMED)
        return "\n  ".join([f"\n{heading}: {output.plural(self.files, 'file')}{some}", *self.lines]) * bool(self.files)


def _noting(listed: Iterable[dict[str, Any]], kept: Remarks) -> Iterator[dict[str, Any]]:
    """Those that can be erased."""
    for file in listed:
        if file["kept_by"]:
            kept.add([f"{file['did']} is kept by {file['kept_by']}."])
        else:
            yield file


@cli.group()
def held() -> None:
    """Review and erase last copies that no rule wants.

    They count against their owner's quota. Those that stay while a rule waits count against its account, and are listed
    and not erased. A PATTERN is matched against SCOPE:NAME, and * stands for any text.
    """


@held.command("list")
@click.option("--account", help="Only this account's.")
def list_totals(account: str | None) -> None:
    """Total the held copies by account and store."""
    output.listing(
        connect().get("/v1/held", account=account),
        ["account", "store", "files", "size"],
        lambda one: [one["account"], one["store"], one["files"], output.size(one["bytes"])],
        empty="No copies are held.",
    )


@held.command()
@selecting
def files(pattern: str, account: str | None, store: str | None) -> None:
    """List an account's held files."""
    output.listing(
        connect().stream("GET", "/v1/held/files", query=selection(pattern, account, store)),
        ["file", "store", "size", "made", "erasing", "datasets"],
        lambda one: [
            *(one["did"], one["store"], output.size(one["bytes"]), output.when(one["created_at"]), one["erasing"]),
            ", ".join(one["datasets"]),
        ],
        empty="No copies are held.",
    )


@held.command()
@selecting
@click.option("--yes", is_flag=True, help="Erase them. Without this, only say how many there are.")
@click.option("--undo", is_flag=True, help="Cancel the erasure of those that are still in their window.")
def erase(pattern: str, account: str | None, store: str | None, yes: bool, undo: bool) -> None:
    """Erase held files in bulk, with the usual window in which to undo it."""
    client, wanted = connect(), selection(pattern, account, store)
    listed = () if undo else client.stream("GET", "/v1/held/files", query=wanted)
    found: Iterable[dict[str, Any]] = _noting(listed, kept := Remarks())
    if undo or yes:
        deque(found, maxlen=0)  # Only the list says what is passed over.
        found = client.stream("POST", f"/v1/held/{'undo' if undo else 'erase'}", wanted)
    count, size, unsafe = 0, 0, Remarks()
    for file in found:
        count, size = count + 1, size + file["bytes"]
        unsafe.add(file["threats"])
    what = f"{output.plural(count, 'held file')} ({output.size(size)})"
    if undo:
        text = f"Cancelled the erasure of {what}."
    elif yes:
        text = f"Erasing {what}. To follow it: kestrel erase --list\nTo undo it, repeat this command with --undo."
    else:
        text = f"Would erase {what}. Nothing was changed: add --yes, or review them with `kestrel held files`."
    text += kept.said("Left out, since they are not yours alone to erase") + unsafe.said("Not safe yet")
    counts = {"files": count, "bytes": size, "changed": undo or yes}
    output.show(
        counts | {name: one.files for name, one in (("left_out", kept), ("not_safe", unsafe)) if one.files}, text
    )
    if unsafe.files:
        click.get_current_context().exit(Exit.FAILED)
