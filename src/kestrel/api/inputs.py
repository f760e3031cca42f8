"""Turns a request into a handler's typed arguments."""

from functools import cache
from typing import Any
from urllib.parse import parse_qs

import msgspec

from kestrel.api.table import Input, Route, Who
from kestrel.model.errors import InvalidObject, RequestTooLarge, UnsupportedOperation
from kestrel.model.units import format_size
from kestrel.net.server import Request
from kestrel.net.wire import Silent

LARGEST_BODY = 16_000_000
LARGEST_PUBLIC_BODY = 100_000
MOST_ITEMS = 25_000  # Files, DIDs or rules in one call.
_NUL = b"\\u0000"
MANY = msgspec.Meta(max_length=MOST_ITEMS)


async def arguments(route: Route, request: Request, path_values: list[str]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    if "%00" in request.raw_path or "%00" in request.query:
        raise InvalidObject("The URL holds a NUL character. Nothing was changed.")
    part = "path"
    try:
        for (name, kind), text in zip(route.parameters.items(), path_values, strict=True):
            part = f"{name} in the path"
            found[name] = text if kind is str else msgspec.convert(text, kind, strict=False)
        part = "query"
        if route.query:
            found["query"] = _query(request, route.query)
        elif request.query and route.who is not Who.PUBLIC:
            _query(request, Input)
        part = "body"
        if route.body:
            raw = await read_body(request, LARGEST_PUBLIC_BODY if route.who is Who.PUBLIC else LARGEST_BODY)
            # Refused here, since in the catalogue it would cost a connection and split a merged batch.
            if _NUL in raw and _NUL in raw.replace(b"\\\\", b""):
                raise InvalidObject("The body holds a NUL character. Nothing was changed.")
            found["body"] = msgspec.json.decode(raw or b"{}", type=route.body)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidObject(f"Cannot accept the {part}: {str(error)[:300]}. Nothing was changed.") from None
    except RecursionError:
        raise InvalidObject("The body is nested too deeply. Nothing was changed.") from None
    return found


def refuse_options(options: object, *names: str) -> None:
    """For Rucio's options that Kestrel lacks. Its client always sends them, as null or false when they are unset."""
    for name in names:
        if getattr(options, name):
            raise UnsupportedOperation(f"Kestrel does not support the option {name!r}. Nothing was changed.")


def _query(request: Request, kind: Any) -> Any:
    lists = _list_fields(kind)
    query = parse_qs(request.query, keep_blank_values=True)
    return msgspec.convert(
        {key: given if key in lists else given[0] for key, given in query.items()}, kind, strict=False
    )


@cache
def _list_fields(kind: Any) -> frozenset[str]:
    described = msgspec.inspect.type_info(kind)
    assert isinstance(described, msgspec.inspect.StructType)
    return frozenset(one.encode_name for one in described.fields if isinstance(one.type, msgspec.inspect.ListType))


async def read_body(request: Request, limit: int) -> bytes:
    if int(request.headers.get(b"content-length", 0)) <= limit:
        try:
            if len(body := await request.read(limit)) <= limit:
                return body
        except Silent as error:
            raise InvalidObject(f"The rest of the body did not come: {error}. Nothing was changed.") from None
    raise RequestTooLarge(f"A request may have {format_size(limit)}. Send it in parts.", limit=limit)
