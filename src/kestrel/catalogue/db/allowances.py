"""Keeps several cells to one limit or capacity. See docs/cells.md.

Invariant: a fund's allowances add up to no more than it, and no cell commits with more drawn than its own.
Whoever moves allowance locks the payer in cell 0 first, and then in each cell that gives or takes.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Away, Retry, Tx, side_by_side
from kestrel.model.funds import Balance, Claim, Fund, Key, Uncounted

SQL = statements_beside(__file__)

Balances = dict[Fund, dict[Tx, Balance]]


class Short(Retry):
    """The work is rolled back, so that cell 0 can lend what it would have drawn."""

    def __init__(self, needs: Mapping[Fund, Balance]) -> None:
        super().__init__("this cell must borrow quota or room")
        self.needs = needs


async def balances(tx: Tx, funds: Collection[Fund]) -> dict[Fund, Balance]:
    rows = await tx.rows(SQL.balances, list(funds)) if funds else []
    return {fund: Balance(*row) for fund, row in zip(funds, rows, strict=True)}


async def present(tx: Tx, keys: Collection[Key]) -> list[Fund]:
    """Those funds as they are now."""
    sizes = {(row[0], row[1]): row[2] for row in await tx.rows(SQL.limits, {payer for payer, _ in keys})}
    found = {key: Fund.of_limit(tx.grid, *key, sizes[key]) for key in keys if key in sizes}
    found |= {key: Fund.of_store(tx.grid.stores[-key[0]]) for key in keys if -key[0] in tx.grid.stores}
    return [found.get(key) or Fund(*key) for key in keys]


async def cover(tx: Tx, *, rather_ahead: bool = False) -> None:
    """Borrows whatever the finished work lacks, in any of its cells, from as few others as will do.

    With `rather_ahead`, work that needs no other cell for itself is `Short` instead.
    """
    assert tx.crossing
    keys, short = set[Key](), set[int]()

    async def find_lack(member: Tx) -> None:
        await member.flush()
        grown = member.spending.grown()
        if grown and (lacking := await member.rows(SQL.lacking, grown, member.spending.claimed())):
            keys.update(map(tuple, lacking))
            short.add(member.grid.cell)

    async def tight(member: Tx) -> list[int]:
        grown = member.spending.grown()
        return await member.column(SQL.tight, grown, [one["payer"] for one in grown]) if grown else []

    await side_by_side(map(find_lack, tx.crossing.members))
    if not keys:
        return
    payers = {payer for payer, _ in keys}.union(*await side_by_side(map(tight, tx.crossing.members)))
    claimers = {fund: one for one in tx.crossing.members for fund in one.spending.claimed()}
    claimed = {fund.key: fund for fund in claimers}
    funds = [claimed.get(fund.key, fund) for fund in await present(tx, keys)]
    claims = {one: claimers[one].spending.claims[one] for one in funds if one in claimers and one.payer > 0}
    if beyond := await _seen_beyond(tx, {one: claims[one] for one in claims if one.payer not in tx.crossing.counted}):
        raise Uncounted(*beyond)
    if rather_ahead and tx.grid.cell and len(tx.crossing.members) == 1:
        needs = await balances(tx, funds)
        if unused(needs.values()) is not None:
            raise Short(needs)
    wanting = await _borrow(tx, short, partial(_take, tx, payers=payers), funds)
    if wanting and (silent := await _silent(tx)):
        as_lent = await _as_lent(tx, wanting)
        if wanting := await _lend_provisionally(await _take(tx, tx.grid.cells.keys() - silent, payers, as_lent)):
            uncounted = {one.payer for one in wanting if one.payer > 0 and one.key in claimed} - tx.crossing.counted
            raise Uncounted(*uncounted) if uncounted else Away(min(silent))  # The work may do without that charge.
    elif wanting:
        everywhere = await _take(tx, tx.grid.cells, payers, wanting)
        if passed := [one for one in wanting if one in claimers and not _holds(one, claimers[one], everywhere[one])]:
            accounts = [fund.payer for fund in passed if fund.payer > 0]
            raise Uncounted(*accounts) if accounts else Retry("another cell took the room first")
        await _lend_anew(everywhere)
        for member in tx.crossing.members:  # They have been judged, under locks that last until the commit.
            member.spending.claims = {one: claim for one, claim in member.spending.claims.items() if one not in wanting}


async def _seen_beyond(tx: Tx, claims: Mapping[Fund, Claim]) -> set[int]:
    """The accounts whose limits the work would pass, by a look without locks. So a refusal holds up nobody.

    This refuses nothing: the work is planned again on their use in all cells, and borrows if it fits after all.
    """
    assert tx.crossing
    if not claims:
        return set()
    ask = partial(balances, funds=list(claims))
    near = {member.grid.cell: await ask(member) for member in tx.crossing.members}
    try:
        near[0] = near.get(0) or await tx.glance(0, ask)
    except Away:
        return set()
    doubtful = [fund for fund in claims if (left := unused(own[fund] for own in near.values())) is None or left < 0]
    seen = await tx.in_each(partial(balances, funds=doubtful)) if doubtful else {}
    return {fund.payer for fund in doubtful if not _fits(fund, claims[fund], [own[fund] for own in seen.values()])}


async def lend_ahead(tx: Tx, cell: int, needs: Mapping[Fund, Balance]) -> None:
    """As far as there is enough. Cell 0 leads, so a borrower that goes down leaves no payer locked in another cell."""

    async def take(cells: Iterable[int], funds: Collection[Fund]) -> Balances:
        taken, there = await _take(tx, cells, {fund.payer for fund in needs}, funds), await tx.at(cell)
        for fund, held in taken.items():
            held[there] = held[there]._replace(drawn=max(held[there].drawn, needs[fund].drawn))
        return taken

    await _borrow(tx, [cell], take, needs)


async def _borrow(
    tx: Tx, short: Collection[int], take: Callable[..., Awaitable[Balances]], funds: Collection[Fund]
) -> Balances:
    """From cell 0, and then from others. Returns the funds of which they have too little."""
    if (wanting := await _pool(await take({0, *short}, funds=funds))) and (lenders := await _lenders(tx, wanting)):
        return await _pool(await take({0, *short, *lenders}, funds=wanting))
    return wanting


async def renew(tx: Tx, keys: Collection[Key]) -> None:
    """Lends these funds anew, by what each cell has drawn."""
    await _lend_anew(await _take(tx, tx.grid.cells, {payer for payer, _ in keys}, await present(tx, keys)))


async def beyond_reach(tx: Tx, funds: Collection[Fund], others: Iterable[int]) -> dict[Fund, int]:
    """How much of each may have been drawn outside this cell and those others, by a look without locks."""
    ask = partial(_lent, funds=funds)
    seen = {tx.grid.cell: await ask(tx)} | {cell: await tx.glance(cell, ask) for cell in others}
    reach = {fund: whole - rest for fund, (whole, rest) in _terms_without_the_rest(seen).items()}
    return {fund: (fund.whole or 0) - reach.get(fund, 0) for fund in funds}


async def drawn_at_lost_stores(tx: Tx, funds: Collection[Fund], others: Iterable[int]) -> dict[Key, int]:
    """By this cell and those others, at the stores that have left each fund and still count: see `_as_lent`."""
    lost = [
        msgspec.structs.replace(fund, stores=stores)
        for fund, lent in zip(funds, await _as_lent(tx, funds), strict=True)
        if (stores := tuple(set(lent.stores or ()) - set(fund.stores or ())))
    ]
    if not lost:
        return {}
    ask = partial(balances, funds=lost)
    seen = [await ask(tx)] + [await tx.glance(cell, ask) for cell in others]
    return {fund.key: sum(own[fund].drawn for own in seen) for fund in lost}


async def left_without_silent(tx: Tx, funds: Collection[Fund]) -> dict[Key, int]:
    """How much the cells that answer have left of each, by a look without locks. Nothing if all do, or not cell 0."""
    as_lent = await _as_lent(tx, funds)
    seen = await tx.in_each(partial(balances, funds=as_lent))
    if not (silent := tx.grid.cells.keys() - seen.keys()) or 0 in silent:
        return {}
    return {
        fund.key: (fund.whole or 0) - beyond - sum(one[fund].drawn for one in seen.values())
        for fund, beyond in (await beyond_reach(tx, as_lent, seen.keys() - {tx.grid.cell})).items()
        if beyond < (fund.whole or 0)
    }


async def _lent(tx: Tx, funds: Collection[Fund]) -> dict[Fund, tuple[int, int]]:
    """Of the last lending: the whole, and this cell's part."""
    return {fund: (row["whole"], row["bytes"]) for fund, row in (await _bounding(tx, funds)).items()}


