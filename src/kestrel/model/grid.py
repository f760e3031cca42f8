"""One version of the stores and settings, as every process caches it."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping, Sequence
from copy import copy
from datetime import datetime
from functools import lru_cache, partial
from typing import Any, NamedTuple, TypeVar

from kestrel.model.cells import Cell
from kestrel.model.errors import RSENotFound
from kestrel.model.expressions import StoreIds, StoreIndex, look_alike
from kestrel.model.links import Break, Network
from kestrel.model.rules import Clause
from kestrel.model.settings import DELETION_DOUBT, DELETION_PAUSED, LINKS, SCRATCH, SETTINGS, Setting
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
        former: Iterable[Store] = (),
        cell: int = 0,
        cells: Iterable[Cell] = (),
        revision: int = 0,
        same_since: int | None = None,
        drained_since: Mapping[int, datetime] = {},
        dead: Iterable[int] = (),
        broken: Iterable[Break] = (),
        stalled: Iterable[tuple[int, int, int]] = (),
        filling: Mapping[str, bool] = {},
        mixed: bool = False,
        by_digest: Mapping[int, Store] = {},
        earlier: "Grid | None" = None,
    ) -> None:
        self.by_digest = by_digest  # Its stores, so that the next version need read only those that have changed.
        self.filling = frozenset(filling)  # The backfills and indexes that this cell has yet to finish.
        self.protected = any(filling.values())  # Deletion waits for one of them.
        self.mixed = mixed  # The upgrade is not final, so nothing may be stored that the release before cannot read.
        self.cell = cell  # The one that this was read from.
        self.cells = {each.id: each for each in cells}  # Empty while there is only one.
        self.revision = revision  # Of what all cells share. `version` also changes with what is a cell's own.
        self.version = version
        self.same_since = same_since  # The version since which only the revision has changed.
        self.timeline = timeline
        self.keys = keys  # Oldest first.
        self.stores = {store.id: store for store in stores}
        self.down = [store.id for store in self.stores.values() if store.down]
        self.tapes = frozenset(store.id for store in self.stores.values() if store.tape)
        self.former = {store.id: store for store in former}  # Removed. Rules may still name them.
        ever = self.former | self.stores
        self.index: StoreIndex
        self.named_by: Callable[[str], StoreIds]
        if earlier and self.former == earlier.former and look_alike(self.stores, earlier.stores):
            self.index, self.named_by = earlier.index, earlier.named_by
        else:
            self.index = StoreIndex(self.stores.values(), self.former.values())
            self.named_by = (StoreIndex(ever.values()) if self.former else self.index).matching
        self.ever_tapes = frozenset(id_ for id_, store in ever.items() if store.tape)
        self.closed = frozenset(id_ for id_, store in ever.items() if store.draining or id_ in self.former)
        self.drained_since = drained_since  # By store. Naming other heirs begins no new drain.
        self.dead = frozenset(dead)  # They are being drained, and will never answer again.
        self.heirs = {id_: ever[id_] for id_ in self.closed if ever[id_].heirs}  # The stores that have some.
        self.bequests = sorted(store.heirs_at for store in self.heirs.values() if store.heirs_at)
        self._with_heirs = lru_cache(10_000)(self._add_heirs)
        self.settings = {key: setting.default for key, setting in SETTINGS.items()} | dict(settings or {})
        if self.settings[DELETION_DOUBT.key]:
            self.settings[DELETION_PAUSED.key] = "true"
        self._values: dict[str, Any] = {key: setting.parse(self.settings[key]) for key, setting in SETTINGS.items()}
        self.network = Network(self.stores, self.index, self[LINKS], broken, stalled)
        self._named = {store.name: store for store in self.stores.values()}
        self.scratch_stores = frozenset(self._named[name].id for name in self[SCRATCH].stores if name in self._named)
        self._hint = lru_cache(16)(partial(suggestion, known=self._named))

    def revised(self, version: int, revision: int) -> "Grid":
        grid = copy(self)
        grid.version, grid.revision = version, revision
        return grid

    def lent_to(self, cell: int) -> "Grid":
        """What another cell is taken to have, until it has been read."""
        grid = self.revised(0, self.revision)
        grid.cell, grid.same_since = cell, None
        return grid

    def __getitem__(self, setting: Setting[T]) -> T:
        return self._values[setting.key]  # type: ignore[no-any-return]  # `cast` would be a call.

    def stores_for(
        self,
        clause: Clause,
        used: frozenset[int] = frozenset(),
        *,
        anyway: bool = False,
        as_of: datetime | None = None,
        worded_at: datetime | None = None,
    ) -> frozenset[int]:
        """The stores that a clause names. If too few of them stay, or `anyway`, also the heirs of the others.

        Heirs' heirs follow while there are still too few, and so do those of the heirs that it has `used`.
        None is one that it excludes, and each has the medium of the store for which it stands.
        Heirs that were named before it was `worded_at` are nothing to it: its owner could not count on their store.
        """
        if not self.heirs:
            return self.index.matching(clause.expression)
        return self._with_heirs(clause, used, anyway, as_of, self.last_bequest(worded_at))

    def last_bequest(self, before: datetime | None) -> datetime | None:
        """When heirs had last been named by then."""
        known = bisect_left(self.bequests, before) if before else 0
        return self.bequests[known - 1] if known else None

    def sources_for(self, expression: str | None) -> frozenset[int]:
        """The stores from which a rule with this source expression may copy."""
        stores = self.possible_sources(expression)
        return stores - out if expression and (out := self.index.switched_out(expression)) else stores

    def possible_sources(self, expression: str | None) -> frozenset[int]:
        """Likewise, however they are switched. What keeps a copy for such a rule goes by these."""
        return self.index.everything if expression is None else self.stores_for(Clause(1, expression))

    def _add_heirs(
        self, clause: Clause, used: frozenset[int], anyway: bool, as_of: datetime | None, known: datetime | None
    ) -> frozenset[int]:
        later = {id_ for id_, store in self.heirs.items() if as_of and store.heirs_at and store.heirs_at > as_of}
        earlier = {id_ for id_, store in self.heirs.items() if known and store.heirs_at and store.heirs_at <= known}
        leaving, closed = self.heirs.keys() - later - earlier, self.closed - later

        def too_few(ids: frozenset[int]) -> bool:
            places = {clause.place_of(self.stores.get(id_) or self.former[id_]) for id_ in ids - closed}
            return len(places - {None}) < clause.copies

        found = self.named_by(clause.expression)
        while anyway or too_few(found):
            heirs = (self._heirs_of(self.heirs[id_]) for id_ in leaving & (found | used))
            if (more := found.union(*heirs) - self.index.excluded(clause.expression)) == found:
                break
            found, anyway = more, False
        return found if as_of else found & self.index.everything

    def _heirs_of(self, store: Store) -> frozenset[int]:
        """A disk that is gone can get no others, and a copy on tape is better than none."""
        alike = self.of_media(named := self.named_by(str(store.heirs)), like=[store.id])
        return named if alike <= {store.id} and store.id in self.former and not store.tape else alike

    def leads_to_tape(self, store: int) -> bool:
        """Whether it is a tape, or a removed disk for which a tape may stand."""
        found, seen = {store}, set[int]()
        while gone := (found & self.former.keys() & self.heirs.keys()) - seen:
            seen |= gone
            found.update(*(self._heirs_of(self.heirs[id_]) for id_ in gone))
        return not self.ever_tapes.isdisjoint(found)

    def of_media(self, stores: Iterable[int], like: Iterable[int]) -> frozenset[int]:
        """The tapes among the stores if one of the others is a tape, and likewise the disks. Removed ones count."""
        media = {id_ in self.ever_tapes for id_ in like}
        return frozenset(id_ for id_ in stores if (id_ in self.ever_tapes) in media)

    def store_named(self, name: str, *, hint: bool = True) -> Store:
        """A hint takes milliseconds, so ask for none in a long list of names."""
        if name not in self._named:
            raise RSENotFound(f"There is no store {name[:LONGEST]!r}.{self._hint(name[: LONGEST + 1]) if hint else ''}")
        return self._named[name]
