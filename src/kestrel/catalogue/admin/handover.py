"""Shuts out someone who has left, and gives all that is theirs to an heir.

Each step commits by itself and moves only what the leaver still has, so an interrupted handover is simply repeated.
"""

from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import Any, Literal, NamedTuple, cast

import msgspec

from kestrel.catalogue.admin import group_quotas, inheritances
from kestrel.catalogue.copies import files
from kestrel.catalogue.db import tries
from kestrel.catalogue.db.database import Database, T, Work
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx, side_by_side
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.erasure.held import files_of
from kestrel.catalogue.names import parts
from kestrel.catalogue.people import access, accounts, scopes
from kestrel.catalogue.policy import limits, quotas, revision
from kestrel.decisions.quota.budget import Budget
from kestrel.decisions.quota.inheritance import joined
from kestrel.model.accounts import ROOT, Account
from kestrel.model.cells import ID_BITS
from kestrel.model.errors import Conflict, InsufficientAccountLimit, InvalidObject, UnsupportedOperation
from kestrel.model.events import Event
from kestrel.model.units import format_size

SQL = statements_beside(__file__)

RULES_A_PAGE = 50
COLLECTIONS_A_PAGE = 200  # With several cells, where each takes a few locks.


class Item(msgspec.Struct):
    kind: Literal[
        "membership", "quota", "scope", "subscriptions", "collections", "files", "rules", "erasures", "refused"
    ]
    count: int = 1
    detail: str | None = None


class Parties(NamedTuple):
    leaver: Account
    heir: Account


Write = Callable[..., Awaitable[Any]]  # Like `Database.run`. It does so in cell 0, or `at` another.


async def _leaver(tx: Tx, name: str) -> Account:
    """A deleted account keeps its rules and data, so it needs an heir too."""
    return (await accounts.find(tx, [name])).get(name) or await accounts.named(tx, name)


async def parties(tx: Tx, leaver: str, heir: str) -> Parties:
    known = {leaver: await _leaver(tx, leaver), heir: await accounts.named(tx, heir)}
    if leaver in (heir, ROOT):
        raise UnsupportedOperation(f"{leaver} cannot be handed over{' to itself' * (leaver == heir)}.")
    if known[heir].status != "active":
        raise UnsupportedOperation(f"The account {heir} is {known[heir].status}. Nothing was changed.")
    return Parties(known[leaver], known[heir])


async def preview(tx: Tx, who: Parties) -> list[Item]:
    counts = await side_by_side(cell.rows(SQL.inventory, who.leaver.id) for cell in await tx.everywhere())
    rules, collections, file_count, subscriptions, orders = map(sum, zip(*chain(*counts), strict=True))
    return [
        *(Item("membership", detail=f"{identity} in {name}") for identity, name in await _memberships(tx, who.leaver)),
        *(_quota_item(expression, size) for expression, size in (await _new_limits(tx, who)).items()),
        *(Item("scope", detail=scope) for scope in await scopes.of_account(tx, who.leaver.id)),
        *(Item("subscriptions", subscriptions), Item("collections", collections)),
        *(Item("files", file_count), Item("rules", rules), Item("erasures", orders)),
    ]


async def hand_over(
    db: Database, who: Parties, write: Write, this_try: tries.Try | None = None, change_grid: Write | None = None
) -> AsyncIterator[list[Item]]:
    """Call it after `shut_out`. Yields what has been committed. The quota moves before the rules that need it.

    `change_grid` is like `write`, and returns once all cells have the change.
    """
    leaver, change_grid = who.leaver.id, change_grid or write
    cells: dict[int, Write] = {0: write} | {cell: partial(write, at=cell) for cell in db.grid.cells if cell}

    async def step(run: Write, work: Work[T], *, long: bool = False) -> T:
        async def while_shut_out(tx: Tx) -> T:
            if (await _leaver(tx, who.leaver.name)).status == "active":
                raise UnsupportedOperation(f"{who.leaver.name} is active again, so nothing more is handed over.")
            return await work(tx)

        return cast(T, await run(while_shut_out, long=long))

    async def tell(run: Write, work: Work[list[Item]], *, long: bool = False) -> list[Item]:
        async def noted(tx: Tx) -> list[Item]:
            await tries.note_part(tx, this_try, items := await work(tx))
            return items

        return await step(run, noted, long=long)

    async def call_off(tx: Tx) -> list[Item]:
        count = await erasures.call_off_for_leaver(tx, leaver, RULES_A_PAGE)
        return [Item("erasures", count)] if count else []

    record = await step(change_grid, lambda tx: tx.value(SQL.begin, leaver, who.heir.id))
    for run in cells.values():
        for items in await step(run, lambda tx: tries.parts(tx, this_try, list[Item])):
            yield items
        # First, since the rules that they ended come back, need the leaver's quota, and go to the heir.
        while items := await tell(run, call_off):
            yield items
    yield await tell(change_grid, partial(_give_rights, who=who))
    for run in cells.values():
        while True:
            yield (items := await tell(run, partial(_give_next_collections, who=who), long=True))
            if not db.grid.cells or not items[0].count:
                break
    for cell, run in cells.items():
        await step(run, lambda tx: tx.execute(SQL.doubt_keepers, leaver), long=True)
        if items := await tell(run, partial(give_waiting_rules, who=who)):
            yield items
        after = 0
        while page := await db.cell(cell).read(partial(_rules_after, account=leaver, after=after)):
            yield [item for id_, uuid in page for item in await give_rule(partial(tell, run), id_, uuid, who)]
            after = page[-1][0]
    await step(change_grid, partial(_remove_limits, leaver=who.leaver))
    for cell, run in cells.items():
        arriving = await step(run, lambda tx: tx.column(SQL.arriving, leaver), long=True)
        async for ids in pages_of_files(db.cell(cell), leaver, arriving):
            yield await tell(run, partial(give_files, who=who, ids=ids))
    for run in cells.values():
        await step(run, lambda tx: tx.execute(SQL.review_orders, leaver))  # Those that an administrator gave meanwhile.
        await step(run, lambda tx: tx.execute(SQL.note_done, record))
    await step(change_grid, lambda tx: tx.execute(SQL.finish, record))


