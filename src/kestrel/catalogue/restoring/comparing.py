"""Compares restored cells with the catalogues that they have replaced: spares what those had, and lists the losses."""

from collections.abc import Callable, Mapping
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from datetime import datetime
from functools import partial
from itertools import chain
from typing import Protocol

from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.grid.ledger import MISSING, Restore
from kestrel.catalogue.restoring import differences, newer, origins, reprieves, witnesses
from kestrel.catalogue.restoring.newer import Lost
from kestrel.catalogue.restoring.replaced import Replaced
from kestrel.catalogue.restoring.witnesses import Witnesses

_LAPSED = (
    "With their accounts suspended, the erasures in the other cells lapse too, unless they are final. "
    "Their owners must ask again. To list them: kestrel events --kind erasure.lapsed"
)


class Call(Protocol):
    """`witnesses.called`, for one cell."""

    def __call__(self, line: datetime | None = None) -> AbstractAsyncContextManager[Witnesses]: ...


async def compare(called: Mapping[Database, Call], note: Callable[[Lost], None]) -> list[str]:
    """Returns notes for the operator. The lists, which read everything, are made in all cells side by side."""
    async with AsyncExitStack() as stack:
        sparing = {
            db: await stack.enter_async_context(call(await db.read(witnesses.line_of))) for db, call in called.items()
        }
        notes = await reprieves.repeat(sparing, note)
        for db in called:
            notes += chain(*await sparing[db].each(partial(_protect, db)))
    cells = {db.grid.cell for db in called}
    listed = (_list_cell(db, call, sparing[db], db.grid.cells.keys() - cells, note) for db, call in called.items())
    return [*notes, *chain(*await side_by_side(listed))]


async def _list_cell(
    db: Database, call: Call, sparing: Witnesses, further: set[int], note: Callable[[Lost], None]
) -> list[str]:
    notes = []
    async with call() as listing:
        await listing.each(partial(_list_losses, db, note))
    if further and sparing.has_gaps:
        notes += await _doubt_metadata(db, further, note)
        notes += [] if db.grid.cell else await _list_memberless(db, note)
        notes += [_LAPSED] * (not db.grid.cell and sparing.blind)
    of = f" of cell {db.grid.cell}" * bool(db.grid.cells)
    return notes + [
        f"The replaced catalogue {old.replaced}{of} cannot be read ({why}), so the list of losses may lack some."
        for old, why in (listing.unreadable | sparing.unreadable).items()
        if not old.replaced.endswith(MISSING)
    ]


async def _doubt_metadata(db: Database, further: set[int], note: Callable[[Lost], None]) -> list[str]:
    count = 0
    async for thing in differences.doubtful_metadata(db, further):
        note(thing)
        count += 1
    return [
        f"Collections of cell {db.grid.cell} that are up to date from other cells, but for their metadata: {count:,}. "
        "That is as in the backup, and any change since is lost. Have their owners check it."
    ] * bool(count)


async def _list_memberless(db: Database, note: Callable[[Lost], None]) -> list[str]:
    """The other cells gave cell 0 its newer accounts back, but only it had their people."""
    for name in (names := await db.read(lambda tx: tx.column(differences.SQL.memberless))):
        note(Lost("possible members", name, name, "it has none, so any who joined since the backup are lost"))
    return [
        f"Accounts with no member: {len(names):,}. Whoever was entered in one by hand since the backup is refused "
        "until you enter them again: kestrel account member ACCOUNT IDENTITY"
    ] * bool(names)


async def list_overdrawn(first: Database, note: Callable[[Lost], None]) -> list[str]:
    accounts = set()
    async for thing in differences.overdrawn(first):
        note(thing)
        accounts.add(thing.account)
    return [
        f"Accounts whose rules are over a limit: {len(accounts):,}, such as {name}. A rule that had ended may be back. "
        "They get no more there until they remove one, or you raise the limit."
        for name in sorted(accounts)[:1]
    ]


async def _protect(db: Database, restore: Restore, old: Replaced) -> list[str]:
    counts = {
        "Collections that stay monotonic": await differences.keep_monotonic(db, old),
        "Datasets that stay spared from a campaign": await differences.keep_out_of_campaigns(db, old),
        "Datasets that keep their exception from campaigns": await differences.keep_exceptions(db, old),
    }
    return [f"{what}: {count:,}." for what, count in counts.items() if count]


async def _list_losses(db: Database, note: Callable[[Lost], None], restore: Restore, old: Replaced) -> None:
    line = await db.read(witnesses.line_of)
    related = line and await old.read(witnesses.line_of) == line
    fork = await origins.fork_of(db, old) if related else None
    lists = [newer.lost(db, old, restore._replace(since=fork.began) if fork else restore)]
    for things in lists + ([differences.lost(db, old)] if related else []):
        async for thing in fork.own(things) if fork else things:
            note(thing)