async def _as_lent(tx: Tx, funds: Collection[Fund]) -> list[Fund]:
    """With the stores that each has lost since. Without all cells those still count, as they might come back."""
    wider = {fund: tuple(row["stores"]) for fund, row in (await _bounding(tx, funds)).items() if row["stores"]}
    return [msgspec.structs.replace(fund, stores=wider.get(fund, fund.stores)) for fund in funds]


async def _bounding(tx: Tx, funds: Collection[Fund]) -> dict[Fund, Any]:
    """Their rows. One that lacks any of its fund's stores bounds nothing, and is left out."""
    rows = {(row[0], row[1]): row for row in await tx.for_all(SQL.lent, (fund.key for fund in funds))}
    return {
        fund: row
        for fund in funds
        if (row := rows.get(fund.key)) and set(fund.stores or ()) <= set(row["stores"] or ())
    }


def _terms_without_the_rest(seen: Mapping[int, Mapping[Fund, tuple[int, int]]]) -> dict[Fund, tuple[int, int]]:
    """The most that all allowances may add up to, and how much of it the other cells have.

    Cell 0 is in every lending, so its whole is the latest. It cannot grow without the others: their allowances would
    then not lapse if the fund shrank again.
    """
    return {
        fund: (min(whole, fund.whole), max(0, whole - sum(own[fund][1] for own in seen.values())))
        for fund, (whole, _) in seen[min(seen)].items()
        if fund.whole is not None and all(fund in own for own in seen.values())
    }


