"""An answer's moments are by the catalogue's clock, and leave as the time of day. Its type says where they are."""

import dataclasses
from collections.abc import AsyncIterator, Callable, Sequence
from datetime import datetime
from functools import cache
from typing import Any, TypeVar, cast, get_args, get_origin, get_type_hints

import msgspec

from kestrel.model.timeline import TIME_OF_DAY
from kestrel.net.clock import clock

T = TypeVar("T")


def shown(value: Any, kind: Any) -> Any:
    return _converted(value, clock.to_wall) if (clock.timeline.gaps or clock.others) and _has_moments(kind) else value


def of_cell(value: T, cell: int) -> T:
    """For moments that do not say which cell they came from, since they were packed or in JSON."""
    if (its := clock.of(cell)) is clock:
        return value
    return cast(T, _converted(value, lambda one: one if one.tzname() in clock.others else one.astimezone(its.zone)))


async def shown_pages(pages: AsyncIterator[Sequence[object]], kind: Any) -> AsyncIterator[Sequence[object]]:
    async for page in pages:
        yield shown(page, kind)


@cache
def _has_moments(kind: Any) -> bool:
    if kind is datetime:
        return True
    if TIME_OF_DAY in get_args(kind):
        return False
    return any(map(_has_moments, get_args(kind))) or bool(_fields_with_moments(get_origin(kind) or kind))


@cache
def _fields_with_moments(kind: Any) -> tuple[str, ...]:
    if not isinstance(kind, type) or not (issubclass(kind, msgspec.Struct | tuple) or dataclasses.is_dataclass(kind)):
        return ()
    return tuple(name for name, hint in get_type_hints(kind, include_extras=True).items() if _has_moments(hint))


def _converted(value: Any, convert: Callable[[datetime], datetime]) -> Any:
    if isinstance(value, datetime):
        return convert(value)
    if isinstance(value, dict):
        return {key: _converted(one, convert) for key, one in value.items()}
    kind: type = type(value)
    if kind in (list, tuple):
        return [_converted(one, convert) for one in value]
    if not (changes := {name: _converted(getattr(value, name), convert) for name in _fields_with_moments(kind)}):
        return value
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.replace(value, **changes)
    return dataclasses.replace(value, **changes) if hasattr(kind, "__dataclass_fields__") else value._replace(**changes)
