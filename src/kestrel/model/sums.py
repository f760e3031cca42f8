"""Adds up what several cells say of the same things."""

import dataclasses
from collections.abc import Callable, Hashable, Iterable, Mapping
from operator import attrgetter
from typing import Any, TypeVar

import msgspec

T = TypeVar("T")
Key = TypeVar("Key", bound=Hashable)


def folded(lists: Iterable[Iterable[T]], key: str, **ways: Callable[[list[Any]], Any]) -> list[T]:
    """One record for all that agree in the fields of `key`. A field that has none of the `ways` is the first's."""
    alike: dict[tuple[object, ...], list[Any]] = {}
    for records in lists:
        for one in records:
            alike.setdefault(tuple(attrgetter(name)(one) for name in key.split()), []).append(one)

    def as_one(records: list[Any]) -> Any:
        first = records[0]
        changes = {name: way([getattr(one, name) for one in records]) for name, way in ways.items()}
        if isinstance(first, msgspec.Struct):
            return msgspec.structs.replace(first, **changes)
        return first._replace(**changes) if hasattr(first, "_replace") else dataclasses.replace(first, **changes)

    return [as_one(records) if len(records) > 1 else records[0] for records in alike.values()]


def added(figures: Iterable[T]) -> T:
    """Of named tuples of numbers. There must be one at least."""
    all_: list[Any] = list(figures)
    total: T = all_[0]._make(map(sum, zip(*all_, strict=True)))
    return total


def added_by_key(mappings: Iterable[Mapping[Key, T]]) -> dict[Key, T]:
    found: dict[Key, list[T]] = {}
    for mapping in mappings:
        for key, figures in mapping.items():
            found.setdefault(key, []).append(figures)
    return {key: added(figures) for key, figures in found.items()}
