from datetime import datetime
from itertools import islice
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import DID
from kestrel.client import route
from kestrel.model.names import Did

EVENT_HEADINGS = ["time (utc)", "event", "name", "store", "by", "rule", "detail"]


def event_row(one: dict[str, Any]) -> list[object]:
    time, rule = f"{datetime.fromisoformat(one['at']):%F %T}", one["rule"] and one["rule"][:8]
    return [time, one["kind"], one["did"], one["store"], one["actor"], rule, one["detail"] or ""]


@cli.command()
@click.argument("did", type=DID)
@click.option("--files/--no-files", default=True, help="After a collection's own events, show each of its files'.")
@click.option("--limit", type=click.IntRange(1), help="Stop after this many events.")
def history(did: Did, files: bool, limit: int | None) -> None:
    """Show who or what copied, changed or deleted a file or dataset, and why."""
    events = connect().stream("GET", route("v1", "history", *did), query={"files": str(files).lower()})
    empty = "Nothing has happened to it for as long as history is kept."
    output.listing(islice(events, limit), EVENT_HEADINGS, event_row, empty=empty)
    if next(events, None):
        output.warn("There is more. Raise --limit, or leave it out.")
