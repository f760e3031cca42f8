"""Results go to standard output, as text or JSON. Errors and progress go to standard error."""

import os
import re
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from itertools import islice
from typing import TypeVar

import click
import msgspec

from kestrel.model.units import format_duration, format_size

T = TypeVar("T")

_JSON = "kestrel.json"
# Control codes, line separators, the marks that reorder text, and bytes that were not UTF-8.
_CONTROL = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f\u061c\u200e\u200f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
_FIGURE = re.compile(r"-|-?[\d,.]+( ?[A-Za-z%/]+)?")
_COLOURS = {
    word: colour
    for colour, words in [
        ("green", "OK AVAILABLE ok"),
        ("yellow", "REPLICATING COPYING draining downtime"),
        ("red", "STUCK BAD LOST sick"),
    ]
    for word in words.split()
}
_ROWS_MEASURED = 1000  # A longer table is printed as it arrives, in columns that may widen.


def choose_json(ctx: click.Context, _option: click.Parameter, chosen: bool) -> None:
    ctx.meta[_JSON] = chosen


def wants_json() -> bool:
    return bool(click.get_current_context().meta.get(_JSON))


def show(result: T, text: str | Callable[[T], object]) -> None:
    """Prints the result as JSON if that was asked for. Otherwise prints the text, or lets the function print."""
    if wants_json():
        click.echo(msgspec.json.format(as_json(result)))
    elif isinstance(text, str):
        say(text)
    else:
        text(result)


def listing(
    items: Iterable[T], headings: Sequence[str], row: Callable[[T], Sequence[object]], *, empty: str = "None."
) -> None:
    """Prints the items as they arrive, as a JSON array or as a table."""
    if not wants_json():
        table(headings, map(row, items), empty=empty)
        return
    opening = "["
    for item in items:
        sys.stdout.write(f"{opening}\n  {as_json(item)}")
        opening = ","
    click.echo("[]" if opening == "[" else "\n]")


def table(headings: Sequence[str], rows: Iterable[Sequence[object]], *, empty: str = "None.") -> None:
    """Columns of figures are aligned to the right."""
    rows = iter(rows)
    widths = [len(heading) for heading in headings]
    figures: list[bool] = []
    while columns := [_cells(column) for column in zip(*islice(rows, _ROWS_MEASURED), strict=True)]:
        widths = [max(width, *map(len, column)) for width, column in zip(widths, columns, strict=True)]
        if not figures:
            figures = [all(map(_FIGURE.fullmatch, column)) for column in columns]
            click.secho(_lines([[heading.upper()] for heading in headings], widths, figures), bold=True)
        click.echo(_lines(columns, widths, figures))
    if not figures:
        say(empty)


def fields(values: Mapping[str, object]) -> None:
    """One labelled value a line. Those that are None are left out."""
    width = max(map(len, values))
    for label, value in values.items():
        if value is not None:
            click.echo(f"{click.style(inline(label).ljust(width), dim=True)}  {_coloured(_cell(value))}")


def say(text: str = "") -> None:
    click.echo(plain(text))


def heading(text: str) -> None:
    click.secho(f"\n{inline(text)}", bold=True)


def warn(text: str) -> None:
    click.echo(plain(text), err=True)


def _give_up_if_unwritable() -> None:
    """What standard output has not taken would fail again at the exit."""
    try:
        sys.stdout.flush()
    except OSError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())


def report_error(kind: str, message: str, details: Mapping[str, object]) -> None:
    click.echo(f"{click.style('Error:', fg='red', bold=True)} {plain(message)}", err=True)
    if wants_json():
        with suppress(OSError):
            show({"error": kind, "message": plain(message), "details": details}, "")
    _give_up_if_unwritable()


def plain(text: str) -> str:
    """Escapes what a terminal would obey, since comments and stores' errors are written by others."""
    return _CONTROL.sub(lambda match: ascii(match[0])[1:-1], text)


def inline(text: object) -> str:
    """For others' text within a message. A line break in it could pass for a line of Kestrel's own."""
    return plain(str(text)).replace("\n", "\\n")


def _as_text(value: object) -> str:
    """A path may have bytes that are not UTF-8, which JSON cannot hold."""
    return str(value).encode(errors="surrogateescape").decode(errors="backslashreplace")


def as_json(value: object) -> str:
    """JSON lets some of what a terminal obeys stand unescaped. The escapes mean the same to a program."""
    text = msgspec.json.encode(value, enc_hook=_as_text).decode()
    return text if text.isprintable() else _CONTROL.sub(lambda match: f"\\u{ord(match[0]):04x}", text)


def size(count: float | None) -> str:
    return "-" if count is None else format_size(count)


def plural(count: int, noun: str, nouns: str | None = None) -> str:
    return f"1 {noun}" if count == 1 else f"{count:,} {nouns or noun + 's'}"


def moved(files: int, total: int, started: float) -> str:
    """Such as "40 files (2 GB in 8 s, 250 MB/s)". `started` is from the monotonic clock."""
    seconds = time.monotonic() - started
    took = format_duration(timedelta(seconds=seconds))
    return f"{plural(files, 'file')} ({size(total)} in {took}, {size(total / seconds)}/s)" if files else "0 files"


def when(moment: datetime | str | None) -> str | None:
    """Such as "3 h ago" or "in 180 d". Takes the API's dates in either spelling."""
    if moment is None:
        return None
    if isinstance(moment, str):
        moment = datetime.fromisoformat(moment) if moment[0].isdigit() else parsedate_to_datetime(moment)
    ahead = moment - datetime.now(UTC)
    span = format_duration(abs(ahead)) if abs(ahead.total_seconds()) >= 60 else f"{abs(ahead.total_seconds()):.0f} s"
    return f"in {span}" if ahead.total_seconds() > 0 else f"{span} ago"


def _cell(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, int):
        return f"{value:,}"
    return "-" if value is None else plain(str(value)).replace("\n", " ")


def _cells(column: Sequence[object]) -> list[str]:
    return [value if type(value) is str and value.isprintable() else _cell(value) for value in column]


def _lines(columns: Sequence[Sequence[str]], widths: Sequence[int], figures: Sequence[bool]) -> str:
    padded = map(_padded, columns, widths, figures)
    return "\n".join(["  ".join(cells).rstrip() for cells in zip(*padded, strict=True)])


def _padded(column: Sequence[str], width: int, figures: bool) -> list[str]:
    if figures:
        return [cell.rjust(width) for cell in column]
    return [_coloured(cell) + " " * (width - len(cell)) if cell in _COLOURS else cell.ljust(width) for cell in column]


def _coloured(cell: str) -> str:
    return click.style(cell, fg=_COLOURS[cell]) if cell in _COLOURS else cell
