"""Serves the dashboard's files. They hold no data, so they need no token."""

from functools import cache
from pathlib import Path

import kestrel
from kestrel.api.call import Call
from kestrel.api.table import Who, route
from kestrel.model.errors import NotFound
from kestrel.net.server import Response

FOLDER = Path(kestrel.__file__).parent / "dashboard" / "static"
TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
HEADERS = {
    # The browser itself refuses to load from elsewhere, and to turn any string into markup or code.
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


@cache
def _files() -> dict[str, Path]:
    return {path.relative_to(FOLDER).as_posix(): path for path in FOLDER.rglob("*") if path.suffix in TYPES}


@route("GET", "/", Who.PUBLIC)
@route("GET", "/ui", Who.PUBLIC)
async def front_page(call: Call) -> Response:
    if not call.request.path.endswith("/ui/"):
        return Response(302, headers={"Location": "ui/"})
    return await page_file(call, "index.html")


@route("GET", "/ui/{name}", Who.PUBLIC)
async def page_file(call: Call, name: str) -> Response:
    if not (path := _files().get(name)):
        raise NotFound("The dashboard has no such file.")
    return Response(200, path.read_bytes(), HEADERS | {"Content-Type": f"{TYPES[path.suffix]}; charset=utf-8"})


@route("GET", "/ui/views/{name}", Who.PUBLIC)
async def view_file(call: Call, name: str) -> Response:
    return await page_file(call, f"views/{name}")
