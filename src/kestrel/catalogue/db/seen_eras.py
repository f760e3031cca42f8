"""How far each catalogue is known to have come, kept in the machine's folder so that a restart forgets no take-over.

Each record is an empty file, named for the catalogue's system identifier and the number. So processes need no lock.
"""

import os
from pathlib import Path

_folder: Path | None = None


def keep_in(folder: Path | None) -> None:
    """For the whole process."""
    global _folder
    _folder = folder


def beside(name: str) -> Path | None:
    """Another place in the machine's folder."""
    return _folder and _folder.with_name(name)


def latest(system: str) -> int:
    records = _folder.glob(f"{system}.*") if _folder else ()
    return max((int(record.suffix[1:]) for record in records if record.suffix[1:].isdecimal()), default=0)


def note(system: str, number: int) -> bool:
    """Returns whether nothing is left to do."""
    if _folder:
        try:
            _folder.mkdir(exist_ok=True)
            (_folder / f"{system}.{number}").touch()
            for each in _folder, _folder.parent:
                descriptor = os.open(each, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)
        except OSError:
            return False
    return True
