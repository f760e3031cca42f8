"""A rewind that is cut short leaves a mix of two histories. Patroni would start that disk, or rewind it again."""

import fcntl
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from kestrel.client.private_files import sync
from kestrel.launcher.database.data_folder import beside, namesake
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.copying import draft_prefix


def _sign(data: Path) -> Path:
    """Outside the folder, which pg_rewind would clear of it. As a hard link, it does not apply to a later clone."""
    return beside(data, "rewinding")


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
    discard(data, suffix)
    data.rename(aside := aside_of(data, suffix))
    sync(data.parent)
    return aside


def aside_of(data: Path, suffix: str = "old") -> Path:
    return namesake(data, suffix)


def discard(data: Path, suffix: str = "old") -> None:
    """The disk that was set aside, with those folders of tablespaces that its clone made for it alone."""
    in_use = {link.resolve() for link in data.glob("pg_tblspc/*")}
    for folder in {link.resolve() for link in aside_of(data, suffix).glob("pg_tblspc/*")} - in_use:
        if folder.name.startswith(draft_prefix(data)):
            shutil.rmtree(folder, ignore_errors=True)
    shutil.rmtree(aside_of(data, suffix), ignore_errors=True)
