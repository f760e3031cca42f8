"""Compares a dump with one store's replicas, in DuckDB and in bounded memory. Every method blocks.

Both sides are kept on disk in chunks and joined on a 64-bit hash of the whole path. Two paths with one hash could
hide a finding until a later dump, and could not make one.
"""

import os
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime
from itertools import count
from pathlib import Path
from threading import Condition
from typing import Any, NamedTuple

import duckdb

from kestrel.catalogue.audit.export import COLUMNS
from kestrel.daemons.auditor.reading import DumpReader
from kestrel.model.cells import ID_BITS
from kestrel.model.errors import InvalidObject

CHUNK = 32 << 20  # Bytes of text that are parsed at once, while the next are being fetched.
MEMORY = "2GB"
THREADS = 4
PAGE = 2000
# The same as `model.names.replica_path`. In the catalogue it would double the cost of the export.
OWN_PATH = """concat(scope, '/', lower(hex(file >> 12)), '/', CASE WHEN incarnation >= 0
    THEN concat(replace(left(name, 200), '/', '~'), '.', lower(hex(file)), '-', lpad(lower(hex(incarnation)), 16, '0'))
    ELSE concat(lower(hex(file)), '-', lower(hex(incarnation::BIGINT)), '-', least(length(name), 208), '.',
        replace(CASE WHEN length(name) <= 208 THEN name ELSE left(name, 200) || right(name, 8) END, '/', '~')) END)"""


class Counts(NamedTuple):
    files: int  # Lines under the store's root.
    matched: int
    missing: int
    unlisted: int
    other_size: int
    other_checksum: int


@contextmanager
def _blaming_the_dump() -> Iterator[None]:
    """A dump that cannot be parsed must be refused, or it would be tried for ever and hold up its store's others."""
    try:
        yield
    except (duckdb.InvalidInputException, duckdb.ConversionException) as error:
        raise InvalidObject(f"The dump cannot be read as lines of text: {str(error)[:200]}") from None


