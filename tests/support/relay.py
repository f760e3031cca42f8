"""A Unix socket that leads to a test's database."""

import asyncio
import tempfile
from contextlib import asynccontextmanager, closing, suppress
from urllib.parse import urlsplit


@asynccontextmanager
async def through_unix_socket(database_url, flowing=None, delay=0):
    """Yields the URL. No new connection gets through until the event `flowing` is set."""
    url = urlsplit(database_url)

    async def pump(reader, writer):
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                if delay:
                    await asyncio.sleep(delay)
                writer.write(data)

    async def relay(reader, writer):
        if flowing:
            await flowing.wait()
        answers, requests = await asyncio.open_connection(url.hostname, url.port)
        await asyncio.gather(pump(reader, requests), pump(answers, writer))

    with tempfile.TemporaryDirectory() as folder:  # A socket's path must be short.
        server = await asyncio.start_unix_server(relay, f"{folder}/.s.PGSQL.5432")
        with closing(server):
            yield f"postgresql://{url.username}:{url.password}@{url.path}?host={folder}&port=5432"
