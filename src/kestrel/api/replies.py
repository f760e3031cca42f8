"""Answers in the forms that Rucio's client reads. It compares content types exactly."""

import logging
from collections.abc import AsyncIterator, Sequence
from typing import Any

import msgspec
from aiohttp import web

from kestrel.model.errors import KestrelError

log = logging.getLogger(__name__)

JSON = "application/json"
JSON_LINES = "application/x-json-stream"
_ENCODER = msgspec.json.Encoder()


class Failure(msgspec.Struct, rename={"kind": "ExceptionClass", "message": "ExceptionMessage"}):
    """An error, as the body of a refusal or in the place of one item of a call about many."""

    kind: str
    message: str
    details: dict[str, Any]

    @classmethod
    def of(cls, error: KestrelError) -> "Failure":
        return cls(type(error).__name__, error.message, error.details)


def json_reply(value: object, status: int = 200) -> web.Response:
    return web.Response(body=_ENCODER.encode(value), status=status, headers={"Content-Type": JSON})


def lines_reply(values: Sequence[object]) -> web.Response:
    return web.Response(body=_ENCODER.encode_lines(values), headers={"Content-Type": JSON_LINES})


def error_reply(error: KestrelError) -> web.Response:
    reply = json_reply(Failure.of(error), error.status)
    reply.headers["ExceptionClass"] = type(error).__name__
    reply.headers["ExceptionMessage"] = error.message[:200].encode("unicode_escape").decode()
    if error.status in (429, 503):
        reply.headers["Retry-After"] = "1"
    return reply


async def stream_lines(request: web.BaseRequest, pages: AsyncIterator[Sequence[object]]) -> web.StreamResponse:
    return await stream(request, JSON_LINES, (_ENCODER.encode_lines(page) async for page in pages))


async def stream(request: web.BaseRequest, content_type: str, chunks: AsyncIterator[bytes]) -> web.StreamResponse:
    """An error in the first two chunks is a refusal. A later one breaks the connection, which clients notice."""
    headers = {"Content-Type": content_type}
    first, second = await anext(chunks, b""), await anext(chunks, None)
    if second is None:
        return web.Response(body=first, headers=headers)
    reply = web.StreamResponse(headers=headers)
    try:
        await reply.prepare(request)
        await reply.write(first + second)
        async for chunk in chunks:
            await reply.write(chunk)
    except Exception as error:
        if not isinstance(error, ConnectionError):
            log.exception("a listing was cut short")
        if request.transport:
            request.transport.abort()
    return reply
