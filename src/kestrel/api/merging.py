"""Calls about one file or rule share a statement or a transaction with the others that arrive at the same time."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from typing import Generic, TypeVar

from kestrel.api.call import Call
from kestrel.catalogue import dids, files, listings
from kestrel.catalogue.transaction import Tx
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.files import File
from kestrel.model.names import Did
from kestrel.runner.batcher import Batcher, BatchWork, batched_reads, batched_writes
from kestrel.runner.context import Context

Item = TypeVar("Item")
Result = TypeVar("Result")


class Merged(Generic[Item, Result]):
    """Work on a list of items that gives a result or a refusal for each."""

    def __init__(self, work: BatchWork[Item, Result], *, writes: bool) -> None:
        self._work, self._writes = work, writes

    def _batcher(self, context: Context) -> Batcher[Item, Result]:
        return batched_writes(context.db, self._work) if self._writes else batched_reads(context.db, self._work)

    def one(self, call: Call, item: Item) -> asyncio.Future[Result]:
        return call.shared(self._batcher)(item)

    async def each(self, call: Call, items: Iterable[Item | KestrelError]) -> list[Result | KestrelError]:
        """Each item succeeds or is refused by itself. An item that is a refusal already stays one."""
        given = list(items)
        started = [self.one(call, item) for item in given if not isinstance(item, KestrelError)]
        outcomes = iter(await asyncio.gather(*started, return_exceptions=True))
        return [item if isinstance(item, KestrelError) else refusal_or_result(next(outcomes)) for item in given]

    async def together(self, call: Call, items: Sequence[Item]) -> list[Result]:
        """All succeed, or the first refusal is raised and nothing is changed."""
        if len(items) == 1:
            return [await self.one(call, items[0])]

        async def work(tx: Tx) -> list[Result]:
            return without_refusals(await self._work(tx, list(items)))

        return await (call.write(work) if self._writes else call.read(work))


def refusal_or_result(outcome: Result | BaseException) -> Result | KestrelError:
    """A failure that is not the item's own fault fails the whole call, so that the client repeats it."""
    if isinstance(outcome, KestrelError) and not isinstance(outcome, ServiceUnavailable):
        return outcome
    if isinstance(outcome, BaseException):
        raise outcome
    return outcome


def without_refusals(outcomes: Iterable[Result | Exception]) -> list[Result]:
    results = []
    for outcome in outcomes:
        if isinstance(outcome, Exception):
            raise outcome
        results.append(outcome)
    return results


async def _files(tx: Tx, ids: list[int]) -> list[File | None]:
    found = await files.look(tx, ids)
    return [found.get(id_) for id_ in ids]


async def _entries(tx: Tx, names: list[Did]) -> list[dids.Entry | KestrelError]:
    found = await dids.find(tx, names)
    return [attempt(found.__getitem__, name) for name in names]


async def _descriptions(tx: Tx, names: list[Did]) -> list[listings.Description | KestrelError]:
    found = await dids.find(tx, names)
    described = await listings.describe(tx, [entry.id for entry in found.values()])
    still = dids.Entries((name, entry) for name, entry in found.items() if entry.id in described)
    return [attempt(lambda name: described[still[name].id], name) for name in names]


def attempt(function: Callable[[Item], Result], item: Item) -> Result | KestrelError:
    try:
        return function(item)
    except KestrelError as refusal:
        return refusal


FILES: Merged[int, File | None] = Merged(_files, writes=False)
ENTRIES: Merged[Did, dids.Entry] = Merged(_entries, writes=False)
DESCRIPTIONS: Merged[Did, listings.Description] = Merged(_descriptions, writes=False)
