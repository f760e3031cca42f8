"""What a power cut does to a store that answers before it syncs. It works from the log, behind the store's back."""

import os
import time
from contextlib import suppress
from itertools import cycle
from pathlib import Path

from kestrel.standin.disk import SYNCED
from kestrel.standin.log import read_log

LOSSES = ("missing", "empty", "zeros", "unmoved")  # Zeros keep their size, and the checksum in the store's cache.
WRITE_BACK = 600.0  # Seconds.


def cut_power(root: Path, state: Path, loss: str | None = None, within: float = WRITE_BACK) -> list[str]:
    """Damages each file of the last `within` seconds that its store has not synced, and returns their paths.

    Each suffers that `loss`, or else the next in turn. A file that is "unmoved" is whole, under its former name.
    """
    since = time.time() - within
    young = {e.path: e.source for e in read_log(state) if e.op != "delete" and e.outcome == "ok" and e.time > since}
    unsynced = [path for path in young if (root / path).is_file() and SYNCED not in os.listxattr(root / path)]
    for path, how in zip(unsynced, cycle([loss] if loss else LOSSES), strict=False):
        with suppress(FileNotFoundError):
            _lose(root / path, how, root / source if (source := young[path]) else None)
    return unsynced


def _lose(file: Path, how: str, former: Path | None) -> None:
    if how == "unmoved" and former:
        file.rename(former)
    elif how in ("missing", "unmoved"):
        file.unlink()
    else:
        before = file.stat()
        os.truncate(file, 0)
        os.truncate(file, before.st_size if how == "zeros" else 0)
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
