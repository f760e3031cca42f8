"""Turns a request into a handler's typed arguments, and refuses what is past a limit before any work is done."""

import re
from collections import Counter
from collections.abc import Callable
from functools import cache
from typing import Any
from urllib.parse import parse_qs

import msgspec

from kestrel.api.table import Input, Route, Who
from kestrel.model.errors import InvalidObject, RequestTooLarge, UnsupportedMediaType, UnsupportedOperation
from kestrel.model.units import format_size
from kestrel.net.server import Request
from kestrel.net.wire import Silent

LARGEST_BODY = 16_000_000
LARGEST_PUBLIC_BODY = 100_000
MOST_ITEMS = 25_000  # Files, DIDs, rules or keys in one call, however they are nested.
MOST_VALUES = 500_000  # In a body. Decoded, each takes up to twenty times its text.
VALUES_IN_TIME, MOST_STRETCH = 5000, 6  # A write has the usual time once more for so many, up to so many times in all.
LONGEST_SHARED = 2000  # Characters. Expressions have a limit of their own.
_EXPRESSION = re.compile("expression|where")
_NUL = b"\\u0000"
MANY = msgspec.Meta(max_length=MOST_ITEMS)


def small_body(request: Request, route: Route, most_values: int) -> bytes | None:
    """The body, if the route takes none, or if it has come in one small piece."""
    if not route.decoder:
        return b""
    if request.complete and len(request.pieces) == 1 and b"content-encoding" not in request.headers:
        raw = request.pieces[0]
        if len(raw) <= MOST_ITEMS and raw.count(b",") <= most_values:
            return raw
    return None


def values_in(raw: bytes) -> int:
    """About how many JSON values it holds, without decoding it. Never far too few."""
    values = raw.count(b",")
    if len(raw) > MOST_ITEMS and (values := max(values, raw.count(b"[") + raw.count(b"{"))) > MOST_VALUES:
        raise RequestTooLarge(f"A request may have {MOST_VALUES:,} commas, and as many brackets. Send it in parts.")
    return values


def arguments(route: Route, request: Request, path_values: list[str], raw: bytes) -> dict[str, Any]:
    found: dict[str, Any] = {}
    part = "path"
    try:
        if path_values or request.query:
            if "%00" in request.raw_path or "%00" in request.query:
                raise InvalidObject("The URL holds a NUL character. Nothing was changed.")
            for (name, kind), text in zip(route.parameters.items(), path_values, strict=True):
                part = f"{name} in the path"
                found[name] = text if kind is str else msgspec.convert(text, kind, strict=False)
        part = "query"
        if route.query:
            found["query"] = _query(request, route.query)
        elif request.query and route.who is not Who.PUBLIC:
            _query(request, Input)
        part = "body"
        if route.decoder:
            # Refused here, since in the catalogue it would cost a connection and split a merged batch.
            if _NUL in raw and _NUL in raw.replace(b"\\\\", b""):
                raise InvalidObject("The body holds a NUL character. Nothing was changed.")
            body = route.decoder.decode(raw or b"{}")
            if len(raw) > MOST_ITEMS:
                _count_items(body, "", Counter())
            if len(raw) > LONGEST_SHARED and isinstance(body, msgspec.Struct):
                _check_shared_texts(body)
            if route.body:
                found["body"] = body
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidObject(f"Cannot accept the {part}: {str(error)[:300]}. Nothing was changed.") from None
    except RecursionError:
        raise InvalidObject("The body is nested too deeply. Nothing was changed.") from None
    return found


def _check_shared_texts(body: msgspec.Struct) -> None:
    """A text that stands beside a list is worked on, and may be quoted, once for each item."""
    values = msgspec.structs.asdict(body)
    for name, text in values.items() if any(isinstance(one, list) for one in values.values()) else ():
        if isinstance(text, str) and len(text) > LONGEST_SHARED and not _EXPRESSION.search(name):
            raise InvalidObject(f"`{name}` may have {LONGEST_SHARED:,} characters. Nothing was changed.")


def _count_items(value: object, field: str, counts: Counter[str]) -> None:
    """A type can limit only one list. This limits all the lists or objects of a field together."""
    if isinstance(value, msgspec.Struct):
        for name in _plural_fields(type(value)):
            if inner := getattr(value, name):
                _count_items(inner, name, counts)
    elif isinstance(value, list | dict) and value:
        counts[field] += len(value)
        if counts[field] > MOST_ITEMS:
            raise RequestTooLarge(
                f"A call may have {MOST_ITEMS:,} items under `{field}` in all. Send it in parts.", limit=MOST_ITEMS
            )
        if isinstance(value, list) and isinstance(value[0], msgspec.Struct) and _plural_fields(type(value[0])):
            for item in value:
                _count_items(item, field, counts)


@cache
def _plural_fields(kind: Any) -> list[str]:
    """Those that can hold more than one value."""
    types = msgspec.inspect
    plural = types.StructType, types.ListType, types.DictType, types.AnyType
    return [
        field.name
        for field in _fields(kind)
        if any(isinstance(one, plural) for one in getattr(field.type, "types", [field.type]))
    ]


def _fields(kind: Any) -> tuple[msgspec.inspect.Field, ...]:
    described = msgspec.inspect.type_info(kind)
    assert isinstance(described, msgspec.inspect.StructType)
    return described.fields


def refuse_options(options: object, *names: str) -> None:
    """For Rucio's options that Kestrel lacks. Its client always sends them, as null or false when they are unset."""
    for name in names:
        if getattr(options, name):
            raise UnsupportedOperation(f"Kestrel does not support the option {name!r}. Nothing was changed.")


def _query(request: Request, kind: Any) -> Any:
    lists = _list_fields(kind)
    query = parse_qs(request.query, keep_blank_values=True)
    if twice := [key for key, given in query.items() if key not in lists and len(set(given)) > 1]:
        raise InvalidObject(f"The query gives {twice[0][:100]!r} more than one value. Nothing was changed.")
    return msgspec.convert(
        {key: given if key in lists else given[0] for key, given in query.items()}, kind, strict=False
    )


@cache
def _list_fields(kind: Any) -> frozenset[str]:
    return frozenset(one.encode_name for one in _fields(kind) if isinstance(one.type, msgspec.inspect.ListType))


async def read_body(request: Request, limit: int, growing: Callable[[int, int], None] = lambda *_: None) -> bytes:
    """`growing` is told the size before and after each piece."""
    if request.headers.get(b"content-encoding", b"identity").lower() != b"identity":
        raise UnsupportedMediaType("Kestrel does not take a compressed body. Nothing was changed.")
    if (request.length or 0) <= limit:
        try:
            body = bytearray()
            while len(body) <= limit and (piece := await request.chunk()):
                growing(len(body), len(body) + len(piece))
                body += piece
            if len(body) <= limit:
                return bytes(body)
        except Silent as error:
            raise InvalidObject(f"The rest of the body did not come: {error}. Nothing was changed.") from None
    raise RequestTooLarge(f"A request may have {format_size(limit)}. Send it in parts.", limit=limit)
