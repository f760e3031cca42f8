"""Makes room at caches for uploads."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from contextlib import asynccontextmanager
from functools import partial
from itertools import chain, starmap
from typing import TypeVar

from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.catalogue.copies import space
from kestrel.catalogue.db.database import side_by_side
from kestrel.decisions.quota.payers import CacheFull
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
        again = [index for index, one in refused.items() if one in hopeful]
        if again and time.monotonic() < give_up:
            call.stand_aside()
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


async def _make_room(call: Call, refusals: Collection[CacheFull]) -> set[CacheFull]:
    """Returns those for which room is on its way."""
    cells = await name_cells.locate(call, (one.did for one in refusals))
    wanted: dict[tuple[int, int], list[CacheFull]] = defaultdict(list)
    for refusal in refusals:
        wanted[cells.get(refusal.did, 0), refusal.store.id].append(refusal)

    async def make(cell: int, store: int) -> list[CacheFull]:
        sizes = [one.size for one in wanted[cell, store]]
        fitting = await call.context.db.cell(cell).run(partial(space.make_room, store=store, sizes=sizes))
        return [one for one in wanted[cell, store] if one.size in fitting]

    return set(chain(*await side_by_side(starmap(make, wanted))))


def _answer(refusal: CacheFull, hopeful: set[CacheFull]) -> KestrelError:
    if refusal in hopeful:
        return ServiceUnavailable(f"{refusal.store.name} is making room. Try again shortly.")
    return UnsupportedOperation(refusal.message)
