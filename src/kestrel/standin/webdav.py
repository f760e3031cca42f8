"""The WebDAV methods of one store."""

import asyncio
import os
from itertools import islice

from aiohttp import web

from kestrel.standin import listings
from kestrel.standin.access import Denied, Grant
from kestrel.standin.disk import Disk, Found
from kestrel.standin.library import Library
from kestrel.standin.link import Link
from kestrel.standin.pull import Pull
from kestrel.standin.writing import Write
from kestrel.storage.http import Http

_ANY_RIGHT = ("read", "create", "modify", "stage")


class WebDav:
    def __init__(self, disk: Disk, library: Library | None, http: Http) -> None:
        self._library = library
        self._disk = disk
        self._http = http
        self._dialect = disk.spec.dialect
        self._inbound, self._outbound = Link(disk.spec), Link(disk.spec)
        self._digests_asked = 0
        self._refused_once: set[str] = set()
        self.methods = {
            "HEAD": self.head,
            "GET": self.get,
            "PUT": self.put,
            "COPY": self.copy,
            "DELETE": self.delete,
            "MKCOL": self.mkcol,
            "PROPFIND": self.propfind,
        }

    async def head(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        grant.require(path, *_ANY_RIGHT)
        return web.Response(headers=await self._headers(request, path, self._find(path)))

    async def get(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        grant.require(path, "read")
        if path == listings.DUMP_PATH:
            return await self._dump(request)
        found = self._find(path)
        if found.folder:
            return web.Response(text="This is a folder. PROPFIND lists it.\n")
        if self._library and not self._library.locality(path, found).readable:
            return web.Response(status=409, text="the file is only on tape, and must be staged first")
        headers = await self._headers(request, path, found)
        if self._dialect.stray_digest:
            headers.setdefault("Digest", "adler32=0badc0de")
        with self._disk.open(path, found) as file:
            piece = file.read(min(found.size, self._outbound.piece))
            piece = piece and await self._outbound.carry(piece, first=True)
            if len(piece) == found.size:
                return web.Response(body=piece, headers=headers)
            response = web.StreamResponse(headers=headers)
            await response.prepare(request)
            await response.write(piece)
            left = found.size - len(piece)
            while left:
                if not (piece := file.read(min(left, self._outbound.piece))):
                    raise ConnectionAbortedError("the file was cut short while it was being sent")
                await response.write(await self._outbound.carry(piece, first=False))
                left -= len(piece)
        return response

    async def put(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        grant.require(path, "create", "modify")
        if self._dialect.refuses_chunked and request.content_length is None:
            return web.Response(status=400, text="PUT needs a Content-Length")
        if request.headers.get("Expect", "").lower() == "100-continue":
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            request.writer.output_size = 0  # Else aiohttp takes the answer as begun.
        try:
            write = Write(self._disk, "put", path, overwrite=grant.allows(path, "modify"))
        except FileExistsError:
            return web.Response(status=403, text="file exists, and the token may not overwrite")
        with write:
            await write.receive(request.content.readany, self._inbound)
            await write.finish()
        return web.Response(status=201)

    async def copy(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        grant.require(path, "create", "modify")
        if self._dialect.refuses_first_copy and path not in self._refused_once:
            self._refused_once.add(path)
            raise Denied("no data server has been chosen for this name yet")
        return await Pull(self._disk, self._inbound, self._http, request, path).run(grant.allows(path, "modify"))

    async def delete(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        grant.require(path, "modify")
        if not path:
            raise Denied("the root cannot be deleted")
        if not await self._disk.delete(path):
            raise FileNotFoundError
        return web.Response(status=self._dialect.delete_status)

    async def mkcol(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        if not any(right in ("create", "modify") and top.startswith(path + "/") for right, top in grant.scopes):
            grant.require(path, "create", "modify")
        found = self._disk.find(path)
        if found and (self._dialect.strict_mkcol or not found.folder):
            return web.Response(status=405, text="it exists")
        if self._dialect.strict_mkcol and not self._disk.find(path.rpartition("/")[0]):
            return web.Response(status=409, text="no such folder")
        os.makedirs(self._disk.locate(path), exist_ok=True)
        await self._disk.durable(self._disk.locate(path), self._disk.spec.root)
        return web.Response(status=201)

    async def propfind(self, request: web.BaseRequest, path: str, grant: Grant) -> web.StreamResponse:
        grant.require(path, *_ANY_RIGHT)
        text = listings.multistatus(self._disk, path, self._find(path), request.headers.get("Depth", "1"))
        return web.Response(status=207, text=text, content_type="text/xml")

    def _find(self, path: str) -> Found:
        if found := self._disk.find(path):
            return found
        raise FileNotFoundError

    async def _headers(self, request: web.BaseRequest, path: str, found: Found) -> dict[str, str]:
        headers = {"Content-Length": str(found.size)}
        if "Want-Digest" in request.headers and not found.folder and not self._dialect.no_digest:
            self._digests_asked += 1
            if (every := self._dialect.hangs_digest_every) and self._digests_asked % every == 0:
                while request.transport:
                    await asyncio.sleep(1)
            adler32 = await self._disk.adler32(path, found)
            headers["Digest"] = f"adler32={adler32:x}" if self._dialect.short_digest else f"adler32={adler32:08x}"
        return headers

    async def _dump(self, request: web.BaseRequest) -> web.StreamResponse:
        response = web.StreamResponse(headers={"Content-Type": "text/plain"})
        await response.prepare(request)
        lines = listings.dump_lines(self._disk)
        while block := b"".join(islice(lines, 500)):
            await response.write(await self._outbound.carry(block, first=False))
            await asyncio.sleep(0)
        return response
