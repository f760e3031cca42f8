"""A process that has been idle remembers tokens which may have been revoked long ago."""

import asyncio
import math

from kestrel.api.access.authentication import Authenticator
from kestrel.api.lists import Lists
from kestrel.catalogue.people import access
from tests.api.test_cost_of_calls import Client, clients_of
from tests.support.rig import running_rig


async def test_a_revoked_token_gets_no_answer_if_another_list_catches_up_first(database_url, tmp_path, monkeypatch):
    monkeypatch.setattr("kestrel.api.lists.CONFIRMED_FOR", math.inf)
    async with running_rig(database_url, tmp_path) as rig, clients_of(rig) as (client, *_):
        await rig.upload("file", "A")
        asking = "/replicas/list", {"dids": [{"scope": "t", "name": "file"}]}
        assert b'"rses"' in await client.ask(*asking)
        await rig.db.run(access.revoke_all)
        monkeypatch.setattr("kestrel.api.access.authentication.TRUSTED_FOR", 0)
        gathered = asyncio.Queue()
        with monkeypatch.context() as held:
            held.setattr(Lists, "_begin", lambda *which: gathered.put_nowait(which))
            answer = client.ask(*asking)
            lists, route = await gathered.get()
            await lists._shared[Authenticator].catch_up()
        monkeypatch.setattr(Client, "write", lambda self, data: self._answer.set_result(data))
        monkeypatch.setattr("kestrel.api.access.authentication.TRUSTED_FOR", math.inf)
        lists._begin(route)
        assert (await answer).startswith(b"HTTP/1.1 401")
