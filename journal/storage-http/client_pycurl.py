"""kestrel.storage.http on libcurl. Enough for the benchmark: no request bodies, redirects or back-pressure."""

import asyncio

import pycurl

from kestrel.storage.wire import Unreachable

Body = bytes | None


class Reply:
    def __init__(self, http, curl, timeout):
        self.http, self.curl, self.timeout = http, curl, timeout
        self.status, self.headers, self.pieces = 0, {}, []
        self.in_head, self.waiter = True, None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.done.done():
            asyncio.get_running_loop().call_soon(self.http.spare.append, self.curl)  # After the multi has let go.
        else:
            self.done.cancel()

    def on_header(self, line):
        if line == b"\r\n":
            self.in_head = False
            self.wake()
        elif not self.status:
            self.status = int(line[9:12])
        else:
            name, _, value = line.partition(b":")
            self.headers[name.lower()] = value

    def on_body(self, piece):
        self.pieces.append(piece)
        self.wake()

    def wake(self, _=None):
        if self.waiter and not self.waiter.done():
            self.waiter.set_result(None)

    async def wait(self):
        loop = asyncio.get_running_loop()
        self.waiter = loop.create_future()
        timer = loop.call_later(self.timeout, self.waiter.cancel)
        await self.waiter
        timer.cancel()
        if self.done.done() and self.done.exception():
            raise Unreachable(str(self.done.exception()))

    def header(self, name):
        return self.headers.get(name.encode(), b"").strip().decode()

    async def chunk(self):
        while not self.pieces and not self.done.done():
            await self.wait()
        chunk, self.pieces = b"".join(self.pieces), []
        return chunk

    async def read(self, limit):
        body = b""
        while chunk := await self.chunk():
            body += chunk
        return body


class Http:
    def __init__(self, ca_file):
        self.ca_file, self.spare = ca_file, []
        self.multi = pycurl.AsyncCurlMulti()
        self.multi.setopt(pycurl.M_MAXCONNECTS, 10_000)

    async def close(self):
        await self.multi.aclose()

    async def send(self, method, url, headers, timeout, body=None):
        if not self.spare:
            self.spare.append(pycurl.Curl())
            self.spare[0].setopt(pycurl.CAINFO, self.ca_file)
            self.spare[0].unsetopt(pycurl.CAPATH)
            self.spare[0].setopt(pycurl.NOSIGNAL, 1)
            self.spare[0].setopt(pycurl.PROXY, "")
        curl = self.spare.pop()
        reply = Reply(self, curl, timeout)
        curl.setopt(pycurl.URL, url)
        curl.setopt(pycurl.NOBODY, method == "HEAD")
        curl.setopt(pycurl.CUSTOMREQUEST, method)
        curl.setopt(pycurl.HTTPHEADER, [f"{name}: {value}" for name, value in headers.items()])
        curl.setopt(pycurl.HEADERFUNCTION, reply.on_header)
        curl.setopt(pycurl.WRITEFUNCTION, reply.on_body)
        reply.done = self.multi.add_handle(curl)
        reply.done.add_done_callback(reply.wake)
        while reply.in_head:
            await reply.wait()
        return reply
