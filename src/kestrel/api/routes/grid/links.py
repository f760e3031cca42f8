"""What operators say of the links between stores, and which links fail."""

from collections.abc import Callable
from datetime import datetime
from functools import partial

import msgspec
from msgspec.structs import replace

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.model.errors import InvalidObject, NotFound
from kestrel.model.links import Cost, LinkTerms, parse_rate
from kestrel.model.settings import LINKS


class LinkEnds(Input):
    source: str
    destination: str


class LinkChange(LinkEnds):
    cost: Cost | None = None
    rate: str | None = None
    off: bool | None = None


class StatedLink(msgspec.Struct):
    source: str
    destination: str
    cost: int | None
    rate: int | None
    off: bool | None


class BrokenLink(msgspec.Struct):
    source: str
    destination: str
    since: datetime
    error: str


class Links(msgspec.Struct):
    links: list[StatedLink]
    failing: list[BrokenLink]


@route("GET", "/v1/links", Who.USER)
async def list_links(call: Call) -> Links:
    """What has been set, the latest last, and the links whose breakers have tripped."""

    async def failing(tx: Tx) -> list[BrokenLink]:
        stores = tx.grid.stores
        known = (one for ends, one in tx.grid.network.broken.items() if stores.keys() >= set(ends))
        return [
            BrokenLink(stores[one.source].name, stores[one.destination].name, one.since, one.error) for one in known
        ]

    found = {(one.source, one.destination): one for cell in await call.everywhere(failing) for one in cell}
    stated = [StatedLink(*msgspec.structs.astuple(one)) for one in (await call.current_grid())[LINKS]]
    return Links(stated, [found[ends] for ends in sorted(found)])


@route("PUT", "/v1/links", Who.ADMIN)
async def set_link(call: Call, body: LinkChange) -> None:
    """Each end is a store or an expression. What is not given stays as it was set for the same two."""
    fields: dict[str, object] = {name: value for name in ("cost", "off") if (value := getattr(body, name)) is not None}
    if body.rate is not None:
        fields["rate"] = parse_rate(body.rate)
    if not fields:
        raise InvalidObject("Give a cost or a rate, or switch the link off or on.")
    index = (await call.current_grid()).index
    if len(index.spelled(body.source) | index.spelled(body.destination)) == 1:
        raise InvalidObject("A link needs two different stores.")
    await _change(call, body, lambda old: replace(old or LinkTerms(body.source, body.destination), **fields))


@route("DELETE", "/v1/links", Who.ADMIN)
async def remove_link(call: Call, query: LinkEnds) -> None:
    """Takes back all that was set with these very words."""

    def remove(old: LinkTerms | None) -> None:
        if not old:
            raise NotFound(f"Nothing is set from {query.source!r} to {query.destination!r}. See `kestrel link list`.")

    await _change(call, query, remove)


async def _change(call: Call, ends: LinkEnds, anew: Callable[[LinkTerms | None], LinkTerms | None]) -> None:
    await call.change_grid(partial(settings.change_link, ends=(ends.source, ends.destination), anew=anew))
