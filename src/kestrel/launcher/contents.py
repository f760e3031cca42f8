"""What the launcher puts into a catalogue."""

import msgspec

from kestrel.model.grid_file import GridFile
from kestrel.model.stores import StoreKind


class Contents(msgspec.Struct):
    """What to put into the catalogue."""

    grid: GridFile | None = None
    settings: dict[str, str] = {}
    standin_kinds: dict[str, StoreKind] = {}


class Founding(msgspec.Struct):
    """What a new catalogue gets. One that has been founded is left alone, with all that operators did since."""

    root_password: str
    contents: Contents
