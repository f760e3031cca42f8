"""Tries a store out."""

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.storage.selftest import check_store


class Trial(Input):
    peer: str | None = None  # A store to copy to and from. Without one, the store copies from itself.


class Outcome(msgspec.Struct):
    name: str
    problem: str | None


@route("POST", "/v1/stores/{rse}/test", Who.ADMIN)
async def try_store(call: Call, rse: str, body: Trial) -> list[Outcome]:
    """Writes, reads, copies and deletes a few small files in a folder of their own."""
    peer = await call.store(body.peer) if body.peer else None
    return [Outcome(*check) for check in await check_store(call.context.driver, await call.store(rse), peer)]
