"""What a store says of its free space: in a WLCG storage resource report, or as a WebDAV quota."""

import asyncio
import math
from datetime import UTC, datetime
from urllib.parse import unquote, urldefrag, urlsplit
from xml.etree import ElementTree

import msgspec

from kestrel.model.stores import NO_REPORT, FreeSpace, Store, StoreKind
from kestrel.model.urls import single_slashes
from kestrel.net.clock import clock
from kestrel.net.wire import HttpError
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.webdav.session import Answer, Session, no_answer, refusal

_LONGEST_REPORT = 8 << 20
_WHOLE_READING = 3  # Times the limit for a short request.
_MOST_BYTES = 1 << 62
_QUOTA = b'<?xml version="1.0"?><propfind xmlns="DAV:"><prop><quota-available-bytes/></prop></propfind>'


class _Share(msgspec.Struct):
    name: str = ""
    path: list[str] | str | None = None
    totalsize: float | None = None
    usedsize: float | None = None
    timestamp: float | None = None

    def depth_above(self, folder: str) -> int:
        """The length of its longest path that leads to the folder, or 0."""
        paths = [self.path] if isinstance(self.path, str) else self.path or ()
        return max((len(p) for path in paths if folder.startswith(p := single_slashes(f"/{path}/"))), default=0)


class _Service(msgspec.Struct):
    storageshares: list[_Share]
    latestupdate: float | None = None


class _Report(msgspec.Struct):
    storageservice: _Service


def has_report(store: Store) -> bool:
    """Of the kinds that give a WebDAV quota, only dCache gives one that is the same for all of Kestrel's tokens.

    At a tape store it would be the buffer's.
    """
    if store.space_report:
        return store.space_report != NO_REPORT
    return store.kind is StoreKind.DCACHE and not store.tape


async def free_space(session: Session, store: Store) -> FreeSpace | None:
    """For a store that `has_report`. None if it turns out to keep no quota."""
    url = store.space_report
    try:
        async with asyncio.timeout(limit := _WHOLE_READING * session.timeout):
            return await (_from_report(session, store, url) if url else _from_quota(session, store))
    except TimeoutError:
        raise _unreadable(store, f"it had not all arrived after {limit:g} s") from None


async def _from_quota(session: Session, store: Store) -> FreeSpace | None:
    headers = {"Authorization": session.store_wide(store, "read"), "Depth": "0", "Content-Type": "application/xml"}
    answer = await session.call(store, "PROPFIND", store.url, headers, _QUOTA)
    if answer.status != 207:
        raise refusal(store, "PROPFIND", store.url, answer)
    try:
        text = ElementTree.fromstring(answer.body).findtext(".//{DAV:}quota-available-bytes", "").strip()
        return FreeSpace(_bounded(int(text)), clock.now()) if text else None
    except (ElementTree.ParseError, ValueError) as error:
        raise _unreadable(store, str(error)) from None


async def _from_report(session: Session, store: Store, address: str) -> FreeSpace:
    url, name = urldefrag(address)
    headers = {"Authorization": session.store_wide(store, "read")} if url.startswith(store.url) else {}
    try:  # It may be another server's, so its silence must not count against the store's requests.
        with await session.http.send("GET", url, headers, session.timeout) as reply:
            answer = Answer(reply.status, reply.header, await reply.read(_LONGEST_REPORT))
    except HttpError as error:
        raise no_answer(store, "GET", url, error) from None
    if answer.status != 200:
        raise refusal(store, "GET", url, answer)
    return parse_report(store, answer.body, unquote(name))


def parse_report(store: Store, content: bytes, name: str) -> FreeSpace:
    """Of the share with that name, or else the one that holds the store's folder, or else the only one."""
    try:
        service = msgspec.json.decode(content, type=_Report, strict=False).storageservice
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise _unreadable(store, str(error)) from None
    folder, shares = urlsplit(store.url).path, service.storageshares
    deepest = max((share.depth_above(folder) for share in shares), default=0)
    fitting = [share for share in shares if (share.name == name if name else share.depth_above(folder) == deepest)]
    if len(fitting) != 1:
        names = ", ".join(share.name for share in shares) or "none"
        raise _unreadable(store, f"end its URL with # and the name of one share. It has {names}")
    [share] = fitting
    if share.totalsize is None or share.usedsize is None or not (made := share.timestamp or service.latestupdate):
        raise _unreadable(store, f"the share {share.name} lacks its totalsize, usedsize or timestamp")
    try:
        if not math.isfinite(made):
            raise ValueError("its timestamp is no time")
        moment = min(clock.timeline.from_wall(datetime.fromtimestamp(min(made, clock.seconds()), UTC)), clock.now())
        address = f"{urldefrag(store.space_report or '').url}#{share.name}"
        return FreeSpace(_bounded(int(share.totalsize) - int(share.usedsize)), moment, made, address)
    except (ValueError, OverflowError, OSError) as error:
        raise _unreadable(store, str(error)) from None


def _bounded(free: int) -> int:
    return min(max(free, 0), _MOST_BYTES)


def _unreadable(store: Store, why: str) -> StorageError:
    return StorageError(f"The space report of {store.name} cannot be used: {why}.", store=None, kind=Failure.OTHER)
