"""The order in which a reader is offered stores: healthy first, then disk before tape, then nearest."""

import math
from collections.abc import Collection

from kestrel.model.stores import Store


def distance_key(source: Store) -> str:
    """The attribute in which a store keeps its stated distance from `source`."""
    return f"distance.{source.name}"


def ranks(stores: Collection[Store], site: str | None) -> dict[int, int]:
    """A rank for each store, as seen from the site. Lower is better, and stores that are as good share one."""
    here = [store for store in stores if store.site == site]
    continents = {store.attributes["continent"] for store in here if "continent" in store.attributes}

    def drawbacks(store: Store) -> tuple[float, ...]:
        stated = (local.attributes.get(distance_key(store), "") for local in here)
        return (
            store.sick_reading_since is not None,
            store.tape,
            store.site != site,
            min((int(text) for text in stated if text.isdecimal()), default=math.inf),
            store.attributes.get("continent") not in continents,
        )

    judged = {store.id: drawbacks(store) for store in stores}
    order = {value: rank for rank, value in enumerate(sorted(set(judged.values())))}
    return {id_: order[value] for id_, value in judged.items()}
