"""One version of the stores and settings, as every process caches it."""

from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache, partial
from typing import Any, NamedTuple, TypeVar, cast

from kestrel.model.errors import RSENotFound
from kestrel.model.expressions import StoreIndex
from kestrel.model.settings import SETTINGS, Setting
from kestrel.model.spelling import LONGEST, suggestion
from kestrel.model.stores import Store
from kestrel.model.timeline import LEVEL, Timeline

T = TypeVar("T")


class KeyRecord(NamedTuple):
    id: str
    private_pem: str
    signs_from: float  # Seconds since the epoch.


class Grid:
    def __init__(
        self,
        stores: Iterable[Store] = (),
        settings: Mapping[str, str] | None = None,
        keys: Sequence[KeyRecord] = (),
        version: int = 0,
        timeline: Timeline = LEVEL,
    ) -> None:
        self.version = version
        self.timeline = timeline
        self.keys = keys  # Oldest first.
        self.stores = {store.id: store for store in stores}
        self.down = [store.id for store in self.stores.values() if store.down]
        self.index = StoreIndex(self.stores.values())
        self.settings = {key: setting.default for key, setting in SETTINGS.items()} | dict(settings or {})
        self._values: dict[str, Any] = {key: setting.parse(self.settings[key]) for key, setting in SETTINGS.items()}
        self._named = {store.name: store for store in self.stores.values()}
        self._hint = lru_cache(16)(partial(suggestion, known=self._named))

    def __getitem__(self, setting: Setting[T]) -> T:
        return cast(T, self._values[setting.key])

    def store_named(self, name: str, *, hint: bool = True) -> Store:
        """A hint takes milliseconds, so ask for none in a long list of names."""
        if name not in self._named:
            raise RSENotFound(f"There is no store {name[:LONGEST]!r}.{self._hint(name[: LONGEST + 1]) if hint else ''}")
        return self._named[name]
