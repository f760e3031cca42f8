"""What `kestrel up --set` has changed on a deployed machine. Each holds until the cluster file's value changes."""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan


class _Own(NamedTuple):
    value: str
    instead_of: str | None  # What the cluster file said then.


class OwnOptions:
    def __init__(self, directory: Directory, plan: Plan | None) -> None:
        self._path, self._planned = directory.own_options, dict(plan.given_options if plan else {})
        try:
            stored = msgspec.json.decode(self._path.read_bytes(), type=dict[str, str | _Own])
        except FileNotFoundError:
            stored = {}
        except msgspec.DecodeError as error:
            raise LaunchError(f"{self._path} is damaged: {error}") from None
        # Version 0.4 kept only the value. An empty `backup.to` is then taken to be the one that it had replaced.
        self._stored = {key: _Own(one, "") if isinstance(one, str) else one for key, one in stored.items()}
        self._held = {
            key: one
            for key, one in self._stored.items()
            if key in ((plan and plan.overridden) or ())
            or self._planned.get(key) in (None, one.instead_of, stored[key])
        }

    def apply(self, plan: Plan, changed: Collection[str] = ()) -> None:
        """But for those that are being `changed`."""
        plan.given_options |= {key: one.value for key, one in self._held.items() if key not in changed}
        plan.overridden = sorted({*self._held, *changed}) or msgspec.UNSET

    def save(self, given: Mapping[str, str], changed: Iterable[str]) -> None:
        for key in changed:
            self._held[key] = _Own(
                given[key], self._held[key].instead_of if key in self._held else self._planned.get(key)
            )
        if self._held != self._stored:
            write_private(self._path, msgspec.json.encode(self._held))
