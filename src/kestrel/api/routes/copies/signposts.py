"""Where a store is sent that is to pull a file from S3."""

from kestrel.api.call import Call
from kestrel.api.table import Who, route
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.model.errors import AccessDenied, ServiceUnavailable
from kestrel.model.stores import Store
from kestrel.net.server import Response
from kestrel.storage import signposts
from kestrel.storage.errors import StorageError


@route("GET", f"{signposts.ROUTE}/{{ticket}}", Who.PUBLIC, status=307)
async def find_source(call: Call, ticket: str) -> Response:
    """Redirects a GET or a HEAD to the one file that the ticket opens, or serves it if no URL can open it alone."""
    followed = (signposts.follow(call.grid.stores, ticket, key.private_pem) for key in call.grid.keys)
    if not (opened := next(filter(None, followed), None)):
        raise AccessDenied("This ticket is not valid, or has expired.")
    store, path, expires = opened
    if not is_s3(store):
        return await _served(call, store, path)
    url = call.context.driver.sign(store, "look" if call.request.method == "HEAD" else "read", path, expires)
    return Response(307, b"", {"Location": url})


async def _served(call: Call, store: Store, path: str) -> Response:
    call.stand_aside()
    asked = {name: value for name in ("Range", "Want-Digest") if (value := call.request.header(name.lower()))}
    try:
        status, headers, body = await call.context.driver.relay(store, call.request.method, path, asked)
    except StorageError as error:
        raise ServiceUnavailable(str(error)) from None
    return Response(status, body, headers)
