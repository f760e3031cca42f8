"""kestrel.storage.http on reqwest. Enough for the benchmark: no request bodies, redirects or error handling."""

from datetime import timedelta
from pathlib import Path

from pyreqwest.client import ClientBuilder

Body = bytes | None


class Reply:
    def __init__(self, request, response):
        self.request, self.response, self.status = request, response, response.status

    def __enter__(self):
        return self

    def __exit__(self, *_):
        pass  # Dropping the response frees its connection.

    def header(self, name):
        return self.response.get_header(name) or ""

    async def chunk(self):
        return bytes(await self.response.body_reader.read_chunk() or b"")

    async def read(self, limit):
        return bytes(await self.response.bytes())


class Http:
    def __init__(self, ca_file):
        builder = ClientBuilder().add_root_certificate_pem(Path(ca_file).read_bytes()).no_proxy().http1_only()
        self.client = builder.follow_redirects(False).read_timeout(timedelta(seconds=30)).build()

    async def close(self):
        await self.client.close()

    async def send(self, method, url, headers, timeout, body=None):
        request = self.client.request(method, url).headers(headers)
        if method in ("HEAD", "DELETE"):
            return Reply(None, await request.build().send())
        stream = request.streamed_read_buffer_limit(0).build_streamed()
        return Reply(stream, await stream.__aenter__())
