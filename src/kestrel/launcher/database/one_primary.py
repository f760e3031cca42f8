"""Keeps a long piece of work, with all its connections and programs, on one server of the catalogue.

What it read there was current if it then commits there, since a deposed primary cannot commit.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass

from kestrel.catalogue.db.primary import Lookout, Server, at_server, servers_in
from kestrel.model.errors import ServiceUnavailable


@dataclass
class Chosen:
    server: Server | None = None  # None if there was no choice.
    deposed: bool = False

    def url(self, url: str) -> str:
        return at_server(url, self.server) if self.server else url


@asynccontextmanager
async def one_primary(url: str, advice: str) -> AsyncIterator[Chosen]:
    """A failover ends the work, which would otherwise wait for a server that may never answer."""
    chosen = Chosen()
    if len(servers_in(url)) < 2:
        yield chosen
        return

    def give_up() -> None:
        if chosen.server and not chosen.deposed:
            chosen.deposed = True
            limit.reschedule(0)

    try:
        async with asyncio.timeout(None) as limit:
            with closing(Lookout(url, give_up)) as lookout:
                chosen.server = await lookout.considered_primary()
                yield chosen
    except TimeoutError:
        if not chosen.deposed:
            raise
        raise ServiceUnavailable(f"The catalogue got another primary meanwhile. {advice}") from None
