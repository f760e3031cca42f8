"""What `kestrel up --set` has changed on a deployed machine. Each holds until the cluster file's value changes."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError


class _Own(NamedTuple):
    value: str
    instead_of: str | None  # What the cluster file said then.


class OwnOptions:
    def __init__(self, directory: Directory, planned: Mapping[str, str]) -> None:
        """`planned` has the cluster file's values if the machine was deployed since its last start, else its own."""
        self._path, self._planned = directory.own_options, dict(planned)
        try:
            stored = msgspec.json.decode(self._path.read_bytes(), type=dict[str, str | _Own])
        except FileNotFoundError:
            stored = {}
        except msgspec.DecodeError as error:
            raise LaunchError(f"{self._path} is damaged: {error}") from None
        # Version 0.4 kept only the value. An empty `backup.to` is then taken to be the one that it had replaced.
        self._stored = {key: _Own(one, "") if isinstance(one, str) else one for key, one in stored.items()}
        self._held = {key: one for key, one in self._stored.items() if planned.get(key, one.value) in one}

    @property
    def values(self) -> dict[str, str]:
        return {key: one.value for key, one in self._held.items()}

    def save(self, given: Mapping[str, str], changed: Iterable[str]) -> None:
        for key in changed:
            self._held[key] = _Own(
                given[key], self._held[key].instead_of if key in self._held else self._planned.get(key)
            )
        if self._held != self._stored:
            write_private(self._path, msgspec.json.encode(self._held))
