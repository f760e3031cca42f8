"""The look-up of one DID by GET, as JupyterLab's extension makes it."""

from collections.abc import AsyncIterator

from kestrel.api.call import Call
from kestrel.api.routes.copies.lookups import FileReplicas, ReplicaQuery, list_replicas
from kestrel.api.rucio_forms import Named
from kestrel.api.table import Input, Who, route
from kestrel.model.errors import NotFound
from kestrel.net.server import Response


class Schemes(Input):
    schemes: str | None = None  # With commas between them.


@route("GET", "/replicas/{scope}/{name}", Who.USER, reply=AsyncIterator[list[FileReplicas]])
async def list_replicas_of_one(call: Call, scope: str, name: str, query: Schemes) -> Response:
    """Like POST /replicas/list."""
    if scope == "bad" and name in ("states", "summary"):  # Two other routes of Rucio's.
        raise NotFound(f"Kestrel does not support GET /replicas/bad/{name}. /openapi.json lists what it does.")
    return await list_replicas(call, ReplicaQuery([Named(scope, name)], schemes=query.schemes))
