"""The marker at each data server behind a redirector. See journal/bugs/new-server-is-unguarded.md.

Kestrel marks a cluster's servers once, before it writes there. A server that comes later looks the same whether it is
new or has lost its mount, so only the site can mark it. A marker is thus older than Kestrel's files beside it.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar
from urllib.parse import urlsplit

from kestrel.model.names import incarnation_of
from kestrel.model.stores import Store
from kestrel.storage.errors import Failure, OffMarker, StorageError
from kestrel.storage.markers import Roll, new_marker
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.redirectors import Redirectors
from kestrel.storage.webdav.session import Session, refusal

_MOST_ASKED = 4  # Servers, for a marker that their redirector does not show.
_HEAD_START = 0.3  # Seconds for the redirector, before they are asked.
T = TypeVar("T")
Lister = Callable[[Store, str], Awaitable[list[str] | None]]  # The names in the store's root at one server.


class ServerMarkers:
    def __init__(self, session: Session, redirectors: Redirectors, names_at: Lister) -> None:
        self._session, self._redirectors, self._names_at = session, redirectors, names_at

    async def require(self, store: Store, root: str) -> None:
        if store.marked_at and not await self._redirectors.find(store, store.marker or "", root):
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

    async def call_roll(self, store: Store) -> Roll:
        """Also of those on record, since a redirector names no full or read-only server that lacks the root folder."""
        marker, named = store.marker or "", await self.servers(store)
        folders = {urlsplit(root).path for root in (store.url, *named)}  # The store may have had another.
        known = {url.removesuffix(marker) for url in (*store.unmarked, *store.marked_at)}
        roots = named | {root for root in known if urlsplit(root).path in folders}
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

    async def mark_first(self, store: Store, roots: set[str]) -> Roll:
        """For a cluster that has no server on record. Raises if none shows the marker in the end.

        One that has a marker already has been written to, perhaps on a bare mount point, so it gets no more of them.
        """
        marker = store.marker or new_marker()
        listings = _answers(await _at_each(roots, lambda root: self._names_at(store, root)))
        if not store.marker:
            return _roll(marker, roots, await self._mark_mounted(store, marker, listings))
        if not (shown := {root for root, names in listings.items() if marker in (names or ())}):
            message = f"{store.name} lacks its marker folder, so it may have lost its mount."
            raise StorageError(message, store=store.id, kind=Failure.OTHER)
        return _roll(marker, roots, shown)

    async def _mark_mounted(self, store: Store, marker: str, listings: dict[str, list[str] | None]) -> set[str]:
        """A server that lacks the root folder, or is empty beside others that are not, may have lost its mount."""
        if not (rooted := {root: names for root, names in listings.items() if names is not None}):
            message = f"No data server of {store.name} has the store's folder, so they may lack their mounts."
            raise StorageError(message, store=store.id, kind=Failure.MISSING)
        mounted = {root for root, names in rooted.items() if any(map(_is_content, names))} or set(rooted)
        try:
            return set(_answers(await _at_each(mounted, lambda root: self._make(store, marker, root))))
        except StorageError as error:
            if not (empty := sorted(set(rooted) - mounted)):
                raise
            message = (
                f"The servers of {store.name} that have files take no marker, and an empty one may lack its mount. "
                f"Once it has its mount, put any file in the store's folder at {' or '.join(empty)}. {error}"
            )
            raise StorageError(message, store=store.id, kind=error.kind) from None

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

    async def _make(self, store: Store, marker: str, root: str) -> None:
        url, headers = url_of(store, marker, root), {"Authorization": self._session.store_wide(store, "create")}
        answer = await self._session.call(store, "MKCOL", url, headers)
        if answer.status not in (200, 201, 405):
            raise refusal(store, "MKCOL", url, answer)


def _says_yes(look: asyncio.Future[bool]) -> bool:
    return not look.exception() and look.result()


def _is_content(name: str) -> bool:
    """Markers, tests and dumps may have been written to a bare mount point."""
    return not name.startswith(".kestrel-") and name != "dumps"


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
