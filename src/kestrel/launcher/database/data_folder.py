"""What a PostgreSQL data folder says of itself, whether or not a server runs on it."""

import os
import re
import struct
import subprocess
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from kestrel.decisions.nodes.backups import SEGMENT, parse_position, segment_name, segment_number
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries

SEGMENT_NAMES = "[0-9A-F]" * 24  # As a pattern for glob.
_READ_TO = re.compile(r"WAL statistics between \S+ and (\S+):")
_PAGE_ADDRESS = struct.Struct("=8xQ")  # In the header of each page of WAL.


class Control(NamedTuple):
    system: str  # Made when a catalogue is founded, and shared by all its clones.
    checkpoint: int
    shut_down: bool


class WalEnd(NamedTuple):
    """Of two, the greater is the later."""

    timeline: int
    position: int


def beside(data: Path, name: str) -> Path:
    """For what belongs to a data folder and must not be in it."""
    return data.with_name(name) if _is_in_nodes_folder(data) else namesake(data, name)


def namesake(data: Path, suffix: str) -> Path:
    """For its drafts and former disks. One that is linked to has neighbours, whose names Kestrel must not take."""
    return data.with_name(f"{data.name}.{suffix}" if _is_in_nodes_folder(data) else f"{data.name}.kestrel.{suffix}")


def _is_in_nodes_folder(data: Path) -> bool:
    return data.name == "postgres" and bool(re.fullmatch(r"catalogue(-\d)?", data.parent.name))


def is_empty(data: Path) -> bool:
    return not (data.exists() and any(data.iterdir()))


def control(data: Path) -> Control | None:
    """None if the folder is missing, or too damaged to say."""
    said = _run("pg_controldata", str(data))
    if said.returncode or "CRC checksum does not match" in said.stderr + said.stdout:
        return None
    with suppress(OSError):
        if (data / "PG_VERSION").read_bytes().strip().isdigit():
            [system] = re.findall(r"Database system identifier: +(\d+)", said.stdout)
            [checkpoint] = re.findall(r"Latest checkpoint location: +(\S+)", said.stdout)
            return Control(system, parse_position(checkpoint), bool(re.search("state: +shut down", said.stdout)))
    return None


def require_its_programs(data: Path) -> None:
    """Those of another major version would take a sound disk for a damaged one."""
    with suppress(OSError):
        own = (data / "PG_VERSION").read_bytes().strip()
        if own.isdigit() and (theirs := binaries.postgres_version()).partition(".")[0] != own.decode():
            raise LaunchError(
                f"{data} is of PostgreSQL {own.decode()}, but {binaries.program('postgres')} is {theirs}. "
                "Nothing was changed. See docs/deployment.md#postgresqls-versions."
            )


def holds_wal(data: Path, mark: int) -> bool:
    """Whether the WAL in this data folder reaches `mark`, which may lie in the middle of a record."""
    if not (found := control(data)):
        return False
    if found.checkpoint >= mark:
        return True
    last = (mark - 1) // SEGMENT
    # Reading needs a record that begins before the mark. If none does in the last segment, start one earlier.
    starts = dict.fromkeys(max(found.checkpoint, segment * SEGMENT) for segment in (last, last - 1))
    return any(
        _read_wal(data, int(file.name[:8], 16), start, mark).returncode == 0
        for file in (data / "pg_wal").glob(f"????????{segment_name(((0, 0),), last)[8:]}")
        for start in starts
    )


def end_of_wal(data: Path) -> WalEnd | None:
    """Where the last whole record ends, on the latest timeline."""
    written = sorted(filter(holds_segment, (data / "pg_wal").glob(SEGMENT_NAMES)))
    ends = {file.name[:8]: (segment_number(file.name) + 1) * SEGMENT for file in written}
    for file in reversed(written):  # The last may hold nothing but a part of a record.
        timeline = int(file.name[:8], 16)
        said = _read_wal(data, timeline, segment_number(file.name) * SEGMENT, ends[file.name[:8]])
        if found := _READ_TO.search(said.stdout):
            return WalEnd(timeline, parse_position(found[1]))
    return None


def whole_up_to(data: Path, timeline: int, position: int) -> int:
    """Where the last whole record before that position ends. If that is not nearby, the position itself."""
    for segment in (last := (position - 1) // SEGMENT), last - 1:
        said = _read_wal(data, timeline, max(segment, 0) * SEGMENT, position)
        if not said.returncode and (found := _READ_TO.search(said.stdout)):
            return parse_position(found[1])
    return position


def last_commit(data: Path) -> datetime | None:
    for file in sorted(filter(holds_segment, (data / "pg_wal").glob(SEGMENT_NAMES)), reverse=True)[:8]:
        said = _run("pg_waldump", "--rmgr=Transaction", str(file))
        if times := re.findall(r"desc: COMMIT (\S+ [\d:.]+)", said.stdout):
            return datetime.fromisoformat(f"{times[-1]}Z")
    return None


def holds_segment(file: Path) -> bool:
    """A file that merely waits to be used again does not count."""
    with suppress(FileNotFoundError, struct.error), file.open("rb") as opened:
        return _PAGE_ADDRESS.unpack(opened.read(_PAGE_ADDRESS.size)) == (segment_number(file.name) * SEGMENT,)
    return False


def _read_wal(data: Path, timeline: int, start: int, end: int) -> subprocess.CompletedProcess[str]:
    """The segments are named, or it would begin with any file, and give up at one that was only made ahead."""
    names = [segment_name(((timeline, 0),), position // SEGMENT) for position in (start, end - 1)]
    return _run("pg_waldump", "--stats", f"-p{data / 'pg_wal'}", f"-s{_lsn(start)}", f"-e{_lsn(end)}", *names)


def _lsn(position: int) -> str:
    return f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"


def _run(program: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    argv, environment = [str(binaries.program(program)), *arguments], os.environ | {"LC_ALL": "C", "TZ": "UTC"}
    said = subprocess.run(argv, capture_output=True, text=True, errors="replace", env=environment)
    if said.returncode < 0 or said.returncode > 125:  # It was killed or could not run, which says nothing of the disk.
        said.check_returncode()
    return said
