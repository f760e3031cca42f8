"""What the launcher puts into a catalogue."""

import msgspec

from kestrel.model.grid_file import GridFile
from kestrel.model.settings import SETTINGS
from kestrel.model.stores import StoreKind


class Contents(msgspec.Struct):
    """What to put into the catalogue."""

    grid: GridFile | None = None
    settings: dict[str, str] = {}
    standin_kinds: dict[str, StoreKind] = {}

    def forget_dropped_settings(self) -> None:
        """An earlier release may have written it. Migrations drop them only from the catalogue."""
        for settings in self.settings, self.grid.settings if self.grid else {}:
            for key in settings.keys() - SETTINGS.keys():
                del settings[key]


class Founding(msgspec.Struct):
    """What a new catalogue gets. One that has been founded is left alone, with all that operators did since."""

    root_password: str
    contents: Contents
