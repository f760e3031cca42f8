"""A real API process on the cells of a `World`. No daemon runs, so a test decides when each step happens."""

import asyncio
from contextlib import asynccontextmanager
from datetime import timedelta
from unittest.mock import patch

from kestrel.catalogue.cells import grid_changes
from tests.support.api import running_api
from tests.support.cluster import Cluster

_PATIENT = {"Prefer": "wait"}  # On a busy machine a cell may seem silent for a moment.
_IMPATIENT = "from kestrel.api.cells import rule_cells; rule_cells.PATIENCE = 0\n"


class Asker:
    """It calls in a thread, since a transaction of the test's may be under way."""

    def __init__(self, http):
        self._http = http

    async def __call__(self, method, path, body=None, **query):
        return await asyncio.to_thread(self._http.ok, method, path, body, params=query, headers=_PATIENT)

    async def get(self, path, **query):
        return await self("GET", path, **query)

    async def text(self, method, path, body=None):
        reply = await asyncio.to_thread(self._http, method, path, body, _PATIENT)
        assert reply.ok, reply.text
        return reply.text

    async def refusal(self, method, path, body=None, headers=_PATIENT, **query):
        reply = await asyncio.to_thread(self._http, method, path, body, headers, params=query)
        assert not reply.ok, reply.text
        return reply

    async def state(self, name, where, **more):
        rule = {"did": f"t:{name}", "where": where, "account": "ada"} | more
        [placed] = await self("POST", "/v1/rules", {"rules": [rule]})
        assert not placed["error"], placed
        return placed

    async def progress(self, id_):
        return (await self("POST", "/v1/rules/progress", {"ids": [id_]})).get(id_)

    async def problems(self):
        return {one["kind"]: one for one in (await self.get("/v1/status"))["problems"]}


@asynccontextmanager
async def asking(world, folder):
    for cell, rig in enumerate(world.rigs):  # So the later cells' moments seem the earlier ones.
        await rig.advance(timedelta(hours=len(world.rigs) - cell))
    folder.mkdir()
    with patch.object(Cluster, "cells", 1), running_api(world.rigs[0].config.database_url, folder, _IMPATIENT) as root:
        await grid_changes.spread(world.db)
        yield Asker(root)