async def pages_of_files(db: Database, owner: int, arriving: list[int]) -> AsyncIterator[list[int]]:
    """The registered ones come last, since an upload may become one of those at any moment."""
    for start in range(0, len(arriving), files.MOST_HELD):
        yield arriving[start : start + files.MOST_HELD]
    after = 0
    while ids := await db.read(partial(files_of, account=owner, after=after)):
        yield ids
        after = ids[-1]


async def _memberships(tx: Tx, leaver: Account) -> list[tuple[str, str]]:
    """Those of the leaver's own identities, in every account."""
    return [
        (identity, name)
        for identity in await tx.column(SQL.people, leaver.id)
        for name in sorted((await accounts.names_of(tx, await access.accounts_of(tx, identity))).values())
    ]


async def shut_out(tx: Tx, who: Parties) -> list[Item]:
    await accounts.hold(tx)
    deleted = (await _leaver(tx, who.leaver.name)).status == "deleted"
    async with access.keeping_an_administrator(tx):
        await accounts.save(tx, {who.leaver.name: {"status": "deleted" if deleted else "suspended", "admin": False}})
        memberships = await _memberships(tx, who.leaver)
        for identity, name in memberships:
            await access.remove_member(tx, identity, name)
    await tx.execute(SQL.note_leavers, who.leaver.id, [who.leaver.name, *(identity for identity, _ in memberships)])
    tx.events.append(Event("account.retired", detail=f"{who.leaver.name}, to {who.heir.name}"))
    return [Item("membership", detail=f"{identity} in {name}") for identity, name in memberships]


async def retired_among(tx: Tx, names: Iterable[str]) -> list[str]:
    """Of these accounts and identities."""
    return await tx.column(SQL.retired_among, list(names))


async def _new_limits(tx: Tx, who: Parties) -> dict[str, int | None]:
    """The heir's limits that change."""
    present = await limits.of(tx, [who.heir.id])
    left, own = dict(map(tuple, await tx.rows(SQL.limits_to_give, who.leaver.id, who.heir.id))), present[who.heir.id]
    both = joined(own, left, tx.grid.index)
    changed = (expression for expression in both if expression not in own or own[expression] != both[expression])
    return {expression: both[expression] for expression in sorted(changed) if tx.grid.index.matching(expression)}


def _quota_item(expression: str, size: int | None) -> Item:
    return Item("quota", detail=f"{expression}: {'unlimited' if size is None else format_size(size)}")


async def _give_rights(tx: Tx, who: Parties) -> list[Item]:
    leaver, heir = who
    await accounts.hold(tx)  # Two handovers to one heir must not add to the same old limits.
    new, owned = await _new_limits(tx, who), await scopes.of_account(tx, leaver.id)
    await inheritances.note(tx, leaver, heir, owned, new)
    await group_quotas.note_inheritance(tx, heir, new)
    await limits.set_limits(tx, {(heir.name, expression): size for expression, size in new.items()}, inherited=True)
    await tx.execute(SQL.note_limits_given, leaver.id, heir.id)
    await scopes.assign(tx, dict.fromkeys(owned, heir.name))
    return [
        *(_quota_item(expression, size) for expression, size in new.items()),
        *(Item("scope", detail=scope) for scope in owned),
        Item("subscriptions", len(await tx.column(SQL.subscriptions, leaver.id, heir.id))),
    ]


