"""Adds up what several cells say of the same things."""

from collections.abc import Callable, Hashable, Iterable, Mapping
from operator import attrgetter
from typing import Any, TypeVar

T = TypeVar("T")
Key = TypeVar("Key", bound=Hashable)


def folded(lists: Iterable[Iterable[T]], key: str, **ways: Callable[[list[Any]], Any]) -> list[T]:
    """One record for all that agree in the fields of `key`. A field that has none of the `ways` is the first's."""
    alike: dict[tuple[object, ...], list[Any]] = {}
    for records in lists:
        for one in records:
            alike.setdefault(tuple(attrgetter(name)(one) for name in key.split()), []).append(one)

    def value(name: str, records: list[Any]) -> object:
        values = [getattr(one, name) for one in records]
        return ways[name](values) if name in ways else values[0]

    def as_one(first: Any, *others: Any) -> Any:
        return type(first)(*(value(name, [first, *others]) for name in first.__match_args__)) if others else first

    return [as_one(*records) for records in alike.values()]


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
