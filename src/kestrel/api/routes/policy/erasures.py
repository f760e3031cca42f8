"""Erases data, takes that back, and reports the last copies that no rule wants."""

from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import Annotated
from uuid import UUID

from msgspec import UNSET, Meta

from kestrel.api import dates
from kestrel.api.call import Call
from kestrel.api.cells import rule_cells
from kestrel.api.rules import previews
from kestrel.api.table import IN_STEPS, Input, Who, nothing, route
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, forecast, held
from kestrel.catalogue.erasure.erasures import Erasure, Undone
from kestrel.catalogue.erasure.held import HeldFile, HeldPage, HeldTotal, Selection
from kestrel.catalogue.names import dids, homes, parts
from kestrel.catalogue.names.dids import Author, Entry
from kestrel.catalogue.people import accounts
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError
from kestrel.model.files import DidKind
from kestrel.model.names import Did, parse_did
from kestrel.model.sums import folded
from kestrel.net.clock import clock

PAGE = 1000


class Erasing(Input):
    id: UUID | None = None  # The same in each repeat of the request.
    dry_run: bool = False
    seen: str | None = None  # From a dry run.


class ErasureFilter(Input):
    account: str | None = None
    did: str | None = None
    beneath: bool = False  # With `did`, also those of what is in it.


class Threatened(Input):
    dids: Annotated[list[str], Meta(max_length=PAGE)]


class Whose(Input):
    account: str | None = None


class HeldFilter(Input):
    account: str
    store: str | None = None
    pattern: Annotated[str, Meta(max_length=500)] = "*"  # Compiling it takes the square of its length.


@route("POST", "/v1/erasures/{scope}/{name}", Who.OWNER, adds=nothing, unbounded=True)
async def erase(call: Call, scope: str, name: str, query: Erasing) -> Erasure:
    """Ends the owner's rules on it. It is erased once no other rule covers it and the undo window has passed."""

    async def work(tx: Tx) -> Erasure:
        erasure = await erasures.erase(tx, Did(scope, name), call.author, query.id)
        if query.dry_run or query.seen is not None:
            previews.require_same(query.seen, seen := await previews.of_erasure(tx, Did(scope, name), erasure))
            erasure.seen = seen if query.dry_run else UNSET
        return erasure

    return await rule_cells.change(call, Did(scope, name), work, dry_run=query.dry_run)


@route("DELETE", "/v1/erasures/{scope}/{name}", Who.OWNER, unbounded=True)
async def undo_erasure(call: Call, scope: str, name: str) -> Undone:
    """The rules that the erasure ended are stated again, under their old ids."""
    work = partial(erasures.undo, did=Did(scope, name), author=call.author)
    undone = await rule_cells.change(call, Did(scope, name), work)
    undone.threats = [*undone.threats, *await _threats_beneath(call, Did(scope, name))]
    return undone


async def _threats_beneath(call: Call, did: Did) -> list[str]:
    """Asked after the commit, so that no long search or distant cell can cost the undo."""

    async def as_found(_: Tx, entry: Entry) -> Entry:
        return entry

    try:
        entry = await rule_cells.about(call, did, as_found)
        return [] if entry.kind is DidKind.FILE else await forecast.to_keep(call.context.db, entry.id, str(did))
    except KestrelError as error:
        return [f"What is in {did} could not be checked: {error.message} See: kestrel erase --list {did}"]


@route("GET", "/v1/erasures", Who.USER)
async def list_erasures(call: Call, query: ErasureFilter) -> AsyncIterator[list[Erasure]]:
    if query.did:
        async for some in _erasures_of(call, parse_did(query.did), beneath=query.beneath):
            yield some
        return

    async def page(tx: Tx, after: int) -> tuple[list[Erasure], int]:
        rows = await erasures.page(tx, account=await _account(tx, query.account), after=after, size=PAGE)
        return await erasures.describe(tx, rows), rows[-1]["id"] if len(rows) >= PAGE else 0

    async def ordered(db: Database) -> AsyncIterator[list[Erasure]]:
        after = None
        while after != 0:
            found, after = await db.read(partial(page, after=after or 0))
            yield found

    async def page_by_rules(tx: Tx, key: tuple[int, int]) -> tuple[list[Erasure], tuple[int, int] | None]:
        return await erasures.page_by_rules(tx, await _account(tx, query.account), key, PAGE)

    async def foretold(db: Database) -> AsyncIterator[list[Erasure]]:
        key: tuple[int, int] | None = (0, 0)
        while key:
            found, key = await db.read(partial(page_by_rules, key=key))
            yield found

    for pages_of in ordered, foretold:
        async for some in interleaved(call.context.db, pages_of):
            yield some


