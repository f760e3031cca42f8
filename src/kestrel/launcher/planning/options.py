"""The launcher's own settings. Every other key of `--set` is a setting of the cluster, kept in the catalogue."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

from kestrel.decisions.nodes.roles import WISHES
from kestrel.decisions.nodes.standbys import LAG
from kestrel.model.errors import InvalidObject
from kestrel.model.node import LAUNCHED_ROLES, STEWARD
from kestrel.model.settings import SETTINGS, check_setting, require_settable
from kestrel.model.spelling import suggestion
from kestrel.model.units import check_point, parse_flag, parse_size, read_duration


@dataclass(frozen=True, slots=True)
class Options:
    """Only what was given is kept, as text, so that defaults may improve."""

    given: Mapping[str, str]

    def __getitem__(self, key: str) -> Any:
        return _read(key, self.given.get(key, KEYS[key][1]))


def _read(key: str, text: str, *, typed: bool = False) -> Any:
    """A plan keeps the text, so only what was just typed may be refused for more than an earlier release refused."""
    try:
        if typed:
            check_point(text)
        return KEYS[key][0](text)
    except InvalidObject as error:
        raise InvalidObject(f"Setting {key}: {error}") from None


def sort_settings(settings: Mapping[str, str]) -> tuple[dict[str, str], dict[str, str]]:
    """Checks the settings, and returns the launcher's and the cluster's apart."""
    own, shared = dict[str, str](), dict[str, str]()
    for key, text in settings.items():
        if key in KEYS:
            _read(key, text, typed=True)
            own[key] = text
        elif key in SETTINGS:
            check_setting(key, text)
            require_settable(key)
            shared[key] = text
        else:
            raise InvalidObject(f"There is no setting {key!r}.{suggestion(key, [*KEYS, *SETTINGS])}")
    return own, shared


def _count(least: int, most: int) -> Callable[[str], int]:
    def parse(text: str) -> int:
        if not (text.isdecimal() and least <= int(text) <= most):
            raise InvalidObject(f"{text!r} is not a whole number from {least} to {most:,}.")
        return int(text)

    return parse


def _memory(text: str) -> int:
    if (size := parse_size(text)) < parse_size("64MB"):
        raise InvalidObject(f"{text!r} is too little: PostgreSQL needs at least 64MB.")
    return size


def _silence(text: str) -> timedelta:
    if (duration := read_duration(text)) < timedelta(seconds=1):
        raise InvalidObject(f"{text!r} would depose a healthy primary: give at least 1s.")
    return duration


def _standby_silence(text: str) -> timedelta:
    if not 0.1 <= (duration := read_duration(text)).total_seconds() <= LAG:
        raise InvalidObject(f"{text!r} is not from 0.1s to {LAG:g}s.")
    return duration


def _role(text: str) -> str:
    if text not in WISHES:
        raise InvalidObject(f"{text!r} is not one of {', '.join(WISHES)}.")
    return text


def _folder(text: str) -> Path | None:
    if text and not (Path(text).is_absolute() and text.isprintable()):
        raise InvalidObject(f"{text!r} is not the whole path of a folder, such as /var/backups/kestrel.")
    return Path(text) if text else None


def _or_auto(parse: Callable[[str], int]) -> tuple[Callable[[str], int | None], str]:
    return (lambda text: None if text == "auto" else parse(text)), "auto"


def _kept_wal(text: str) -> int:
    if not parse_size("128MiB") <= (size := parse_size(text)) <= parse_size("1PB"):
        raise InvalidObject(f"{text!r} is not from 128MiB to 1PB, or auto.")
    return size


KEYS: dict[str, tuple[Callable[[str], Any], str]] = {
    "machine.cores": _or_auto(_count(1, 512)),
    **{f"processes.{role}": _or_auto(_count(1 if role in ("api", STEWARD) else 0, 256)) for role in LAUNCHED_ROLES},
    "processes.reader": _or_auto(_count(1, 256)),
    "catalogue.memory": _or_auto(_memory),
    "catalogue.spare_connections": (_count(10, 5000), "100"),
    "catalogue.failover_after": (_silence, "3s"),
    "catalogue.replace_standby_after": (_standby_silence, "0.3s"),
    "catalogue.role": (_role, "auto"),
    "catalogue.kept_wal": _or_auto(_kept_wal),
    "cells.directories": (_count(0, 64), "0"),
    "backup.to": (_folder, ""),
    "backup.every": (read_duration, "1d"),
    "backup.keep": (read_duration, "7d"),
    "model.byte_scale": (_count(1, 100_000), "1"),
    "standin.sync": (parse_flag, "true"),
    "standin.synthetic": (parse_flag, "false"),
    "standin.stores_per_process": (_count(1, 10_000), "1"),
}
