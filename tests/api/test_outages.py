import asyncio
import time
from unittest.mock import Mock

import asyncpg
import pytest

from kestrel.api.gate.outages import BEAT, Outages
from kestrel.catalogue.db.database import Database
from kestrel.model.errors import ServiceUnavailable
from tests.support.relay import through_unix_socket


class Waiting:
    def __init__(self):
        self.headers = {}
        self.dismissed = asyncio.Event()

    def dismiss(self, response):
        self.dismissed.set()


async def test_refusals_end_even_if_the_catalogue_breaks_its_silence_with_an_error(postgres_server):
    flowing, first = asyncio.Event(), Waiting()
    async with through_unix_socket(postgres_server.url().replace(postgres_server.password, "wrong"), flowing) as url:
        outages = Outages(Database(url))
        outages.enter(first, time.monotonic())
        await asyncio.sleep(BEAT)
        watching = asyncio.create_task(outages.watch())
        await first.dismissed.wait()
        outages.leave(first)
        with pytest.raises(ServiceUnavailable):
            outages.enter(Waiting(), time.monotonic())
        flowing.set()
        with pytest.RaisesGroup(asyncpg.InvalidPasswordError):
            await watching
    outages.enter(Waiting(), time.monotonic())


async def test_a_far_catalogue_is_not_called_silent_while_a_connection_to_it_is_opened(monkeypatch):
    db = Database("postgresql://127.0.0.1:1/none")
    db.pool._round_trips.append(1.0)
    monkeypatch.setattr(db, "await_fence", lambda: asyncio.sleep(2))
    outages, request = Outages(db), Mock(headers={})
    outages.enter(request, time.monotonic() - 1)
    await outages.watch()
    request.dismiss.assert_not_called()
