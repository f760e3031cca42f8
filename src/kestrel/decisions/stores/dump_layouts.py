"""Tells from a dump's first lines where each line has its path, size and checksum.

A wrong guess cannot cause a wrong verdict, since everything that a dump suggests is then asked of the store.
"""

import re
from collections.abc import Callable, Sequence
from typing import NamedTuple

HEADING_WITHIN = 20  # Lines.
_MOST = 0.8  # The share of lines that must agree.
_SIZE = re.compile(r"\d[\d.,\s]*(E\+\d+)?")  # Also as spreadsheets spoil it, so that no later column is taken for it.
_CHECKSUM = re.compile(r"(?i)(?:(?:ad|adler32)[:=]|0x)?[0-9a-f]{1,8}")
_HEADINGS = {
    "path": {"path", "pfn", "lfn", "url", "surl", "file", "name", "filename", "filepath", "fullpath"},
    "bytes": {"bytes", "size", "filesize", "sizebytes", "length"},
    "adler32": {"adler32", "adler", "checksum", "cksum"},
}


class Delimited(NamedTuple):
    """Columns count from 0. With no delimiter, the whole line is the path."""

    delimiter: str | None = None
    path: int = 0
    bytes: int | None = None
    adler32: int | None = None
    skip: int = 0  # Lines up to and including the heading.
    quoted: bool = False  # A delimiter may then stand within a value.


class Patterned(NamedTuple):
    """Regular expressions whose first group is the value. A line with no path, such as a folder's, is left out."""

    path: str
    bytes: str | None = None
    adler32: str | None = None


Layout = Delimited | Patterned

_WHEN = r"\d{4}-\d\d-\d\d +\d\d:\d\d:\d\d"
_PATTERNS = (
    Patterned(r'(?:^| )path="?(.+?)"?(?: +\w+=|\s*$)', r"(?:^| )size=(\d+)", r" (?:checksum|xs)=(\w+)"),  # EOS
    Patterned(rf"^-[-rwx]{{3,9}} +{_WHEN} +\d+ +(.+)", rf"{_WHEN} +(\d+) "),  # xrdfs ls -l
    Patterned(rf"^-[-rwx]{{3,9}} +\S+ +\S+ +\d+ +{_WHEN} +(.+)", rf" (\d+) +{_WHEN} "),  # The same, with owners
    Patterned(rf"^(.+?) +\d+ +{_WHEN}\S*(?: +[-+]\d+)?\s*$", rf" (\d+) +{_WHEN}"),  # Lustre
    Patterned(r"^[0-9a-fA-F]{32,128} [ *]([^ ].*)"),  # md5sum and its kin
    Patterned(r"^(?:MD5|SHA\d+|BLAKE2b) \((.+)\) = [0-9a-fA-F]+\s*$"),  # The same, with --tag
)
_LISTED_FOLDER = re.compile(r"d[-rwx]{3,9} ")


def may_name_a_file(line: str) -> bool:
    bare = line.strip(" \t|,;")
    return bool(bare) and not (line.startswith("#") or bare.endswith("/") or _LISTED_FOLDER.match(bare))


def layout_of(head: Sequence[str]) -> Layout:
    files = [line.strip(" ") for line in head if may_name_a_file(line)]
    lines = [line for line in files if "/" in line] or files
    for pattern in _PATTERNS:
        if _mostly(lines, re.compile(pattern.path).search):
            return pattern
    for delimiter in "\t|;, ":
        rows = [_split(line, delimiter) for line in lines]
        if _mostly(rows, lambda row: len(row) > 1):
            quoted = delimiter != " " and any('"' in line for line in lines)
            if headed := _by_heading(head, delimiter):
                return headed._replace(quoted=quoted)
            guessed = _by_content(rows, delimiter)._replace(quoted=quoted)
            if delimiter in "\t|" or guessed.bytes is not None or guessed.adler32 is not None:
                return guessed
    return _by_heading(head, None) or Delimited()


def field_pattern(delimiter: str) -> str:
    """A value, in quotes or not, and the delimiter after it."""
    return f'( *"[^"]*" *|[^{delimiter}]*)[{delimiter}]'


def _split(line: str, delimiter: str | None) -> list[str]:
    if delimiter is None:
        fields = [line]
    else:
        fields = line.split() if delimiter == " " else re.findall(field_pattern(delimiter), line + delimiter)
    return [field.strip(' "') for field in fields]


def _mostly(items: Sequence[object], holds: Callable[..., object]) -> bool:
    return bool(items) and sum(bool(holds(item)) for item in items) >= _MOST * len(items)


def _by_heading(head: Sequence[str], delimiter: str | None) -> Delimited | None:
    for number, line in enumerate(head[:HEADING_WITHIN], start=1):
        words = [re.sub(r"[^a-z0-9/]", "", field.lower()) for field in _split(line.lstrip("# "), delimiter)]
        found = {
            what: next((column for column, word in enumerate(words) if word in names), None)
            for what, names in _HEADINGS.items()
        }
        if found["path"] is not None and "/" not in line:
            return Delimited(delimiter, found["path"], found["bytes"], found["adler32"], number)
    return None


def _by_content(rows: list[list[str]], delimiter: str) -> Delimited:
    """The size is the first column of numbers, and the checksum the last other one that could be adler32."""
    columns = [
        [row[index] for row in rows if index < len(row) and row[index].upper() not in ("", "N/A")]
        for index in range(max(map(len, rows)))
    ]
    path = max(range(len(columns)), key=lambda index: sum("/" in value for value in columns[index]))
    others = [index for index in range(len(columns)) if index != path]
    size = next((index for index in others if _mostly(columns[index], _SIZE.fullmatch)), None)
    sums = [index for index in others if index != size and _mostly(columns[index], _CHECKSUM.fullmatch)]
    return Delimited(delimiter, path, size, sums[-1] if sums else None)
