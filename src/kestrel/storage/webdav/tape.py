"""The WLCG tape API: whether files have reached tape, and bringing them back to disk."""

import time
from collections.abc import Sequence
from typing import TypeVar
from urllib.parse import quote, unquote, urljoin, urlsplit

import msgspec

from kestrel.decisions.stores.store_habits import habits_of
from kestrel.model.store_words import without_secrets
from kestrel.model.stores import Store
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.tape import DISCOVERY, Locality, Recall
from kestrel.storage.webdav.session import Answer, Session, refusal

_PATHS_AT_ONCE = 1000
_SLOW_ANSWER = 50  # More seconds, for a store that looks up each file of a request.
_TOO_LARGE, _LIMIT_HOLDS = 413, 3600  # Seconds.
_T = TypeVar("_T")


class _TooLarge(StorageError):
    pass


class _Endpoint(msgspec.Struct):
    uri: str
    version: str


class _Discovery(msgspec.Struct):
    endpoints: list[_Endpoint]


class _File(msgspec.Struct, rename="camel"):
    path: str
    locality: Locality = Locality.UNAVAILABLE
    state: str | None = None
    on_disk: bool = False
    error: str | None = None


class _Accepted(msgspec.Struct, rename="camel"):
    request_id: str


class _Progress(msgspec.Struct):
    files: list[_File]


