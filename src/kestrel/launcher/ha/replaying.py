"""Where a standby is in its replay. One that is not yet consistent cannot be asked, so its processes are looked at."""

import re
from contextlib import suppress
from pathlib import Path

import psutil

from kestrel.decisions.nodes.backups import segment_name, segment_number
from kestrel.launcher.database.data_folder import holds_segment
from kestrel.launcher.processes.roster import find_postmaster, glimpse_family


def unfed_segment(data: Path) -> str | None:
    """The segment that it replays or waits for, unless a primary is streaming to it."""
    titles = ""
    for process in glimpse_family(postmaster) if (postmaster := find_postmaster(data)) else []:
        with suppress(psutil.Error):
            titles += " ".join(process.cmdline()) + "\n"
    found = re.search(r"startup .*([0-9A-F]{24})", titles)
    return found[1] if found and not re.search(r"walreceiver +streaming", titles) else None


def has_more_to_replay(data: Path) -> bool:
    """Whether that segment and the next are on its disk."""
    return (name := unfed_segment(data)) is not None and holds_two(data, name)


def holds_two(data: Path, name: str) -> bool:
    """That segment and the next."""
    number, history = segment_number(name), ((int(name[:8], 16), 0),)
    with suppress(OSError):
        return all(holds_segment(data / "pg_wal" / segment_name(history, each)) for each in (number, number + 1))
    return False
