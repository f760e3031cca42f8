"""A store's downtimes, and its drain."""

from datetime import datetime
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.grid import drain_reports, draining, stores
from kestrel.model.errors import InvalidObject
from kestrel.net.clock import clock

Moment = Annotated[datetime, msgspec.Meta(tz=True)]


class Downtime(Input):
    start: Moment | None = None  # None for now.
    end: Moment | None = None  # None until it is cancelled.


class Draining(Input):
    to: str | None = None  # An expression. None for the stores of the same type.
    move_rules: bool = False
    dead: bool = False  # Replicas that were declared lost are forgotten, with no call to the store.


@route("GET", "/v1/stores/{name}/downtime", Who.USER)
async def show_downtime(call: Call, name: str) -> Downtime:
    """The present or next one. With none, `start` is null."""
    store = await call.store(name)
    over = store.down_until and store.down_until <= clock.now()
    return Downtime() if over else Downtime(store.down_from, store.down_until)


@route("PUT", "/v1/stores/{name}/downtime", Who.ADMIN)
async def schedule_downtime(call: Call, name: str, body: Downtime) -> Downtime:
    """Replaces the one that was scheduled. Meanwhile the store is not read, written or deleted from."""
    now = clock.now()
    start, end = body.start or now, body.end
    if end and end <= max(start, now):
        raise InvalidObject("A downtime must end in the future, and after it starts. Nothing was changed.")
    await call.write(lambda tx: stores.change(tx, name, down_from=start, down_until=end))
    return Downtime(start, end)


@route("DELETE", "/v1/stores/{name}/downtime", Who.ADMIN)
async def cancel_downtime(call: Call, name: str) -> None:
    await call.write(lambda tx: stores.change(tx, name, down_from=None, down_until=None))


@route("PUT", "/v1/stores/{name}/drain", Who.ADMIN)
async def start_drain(call: Call, name: str, body: Draining) -> None:
    await call.write(lambda tx: draining.start(tx, name, body.to, move_rules=body.move_rules, dead=body.dead))


@route("GET", "/v1/stores/{name}/drain", Who.USER)
async def show_drain(call: Call, name: str) -> drain_reports.Report:
    return await call.read(lambda tx: drain_reports.report(tx, name))


@route("DELETE", "/v1/stores/{name}/drain", Who.ADMIN)
async def cancel_drain(call: Call, name: str) -> None:
    await call.write(lambda tx: draining.cancel(tx, name))