class TapeApi:
    def __init__(self, session: Session) -> None:
        self._session = session
        self._endpoints: dict[str, str] = {}
        self._limits: dict[tuple[str, str], tuple[int, float]] = {}  # By store and route: the paths, and until when.
        self._pinned: dict[tuple[str, str], set[str]] = {}  # By store and request, where each staging must be released.

    async def localities(self, store: Store, paths: Sequence[str]) -> dict[str, Locality]:
        """Sites silently omit paths from long requests, so those are asked again."""
        localities = dict.fromkeys(paths, Locality.UNAVAILABLE)
        unique = list(localities)
        for start in range(0, len(unique), _PATHS_AT_ONCE):
            unanswered = unique[start : start + _PATHS_AT_ONCE]
            while unanswered:
                asked = unanswered[: self._limit(store, "archiveinfo")]
                try:
                    answer = await self._call(
                        store, "POST", "archiveinfo", {"paths": _absolute(store, asked)}, len(asked)
                    )
                except _TooLarge:
                    continue
                files = _by_path(store, _decode(store, answer, list[_File]))
                answered = files.keys() & unanswered
                localities.update({path: _locality(files[path]) for path in answered})
                unanswered = [path for path in unanswered if path not in answered] if answered else []
        return localities

    async def stage(self, store: Store, paths: Sequence[str], hold_seconds: int = 86400) -> str:
        files = [{"path": path, "diskLifetime": f"PT{hold_seconds}S"} for path in _absolute(store, paths)]
        request = _decode(
            store, await self._call(store, "POST", "stage", {"files": files}, len(files)), _Accepted
        ).request_id
        if habits_of(store).counts_pins:
            self._pinned[store.url, request] = set(paths)
        return request

    def most_files(self, store: Store) -> int | None:
        return self._limit(store, "stage")

    def _limit(self, store: Store, route: str) -> int | None:
        most, until = self._limits.get((store.url, route), (0, 0.0))
        return most if time.monotonic() < until else None

    async def poll(self, store: Store, request: str) -> dict[str, Recall] | None:
        answer = await self._call(store, "GET", f"stage/{quote(request)}", may_be_forgotten=True)
        if answer.status == 404:
            return None
        return {path: _recall(file) for path, file in _by_path(store, _decode(store, answer, _Progress).files).items()}

    async def release(self, store: Store, request: str, paths: Sequence[str]) -> None:
        """Where pins are counted, a second release would take another request's."""
        pinned = self._pinned.get((store.url, request))
        if not (paths := [path for path in dict.fromkeys(paths) if pinned is None or path in pinned]):
            return
        if pinned is not None:
            pinned.difference_update(paths)
        try:
            body = {"paths": _absolute(store, paths)}
            await self._call(store, "POST", f"release/{quote(request)}", body, may_be_forgotten=True)
        except BaseException:
            if pinned is not None:
                pinned.update(paths)
            raise

    async def forget(self, store: Store, request: str) -> None:
        """Of a dead process's request, every file is released. One that goes too early is only recalled again."""
        if habits_of(store).counts_pins:
            if (store.url, request) not in self._pinned:
                self._pinned[store.url, request] = set(await self.poll(store, request) or ())
            await self.release(store, request, sorted(self._pinned[store.url, request]))
        await self._call(store, "DELETE", f"stage/{quote(request)}", may_be_forgotten=True)
        self._pinned.pop((store.url, request), None)

    async def _call(
        self,
        store: Store,
        method: str,
        route: str,
        body: object = None,
        paths: int = 0,
        *,
        may_be_forgotten: bool = False,
    ) -> Answer:
        url = f"{await self._endpoint(store)}/{route}"
        headers = {"Authorization": self._session.store_wide(store, "stage"), "Content-Type": "application/json"}
        sent, patience = msgspec.json.encode(body) if body else None, _SLOW_ANSWER * habits_of(store).slow_tape_api
        answer = await self._session.call(store, method, url, headers, sent, patience=patience)
        if answer.status == _TOO_LARGE and paths > 1:
            most = min(paths // 2, self._limit(store, route) or paths)
            self._limits[store.url, route] = most, time.monotonic() + _LIMIT_HOLDS
            message = f"{store.name} takes no request for {paths:,} files, so smaller ones will follow."
            raise _TooLarge(message, store=store.id, kind=Failure.BUSY)
        if answer.status >= 300 and not (answer.status == 404 and may_be_forgotten):
            self._endpoints.pop(store.url, None)  # It may have moved.
            raise _failure(store, str(refusal(store, method, url, answer)), answer)
        return answer

    async def _endpoint(self, store: Store) -> str:
        if store.url not in self._endpoints:
            url = urljoin(store.url, DISCOVERY)
            answer = await self._session.call(store, "GET", url, {})
            offered = _decode(store, answer, _Discovery).endpoints if answer.status == 200 else []
            uris = [one.uri for one in offered if one.version == "v1" and one.uri.startswith("https://")]
            if not uris:
                raise _failure(store, f"{store.name} offers no tape API v1 over https at {url}.", answer)
            self._endpoints[store.url] = uris[0].rstrip("/")
        return self._endpoints[store.url]


def _failure(store: Store, message: str, answer: Answer) -> StorageError:
    # A 404 from this API is never about a file, so it must not read as MISSING.
    kind = Failure.DENIED if answer.status in (401, 403) else Failure.OTHER
    return StorageError(message, store=store.id, kind=kind)


def _decode(store: Store, answer: Answer, shape: type[_T]) -> _T:
    try:
        return msgspec.json.decode(answer.body, type=shape)
    except msgspec.DecodeError as error:
        raise _failure(store, f"The tape API of {store.name} sent an unreadable answer: {error}", answer) from None


def _locality(file: _File) -> Locality:
    return Locality.STRANDED if file.error and file.locality is Locality.DISK else file.locality


def _recall(file: _File) -> Recall:
    if file.on_disk or file.state == "COMPLETED":
        return Recall(True)
    if file.error or file.state in ("FAILED", "CANCELLED"):
        return Recall(False, without_secrets(file.error or f"the recall is {file.state}"))
    return Recall(False)


def _root(store: Store) -> str:
    return unquote(urlsplit(store.url).path)


def _absolute(store: Store, paths: Sequence[str]) -> list[str]:
    root = _root(store)
    return [root + path for path in paths]


def _by_path(store: Store, files: list[_File]) -> dict[str, _File]:
    """Answers come in any order, with doubled slashes collapsed."""
    depth = len(_parts(_root(store)))
    return {"/".join(_parts(file.path)[depth:]): file for file in files}


def _parts(path: str) -> list[str]:
    return [part for part in path.split("/") if part]
