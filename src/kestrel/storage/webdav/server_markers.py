"""The marker at each data server behind a redirector. See journal/markers.md.

A server looks the same whether it is new or has lost its mount, so only the site can mark it. A marker is thus older
than Kestrel's files beside it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar
from urllib.parse import urlsplit

from kestrel.decisions.stores.store_habits import is_redirector
from kestrel.model.markers import Roll
from kestrel.model.names import incarnation_of
from kestrel.model.stores import Store
from kestrel.storage.errors import Failure, OffMarker, StorageError
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.redirectors import Redirectors, at_server
from kestrel.storage.webdav.session import Session

_MOST_ASKED = 4  # Servers, for a marker that their redirector does not show.
_HEAD_START = 0.3  # Seconds for the redirector, before they are asked.
T = TypeVar("T")


class ServerMarkers:
    def __init__(self, session: Session, redirectors: Redirectors) -> None:
        self._session, self._redirectors = session, redirectors

    async def require(self, store: Store, root: str) -> None:
        if store.marker and not await self._redirectors.find(store, store.marker, root):
            message = (
                f"{store.name} lacks its marker folder at {root}, so that server is new or has lost its mount. "
                f"Once it has its mount, make the folder {store.marker} there."
            )
            raise OffMarker(message, store=store.id, kind=Failure.OTHER)

    async def lacking_at(self, store: Store, root: str) -> bool:
        try:
            await self.require(store, root)
        except StorageError as error:
            return isinstance(error, OffMarker)
        return False

    async def require_beneath(self, store: Store, path: str) -> None:
        """The file is asked for again at the end, since the mount may have returned and hidden it.

        A site's own file needs no marker at a server that never had one, which may be read-only.
        """
        if root := await self._redirectors.find(store, path):
            if incarnation_of(path) or url_of(store, store.marker or "", root) in store.marked_at:
                await self.require(store, root)
            if await self._redirectors.find(store, path, root):
                return
        raise OffMarker(f"{store.name} had {path} a moment ago, and has not now.", store=store.id, kind=Failure.OTHER)

    async def _roots(self, store: Store) -> set[str]:
        """Also those on record, since a redirector names no full or read-only server that lacks the root folder."""
        named = await self.servers(store)
        folders = {urlsplit(root).path for root in (store.url, *named)}  # The store may have had another.
        known = {url.rpartition("/")[0] + "/" for url in (*store.unmarked, *store.marked_at)}
        return named | {root for root in known if urlsplit(root).path in folders}

    async def everywhere(self, store: Store, work: Callable[[Store], Awaitable[None]]) -> None:
        """At each data server, or else at the store, over one connection. One failure stops no other."""

        async def at(root: str) -> None:
            async with self._session.one_connection(place := at_server(store, root)):
                await work(place)

        for outcome in (await _at_each(await self._roots(store) if is_redirector(store) else {""}, at)).values():
            if outcome:
                raise outcome

    async def call_roll(self, store: Store) -> Roll:
        marker, roots = store.marker or "", await self._roots(store)
        outcomes = await _at_each(roots, lambda root: self._shows(store, marker, root))
        found = _answers(outcomes)  # Others take the token, so one that does not may guard a bare mount point.
        denying = {
            root for root, one in outcomes.items() if isinstance(one, StorageError) and one.kind is Failure.DENIED
        }
        return _roll(marker, set(found) | denying, {root for root in found if found[root]})

    async def _shows(self, store: Store, marker: str, root: str) -> bool:
        """A server that fails to look it up, as on a broken mount, is not away. Its redirector denies its files."""
        try:
            return bool(await self._redirectors.find(store, marker, root))
        except StorageError as error:
            if error.kind is not Failure.OTHER:
                raise
            return False

    async def shown(self, store: Store, by_redirector: Awaitable[bool]) -> bool:
        """A redirector remembers for hours that a server lacked a name, and hears of no `mkdir` or mount there.

        It then denies the marker or holds the request, so servers are asked too. If none shows it, its word stands.
        """
        looks = [asyncio.ensure_future(by_redirector)]
        try:
            done, pending = await asyncio.wait(looks, timeout=_HEAD_START)
            if not any(map(_says_yes, done)):
                looks.append(asyncio.create_task(self._shown_at_a_server(store)))
                pending.add(looks[1])
            while pending and not any(map(_says_yes, done)):
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            return any(map(_says_yes, done)) or looks[0].result()
        finally:
            for look in looks:
                if not look.cancel() and not look.cancelled():
                    look.exception()  # Else it would be logged.

    async def _shown_at_a_server(self, store: Store) -> bool:
        """Only one that the redirector names now counts: if it has lost them all, it finds none of their files."""
        for _ in range(_MOST_ASKED):
            try:
                root = await self._redirectors.find(store, "") or await self._redirectors.server_for_new_file(store)
            except StorageError:
                return False
            with suppress(StorageError):
                if await self._redirectors.find(store, store.marker or "", root):
                    return True
        return False

    async def servers(self, store: Store) -> set[str]:
        """The roots at those that the redirector names now. Raises if it names none."""
        roots = await self._redirectors.servers_for_listing(store, "")
        roots = roots or {await self._redirectors.server_for_new_file(store)}
        return roots - {store.url} or roots  # The store's own URL leads to any of them.


def _says_yes(look: asyncio.Future[bool]) -> bool:
    return not look.exception() and look.result()


def _roll(marker: str, roots: set[str], shown: set[str]) -> Roll:
    return Roll(marker, sorted(root + marker for root in shown), sorted(root + marker for root in roots - shown))


async def _at_each(roots: set[str], ask: Callable[[str], Awaitable[T]]) -> dict[str, T | StorageError]:
    """One server's failure does not keep the others from being asked."""

    async def outcome(root: str) -> tuple[str, T | StorageError]:
        try:
            return root, await ask(root)
        except StorageError as error:
            return root, error

    return dict(await asyncio.gather(*map(outcome, roots)))


def _answers(outcomes: dict[str, T | StorageError]) -> dict[str, T]:
    """Raises if there are only failures."""
    answers = {root: one for root, one in outcomes.items() if not isinstance(one, StorageError)}
    if not answers and (error := next((one for one in outcomes.values() if isinstance(one, StorageError)), None)):
        raise error
    return answers
