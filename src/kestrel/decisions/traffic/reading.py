"""The order in which a reader is offered stores: healthy first, then disk before tape, then nearest."""

from collections import defaultdict
from collections.abc import Mapping

from kestrel.model.links import distance_key
from kestrel.model.stores import Store, as_place

_FARTHEST = 1_000_000  # Stands for a distance that nobody has stated.


class Ranks(dict[int, int]):
    """A rank for each store as seen from one site, worked out when first asked for. Lower is better."""

    def __init__(self, stores: Mapping[int, Store], here: list[Store]) -> None:
        self._stores, self._here = stores, here
        self._continents = {store.attributes["continent"] for store in here if "continent" in store.attributes}

    def __missing__(self, id_: int) -> int:
        store = self._stores[id_]
        stated = (local.attributes.get(distance_key(store), "") for local in self._here)
        distance = min([_FARTHEST - 1, *(int(text) for text in stated if text.isdecimal())])
        grade = 4 * (store.sick_reading_since is not None) + 2 * store.tape + (store not in self._here)
        abroad = store.attributes.get("continent") not in self._continents
        self[id_] = 2 * (grade * _FARTHEST + distance) + abroad
        return self[id_]


class Viewpoints:
    def __init__(self, stores: Mapping[int, Store]) -> None:
        sites = defaultdict(list)
        for store in stores.values():
            sites[store.site].append(store)
        self._known: dict[str | None, Ranks] = {site: Ranks(stores, here) for site, here in sites.items()}
        self._elsewhere = Ranks(stores, [])

    def ranks(self, site: str | None) -> Ranks:
        return self._known.get(site and as_place(site), self._elsewhere)
