"""Small files that hold secrets: replaced whole, and readable by their owner alone."""

import errno
import os
import tempfile
from pathlib import Path

NO_ROOM = (errno.ENOSPC, errno.EDQUOT)


def write_private(path: Path, content: str | bytes, *, durable: bool = True) -> None:
    """Readers see the old content or the new, never a part. If `durable`, the new one survives a power loss.

    A full disk is no error if the file has that content already, so a program can start again as it last ran.
    """
    data = content.encode() if isinstance(content, str) else content
    try:
        _replace(path, data, durable)
    except OSError as error:
        if error.errno not in NO_ROOM or not path.is_file() or path.read_bytes() != data:
            raise
        if durable:
            sync(path)
            sync(path.parent)


def _replace(path: Path, content: bytes, durable: bool) -> None:
    path.parent.mkdir(parents=True, exist_ok=True, mode=0o700)
    descriptor, name = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(content)
        (move_durably if durable else os.replace)(Path(name), path)
    finally:
        Path(name).unlink(missing_ok=True)


def move_durably(source: Path, target: Path) -> None:
    sync(source)
    source.replace(target)
    sync(target.parent)


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
