"""Manifests: tables of files that already lie at a store."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from kestrel.client.transport import Transport, error_named
from kestrel.model.errors import InvalidObject, KestrelError, ServiceUnavailable
from kestrel.model.names import checked_did, parse_adler32, parse_did

AT_ONCE = 500
CHECKING = 600.0  # Seconds. A store may have to read the files to give their checksums.
MOST_LINES_IN_A_ROW = 100
DELIMITERS = "\t|;,"
HEADINGS = {
    spelling: column
    for column, spellings in {
        "did": "did name lfn",
        "scope": "scope",
        "path": "path pfn url",
        "bytes": "bytes size",
        "adler32": "adler32 adler checksum",
        "md5": "md5",
    }.items()
    for spelling in spellings.split()
}
REQUIRED = ("path", "bytes", "adler32")


class Entry(NamedTuple):
    did: str
    path: str
    bytes: int
    adler32: str
    md5: str | None = None
    guid: str | None = None
    dataset: str | None = None


class Outcome(NamedTuple):
    entry: Entry
    new: bool
    error: KestrelError | None


def register(
    api: Transport, store: str, entries: list[Entry], account: str | None = None, *, imported: bool = False
) -> list[Outcome]:
    body = {"store": store, "account": account, "imported": imported, "files": [entry._asdict() for entry in entries]}
    answers = api.call("POST", "/v1/registrations", body, timeout=CHECKING)
    errors = (answer["error"] for answer in answers)
    outcomes = [
        Outcome(entry, answer["new"], error and error_named(error["ExceptionClass"], error["ExceptionMessage"], {}))
        for entry, answer, error in zip(entries, answers, errors, strict=True)
    ]
    missed = [place for place, one in enumerate(answers) if one["error"] and "cell" in one["error"]["details"]]
    if 0 < len(missed) < len(entries):  # Their cell is away. By themselves they get a 503, which is tried again.
        again = register(api, store, [entries[place] for place in missed], account, imported=imported)
        for place, outcome in zip(missed, again, strict=True):
            outcomes[place] = outcome
    return outcomes


@contextmanager
def keeping_the_rest(api: Transport, store: str) -> Iterator[None]:
    """If a registration stops short, Kestrel is told, so that the files left out are not cleaned up as dark unasked."""
    try:
        yield
    except (KestrelError, OSError, KeyboardInterrupt) as error:
        if not isinstance(error, ServiceUnavailable):
            with suppress(KestrelError):
                api.call("POST", "/v1/registrations", {"store": store, "files": [], "refused": True})
        raise


def read_manifest(file: Path, scope: str | None, prefixes: Iterable[str] = ()) -> Iterator[Entry]:
    """`scope` is for names that have none. A path may start with one of the prefixes."""
    try:
        with file.open(encoding="utf-8-sig", newline="") as text:
            lines = enumerate(text, start=1)
            delimiter, columns = _heading(lines)
            needed = len(REQUIRED) + ("did" in columns)
            for number, line in lines:
                try:
                    while not line.startswith("#") and _has_open_quote(line, delimiter):
                        line += _next_in_quote(lines, line, partial(_is_row, columns, delimiter, scope))
                    cells = _cells(line, delimiter)
                    # A comment is too short to be a row. A row may well start with #N/A or #4712.
                    if sum(map(bool, cells)) >= (needed if line.startswith("#") else 1):
                        yield _entry(columns, cells, scope, prefixes)
                except (InvalidObject, csv.Error) as error:
                    raise InvalidObject(f"Line {number} of {file.name}: {error}") from None
    except UnicodeError:
        raise InvalidObject(f"{file.name} is not UTF-8 text. Save it as UTF-8.") from None


def _has_open_quote(text: str, delimiter: str) -> bool:
    if '"' not in text:
        return False
    next(reader := csv.reader([text, ""], delimiter=delimiter, skipinitialspace=True))
    return reader.line_num > 1


def _next_in_quote(lines: Iterator[tuple[int, str]], so_far: str, is_row: Callable[[str], bool]) -> str:
    """A stray quote must not swallow the rows after it."""
    _, line = next(lines, (0, ""))
    if not line or is_row(line) or so_far.count("\n") >= MOST_LINES_IN_A_ROW:
        raise InvalidObject("it has a quote that is not closed.")
    return line


def _is_row(columns: list[str | None], delimiter: str, scope: str | None, line: str) -> bool:
    with suppress(InvalidObject):
        return bool(_entry(columns, _cells(line, delimiter), scope, ()))
    return False


def _cells(line: str, delimiter: str) -> list[str]:
    return [cell.strip() for cell in next(csv.reader([line], delimiter=delimiter, skipinitialspace=True), [])]


def _heading(lines: Iterator[tuple[int, str]]) -> tuple[str, list[str | None]]:
    lacking = ""
    for number, line in islice(lines, 20):
        for delimiter in DELIMITERS:
            columns = [
                HEADINGS.get(re.sub(r"[^a-z0-9]", "", cell.lower())) for cell in _cells(line[:10_000], delimiter)
            ]
            if set(REQUIRED) <= set(columns):
                if twice := [column for column in columns if column and columns.count(column) > 1]:
                    raise InvalidObject(f"The manifest has two columns for {twice[0]}. Remove one.")
                return delimiter, columns
            if len(absent := set(REQUIRED) - set(columns)) == 1:
                lacking = f"The heading on line {number} of the manifest has no column {absent.pop()}."
    raise InvalidObject(
        lacking or "The manifest has no heading such as did,path,bytes,adler32. Its separator may be , ; | or a tab."
    )


def _entry(columns: list[str | None], cells: list[str], scope: str | None, prefixes: Iterable[str]) -> Entry:
    if any(cells[len(columns) :]):
        raise InvalidObject(f"it has {len(cells)} values, and the heading has {len(columns)}.")
    row = {column: cell for column, cell in zip(columns, cells, strict=False) if column and cell}
    if absent := [column for column in (*REQUIRED, "did") if column in columns and column not in row]:
        raise InvalidObject(f"it has no {absent[0]}.")
    if not re.fullmatch(r"[0-9]{1,15}", row["bytes"]):
        raise InvalidObject(f"{row['bytes']!r} is not a number of bytes. Write only digits.")
    if not re.fullmatch(r"([0-9a-fA-F]{32})?", row.get("md5", "")):
        raise InvalidObject(f"{row['md5']!r} is not an MD5 checksum.")
    path = next((row["path"][len(start) :] for start in prefixes if row["path"].startswith(start)), row["path"])
    path = path.removeprefix("./").lstrip("/")
    name, scope = row.get("did", path), row.get("scope", scope)
    did = parse_did(name) if ":" in name or not scope else checked_did(scope, name)
    return Entry(str(did), path, int(row["bytes"]), f"{parse_adler32(row['adler32']):08x}", row.get("md5"))
