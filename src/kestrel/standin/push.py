"""The source's side of a third-party copy to a signed URL."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator

from kestrel.net.client import Http
from kestrel.net.server import Response
from kestrel.net.wire import HttpError

_TIMEOUT = 60


async def push(http: Http, url: str, served: Response, marker_seconds: float) -> AsyncGenerator[bytes]:
    """Sends what a GET of the file has `served`, and yields the report."""
    sent = 0

    async def chunks() -> AsyncIterator[bytes]:
        nonlocal sent
        if isinstance(served.body, bytes):
            yield served.body
            return
        async for chunk in served.body:
            sent += len(chunk)
            yield chunk

    async def put() -> str:
        length = {"Content-Length": served.headers["Content-Length"]}
        try:
            with await http.send("PUT", url, length, _TIMEOUT, chunks, follow=False) as reply:
                refusal = f"failure: Remote side failed with status code {reply.status}"
                return "success: Created" if reply.status < 300 else refusal
        except (HttpError, OSError) as error:
            return f"failure: {error}"

    putting = asyncio.create_task(put())
    try:
        while not (await asyncio.wait([putting], timeout=marker_seconds))[0]:
            yield f"Perf Marker\nStripe Bytes Transferred: {sent}\nEnd\n".encode()
        yield putting.result().encode()
    finally:
        putting.cancel()
