"""A store's downtimes, and its drain."""

from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.admin import drain_reports, draining
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.model.timeline import WallTime
from kestrel.net.clock import clock

Moment = Annotated[WallTime, msgspec.Meta(tz=True)]


class Downtime(Input):
    start: Moment | None = None  # None for now.
    end: Moment | None = None  # None until it is cancelled.


class Downtimes(Downtime):
    later: list[Downtime] = msgspec.field(default_factory=list)


class Cancelling(Input):
    start: Moment | None = None  # Of the one to cancel. None for all.


class Draining(Input):
    to: str | None = None  # An expression. None for the stores of the same type.
    move_rules: bool = False
    dead: bool = False  # Replicas that were declared lost are forgotten, with no call to the store.


@route("GET", "/v1/stores/{name}/downtime", Who.USER)
async def show_downtime(call: Call, name: str) -> Downtimes:
    """The present or next one, and those after it. With none, `start` is null."""
    planned = [one for one in (await call.store(name)).downtimes if not one.over(clock.wall())]
    return Downtimes(*planned[0], [Downtime(*one) for one in planned[1:]]) if planned else Downtimes()


@route("PUT", "/v1/stores/{name}/downtime", Who.ADMIN)
async def schedule_downtime(call: Call, name: str, body: Downtime) -> Downtime:
    """Adds one, or corrects one that it overlaps. Meanwhile the store is not read, written or deleted from."""

    async def work(tx: Tx) -> Downtime:
        return Downtime(*await stores.schedule_downtime(tx, name, body.start, body.end))

    return await call.change_grid(work)


@route("DELETE", "/v1/stores/{name}/downtime", Who.ADMIN)
async def cancel_downtime(call: Call, name: str, query: Cancelling) -> None:
    await call.change_grid(lambda tx: stores.cancel_downtimes(tx, name, query.start))


@route("PUT", "/v1/stores/{name}/drain", Who.ADMIN)
async def start_drain(call: Call, name: str, body: Draining) -> None:
    await call.change_grid(lambda tx: draining.start(tx, name, body.to, move_rules=body.move_rules, dead=body.dead))


@route("GET", "/v1/stores/{name}/drain", Who.USER)
async def show_drain(call: Call, name: str) -> drain_reports.Report:
    return await drain_reports.of_all(call.context.db, name)


@route("DELETE", "/v1/stores/{name}/drain", Who.ADMIN)
async def cancel_drain(call: Call, name: str) -> None:
    await call.change_grid(lambda tx: draining.cancel(tx, name))
