"""Pauses and resumes all expiry, erasure and deletion."""

from datetime import datetime
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import pausing


class Pausing(Input):
    reason: Annotated[str, msgspec.Meta(max_length=1000)] | None = None


class Paused(msgspec.Struct):
    quiet_at: datetime  # No deletion that was decided earlier can land after this.


@route("GET", "/v1/deletion", Who.ADMIN)
async def show_deletion(call: Call) -> pausing.Deletion:
    return await call.read(pausing.state)


@route("POST", "/v1/deletion/pause", Who.ADMIN)
async def pause_deletion(call: Call, body: Pausing) -> Paused:
    async def work(tx: Tx) -> Paused:
        return Paused(await pausing.pause(tx, body.reason))

    return await call.write_once(work)


@route("POST", "/v1/deletion/resume", Who.ADMIN)
async def resume_deletion(call: Call) -> None:
    await call.write(pausing.resume)


ONE_CELL_ONLY = True
