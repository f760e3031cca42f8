"""Erases data, takes that back, and reports the last copies that no rule wants."""

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Annotated
from uuid import UUID

from msgspec import Meta

from kestrel.api.call import Call
from kestrel.api.dry_runs import write_or_try
from kestrel.api.table import Input, Who, nothing, route
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, held
from kestrel.catalogue.erasure.erasures import Erasure, Undone
from kestrel.catalogue.erasure.held import HeldFile, HeldPage, HeldTotal, Selection
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import accounts
from kestrel.model.names import Did, parse_did

PAGE = 1000


class Erasing(Input):
    id: UUID | None = None  # The same in each repeat of the request.
    dry_run: bool = False


class ErasureFilter(Input):
    account: str | None = None
    did: str | None = None


class Whose(Input):
    account: str | None = None


class HeldFilter(Input):
    account: str
    store: str | None = None
    pattern: Annotated[str, Meta(max_length=500)] = "*"  # Compiling it takes the square of its length.


@route("POST", "/v1/erasures/{scope}/{name}", Who.OWNER, adds=nothing, unbounded=True)
async def erase(call: Call, scope: str, name: str, query: Erasing) -> Erasure:
    """Ends the owner's rules on it. It is erased once no other rule covers it and the undo window has passed."""
    work = partial(erasures.erase, did=Did(scope, name), author=call.author, request=query.id)
    return await write_or_try(call, work, dry_run=query.dry_run)


@route("DELETE", "/v1/erasures/{scope}/{name}", Who.OWNER, unbounded=True)
async def undo_erasure(call: Call, scope: str, name: str) -> Undone:
    """The rules that the erasure ended are stated again, under their old ids."""
    work = partial(erasures.undo, did=Did(scope, name), author=call.author)
    return await call.write(tries.once(call.numbered_try, Undone, work))


@route("GET", "/v1/erasures", Who.USER)
async def list_erasures(call: Call, query: ErasureFilter) -> AsyncIterator[list[Erasure]]:
    name = parse_did(query.did) if query.did else None

    async def page(tx: Tx, after: int) -> tuple[list[Erasure], int]:
        did = (await dids.find(tx, [name]))[name].id if name else None
        rows = await erasures.page(tx, did=did, account=await _account(tx, query.account), after=after, size=PAGE)
        foretold = await erasures.by_rules(tx, did) if did else []
        return await erasures.describe(tx, rows) + foretold, rows[-1]["id"] if len(rows) == PAGE else 0

    after = None
    while after != 0:
        found, after = await call.read(partial(page, after=after or 0))
        yield found

    async def page_by_rules(tx: Tx, key: tuple[int, int]) -> tuple[list[Erasure], tuple[int, int] | None]:
        return await erasures.page_by_rules(tx, await _account(tx, query.account), key, PAGE)

    key = None if name else (0, 0)
    while key:
        found, key = await call.read(partial(page_by_rules, key=key))
        yield found


async def _account(tx: Tx, name: str | None) -> int | None:
    return None if name is None else (await accounts.named(tx, name)).id


@route("GET", "/v1/held", Who.USER)
async def total_held_copies(call: Call, query: Whose) -> list[HeldTotal]:
    """By account and store, the largest first."""

    async def work(tx: Tx) -> list[HeldTotal]:
        return await held.totals(tx, await _account(tx, query.account))

    return await call.read(work)


@route("GET", "/v1/held/files", Who.USER)
async def list_held_copies(call: Call, query: HeldFilter) -> AsyncIterator[list[HeldFile]]:
    selection = await _selection(call, query)
    async for found in _pages(lambda after: call.read(lambda tx: held.page(tx, selection, after))):
        yield found


@route("POST", "/v1/held/erase", Who.OWNER, adds=nothing, unbounded=True)
async def erase_held_copies(call: Call, body: HeldFilter) -> AsyncIterator[list[HeldFile]]:
    """Each page of the answer has been committed. Repeat the call to finish one that was cut short."""
    async for found in _changed(call, body, held.erase):
        yield found


@route("POST", "/v1/held/undo", Who.OWNER, adds=nothing, unbounded=True)
async def undo_erasure_of_held_copies(call: Call, body: HeldFilter) -> AsyncIterator[list[HeldFile]]:
    async for found in _changed(call, body, held.undo):
        yield found


async def _changed(
    call: Call, wanted: HeldFilter, change: Callable[[Tx, Selection, int, Author], Awaitable[HeldPage]]
) -> AsyncIterator[list[HeldFile]]:
    selection = await _selection(call, wanted)
    call.caller.require_owner(selection.account, f"the files of {wanted.account}")

    def page(after: int) -> Awaitable[HeldPage]:
        """One that an earlier try has changed is only listed again, since that may have been taken back."""
        return call.write(
            tries.once(call.numbered_try, HeldPage, lambda tx: change(tx, selection, after, call.author), part=after)
        )

    async for found in _pages(page):
        yield found


async def _selection(call: Call, wanted: HeldFilter) -> Selection:
    account = await call.read(lambda tx: accounts.named(tx, wanted.account))
    store = None if wanted.store is None else (await call.store(wanted.store)).id
    return Selection(account.id, store, wanted.pattern)


async def _pages(page: Callable[[int], Awaitable[HeldPage]]) -> AsyncIterator[list[HeldFile]]:
    after: int | None = 0
    while after is not None:
        found, after = await page(after)
        yield list(found.values())


ONE_CELL_ONLY = True
