"""Makes room at caches for uploads."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import TypeVar

from kestrel.api.call import Call
from kestrel.catalogue.copies import space
from kestrel.decisions.payers import CacheFull
from kestrel.model.errors import KestrelError, ServiceUnavailable, UnsupportedOperation

PATIENCE, LOOK_EVERY = 5.0, 0.5  # Seconds.

_Wanted = TypeVar("_Wanted")
_Done = TypeVar("_Done")


async def each_with_room(
    call: Call, wanted: Sequence[_Wanted], start: Callable[[Sequence[_Wanted]], Awaitable[list[_Done | KestrelError]]]
) -> list[_Done | KestrelError]:
    """Those that a full cache refuses are started again while it evicts, for a few seconds."""
    outcomes, give_up = await start(wanted), time.monotonic() + PATIENCE
    while refused := {index: one for index, one in enumerate(outcomes) if isinstance(one, CacheFull)}:
        hopeful = await _make_room(call, refused.values())
        for index, refusal in refused.items():
            outcomes[index] = _answer(refusal, hopeful)
        again = [index for index, one in refused.items() if one.size in hopeful[one.store.id]]
        if again and time.monotonic() < give_up:
            await asyncio.sleep(LOOK_EVERY)
            for index, outcome in zip(again, await start([wanted[index] for index in again]), strict=True):
                outcomes[index] = outcome
    return outcomes


@asynccontextmanager
async def making_room(call: Call) -> AsyncIterator[None]:
    """For a call that is refused as a whole."""
    try:
        yield
    except CacheFull as refusal:
        raise _answer(refusal, await _make_room(call, [refusal])) from None


async def _make_room(call: Call, refusals: Collection[CacheFull]) -> dict[int, set[int]]:
    """Returns the sizes for which room is on its way, by store."""
    wanted: dict[int, list[int]] = defaultdict(list)
    for refusal in refusals:
        wanted[refusal.store.id].append(refusal.size)
    run = call.context.db.run
    return {store: await run(partial(space.make_room, store=store, sizes=sizes)) for store, sizes in wanted.items()}


def _answer(refusal: CacheFull, hopeful: dict[int, set[int]]) -> KestrelError:
    if refusal.size in hopeful[refusal.store.id]:
        return ServiceUnavailable(f"{refusal.store.name} is making room. Try again shortly.")
    return UnsupportedOperation(refusal.message)


ONE_CELL_ONLY = True