async def _remove_limits(tx: Tx, leaver: Account) -> None:
    """A rule that stays in force needs them for the files that join it."""
    left = partial(_rules_after, account=leaver.id, after=0)
    if not (await left(tx) or any((await tx.elsewhere(left)).values())):
        for expression in (await limits.of(tx, [leaver.id]))[leaver.id]:
            await limits.remove_of(tx, leaver, expression)


async def _rules_after(tx: Tx, account: int, after: int) -> list[tuple[int, str]]:
    """Those whose home is this cell."""
    first = tx.grid.cell << ID_BITS
    rows = await tx.rows(SQL.rules, account, max(after, first), RULES_A_PAGE)
    return [(id_, uuid.hex) for id_, uuid in rows if parts.is_home(tx, id_)]


async def give_waiting_rules(tx: Tx, who: Parties) -> list[Item]:
    """Before the others, so that one which is approved meanwhile is among those."""
    rows = await tx.rows(SQL.rule_requests, who.leaver.id, who.heir.id)
    why = f"It waits for approval, and {who.heir.name} has asked for the same."
    items = [Item("refused", detail=f"Rule {uuid.hex}: {why}") for uuid, moved in rows if not moved]
    return items + [Item("rules", len(rows) - len(items))] * (len(rows) > len(items))


async def give_rule(
    tell: Callable[[Work[list[Item]]], Awaitable[list[Item]]], id_: int, uuid: str, who: Parties
) -> list[Item]:
    """A rule that the heir cannot take stays in force under the leaver's name."""

    async def give(tx: Tx, *, gathering: bool = False) -> list[Item]:
        if (rule := await revision.take(tx, id_)) and rule.account == who.leaver.id:
            reserved = Counter[int]()
            for cell in await tx.everywhere() if gathering else [tx]:
                reserved.update(dict(map(tuple, await cell.rows(SQL.take_reserved, -who.leaver.id, who.heir.id))))
            plan = await revision.revise(tx, rule, account=who.heir.id, inherited=True)
            assert plan
            _reserve_for_the_rest(tx, who, reserved - plan.cost, plan.budget.copy())
            return [Item("rules")]
        return [Item("rules", 0)]

    try:
        with suppress(InsufficientAccountLimit):  # What is reserved for its files may be in other cells.
            return await tell(give)
        return await tell(partial(give, gathering=True))
    except (Conflict, InvalidObject) as refusal:
        return [Item("refused", detail=f"Rule {uuid}: {refusal.message}")]


def _reserve_for_the_rest(tx: Tx, who: Parties, sizes: Mapping[int, int], budget: Budget) -> None:
    """So that nothing else of the heir's takes the quota of the leaver's rules. See schema/handovers.sql."""
    for store, size in sizes.items():
        if (fits := min(size, budget.room(store))) > 0:
            budget.charge(store, int(fits))
            tx.defer(quotas.SQL.reserve, [(-who.leaver.id, store, who.heir.id, int(fits), None)])
            if tx.grid.cells:
                tx.spending.gains[who.heir.id][store] += int(fits)


async def _tell_cells(tx: Tx, heir: Account, kind: str, ids: list[int]) -> int | None:
    """Returns a serial that is later than any order in any cell, so that none of the heir's reaches what it gains."""
    if not (tx.crossing and ids):
        return None
    tx.crossing.subjects.add(ids[0])  # All cells then go on from the same serial.
    return int(max(await side_by_side(cell.value(SQL.note_gain, heir.id, kind) for cell in await tx.everywhere())))


async def _give_next_collections(tx: Tx, who: Parties) -> list[Item]:
    """With one cell, all of them. Otherwise a page of those whose home is this one."""
    ids = await tx.column(SQL.own_collections, who.leaver.id, COLLECTIONS_A_PAGE) if tx.grid.cells else None
    return await give_collections(tx, who, ids)


async def give_collections(tx: Tx, who: Parties, ids: list[int] | None) -> list[Item]:
    serial = await _tell_cells(tx, who.heir, "collections", ids or [])
    return [Item("collections", await tx.value(SQL.collections, who.leaver.id, who.heir.id, ids, serial))]


async def give_files(tx: Tx, who: Parties, ids: list[int]) -> list[Item]:
    """Under the hold, so that held copies and lost files move to the heir's totals."""
    async with files.hold(tx, ids) as held:
        theirs = [file for file in held.values() if file.owner == who.leaver.id]
        for file in theirs:
            file.owner = who.heir.id
        given = [file.id for file in theirs]
        await tx.execute(SQL.set_owner, given, who.heir.id, await _tell_cells(tx, who.heir, "files", given))
    return [Item("files", len(theirs))]
