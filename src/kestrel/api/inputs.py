"""Turns a request into a handler's typed arguments."""

import asyncio
from functools import cache
from typing import Any

import msgspec
from aiohttp import web

from kestrel.api.table import Input, Route, Who
from kestrel.model.errors import InvalidObject, RequestTooLarge, UnsupportedOperation
from kestrel.model.units import format_size

LARGEST_BODY = 16_000_000
LARGEST_PUBLIC_BODY = 100_000
SILENCE = 60  # Seconds for which a body may stall.
MOST_ITEMS = 25_000  # Files, DIDs or rules in one call.
_NUL = b"\\u0000"
MANY = msgspec.Meta(max_length=MOST_ITEMS)


async def arguments(route: Route, request: web.BaseRequest, path_values: list[str]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    if "%00" in request.raw_path:
        raise InvalidObject("The URL holds a NUL character. Nothing was changed.")
    part = "path"
    try:
        for (name, kind), text in zip(route.parameters.items(), path_values, strict=True):
            part = f"{name} in the path"
            found[name] = text if kind is str else msgspec.convert(text, kind, strict=False)
        part = "query"
        if route.query:
            found["query"] = _query(request, route.query)
        elif request.query_string and route.who is not Who.PUBLIC:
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


def _query(request: web.BaseRequest, kind: Any) -> Any:
    lists = _list_fields(kind)
    query = request.query
    return msgspec.convert(
        {key: query.getall(key) if key in lists else query[key] for key in query}, kind, strict=False
    )


@cache
def _list_fields(kind: Any) -> frozenset[str]:
    described = msgspec.inspect.type_info(kind)
    assert isinstance(described, msgspec.inspect.StructType)
    return frozenset(one.encode_name for one in described.fields if isinstance(one.type, msgspec.inspect.ListType))


async def read_body(request: web.BaseRequest, limit: int) -> bytes:
    chunks: list[bytes] = []
    size = 0
    while size <= limit and (request.content_length or 0) <= limit:
        if request.content.at_eof():
            return b"".join(chunks)
        chunks.append(request.content.read_nowait() or await _more(request))
        size += len(chunks[-1])
    raise RequestTooLarge(f"A request may have {format_size(limit)}. Send it in parts.", limit=limit)


async def _more(request: web.BaseRequest) -> bytes:
    try:
        async with asyncio.timeout(SILENCE):
            return await request.content.readany()
    except TimeoutError:
        raise InvalidObject(f"The rest of the body did not come within {SILENCE} s. Nothing was changed.") from None
