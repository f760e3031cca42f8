"""Activities' weights and pauses, and the shares that they have had."""

import asyncio
import difflib
from collections import Counter
from datetime import timedelta

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import settings
from kestrel.catalogue.people import accounts
from kestrel.catalogue.queues import traffic
from kestrel.catalogue.views import activities
from kestrel.model.activities import Name, Names, Weight
from kestrel.model.errors import InvalidObject, ServiceUnavailable
from kestrel.model.settings import ACTIVITY_ACCOUNTS, ACTIVITY_WEIGHTS, PAUSED_ACTIVITIES
from kestrel.model.units import parse_duration

CHECKING = 5.0  # Seconds.


class Changed(msgspec.Struct):
    unused: bool  # It was paused or resumed, though no rule has it.


class ActivityChange(Input):
    name: Name
    weight: Weight | None = None
    paused: bool | None = None
    accounts: Names | None = None


class Span(Input):
    to: str = "*"  # The destinations.
    last: str = "10min"


class ActivityShare(msgspec.Struct):
    name: str
    weight: float
    paused: bool
    files: int
    bytes: int
    share: float  # Of the bytes that were copied, from 0 to 1.
    accounts: list[str]  # That get a weight above 1, besides administrators.


@route("GET", "/v1/activities", Who.USER)
async def list_activities(call: Call, query: Span) -> list[ActivityShare]:
    """Those that have a weight, are paused or have had copies lately, the busiest first."""
    grid, files, sizes = await call.current_grid(), Counter[str](), Counter[str]()
    stores, last = grid.index.spelled(query.to), parse_duration(query.last)
    if not timedelta() < last <= traffic.KEPT:
        raise InvalidObject(f"Shares are known for up to the last hour, not for {query.last[:100]!r}.")
    for rows in await call.everywhere(lambda tx: activities.copied(tx, stores, last)):
        for name, count, size in rows:
            files[name] += count
            sizes[name] += size
    weights, paused, total = grid[ACTIVITY_WEIGHTS], grid[PAUSED_ACTIVITIES], sizes.total() or 1
    return [
        ActivityShare(
            name,
            weights.get(name, 1),
            name in paused,
            files[name],
            sizes[name],
            sizes[name] / total,
            grid[ACTIVITY_ACCOUNTS].get(name, []),
        )
        for name in sorted({*weights, *paused, *+files}, key=lambda name: (-sizes[name], name))
    ]


@route("PUT", "/v1/activities", Who.ADMIN)
async def set_activity(call: Call, body: ActivityChange) -> Changed:
    """What is not given stays as it is."""
    if body.weight is None and body.paused is None and body.accounts is None:
        raise InvalidObject("Give a weight or accounts, or say whether the activity is paused.")
    unused = body.paused is not None and body.weight is None and await _is_unused(call, body.name, body.paused)

    async def change(tx: Tx) -> Changed:
        await accounts.require(tx, body.accounts or [])
        await settings.change_activity(tx, body.name, body.weight, body.paused, body.accounts)
        return Changed(unused)

    return await call.change_grid(change)


async def _is_unused(call: Call, name: str, pausing: bool) -> bool:
    """Refuses a slip for a known activity. A pause may be urgent, so it goes unchecked if the cells are slow."""
    grid = await call.current_grid()
    known = {*grid[ACTIVITY_WEIGHTS], *(() if pausing else grid[PAUSED_ACTIVITIES])}
    if name in known:
        return False
    try:
        async with asyncio.timeout(CHECKING):
            known.update(*await call.everywhere(lambda tx: activities.like(tx, name)))
    except (ServiceUnavailable, TimeoutError):
        return False
    spellings = {one.lower(): one for one in known}
    if name not in known and (close := difflib.get_close_matches(name.lower(), spellings, n=1, cutoff=0.8)):
        raise InvalidObject(
            f"No rule has the activity {name!r}. Did you mean {spellings[close[0]]!r}? If not, give it a weight first."
        )
    return name not in known