async def _silent(tx: Tx) -> set[int]:
    """All other cells have then joined the transaction."""
    silent = set(tx.grid.cells)

    async def join(cell: int) -> None:
        with suppress(Away):
            await tx.at(cell)
            silent.remove(cell)

    await side_by_side(map(join, tx.grid.cells))
    return silent


async def _lend_provisionally(taken: Balances) -> Balances:
    """Anew, among these cells. What the others were lent counts as spent. Returns the funds that do not allow that."""
    cells = next(iter(taken.values()))
    terms = _terms_without_the_rest({there.grid.cell: await _lent(there, taken) for there in cells})
    wanting, lent, left = dict(taken), {}, {}
    for fund, (whole, rest) in terms.items():
        if (size := whole - rest - sum(one.drawn for one in taken[fund].values())) >= 0:
            capped = msgspec.structs.replace(fund, whole=whole)
            lent[capped], left[capped] = wanting.pop(fund), size
    await _share_out(lent, left, anew=True)
    return wanting


async def _take(tx: Tx, cells: Iterable[int], payers: Collection[int], funds: Collection[Fund]) -> Balances:
    async def take(cell: int) -> tuple[Tx, dict[Fund, Balance]]:
        there = await tx.at(cell)
        await there.execute(SQL.lock, sorted(payers))
        return there, await balances(there, funds)

    await tx.at_each(cells)  # So a cell that is away is found before anything is locked.
    found = dict([await take(0), *await side_by_side(take(cell) for cell in cells if cell)])
    return {fund: {there: own[fund] for there, own in found.items()} for fund in funds}


def unused(held: Iterable[Balance]) -> int | None:
    """None if the allowances have lapsed."""
    each = list(held)
    return None if any(one.allowance is None for one in each) else sum(one.unused for one in each)


async def _pool(taken: Balances) -> Balances:
    """Shares out what these cells have left between them. Returns the funds of which that is too little."""
    left = {fund: unused(held.values()) for fund, held in taken.items()}
    enough = {fund: size for fund, size in left.items() if size is not None and size >= 0}
    await _share_out(taken, enough, anew=False)
    return {fund: held for fund, held in taken.items() if fund not in enough}


async def _lenders(tx: Tx, wanting: Balances) -> set[int]:
    """The further cells that have most left, by a look without locks. One that is silent is passed over."""
    lacks = {fund: -size for fund, held in wanting.items() if (size := unused(held.values())) is not None}
    seen = await tx.elsewhere(partial(balances, funds=list(lacks)), leaving_out_silent=True) if lacks else {}
    chosen = set()
    for fund, lack in lacks.items():
        asked = {there.grid.cell for there in wanting[fund]}
        for size, cell in sorted(((own[fund].unused, cell) for cell, own in seen.items()), reverse=True):
            if lack > 0 and size > 0 and cell not in asked:
                chosen.add(cell)
                lack -= size
    return chosen


def _holds(fund: Fund, claimer: Tx, held: Mapping[Tx, Balance]) -> bool:
    claim = claimer.spending.claims[fund]
    if _fits(fund, claim, held.values()):
        return True
    drawn = sum(one.drawn for one in held.values())
    return claim.others_had is not None and drawn - held[claimer].drawn <= claim.others_had


def _fits(fund: Fund, claim: Claim, held: Collection[Balance]) -> bool:
    drawn, locked = sum(one.drawn for one in held), sum(one.locked for one in held)
    return fund.whole is None or (locked <= fund.whole and drawn <= fund.whole + claim.excess)


async def _lend_anew(everywhere: Balances) -> None:
    """A fund that is overdrawn has no allowances, so each charge to it is judged by all cells."""
    drawn = {fund: sum(one.drawn for one in held.values()) for fund, held in everywhere.items()}
    left = {fund: fund.whole - size for fund, size in drawn.items() if fund.whole is not None and size <= fund.whole}
    await _share_out(everywhere, left, anew=True)
    for fund in everywhere.keys() - left.keys():
        for there in everywhere[fund]:
            there.defer(SQL.drop, [fund.key])


async def _share_out(taken: Balances, left: Mapping[Fund, int], *, anew: bool) -> None:
    """Cell 0 keeps at least half, so that it alone can meet most needs."""
    rows: dict[Tx, list[dict[str, Any]]] = defaultdict(list)
    for fund, size in left.items():
        for there, balance in taken[fund].items():
            share = size // (2 * (cells := len(there.grid.cells)))
            own = share if there.grid.cell else size - share * (len(taken[fund]) - 1)
            amounts = {"cells": cells, "bytes": balance.drawn + own, "margin": own // 8}
            amounts["provisional"] = anew and len(taken[fund]) < cells
            rows[there].append(msgspec.structs.asdict(fund) | amounts)
    await side_by_side(there.execute(SQL.put, own, anew) for there, own in rows.items())
