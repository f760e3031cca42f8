"""Requests to an S3 store, and the reading of its answers."""

from collections.abc import AsyncIterator, Container
from contextlib import suppress
from datetime import datetime
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from kestrel.model.stores import Store
from kestrel.model.throttling import UNAVAILABLE
from kestrel.net.client import Body
from kestrel.net.clock import clock
from kestrel.storage.errors import Failure, StorageError, failure_of
from kestrel.storage.s3.signing import Fields, signed_url
from kestrel.storage.webdav.session import Answer, Session

LIFE = 600  # Seconds for which a request of our own is valid.
_BY_CODE = {"SlowDown": Failure.BUSY, "QuotaExceeded": Failure.FULL, "InsufficientCapacity": Failure.FULL}


class Calls:
    def __init__(self, session: Session) -> None:
        self.session = session

    async def send(
        self,
        store: Store,
        method: str,
        path: str | None,
        query: Fields | None = None,
        headers: Fields | None = None,
        body: Body = None,
        *,
        allow: Container[int] = (),
        patience: float = 0,
        not_after: float | None = None,
    ) -> Answer:
        """Raises unless it succeeds or has a status to `allow`."""
        url = signed_url(store, method, path, not_after or clock.seconds() + LIFE, query, headers)
        give_up = not_after
        while True:
            answer = await self.session.call(
                store, method, url, headers or {}, body, patience=patience, longest=16 << 20, not_after=not_after
            )
            if method != "HEAD" or answer.status != UNAVAILABLE:
                break
            # Only a body tells a store that throttles from one that is down. This raises for the latter.
            await self.send(store, "GET", path, query, {"Range": "bytes=0-0"}, allow=range(400, 500))
            give_up = await self.session.busy.sit_out(store, answer.header("retry-after"), give_up)
        if answer.status >= 300 and answer.status not in allow:
            raise refusal(store, method, path, answer)
        return answer

    async def pages(
        self, store: Store, path: str | None, query: Fields, kind: str, **cursors: str
    ) -> AsyncIterator[Element]:
        """None if the bucket or the upload is not found. `cursors` names the parameter for each tag that leads on."""
        onward: Fields = {}
        while True:
            answer = await self.send(store, "GET", path, {**query, **onward}, allow=() if onward else (404,))
            if answer.status == 404:
                return
            yield (page := document(store, answer, kind))
            if page.findtext("IsTruncated") != "true":
                return
            before, onward = onward, {name: page.findtext(tag, "") for tag, name in cursors.items()}
            if onward == before or not any(onward.values()):
                raise unreadable(store, kind)


def document(store: Store, answer: Answer, kind: str) -> Element:
    """Its tags have no namespace. A store may send an error with the status 200."""
    root = _parsed(answer)
    if root.tag == "Error":
        raise refusal(store, f"the request for a {kind} at", None, answer)
    if root.tag != kind:
        raise unreadable(store, kind)
    return root


def size_in(store: Store, text: str | None) -> int:
    if not (text and text.isdecimal()):
        raise unreadable(store, "size")
    return int(text)


def time_in(text: str) -> datetime | None:
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        return None
    return moment if moment.tzinfo and moment.year > 1970 else None


def code_of(answer: Answer) -> str:
    return _parsed(answer).findtext("Code", "")[:60]


def refusal(store: Store, method: str, path: str | None, answer: Answer) -> StorageError:
    """It quotes only the error's code, since the rest may repeat a key."""
    code = code_of(answer)
    message = f"{store.name} answered {answer.status} {code} to {method} {store.url}{path or ''}"
    kind = _BY_CODE.get(code) or failure_of(answer.status)
    if kind is Failure.MISSING and code != "NoSuchKey":
        kind = Failure.OTHER
    return StorageError(message, store=store.id, kind=kind)


def unreadable(store: Store, what: str) -> StorageError:
    return StorageError(f"{store.name} sent no readable {what}. Is it S3?", store=store.id, kind=Failure.OTHER)


def _parsed(answer: Answer) -> Element:
    with suppress(ElementTree.ParseError, ValueError, LookupError):
        root = ElementTree.fromstring(answer.body.strip())
        for element in root.iter():
            element.tag = element.tag.rpartition("}")[2]
        return root
    return Element("")
