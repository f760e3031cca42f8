"""Finds the data servers behind an XRootD redirector. See journal/xrootd-clusters.md.

Before a redirector lets a file be made, it waits some seconds for any server to claim the name, and it fails a COPY
rather than wait. Kestrel's names are new, so there is nothing to wait for. *Scouts* ask the redirector where it would
put a file, and copies go straight to the servers that it has lately named. Those tell it of each file that they make.
"""

import asyncio
import random
import secrets
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace

from kestrel.model.stores import Store, StoreKind
from kestrel.net.wire import HttpError, NoConnection, Silent
from kestrel.storage.errors import Failure, NoServerWithRoom, StorageError
from kestrel.storage.tokens import url_of
from kestrel.storage.webdav.session import Session, answer_of, no_answer, refusal

CHOICE_LIFE = 60.0  # Seconds for which the redirector's choice of a server is used.
SCOUT_EVERY = 1.0  # Seconds, while there are copies.
MOST_SCOUTS = 16  # At once.
AT_ONCE = 1.0  # Seconds.
_MOST_GUESSES = 4  # At a server, while the first scout is out.
_NO_SERVER = b"No servers are available to write"
_MOST_ROUNDS = 8  # Of asking who has a folder. A redirector has at most 64 servers.

Unmarked = Callable[[Store, str], Awaitable[bool]]  # Whether the server with that root is known to lack the marker.


def at_server(store: Store, root: str) -> Store:
    """One data server as a store, whose URL is then also its tokens' audience. The store itself if there is no `root`.

    A server guards only its own files. With a token that the others take, a second file could get the same name.
    """
    return replace(store, url=root, kind=StoreKind.XROOTD) if root else store


@dataclass(slots=True)
class _Cluster:
    choices: list[tuple[float, str]] = field(default_factory=list)  # When, and the store's root at the server.
    scouts: set[asyncio.Task[StorageError | None]] = field(default_factory=set)
    scouted_at: float = 0.0
    earlier: deque[str] = field(default_factory=lambda: deque(maxlen=MOST_SCOUTS))  # Older choices, for one write each.
    turned_away: bool = False  # The last scout was, as at a full cluster.
    full_at: dict[str, float] = field(default_factory=dict)  # When each root last refused a file for lack of room.
    inquiry: asyncio.Task[bool] | None = None  # Whether the redirector names no server for lack of room.

    def roots(self) -> list[str]:
        """A server is here as often as it was chosen, so its share of copies is the one that the redirector gives."""
        oldest = time.monotonic() - CHOICE_LIFE
        self.earlier.extend(root for at, root in self.choices if at <= oldest)
        self.choices = [choice for choice in self.choices if choice[0] > oldest]
        return [root for _, root in self.choices]

    def roomy(self, roots: list[str]) -> list[str]:
        oldest = time.monotonic() - CHOICE_LIFE
        return [root for root in roots if self.full_at.get(root, oldest) <= oldest]


