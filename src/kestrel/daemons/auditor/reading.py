"""Turns a dump's bytes, in any of the forms that sites produce, into rows of path, size and checksum."""

import bz2
import codecs
import gzip
import lzma
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from io import BufferedIOBase
from itertools import chain
from pathlib import Path
from xml.parsers import expat

from kestrel.decisions.stores.dump_layouts import (
    HEADING_WITHIN,
    Delimited,
    Layout,
    Patterned,
    field_pattern,
    layout_of,
    may_name_a_file,
)
from kestrel.model.errors import InvalidObject

HEAD = 1 << 18
BLOCK = 1 << 20  # Larger ones are copied at half the speed.
LONGEST_LINE = 1 << 16
_OPENERS: dict[bytes, Callable[[Path], BufferedIOBase]] = {
    b"\x1f\x8b": gzip.GzipFile,
    b"BZh": bz2.BZ2File,
    b"\xfd7zXZ": lzma.LZMAFile,
}


class DumpReader:
    def __init__(self, file: Path) -> None:
        """Reads only the start, which is all that `file` needs to hold until `blocks` is called."""
        with file.open("rb") as raw:
            magic = raw.read(8)
        openers = (opener for start, opener in _OPENERS.items() if magic.startswith(start))
        self._open = partial(next(openers, lambda path: path.open("rb")), file)
        start = next(self._unpacked(HEAD), b"")
        if b"\0" in start:
            raise InvalidObject(
                "The dump holds NUL bytes, as UTF-16, a damaged file or `find -print0` gives. "
                "It must be lines of UTF-8 text, plain or packed with gzip, bzip2 or xz."
            )
        self.head = start.decode(errors="replace")
        self._xml = self.head.lstrip().startswith("<")
        self.first_lines = self._first_lines()
        lines = self.first_lines.decode(errors="replace").split("\n")
        self.layout: Layout = Delimited("\t", 0, 1, 2) if self._xml else layout_of(lines)

    def blocks(self) -> Iterator[bytes]:
        """Whole lines, about a megabyte at a time."""
        return self._lines(BLOCK)

    def rows(self, *, at_start: bool) -> str:
        """A query for path, bytes and adler32 of the lines in the file $lines. Paths have no slash in front.

        A line that names no file has no path. It is not filtered out, because DuckDB would push that filter down by
        working out each step again. Lines that are not UTF-8 are left out: no replica has such a path.
        """
        path, size, checksum = _columns(self.layout)
        skip = self.layout.skip if at_start and isinstance(self.layout, Delimited) else 0
        return rf"""
            WITH lines AS (
                FROM read_csv($lines, columns = {{line: 'VARCHAR'}}, delim = chr(1), quote = '', escape = '',
                    new_line = '\n', header = false, auto_detect = false, ignore_errors = true, skip = {skip})
                WHERE NOT starts_with(line, '#')),
            fields AS (SELECT {path} AS path, {size}::VARCHAR AS size, {checksum}::VARCHAR AS checksum FROM lines),
            trimmed AS (SELECT {", ".join(map(_trimmed, ("path", "size", "checksum")))} FROM fields)
            SELECT CASE WHEN path = '' OR ends_with(path, '/') THEN NULL
                    WHEN starts_with(path, './') OR contains(path, '//')
                        THEN regexp_replace(regexp_replace(path, '^(\w+://[^/]*)?(\.?/)*', ''), '//+', '/', 'g')
                    WHEN starts_with(path, '/') THEN substring(path, 2) ELSE path END AS path,
                CASE WHEN NOT contains(size, '.') THEN TRY_CAST(size AS BIGINT) END AS bytes,
                CASE WHEN checksum <> '' THEN TRY_CAST('0x' || CASE WHEN strlen(checksum) <= 8 THEN checksum
                    ELSE regexp_replace(checksum, '(?i)^((ad|adler32)[:=]|0x)', '') END AS UINTEGER) END AS adler32
            FROM trimmed"""

    def _first_lines(self) -> bytes:
        """If the first block has hardly any files, those of later ones are added."""
        blocks = self._lines(HEAD)
        lines = next(blocks, b"").split(b"\n")
        lacking = HEADING_WITHIN + 1 - len(_files_among(lines))
        with suppress(InvalidObject):  # The file may hold only the dump's start.
            while lacking > 0 and (block := next(blocks, None)) is not None:
                lines += (more := _files_among(block.split(b"\n")))
                lacking -= len(more)
        return b"\n".join(lines)

    def _lines(self, size: int) -> Iterator[bytes]:
        blocks = self._unpacked(size)
        return _from_xml(blocks) if self._xml else _whole_lines(blocks)

    def _unpacked(self, size: int) -> Iterator[bytes]:
        try:
            with self._open() as stream:
                if first := stream.read(size).removeprefix(codecs.BOM_UTF8):
                    yield from chain([first], iter(partial(stream.read, size), b""))
        except (EOFError, OSError, zlib.error, lzma.LZMAError) as error:
            if isinstance(error, OSError) and error.errno:
                raise  # Our own disk's fault.
            raise InvalidObject(f"The dump is cut short or damaged: {error}.") from None


