"""A rewind that is cut short leaves a mix of two histories. Patroni would start that disk, or rewind it again."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from kestrel.client.private_files import sync
from kestrel.launcher.errors import LaunchError


def _sign(data: Path) -> Path:
    """Outside the folder, which pg_rewind would clear of it. As a hard link, it does not apply to a later clone."""
    return data.with_name("rewinding")


@contextmanager
def changing(data: Path) -> Iterator[None]:
    """From here on the disk counts as spoilt, until `vouch_for`."""
    _sign(data).unlink(missing_ok=True)
    os.link(data / "PG_VERSION", _sign(data))
    sync(data.parent)
    with _sign(data).open("rb") as sign:
        fcntl.flock(sign, fcntl.LOCK_EX)
        yield


def vouch_for(data: Path) -> None:
    _sign(data).unlink()
    sync(data.parent)


def is_spoilt(data: Path) -> bool:
    try:
        with _sign(data).open("rb") as sign:
            fcntl.flock(sign, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return _sign(data).samefile(data / "PG_VERSION")
    except FileNotFoundError:
        return False
    except BlockingIOError:
        raise LaunchError(f"{data} is still being rewound.") from None


def set_aside(data: Path, suffix: str = "old") -> Path:
    """Patroni clones a node that has no data folder."""
    aside = data.with_name(f"postgres.{suffix}")
    shutil.rmtree(aside, ignore_errors=True)
    data.rename(aside)
    sync(data.parent)
    return aside
