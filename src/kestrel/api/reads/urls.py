"""From a URL that Kestrel gave out back to its replica."""

from collections import Counter
from functools import lru_cache

from kestrel.api.batching.merging import Merged
from kestrel.api.call import Call
from kestrel.catalogue.copies import paths
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.cells import home_of
from kestrel.model.errors import ReplicaNotFound
from kestrel.model.files import File, Replica
from kestrel.model.grid import Grid
from kestrel.model.names import incarnation_of
from kestrel.model.stores import Store
from kestrel.model.urls import Place, place_of
from kestrel.storage import signposts


@lru_cache(maxsize=1)
def _roots(grid: Grid) -> dict[Place, Store]:
    """A read address that several stores share, as a mount point may be, names none of them."""
    stores = grid.stores.values()
    aliases = {(place_of(url), store.id) for store in stores for url in store.read_urls}
    sharers = Counter(place for place, _ in aliases)
    own = {place_of(store.url): store for store in stores}
    return {place: grid.stores[id_] for place, id_ in aliases if sharers[place] == 1} | own


def store_and_path(grid: Grid, url: str) -> tuple[Store, str]:
    host, path = place_of(url[:4000])
    for end, character in enumerate(path, start=1):
        if character == "/" and (store := _roots(grid).get(Place(host, path[:end]))):
            return store, path[end:]
    raise ReplicaNotFound("This URL is at none of the stores.")


def _relayed(grid: Grid, url: str) -> tuple[Store, str] | None:
    """The store and path behind a signed URL that leads through the API."""
    route, _, ticket = place_of(url).path.rpartition("/")
    if route.endswith(signposts.ROUTE):
        for key in grid.keys:
            if named := signposts.named_by(grid.stores, ticket, key.private_pem):
                return named[:2]
    return None


async def _listed(tx: Tx, places: list[tuple[int, str]]) -> list[tuple[File, Replica] | None]:
    found = {
        store: await paths.listed(tx, store, [path for there, path in places if there == store and "\0" not in path])
        for store in {store for store, _ in places}
    }
    return [found[store].get(path) for store, path in places]


_LISTED: Merged[tuple[int, str], tuple[File, Replica] | None] = Merged(_listed, writes=False)


async def replica_at(call: Call, url: str) -> tuple[Store, File, Replica]:
    grid = await call.current_grid()
    store, path = _relayed(grid, url) or store_and_path(grid, url)
    suffix = incarnation_of(path) if call.grid.cells else None
    listed = await _LISTED.one(call, (store.id, path), home_of(suffix[0]) if suffix else 0)
    if not listed and call.grid.cells and "\0" not in path:  # Any cell may have adopted it.
        listed = (await paths.find(call.context.db, store.id, [path])).get(path)
    if listed:
        return store, *listed
    raise ReplicaNotFound(f"{store.name} has no replica at this URL.")
