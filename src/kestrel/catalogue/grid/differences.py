"""Words for what an administrator's change does, as history and `kestrel apply` show it."""

from dataclasses import fields
from datetime import timedelta

from kestrel.model.accounts import Account
from kestrel.model.stores import Downtime, Store
from kestrel.model.units import format_duration


def between(old: Store | Account, new: Store | Account) -> str:
    pairs = ((one.name, getattr(old, one.name), getattr(new, one.name)) for one in fields(old))
    return ", ".join(f"{name} {_shown(before)} -> {_shown(after)}" for name, before, after in pairs if before != after)


def _shown(value: object) -> str:
    if isinstance(value, timedelta):
        return format_duration(value)
    if isinstance(value, Downtime):
        return f"{value.start} until {value.end or 'further notice'}"
    if isinstance(value, tuple):
        return " and ".join(map(_shown, value)) or "none"
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key}={text}" for key, text in sorted(value.items())) + "}"
    return "none" if value is None else str(value)
