"""Passes a store's answer on to a reader."""

from collections.abc import AsyncGenerator, Mapping

from kestrel.decisions.stores.store_habits import may_go_plain
from kestrel.model.stores import Store
from kestrel.net.wire import HttpError
from kestrel.storage.driver import Served
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.session import Session, no_answer

_OF_THE_FILE = ("Content-Length", "Content-Range", "Digest")
_NO_PAGE = {"Content-Type": "application/octet-stream", "X-Content-Type-Options": "nosniff"}


async def relay(
    session: Session, store: Store, method: str, path: str, asked: Mapping[str, str], stall: float
) -> Served:
    """It takes no turn among our own downloads, which a slow reader would hold up."""
    url, headers = url_of(store, path), {**asked, "Authorization": session.store_wide(store, "read")}
    if "," in headers.get("Range", ""):  # The parts would need the store's type of content.
        del headers["Range"]
    try:
        reply = await session.http.send(method, url, headers, stall, None, may_go_plain(store))
    except HttpError as error:
        raise no_answer(store, method, url, error) from None

    async def chunks() -> AsyncGenerator[bytes]:
        with reply:
            yield b""  # From here on, dropping the generator frees the connection.
            while chunk := await reply.chunk():
                yield chunk

    found = reply.status in (200, 206)
    said = _NO_PAGE | {name: value for name in _OF_THE_FILE if found and (value := reply.header(name.lower()))}
    await anext(body := chunks())
    if method == "HEAD" or not found:
        await body.aclose()
    return Served(reply.status, said, body)
