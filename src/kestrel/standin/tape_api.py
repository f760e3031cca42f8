"""The WLCG tape API of a stand-in. Answers list files in reverse, as no order is promised."""

import time
import uuid
from collections.abc import Sized
from datetime import timedelta
from typing import NamedTuple

import msgspec

from kestrel.net.server import Request, Response
from kestrel.standin.access import Grant
from kestrel.standin.disk import Disk
from kestrel.standin.library import Library, Recall
from kestrel.standin.limits import too_many
from kestrel.standin.paths import inside_root
from kestrel.standin.spec import PREFIX
from kestrel.storage.tape import Locality

API = "/tape/v1"
_LONGEST_REQUEST = 64 << 20
_REMEMBERED = 100_000  # Requests that nobody ends are forgotten, oldest first.


class _Wanted(msgspec.Struct, rename="camel"):
    path: str
    disk_lifetime: timedelta = timedelta(hours=1)


class _Stage(msgspec.Struct):
    files: list[_Wanted]


class _Paths(msgspec.Struct):
    paths: list[str]


class _Request(NamedTuple):
    created_at: int
    recalls: dict[str, Recall]


class TapeApi:
    def __init__(self, library: Library, disk: Disk, store_url: str) -> None:
        self._library = library
        self._disk = disk
        self._uri = store_url.removesuffix(PREFIX) + API
        self._requests: dict[str, _Request] = {}

    def discovery(self) -> Response:
        return _json({"sitename": self._disk.spec.name, "endpoints": [{"uri": self._uri, "version": "v1"}]})

    async def handle(self, request: Request, grant: Grant) -> Response:
        body = await request.read(_LONGEST_REQUEST)
        try:
            match request.method, *request.path.removeprefix(API).strip("/").split("/"):
                case "POST", "archiveinfo":
                    return self._archiveinfo(_paths(body, grant))
                case "POST", "stage":
                    return self._stage(msgspec.json.decode(body, type=_Stage), grant)
                case "GET", "stage", request_id:
                    return self._progress(request_id, grant)
                case "DELETE", "stage", request_id:
                    _require(list(self._find(request_id).recalls), grant)
                    self._forget(request_id)
                    return Response()
                case "POST", "release", request_id:
                    return self._release(self._find(request_id).recalls, _paths(body, grant))
        except msgspec.DecodeError as error:
            return _problem(str(error))
        raise FileNotFoundError

    def _is_too_large(self, paths: Sized) -> bool:
        return 0 < self._disk.spec.dialect.most_staged < len(paths)

    def _archiveinfo(self, paths: list[str]) -> Response:
        if self._is_too_large(paths):
            return Response(413)
        return _json(
            [
                {"path": PREFIX + path} | self._where(self._library.locality(path, found))
                if (found := self._disk.find(path))
                else {"path": PREFIX + path, "error": "no such file"}
                for path in reversed(paths[: self._disk.spec.dialect.archiveinfo_limit or None])
            ]
        )

    def _where(self, locality: Locality) -> dict[str, str]:
        if locality is not Locality.STRANDED:
            return {"locality": locality}
        reported = self._disk.spec.dialect.reports_failed_archival
        return {"locality": Locality.DISK} | ({"error": "the drive could not write it"} if reported else {})

    def _stage(self, stage: _Stage, grant: Grant) -> Response:
        holds = {inside_root(file.path): file.disk_lifetime.total_seconds() for file in stage.files}
        _require(list(holds), grant)
        if self._is_too_large(holds):
            return Response(413)
        if 0 < self._disk.spec.dialect.open_recalls <= len(self._requests):
            return too_many(1)
        if len(self._requests) >= _REMEMBERED:
            self._forget(next(iter(self._requests)))
        request_id = str(uuid.uuid4())
        recalls = {path: self._library.recall(path, seconds) for path, seconds in holds.items()}
        self._requests[request_id] = _Request(int(time.time()), recalls)
        return _json({"requestId": request_id}, 201, Location=f"{self._uri}/stage/{request_id}")

    def _progress(self, request_id: str, grant: Grant) -> Response:
        created_at, recalls = self._find(request_id)
        _require(list(recalls), grant)
        on_disk = self._disk.spec.dialect.reports_on_disk
        files = [
            {"path": PREFIX + recall.path}
            | ({"onDisk": recall.expiry is not None} if on_disk else {"state": recall.state})
            | ({"error": recall.error} if recall.error else {})
            for recall in reversed(recalls.values())
        ]
        return _json({"id": request_id, "createdAt": created_at, "startedAt": created_at, "files": files})

    def _release(self, recalls: dict[str, Recall], paths: list[str]) -> Response:
        if strangers := set(paths) - recalls.keys():
            return _problem(f"{min(strangers)} is not part of this request")
        for path in paths:
            self._library.release(recalls[path])
        return Response()

    def _forget(self, request_id: str) -> None:
        for recall in self._requests.pop(request_id).recalls.values():
            if recall.waiting or not self._disk.spec.dialect.counts_pins:
                self._library.release(recall)

    def _find(self, request_id: str) -> _Request:
        if request_id not in self._requests:
            raise FileNotFoundError
        return self._requests[request_id]


def _paths(body: bytes, grant: Grant) -> list[str]:
    paths = [inside_root(path) for path in msgspec.json.decode(body, type=_Paths).paths]
    _require(paths, grant)
    return paths


def _require(paths: list[str], grant: Grant) -> None:
    for path in paths:
        grant.require(path, "stage")


def _json(value: object, status: int = 200, **headers: str) -> Response:
    return Response(status, msgspec.json.encode(value), {"Content-Type": "application/json", **headers})


def _problem(detail: str) -> Response:
    return _json({"status": 400, "title": "Bad request", "detail": detail}, 400)