class Comparison:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._numbers = count()
        self._turn = Condition()
        self._busy: list[duckdb.DuckDBPyConnection] = []
        threads = min(THREADS, os.cpu_count() or 1)
        self._db = duckdb.connect(
            config={
                "memory_limit": MEMORY,
                "threads": threads,
                "temp_directory": str(folder / "spill"),
                "preserve_insertion_order": False,
            }
        )

    def close(self) -> None:
        """Waits for the threads of cancelled tasks, since DuckDB refuses to close what is in use."""
        with self._turn:
            while self._busy:  # An interruption that comes between two statements is lost.
                for cursor in self._busy:
                    cursor.interrupt()
                self._turn.wait(0.05)
            self._db.close()

    @contextmanager
    def _cursor(self) -> Iterator[duckdb.DuckDBPyConnection]:
        """The two sides are added by two threads at once, and a connection takes one call at a time."""
        with self._new_cursor() as cursor, self._using(cursor):
            yield cursor

    @contextmanager
    def _new_cursor(self) -> Iterator[duckdb.DuckDBPyConnection]:
        with self._turn:
            cursor = self._db.cursor()
        try:
            yield cursor
        finally:
            with self._turn:
                cursor.close()

    @contextmanager
    def _using(self, cursor: duckdb.DuckDBPyConnection) -> Iterator[None]:
        """Every statement runs inside this, so that `close` can end it."""
        with self._turn:
            self._busy.append(cursor)
        try:
            yield
        finally:
            with self._turn:
                self._busy.remove(cursor)
                self._turn.notify_all()

    def first_paths(self, reader: DumpReader) -> list[str]:
        (lines := self._folder / "head").write_bytes(reader.first_lines + b"\n")
        with _blaming_the_dump(), self._cursor() as cursor:
            rows = cursor.execute(reader.rows(at_start=True), {"lines": str(lines)}).fetchall()
        return [path for path, *_ in rows if path]

    def add_dump(self, reader: DumpReader, prefix: str) -> None:
        """One chunk is unpacked while the one before it is parsed."""
        parsing: Future[None] | None = None
        with ThreadPoolExecutor(1) as parser:
            for number, lines in enumerate(self._chunks(reader.blocks())):
                if parsing:
                    parsing.result()
                parsing = parser.submit(self._add_lines, lines, reader.rows(at_start=number == 0), prefix)
            assert parsing
            parsing.result()

    def _chunks(self, blocks: Iterator[bytes]) -> Iterator[Path]:
        block: bytes | None = b""
        while block is not None:
            with (lines := self._folder / f"lines-{next(self._numbers)}").open("wb") as chunk:
                while chunk.tell() < CHUNK and (block := next(blocks, None)) is not None:
                    chunk.write(block)
                chunk.write(b"\n")
            yield lines

    def _add_lines(self, lines: Path, rows: str, prefix: str) -> None:
        query = f"""
            SELECT CASE WHEN inside <> '' THEN hash(inside) END AS key, inside AS path, bytes, adler32 FROM (
                SELECT CASE WHEN starts_with(path, $prefix) THEN substring(path, {len(prefix) + 1}) END AS inside, *
                FROM ({rows}))"""
        with _blaming_the_dump():
            self._keep("dump", query, {"lines": str(lines), "prefix": prefix})
        lines.unlink()

    def add_replicas(self, csv: Path) -> None:
        query = f"""
            SELECT hash(coalesce(path, {OWN_PATH})) AS key, file, bytes, adler32, expected, written
            FROM read_csv($csv, columns = $columns, header = false, auto_detect = false, escape = '"')"""
        self._keep("replicas", query, {"csv": str(csv), "columns": COLUMNS})
        csv.unlink()

    def compare(self) -> Counts:
        with self._cursor() as cursor:
            for side in ("dump", "replicas"):
                cursor.read_parquet(str(self._folder / f"{side}-*.parquet")).filter("key IS NOT NULL").create_view(side)
        self._rows("""
            CREATE TABLE odd AS
            SELECT d.key, r.file, r.expected AND d.bytes <> r.bytes AS other_size,
                r.expected AND d.adler32 <> r.adler32 AS other_checksum
            FROM (SELECT key, bytes, adler32 FROM dump) d FULL JOIN replicas r ON d.key = r.key
            WHERE r.key IS NULL OR r.expected AND (d.key IS NULL OR d.bytes <> r.bytes OR d.adler32 <> r.adler32)""")
        [(files, unlisted_lines, *others)] = self._rows("""
            SELECT (SELECT count(*) FROM dump), count() FILTER (file IS NULL), count() FILTER (key IS NULL),
                count(DISTINCT key) FILTER (file IS NULL),
                count(DISTINCT file) FILTER (other_size), count(DISTINCT file) FILTER (other_checksum)
            FROM odd""")
        return Counts(files, files - unlisted_lines, *others)

    def missing(self, at_most: int | None = None) -> Iterator[list[int]]:
        """File ids. With `at_most`, a random sample."""
        query = "SELECT file FROM odd WHERE key IS NULL"
        return self._pages(f"FROM ({query}) USING SAMPLE {at_most:d} ROWS" if at_most else f"{query} ORDER BY file")

    def differing(self, *, size: bool, checksum: bool) -> Iterator[list[int]]:
        return self._pages(
            f"SELECT DISTINCT file FROM odd WHERE (other_size AND {size}) OR (other_checksum AND {checksum})"
        )

    def newest_shown(self) -> dict[int, datetime]:
        """By cell and its clock: when the newest replica was verified that the dump lists and that Kestrel wrote."""
        rows = self._rows(f"SELECT file >> {ID_BITS}, max(written) FROM dump JOIN replicas USING (key) GROUP BY 1")
        return {cell: datetime.fromtimestamp(seconds, UTC) for cell, seconds in rows if seconds is not None}

    def unlisted(self) -> Iterator[list[str]]:
        return self._pages("SELECT DISTINCT path FROM dump WHERE key IN (SELECT key FROM odd WHERE file IS NULL)")

    def _keep(self, side: str, query: str, parameters: dict[str, object]) -> None:
        target = str(self._folder / f"{side}-{next(self._numbers)}.parquet")
        with self._cursor() as cursor:
            cursor.execute(
                f"COPY ({query}) TO $target (FORMAT parquet, COMPRESSION lz4)", parameters | {"target": target}
            )

    def _rows(self, query: str) -> list[tuple[Any, ...]]:
        with self._cursor() as cursor:
            return cursor.execute(query).fetchall()

    def _pages(self, query: str) -> Iterator[list[Any]]:
        """It is not in use between two pages, since nobody may ask for the next."""
        with self._new_cursor() as cursor:
            with self._using(cursor):
                rows = cursor.execute(query).fetchmany(PAGE)
            while rows:
                yield [row[0] for row in rows]
                with self._using(cursor):
                    rows = cursor.fetchmany(PAGE)
