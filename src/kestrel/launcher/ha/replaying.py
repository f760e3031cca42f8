"""Where a standby is in its replay. One that is not yet consistent cannot be asked, so its processes are looked at."""

import re
import struct
from contextlib import suppress
from pathlib import Path

import psutil

from kestrel.decisions.backups import SEGMENT, segment_name, segment_number
from kestrel.launcher.roster import family, find_postmaster

_PAGE_ADDRESS = struct.Struct("=8xQ")  # In the header of each page of WAL.


def unfed_segment(data: Path) -> str | None:
    """The segment that it replays or waits for, unless a primary is streaming to it."""
    titles = ""
    for process in family(postmaster) if (postmaster := find_postmaster(data)) else []:
        with suppress(psutil.Error):
            titles += " ".join(process.cmdline()) + "\n"
    found = re.search(r"startup .*([0-9A-F]{24})", titles)
    return found[1] if found and not re.search(r"walreceiver +streaming", titles) else None


def has_more_to_replay(data: Path) -> bool:
    """Whether that segment and the next are on its disk."""
    return (name := unfed_segment(data)) is not None and holds_two(data, name)


def holds_two(data: Path, name: str) -> bool:
    """That segment and the next. A file that merely waits to be used again does not count."""
    number, timeline = segment_number(name), int(name[:8], 16)
    return all(_holds(data / "pg_wal" / segment_name(((timeline, 0),), each), each) for each in (number, number + 1))


def _holds(file: Path, number: int) -> bool:
    with suppress(OSError, struct.error), file.open("rb") as opened:
        return _PAGE_ADDRESS.unpack(opened.read(_PAGE_ADDRESS.size)) == (number * SEGMENT,)
    return False
