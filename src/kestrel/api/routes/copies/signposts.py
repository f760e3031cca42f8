"""Where a store is sent that is to pull a file from S3."""

from kestrel.api.call import Call
from kestrel.api.table import Who, route
from kestrel.model.errors import AccessDenied
from kestrel.net.server import Response
from kestrel.storage import signposts


@route("GET", f"{signposts.ROUTE}/{{ticket}}", Who.PUBLIC, status=307)
async def find_source(call: Call, ticket: str) -> Response:
    """For stores. Redirects a GET or a HEAD to the one file that the ticket opens."""
    if not (opened := signposts.follow(call.grid.stores, ticket)):
        raise AccessDenied("This ticket is not valid, or has expired.")
    store, path, expires = opened
    url = call.context.driver.sign(store, "look" if call.request.method == "HEAD" else "read", path, expires)
    return Response(307, b"", {"Location": url})
