"""The links between stores: what operators have said of them, and which of them fail."""

from collections.abc import Iterable, Mapping
from datetime import datetime
from enum import IntEnum
from typing import Annotated, NamedTuple

import msgspec

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.stores import Store
from kestrel.model.units import parse_size

NEAR, FAR = 1, 10  # The cost of a link within a continent, and between two.
MOST_COST, MOST_TERMS = 1_000_000, 2000

Cost = Annotated[int, msgspec.Meta(ge=0, le=MOST_COST)]
Ends = tuple[int, int]  # A source and a destination.


class LinkTerms(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """For all links from the stores of one expression to those of another. None leaves a matter to earlier terms."""

    source: str
    destination: str
    cost: Cost | None = None
    rate: Annotated[int, msgspec.Meta(ge=1)] | None = None  # Bytes a second, for all of them together.
    off: bool | None = None

    @property
    def cap(self) -> str:
        return f"{self.source} to {self.destination} at {self.rate}"


class Link(NamedTuple):
    cost: int
    off: bool
    caps: tuple[LinkTerms, ...]  # All of them hold.

    @property
    def price(self) -> tuple[int, bool]:
        return self.cost, bool(self.caps)


class Break(NamedTuple):
    """A link's breaker that has tripped."""

    source: int
    destination: int
    since: datetime
    failed_at: datetime
    error: str
    of_recall: bool  # Its source brings no file from tape, so no way round would help.
    on_trial: bool


class Stall(IntEnum):
    """Why a link's copies move no bytes, though none fails. It is held against no store, and makes no rule stuck."""

    NONE = 0
    IDLE = 1  # They have been sent, and wait: mostly at a destination that is busy or queues them.
    REFUSED = 2  # The source says that it is busy.
    LONG_REFUSED = 3  # It has done so for `transfer.recall_after`.


def distance_key(source: Store) -> str:
    """The attribute in which a store keeps its stated distance from `source`."""
    return f"distance.{source.name}"


def parse_rate(text: str) -> int | None:
    if text.lower() == "unlimited":
        return None
    try:
        rate = parse_size(text.removesuffix("/s"))
    except InvalidObject:
        rate = 0
    if not rate or not text.endswith(("B", "B/s")):  # Networks are sold in bits.
        raise InvalidObject(f"{text!r} is not a rate: give bytes a second, such as 400MB/s, or `unlimited`.")
    return rate


def parse_links(text: str) -> tuple[LinkTerms, ...]:
    try:
        terms = msgspec.json.decode(text, type=tuple[LinkTerms, ...])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise InvalidObject(f"This is not a list of links: {error}. Use `kestrel link set`.") from None
    if len(terms) > MOST_TERMS:
        raise InvalidObject(f"At most {MOST_TERMS:,} links can be set. One with expressions covers many.")
    index = StoreIndex(())
    for one in terms:
        index.matching(one.source)
        index.matching(one.destination)
    return terms


class Network(dict[Ends, Link]):
    """Each link is worked out when it is first asked for. Later terms override earlier ones."""

    def __init__(
        self,
        stores: Mapping[int, Store],
        index: StoreIndex,
        terms: Iterable[LinkTerms],
        broken: Iterable[Break],
        stalled: Iterable[tuple[int, int, int]] = (),
    ) -> None:
        self._stores = stores
        self._terms = [(index.at_present(one.source), index.at_present(one.destination), one) for one in terms]
        self._farthest: dict[int, int] = {}
        self.broken = {(one.source, one.destination): one for one in broken}
        self.stalled = {(source, store): Stall(stall) for source, store, stall in stalled}
        self.has_caps = any(one.rate for *_, one in self._terms)
        self.has_cuts = bool(self.broken) or any(one.off for *_, one in self._terms)

    def __missing__(self, ends: Ends) -> Link:
        cost, off, caps = self._usual_cost(*ends), False, []
        for sources, destinations, one in self._terms:
            if ends[0] in sources and ends[1] in destinations:
                cost, off = cost if one.cost is None else one.cost, off if one.off is None else one.off
                caps += [one] if one.rate else []
        link = self[ends] = Link(cost, off, tuple(caps))
        return link

    def _usual_cost(self, source_id: int, store_id: int) -> int:
        """To a store that has distances, a source with none is further than any."""
        source, store = self._stores.get(source_id), self._stores.get(store_id)
        if not (source and store):
            return FAR
        if (stated := _distance(store.attributes.get(distance_key(source), ""))) >= 0:
            return stated
        if store_id not in self._farthest:
            texts = (text for key, text in store.attributes.items() if key.startswith("distance."))
            self._farthest[store_id] = max(map(_distance, texts), default=-1)
        continents = {one.attributes.get("continent") for one in (source, store)} - {None}
        return max(FAR if len(continents) == 2 else NEAR, self._farthest[store_id] + 1)

    def stall(self, source: int, store: int) -> Stall:
        return self.stalled.get((source, store), Stall.NONE)

    def is_idle(self, sources: Iterable[int], store: int) -> bool:
        """Whether a copy that has been sent there from one of these may well be standing still."""
        return bool(self.stalled) and any(self.stall(source, store) is Stall.IDLE for source in sources)

    def is_cut(self, source: int, store: int) -> bool:
        broken = self.broken.get((source, store))
        return self.has_cuts and (self[source, store].off or bool(broken and not broken.of_recall))


def _distance(text: str) -> int:
    return int(text) if text.isdecimal() and len(text) < 20 else -1