async def _erasures_of(call: Call, did: Did, *, beneath: bool) -> AsyncIterator[list[Erasure]]:
    db, told = call.context.db, set[int]()

    async def described(ids: list[int]) -> list[Erasure]:
        by_home = homes.by_cell({id_: home_of(id_) for id_ in ids if id_ not in told})
        told.update(ids)
        return [one for cell, own in by_home.items() for one in await call.read(partial(erasures.of, ids=own), at=cell)]

    ids = await rule_cells.about(call, did, lambda tx, entry: erasures.concerning(tx, entry.id))
    yield await described(ids)
    for cell in await parts.where(db, ids[:1]) if beneath else ():
        async for some in forecast.all_beneath(db.cell(cell), ids[0]):
            yield await described(some)


@route("POST", "/v1/threats", Who.USER)
async def list_threats(call: Call, body: Threatened) -> list[str]:
    """In words: what will erase these DIDs themselves, and how to cancel that. It changes nothing."""

    async def there(tx: Tx, names: list[Did]) -> dict[Did, list[str]]:
        entries = await dids.find_part(tx, names)
        found = await forecast.threats(tx, await forecast.near(tx, [entry.id for entry in entries.values()]))
        return {did: forecast.in_words(str(did), found.get(entry.id, [])) for did, entry in entries.items()}

    told = await homes.read(call.context.db, list(dict.fromkeys(map(parse_did, body.dids))), there)
    return [line for lines in told.values() for line in lines]


async def _account(tx: Tx, name: str | None) -> int | None:
    return None if name is None else (await accounts.named(tx, name)).id


@route("GET", "/v1/held", Who.USER)
async def total_held_copies(call: Call, query: Whose) -> list[HeldTotal]:
    """By account and store, the largest first."""

    async def work(tx: Tx) -> list[HeldTotal]:
        return await held.totals(tx, await _account(tx, query.account))

    totals = folded(await call.everywhere(work), "account store", files=sum, bytes=sum)
    return sorted(totals, key=lambda one: (-one.bytes, one.account))


@route("GET", "/v1/held/files", Who.USER)
async def list_held_copies(call: Call, query: HeldFilter) -> AsyncIterator[list[HeldFile]]:
    selection = await _selection(call, query)
    async for found in _pages(call, lambda at, after: call.read(lambda tx: held.page(tx, selection, after), at=at)):
        yield found


@route("POST", "/v1/held/erase", Who.OWNER, adds=nothing, unbounded=True, repeats=IN_STEPS)
async def erase_held_copies(call: Call, body: HeldFilter) -> AsyncIterator[list[HeldFile]]:
    """Each page of the answer has been committed. Repeat the call to finish one that was cut short."""
    async for found in _changed(call, body, held.erase):
        yield found


@route("POST", "/v1/held/undo", Who.OWNER, adds=nothing, unbounded=True, repeats=IN_STEPS)
async def undo_erasure_of_held_copies(call: Call, body: HeldFilter) -> AsyncIterator[list[HeldFile]]:
    async for found in _changed(call, body, held.undo):
        yield found


async def _changed(
    call: Call, wanted: HeldFilter, change: Callable[[Tx, Selection, int, Author], Awaitable[HeldPage]]
) -> AsyncIterator[list[HeldFile]]:
    selection = await _selection(call, wanted)
    call.caller.require_owner(selection.account, f"the files of {wanted.account}")

    async def page(at: int, after: int) -> HeldPage:
        """One that an earlier try has changed is only listed again, since that may have been taken back."""
        work = tries.step(call.numbered_try, after, HeldPage, lambda tx: change(tx, selection, after, call.author))
        return dates.of_cell(await call.write(work, at=at), at)

    async for found in _pages(call, page):
        yield found


async def _selection(call: Call, wanted: HeldFilter) -> Selection:
    account = await call.read(lambda tx: accounts.named(tx, wanted.account))
    store = None if wanted.store is None else (await call.store(wanted.store)).id
    return Selection(account.id, store, wanted.pattern)


def _pages(call: Call, page: Callable[[int, int], Awaitable[HeldPage]]) -> AsyncIterator[list[HeldFile]]:
    """`page` is given a cell, and the id to go on after."""

    async def of_cell(db: Database) -> AsyncIterator[list[HeldFile]]:
        after: int | None = 0
        while after is not None:
            found, after = await page(db.grid.cell, after)
            yield list(found.values())

    return interleaved(call.context.db, of_cell, lambda file: clock.to_wall(file.created_at))
