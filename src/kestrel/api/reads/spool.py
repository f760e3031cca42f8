"""Notes of reads that no cell would take at once, each a file in the machine's folder."""

import logging
import os
import random
from contextlib import suppress
from pathlib import Path

import msgspec

from kestrel.catalogue.db import seen_eras
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.directory import era_of
from kestrel.catalogue.names import reads
from kestrel.catalogue.names.reads import Note
from kestrel.model.grid import Grid

log = logging.getLogger(__name__)

DRAFTS_STAY = 3600  # Seconds. An older one was left by a killed process, which had not answered its reads.


def _place() -> Path | None:
    return seen_eras.beside("reads")


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def keep(grid: Grid, note: Note) -> bool:
    """Returns whether it is on the disk."""
    if not (folder := _place()):
        return False
    draft = folder / f"draft.{note.sender}"
    try:
        folder.mkdir(exist_ok=True)
        draft.write_bytes(msgspec.msgpack.encode((str(era_of(grid)), note)))
        _sync(draft)
        draft.rename(draft.with_stem(str(note.cell)))
        _sync(folder)
        _sync(folder.parent)
    except OSError as error:
        log.warning("Reads of datasets are kept only in memory until the catalogue is back: %s", error)
        return False
    return True


def _paths(cell: object = "[0-9]*") -> list[Path]:
    return list(folder.glob(f"{cell}.*")) if (folder := _place()) else []


def cells() -> set[int]:
    return {int(path.stem) for path in _paths() if path.stem.isdecimal()}


async def empty(db: Database) -> None:
    """In no order, so that processes that do it at once share the work. After a restore an id may mean another."""
    paths = _paths(db.grid.cell)
    await db.refresh_grid()
    for path in random.sample(paths, len(paths)):
        with suppress(FileNotFoundError):
            try:
                era, note = msgspec.msgpack.decode(path.read_bytes(), type=tuple[str, Note])
                if era == str(era_of(db.grid)):
                    await reads.note(db, note)
            except msgspec.DecodeError:
                log.warning("%s is damaged, and its reads of datasets are not counted.", path)
            path.unlink()
    for path in _paths("draft"):
        with suppress(FileNotFoundError):
            if path.stat().st_mtime < path.parent.stat().st_mtime - DRAFTS_STAY:  # Both are by the disk's clock.
                path.unlink()
