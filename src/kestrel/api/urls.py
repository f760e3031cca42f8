"""From a URL that Kestrel gave out back to its replica."""

from functools import lru_cache
from urllib.parse import unquote, urlsplit

from kestrel.api.call import Call
from kestrel.api.merging import FILES
from kestrel.model.errors import ReplicaNotFound
from kestrel.model.files import File, Replica
from kestrel.model.grid import Grid
from kestrel.model.names import incarnation_of
from kestrel.model.stores import Store


def _place(url: str) -> tuple[str, str]:
    """The host with its port, and the path. A signature is dropped."""
    try:
        parts = urlsplit(url)
        return f"{parts.hostname}:{parts.port or 443}", unquote(parts.path)
    except ValueError:
        return "", ""


@lru_cache(maxsize=1)
def _roots(grid: Grid) -> dict[tuple[str, str], Store]:
    return {_place(store.url): store for store in grid.stores.values()}


def store_and_path(grid: Grid, url: str) -> tuple[Store, str]:
    host, path = _place(url[:4000])
    for end, character in enumerate(path, start=1):
        if character == "/" and (store := _roots(grid).get((host, path[:end]))):
            return store, path[end:]
    raise ReplicaNotFound("This URL is at none of the stores.")


async def replica_at(call: Call, url: str) -> tuple[Store, File, Replica]:
    store, path = store_and_path(await call.current_grid(), url)
    file = await FILES.one(call, ids[0]) if (ids := incarnation_of(path)) else None
    for replica in file.replicas if file else ():
        if file and replica.store == store.id and file.path(replica) == path:
            return store, file, replica
    raise ReplicaNotFound(f"{store.name} has no replica at this URL.")
