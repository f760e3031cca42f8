"""A store's fault switch.

It is a symbolic link that every request reads: one system call, in force at once in all of the store's processes.
"""

import os
import secrets
import zlib
from contextlib import suppress
from pathlib import Path

MODES = (
    *("down", "hang", "slow", "corrupt", "unmounted", "bare", "server-away", "dead-disks", "dead-pool"),
    *("busy", "queued", "tape-api-down", "archival-fails", "ok"),
)


def is_in_dead_pool(path: str) -> bool:
    """A tenth of all files are."""
    return zlib.crc32(path.encode()) % 10 == 0


def set_fault(state_folder: str | Path, mode: str) -> None:
    if mode not in MODES:
        raise ValueError(f"{mode!r} is not a fault: use one of {', '.join(MODES)}.")
    os.makedirs(state_folder, exist_ok=True)
    fresh = f"{state_folder}/fault.{secrets.token_hex(4)}"
    os.symlink(mode, fresh)
    os.replace(fresh, f"{state_folder}/fault")


def install_switch(state_folder: str | Path) -> None:
    """Reading a switch that is missing costs an exception."""
    with suppress(FileExistsError):
        os.symlink("ok", f"{state_folder}/fault")


def get_fault(state_folder: str | Path) -> str:
    try:
        return os.readlink(f"{state_folder}/fault")
    except FileNotFoundError:
        return "ok"


def count_unanswered(state_folder: str | Path) -> None:
    with open(f"{state_folder}/unanswered", "ab", buffering=0) as tally:
        tally.write(b".")


def unanswered(state_folder: str | Path) -> int:
    """How many requests have arrived while the store was down or hung."""
    tally = Path(state_folder, "unanswered")
    return tally.stat().st_size if tally.exists() else 0
