import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.commands.history import EVENT_HEADINGS, event_row
from kestrel.cli.root import Exit
from kestrel.client.private_files import write_private
from kestrel.model.errors import ServiceUnavailable

POLL = 0.5


@cli.command()
@click.option("--after", metavar="CURSOR", help="A cursor, start or now. The default is start, or now with --follow.")
@click.option("--kind", "kinds", multiple=True, help="Only this kind, such as rule.ok, or this noun's, such as rule.")
@click.option("--follow", is_flag=True, help="Wait for new events. With --json, print one object a line.")
@click.option(
    "--cursor-file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Go on from the cursor in this file, if it exists, and keep it up to date. It wins over start and now.",
)
def events(after: str | None, kinds: tuple[str, ...], follow: bool, cursor_file: Path | None) -> None:
    """Read the event feed, in which a reader misses no event."""
    if cursor_file and cursor_file.exists():
        if after not in (None, "start", "now"):
            raise click.UsageError(f"{cursor_file} has a cursor, and --after gives another. Leave one out.")
        after = cursor_file.read_text(encoding="utf-8-sig", errors="replace").strip()
    reader = _Reader(("now" if follow else "start") if after is None else after, kinds, cursor_file)
    if follow:
        _follow(reader)
    output.listing(reader.backlog(), EVENT_HEADINGS, event_row, empty="No events.")
    reader.save()
    output.warn(f"To go on from here: kestrel events --after {reader.cursor}")
    if reader.cut_short:
        output.warn(f"There may be more events. {reader.cut_short}")
        click.get_current_context().exit(Exit.TRY_AGAIN)


class _Reader:
    def __init__(self, cursor: str, kinds: tuple[str, ...], file: Path | None) -> None:
        self.cursor, self.more = cursor, True
        self.cut_short = ""  # Why the rest cannot be read now.
        self._kinds, self._file, self._saved = [one for kind in kinds for one in kind.split(",")], file, ""

    def page(self) -> list[dict[str, Any]]:
        page = connect().get("/v1/events", after=self.cursor, kind=self._kinds)
        self.cursor, self.more = page["cursor"], page["more"]
        self.cut_short = "A cell is not answering." if page.get("awaits_cell") else ""
        return list(page["events"])

    def backlog(self) -> Iterator[dict[str, Any]]:
        """An outage ends it without an error once a page has come, so that those events are printed and saved."""
        yield from self.page()
        try:
            while self.more and not self.cut_short:
                yield from self.page()
        except ServiceUnavailable as error:
            self.cut_short = error.message

    def save(self) -> None:
        """Call it once the events are printed. After a crash some may then come again, and none is lost."""
        sys.stdout.flush()
        if self._file and self.cursor != self._saved:
            write_private(self._file, f"{self.cursor}\n")
            self._saved = self.cursor


def _find_now(reader: _Reader) -> None:
    """To wait for a cell would pass over the events that the others have meanwhile."""
    client, warned = connect(), False
    usual, client.patience = client.patience, 0
    while reader.cursor == "now":
        try:
            reader.page()
        except ServiceUnavailable as error:
            if error.details.get("cell"):
                advice = "Without a cursor, following can begin only once that cell answers."
                raise ServiceUnavailable(f"{error.message} {advice}", **error.details) from None
            if not warned:
                output.warn(f"{error.message} Still trying. Events will be followed from when it answers.")
            warned = True
            time.sleep(POLL)
    client.patience = usual
    reader.save()


def _follow(reader: _Reader) -> None:
    if reader.cursor == "now":
        _find_now(reader)
    while True:
        try:
            page = reader.page()
        except ServiceUnavailable as error:
            output.warn(f"{error.message} Still trying.")
            page, reader.more = [], False
        for one in page:
            if output.wants_json():
                click.echo(output.as_json(one))
            else:
                output.say("  ".join(output.inline(cell) for cell in event_row(one) if cell))
        reader.save()
        if not reader.more:
            time.sleep(POLL)