class Redirectors:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._clusters: defaultdict[str, _Cluster] = defaultdict(_Cluster)  # By URL.

    def close(self) -> None:
        for cluster in self._clusters.values():
            for scout in cluster.scouts:
                scout.cancel()
            if cluster.inquiry:
                cluster.inquiry.cancel()

    async def server_for_new_file(self, store: Store) -> str:
        """The store's root there. It waits for the redirector only if that has named no server lately.

        Send a path to one server only, even after a failure: two servers must never hold files of one name.
        """
        cluster = self._clusters[store.url]
        while not (roots := cluster.roots()):
            self._send_scout(store, cluster)
            scouts, _ = await asyncio.wait(cluster.scouts)
            errors = [error for scout in scouts if not scout.cancelled() and (error := scout.result())]
            if errors and not cluster.roots():
                raise await self._why_none(store, cluster, errors[0])
        if time.monotonic() - cluster.scouted_at >= SCOUT_EVERY:
            self._send_scout(store, cluster)
        return random.choice(cluster.roomy(roots) or roots)

    async def server_at_once(self, store: Store) -> str | None:
        """For a write that would else wait for a scout: a server that has just shown the marker.

        Each such write sends a scout, whose choice a later one uses, so the redirector still shares the files out.
        None if it has lately named servers, if it last turned a scout away, or if enough are out.
        """
        cluster = self._clusters[store.url]
        if cluster.roots() or cluster.turned_away or len(cluster.scouts) >= MOST_SCOUTS or not store.marker:
            return None
        self._send_scout(store, cluster)
        for _ in range(_MOST_GUESSES):
            chosen = cluster.earlier.pop() if cluster.earlier else ""
            if cluster.roots() or not (chosen or store.moving_servers):
                break
            with suppress(StorageError, TimeoutError):
                async with asyncio.timeout(AT_ONCE):
                    # With no choice left, it is quick to name a server for a name that exists. That must take files.
                    root = await self.find(store, store.marker, chosen)
                if root in cluster.roomy([chosen, *store.moving_servers]):
                    return root
        return None

    async def servers_for_new_files(self, store: Store) -> set[str]:
        """The roots at those that some scouts find. There may be more."""
        cluster = self._clusters[store.url]
        if len(cluster.roots()) < MOST_SCOUTS:
            for _ in range(MOST_SCOUTS):
                self._send_scout(store, cluster)
            await asyncio.wait(cluster.scouts)
        return set(cluster.roots())

    def knows_servers(self, store: Store) -> bool:
        return bool(self._clusters[store.url].roots())

    def forget(self, store: Store, root: str) -> None:
        """The server has failed. It gets no more copies until the redirector names it again, and it answers."""
        cluster = self._clusters[store.url]
        cluster.choices = [choice for choice in cluster.choices if choice[1] != root]
        cluster.earlier = deque((one for one in cluster.earlier if one != root), MOST_SCOUTS)

    async def after_no_room(self, store: Store, root: str, error: StorageError, unmarked: Unmarked) -> StorageError:
        """The server is passed over for a while. The store is full only if the redirector names none with room."""
        self._clusters[store.url].full_at[root] = time.monotonic()
        if not await self.names_room(store, unmarked):
            return error
        return StorageError(f"One data server is full. {error}", store=store.id, kind=Failure.OTHER)

    async def names_room(self, store: Store, unmarked: Unmarked) -> bool:
        """Whether it names a server for writing that has neither refused a file lately nor lacks the marker."""
        cluster = self._clusters[store.url]
        for scouted in (False, True):
            if scouted:
                await self.servers_for_new_files(store)
            for root in set(cluster.roomy(cluster.roots())):
                if not await unmarked(store, root):
                    return True
                self.forget(store, root)
        return False

    async def servers_for_listing(self, store: Store, folder: str) -> set[str]:
        """The roots at the servers that may have the folder. A redirector names one at a time, and never says "all".

        It does not hear of a folder that a server makes for a new file, so those that take new files are included.
        """
        found: set[str] = set()
        for _ in range(_MOST_ROUNDS):
            asked = await asyncio.gather(*(self._has(store, folder) for _ in range(MOST_SCOUTS)))
            if not (new := set(filter(None, asked)) - found):
                break
            found |= new
        return found | await self.servers_for_new_files(store)

    async def find(self, store: Store, path: str, root: str = "") -> str | None:
        """The root at the server that has it."""
        url, headers = (
            url_of(store, path, root),
            {"Authorization": self._session.store_wide(store, "read"), "Depth": "0"},
        )
        answer = await self._session.call(store, "PROPFIND", url, headers)
        if answer.status not in (207, 404):
            raise refusal(store, "PROPFIND", url, answer)
        return _root_in(answer.url, store, path) if answer.status == 207 else None

    async def _why_none(self, store: Store, cluster: _Cluster, error: StorageError) -> StorageError:
        """A redirector stops naming its servers before they are quite full, and does not say why."""
        if error.kind in (Failure.MISSING, Failure.TIMEOUT):
            if not cluster.inquiry or cluster.inquiry.done():
                cluster.inquiry = asyncio.create_task(self._is_full(store))
            if await asyncio.shield(cluster.inquiry):
                message = f"{store.name} is full: its redirector names data servers for reading, and none for writing."
                return NoServerWithRoom(message, store=store.id, kind=Failure.FULL)
        return StorageError(str(error), store=store.id, kind=error.kind)

    async def _is_full(self, store: Store) -> bool:
        """Room is all that it asks more of a server for a writer. And it must be done with a new name in time."""
        asked = self._turns_writer_away(store), self._has(store, ""), self._lacks(store, _new_name())
        return all(await asyncio.gather(*asked))

    async def _turns_writer_away(self, store: Store) -> bool:
        """By a refusal, or with `cms.delay full` by a wait without end."""
        session, url = self._session, url_of(store, _new_name())
        headers = {"Authorization": session.store_wide(store, "read")}
        try:
            with await session.http.send("PUT", url, headers, session.timeout, b"", follow=False) as reply:
                return _NO_SERVER in (await answer_of(reply)).body
        except HttpError as error:
            return isinstance(error, Silent) and not isinstance(error, NoConnection)

    async def _lacks(self, store: Store, path: str) -> bool:
        try:
            return not await self.find(store, path)
        except StorageError:
            return False

    async def _has(self, store: Store, folder: str) -> str | None:
        try:
            return await self._follow(store, "PROPFIND", folder, 207)
        except StorageError:
            return None

    def _send_scout(self, store: Store, cluster: _Cluster) -> None:
        if len(cluster.scouts) < MOST_SCOUTS:
            cluster.scouted_at = time.monotonic()
            cluster.scouts.add(scout := asyncio.create_task(self._scout(store, cluster)))
            scout.add_done_callback(cluster.scouts.discard)

    async def _scout(self, store: Store, cluster: _Cluster) -> StorageError | None:
        """A write with a token that can only read. The server refuses it, so nothing is left behind."""
        try:
            root = await self._follow(store, "PUT", _new_name(), 403)
        except StorageError as error:
            cluster.turned_away |= error.kind is not Failure.UNREACHABLE
            return error
        cluster.turned_away = False
        cluster.choices.append((time.monotonic(), root))
        return None

    async def _follow(self, store: Store, method: str, path: str, expected: int) -> str:
        """The root at the server that answers in the end. It takes no slot from the store's other requests."""
        session, url = self._session, url_of(store, path)
        headers = {"Authorization": session.store_wide(store, "read"), "Depth": "0"}
        try:
            with await session.http.send(method, url, headers, session.timeout, b"") as reply:
                answer = await answer_of(reply)
        except HttpError as error:
            raise no_answer(store, method, url, error) from None
        if answer.status != expected:
            raise refusal(store, method, url, answer)
        return _root_in(reply.url, store, path)


def _new_name() -> str:
    return f".kestrel-scout-{secrets.token_hex(8)}"


def _root_in(url: str, store: Store, path: str) -> str:
    return url.partition("?")[0].removesuffix(url_of(store, path).removeprefix(store.url)).rstrip("/") + "/"
