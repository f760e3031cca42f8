"""Pauses and resumes all expiry, erasure and deletion."""

from datetime import datetime
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import pausing
from kestrel.model.sums import folded
from kestrel.net.clock import clock
from kestrel.runner.notices import require_no_deaf_predecessor


class Pausing(Input):
    reason: Annotated[str, msgspec.Meta(max_length=1000)] | None = None


class Paused(msgspec.Struct):
    quiet_at: datetime  # No deletion that was decided earlier can land after this.


@route("GET", "/v1/deletion", Who.ADMIN)
async def show_deletion(call: Call) -> pausing.Deletion:
    """It is `paused` only if every cell is."""
    due = dict.fromkeys(("expired_rules", "erasures", "replicas", "bytes", "dark_files"), sum)
    return folded([await call.everywhere(pausing.state)], "", paused=all, **due)[0]


@route("POST", "/v1/deletion/pause", Who.ADMIN)
async def pause_deletion(call: Call, body: Pausing) -> Paused:
    async def work(tx: Tx) -> Paused:
        return Paused(await pausing.pause(tx, body.reason))

    paused = await call.change_grid(work)
    if call.grid.cells:  # Each went on deciding until it heard, which may be long after the first try.
        return Paused(max(await call.everywhere(pausing.quiet_at), key=clock.to_wall))
    return paused


@route("POST", "/v1/deletion/resume", Who.ADMIN)
async def resume_deletion(call: Call) -> None:
    call.stand_aside()
    await call.context.db.refresh_grid()
    await require_no_deaf_predecessor(call.grid)
    await call.change_grid(pausing.resume)
