from collections.abc import Iterator
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.selecting import matches, selecting, selection
from kestrel.client.batches import batches

A_CALL = 1000


def _writes(pattern: str, account: str, store: str | None) -> Iterator[dict[str, Any]]:
    if store:
        connect().store(store)  # Or a misspelt one would seem to have none.
    for one in connect().stream("GET", "/v1/unregistered", query={"account": account}):
        if store in (None, one["store"]) and matches(pattern, one["did"]):
            yield one


@cli.group()
def unregistered() -> None:
    """Review and delete what Rucio's client wrote and nobody registered.

    It counts against its writer's further uploads with that client. A PATTERN is matched against SCOPE:NAME, and *
    stands for any text.
    """


@unregistered.command("list")
@selecting
def list_writes(pattern: str, account: str | None, store: str | None) -> None:
    """List an account's unregistered writes."""
    output.listing(
        _writes(**selection(pattern, account, store)),
        ["name", "store", "size", "path"],
        lambda one: [one["did"], one["store"], output.size(one["bytes"]), one["path"]],
        empty="No unregistered writes have been seen.",
    )


@unregistered.command()
@selecting
@click.option("--yes", is_flag=True, help="Delete them. Without this, only say how many there are.")
def delete(pattern: str, account: str | None, store: str | None, yes: bool) -> None:
    """Delete unregistered writes. There is no undo."""
    wanted, count, size = selection(pattern, account, store), 0, 0
    for some in batches(_writes(**wanted), A_CALL):
        if yes:
            paths = [one["path"] for one in some]
            connect().post("/v1/unregistered/delete", {"account": wanted["account"], "paths": paths})
        count, size = count + len(some), size + sum(one["bytes"] for one in some)
    what = f"{output.plural(count, 'unregistered write')} ({output.size(size)})"
    text = f"Deleting {what}." if yes else f"Would delete {what}. Nothing was changed: add --yes."
    output.show({"writes": count, "bytes": size, "changed": yes}, text)