def _files_among(lines: list[bytes]) -> list[bytes]:
    return [line for line in lines if may_name_a_file(line.decode(errors="replace"))]


def _whole_lines(blocks: Iterator[bytes]) -> Iterator[bytes]:
    """A block is held back until the next is read, so that a last line with no end stays with its neighbours."""
    current = next(blocks, b"")
    for following in blocks:
        lines, _, rest = _with_line_feeds(current).rpartition(b"\n")
        if len(rest) > LONGEST_LINE:
            raise InvalidObject(f"The dump has a line of over {LONGEST_LINE:,} bytes: {rest[:80]!r}.")
        yield lines + b"\n"
        current = rest + following
    if current:
        yield _with_line_feeds(current) + b"\n"


def _with_line_feeds(text: bytes) -> bytes:
    return text.replace(b"\r\n", b"\n").replace(b"\r", b"\n") if b"\r" in text else text


def _from_xml(blocks: Iterator[bytes]) -> Iterator[bytes]:
    """The "syncat" form of dCache and DPM, as lines with tabs."""
    lines: list[str] = []
    entry: dict[str, str] = {}
    text: list[str] = []

    def start(tag: str, attributes: dict[str, str]) -> None:
        text.clear()
        if tag == "entry":
            entry.clear()
            entry["name"] = attributes.get("name", "")

    def end(tag: str) -> None:
        if tag == "entry":
            lines.append(f"{entry.get('name', '')}\t{entry.get('size', '')}\t{entry.get('checksum', '')}\n")
        elif tag in ("size", "checksum"):
            entry.setdefault(tag, "".join(text).strip())

    parser = expat.ParserCreate()
    parser.buffer_text = True
    parser.StartElementHandler, parser.EndElementHandler, parser.CharacterDataHandler = start, end, text.append
    try:
        for block in chain([next(blocks).lstrip()], blocks, [b""]):
            parser.Parse(block, not block)
            yield "".join(lines).encode()
            lines.clear()
    except expat.ExpatError as error:
        raise InvalidObject(f"The dump's XML is cut short or damaged: {error}.") from None
    except (ValueError, LookupError) as error:
        raise InvalidObject(f"The dump's XML cannot be decoded: {error}. Save it as UTF-8.") from None


def _columns(layout: Layout) -> list[str]:
    """SQL for the text of the path, the size and the checksum in `line`. None of it comes from the dump."""
    if isinstance(layout, Patterned):
        return [f"regexp_extract(line, '{pattern}', 1)" if pattern else "NULL" for pattern in layout]
    if layout.delimiter is None:
        return ["line", "NULL", "NULL"]
    line = r"regexp_replace(trim(line), '\s+', ' ', 'g')" if layout.delimiter == " " else "line"
    field = f"split_part({line}, '{layout.delimiter}', {{}})"
    if layout.quoted:
        field = f"regexp_extract_all(line || '{layout.delimiter}', '{field_pattern(layout.delimiter)}', 1)[{{}}]"
    return [
        "NULL" if column is None else field.format(column + 1) for column in (layout.path, layout.bytes, layout.adler32)
    ]


def _trimmed(column: str) -> str:
    """DuckDB's trim costs more than all the rest of reading a line, so it is left out where it has nothing to do."""
    edge = f"""starts_with({column}, '"') OR contains({column}, ' ') OR contains({column}, '\t')"""
    return f"""CASE WHEN {edge} THEN trim({column}, ' "\t') ELSE {column} END AS {column}"""
