"""Takes a call to the cells of its names. Calls that arrive together share their questions to the directory."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, Generic, TypeVar

from kestrel.api.batching import pooling
from kestrel.api.batching.merging import MOST_MERGED, Merged
from kestrel.api.call import Call
from kestrel.api.cells import own_scopes
from kestrel.catalogue.db.database import Work
from kestrel.catalogue.db.directory import Answer, N
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import spread_collections
from kestrel.catalogue.names import claims, dids, homes
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.decisions.files.births import Birth
from kestrel.model.directory import key_of
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.names import Did
from kestrel.runner.batcher import Batcher, BatchWork
from kestrel.runner.context import Context
from kestrel.runner.pace import PROMPT, Patience

T = TypeVar("T")
Item = TypeVar("Item")
Cells = Mapping[Did, int]
Wishes = Mapping[N, int | None]

FIRST_CREDIT, MOST_CREDIT = 1000, 10_000
LIST_PATIENCE = 2.0  # Seconds.


def _asker(patience: Patience, context: Context, partly: bool = True) -> Batcher[Wishes[Any], dict[Any, int] | None]:
    """A call that must wait until the directory is vouched for gets None, so that it holds up no other."""

    async def ask(calls: list[Wishes[N]]) -> list[dict[N, int] | None]:
        wishes = {did: wish for one in reversed(calls) for did, wish in one.items()}
        found = await homes.ask(context.own.db, wishes, partly=partly)
        assert isinstance(found, Answer)
        return [found.only(one) if found.unsure.isdisjoint(one) else None for one in calls]

    return Batcher(ask, patience)


_READ = pooling.pooled("directory", partial(_asker, Patience(PROMPT.seconds / 2, 0)))  # Its caller has a pause to come.
_CLAIMER = partial(_asker, Patience(0.15, 0))  # Apart, since a claim may wait for another. A write follows it.
_WAITER = partial(_asker, Patience(0.05, 0), partly=False)


async def _ask(call: Call, wishes: Wishes[N]) -> dict[N, int]:
    db = call.context.db
    if not (call.grid.cells and 0 < len(wishes) <= MOST_MERGED):
        return await homes.ask(db, wishes)
    if any(wish is not None for wish in wishes.values()):
        found = await call.shared(_CLAIMER)(wishes)
    elif found := await _READ(call, db.directory.keeper_of(next(iter(wishes))), wishes):
        db.directory.note(found)
        if not all(cell in db.grid.cells for cell in found.values()):
            await db.know_of(found.values())
    while found is None:
        found = await call.shared(_WAITER)(wishes)
    return found


async def locate(call: Call, names: Iterable[N]) -> dict[N, int]:
    """The only cell that can have each name. One that is left out does not exist."""
    return await _ask(call, dict.fromkeys(names))


async def claim(call: Call, births: Sequence[Birth]) -> dict[Did, int]:
    """A name that the caller may not make is only located, and so may be left out."""
    barred = await own_scopes.barred(call, (one.did.scope for one in births)) if call.grid.cells else set()
    allowed = [one for one in births if one.did.scope not in barred] if barred else births
    cells = await homes.claim(call.context.db, allowed, asking=partial(_ask, call))
    if barred:
        call.refused_early = True
        cells.update(await locate(call, (one.did for one in births if one.did.scope in barred)))
    return cells


def _credit(context: Context) -> dict[int, int]:
    """By account, how many names it may still claim before their cells have judged them."""
    return defaultdict(lambda: FIRST_CREDIT)


async def claim_on_credit(call: Call, births: Sequence[Birth]) -> tuple[Cells, Cells]:
    """The claims that are known, and the cell to which each name is to go.

    A claim is for good, and a refused call wastes it. So beyond its credit, an account's names are only located, and
    each cell claims those that it accepts. That is slower, and leaves nothing behind.
    """
    credit = call.shared(_credit)
    if call.grid.cells and credit[call.caller.id] < len(births):
        barred = await own_scopes.barred(call, (one.did.scope for one in births))
        call.refused_early |= bool(barred)
        allowed = [one for one in births if one.did.scope not in barred]
        located = await locate(call, (one.did for one in births))
        return located, await homes.wishes(call.context.db, allowed, partial(_ask, call)) | located
    credit[call.caller.id] -= len(births) if call.grid.cells else 0
    return (claimed := await claim(call, births)), claimed


def earn_credit(call: Call, paid_for: int) -> None:
    """For so many names whose files its quota has been charged."""
    credit = call.shared(_credit)
    credit[call.caller.id] = min(MOST_CREDIT, credit[call.caller.id] + 2 * paid_for)


async def claim_for_list(births: Mapping[Call, Birth]) -> dict[Call, Cells]:
    """Like `claim_on_credit`, for calls that each make one name. It leaves out those that need more than a claim."""
    if not (first := next(iter(births), None)) or not first.grid.cells:
        return {call: {birth.did: 0} for call, birth in births.items()}
    credit, wanted = first.shared(_credit), dict[Call, Birth]()
    with suppress(KestrelError, TimeoutError):
        async with asyncio.timeout(LIST_PATIENCE):
            await own_scopes.learn({call: birth.did.scope for call, birth in births.items()})
    for call, birth in births.items():
        if credit[call.caller.id] > 0 and own_scopes.is_known_to_own(call, birth.did.scope):
            credit[call.caller.id] -= 1
            wanted[call] = birth._replace(call=len(wanted))
    cells = await briefly(homes.claim(first.context.db, list(wanted.values()), partial(_ask, first))) if wanted else {}
    if not isinstance(cells, Answer):  # Only that counts as a claim.
        return {}
    return {call: cells.only([birth.did]) for call, birth in wanted.items() if birth.did in cells}


async def briefly(asking: Awaitable[dict[Did, int]]) -> dict[Did, int]:
    """For a list, which one name must not hold up. It gives nothing if the directory fails or is slow."""
    with suppress(ServiceUnavailable, TimeoutError):
        async with asyncio.timeout(LIST_PATIENCE):
            return await asking
    return {}


async def guess(call: Call, birth: Birth | int) -> int:
    return birth if isinstance(birth, int) else (await guess_all(call, [birth]))[birth.did]


async def guess_all(call: Call, births: Iterable[Birth]) -> dict[Did, int]:
    """Each as if it were of another call."""
    apart = [birth._replace(call=number) for number, birth in enumerate(births)]
    return await homes.guess(call.context.db, apart, partial(_ask, call))


async def seek(call: Call, names: Iterable[Did], look: Callable[[Cells], Awaitable[dict[Did, T]]]) -> dict[Did, T]:
    """What `look` finds of the names, each in the cell that it is given. What is left out is certainly not there."""
    return await homes.seek(call.context.db, list(names), look, partial(_ask, call))


class MergedByName(Generic[T]):
    """Like `Merged`, for a read that gives None for a name which its cell lacks."""

    def __init__(self, work: BatchWork[Did, T | None]) -> None:
        self._merged = Merged(work, writes=False)

    async def one(self, call: Call, name: Did) -> T:
        [outcome] = await self.each(call, [name])
        if isinstance(outcome, KestrelError):
            raise outcome
        return outcome

    async def each(self, call: Call, names: Iterable[Did]) -> list[T | KestrelError]:
        async def look(cells: Cells) -> dict[Did, T | KestrelError]:
            outcomes = await self._merged.each(call, [*cells], cells.__getitem__)
            return {name: one for name, one in zip(cells, outcomes, strict=True) if one is not None}

        found = await seek(call, wanted := list(names), look)
        return [found[name] if name in found else dids.missing(name) for name in wanted]


def presenting(work: BatchWork[Item, T]) -> BatchWork[tuple[Item, Cells], T]:
    """For a merged write whose items each come with the answer that led them to their cell."""

    async def presented(tx: Tx, pairs: list[tuple[Item, Cells]]) -> Sequence[T | Exception]:
        for cells in {id(cells): cells for _, cells in pairs}.values() if tx.grid.cells else ():
            claims.rely_on(tx, cells)
        return await work(tx, [item for item, _ in pairs])

    return presented


async def directed(act: Callable[[], Awaitable[T]]) -> T:
    """For an act that asks the directory and then writes. It begins again if that answer was outdated meanwhile."""
    with suppress(Elsewhere):
        return await act()
    return await act()


async def write(call: Call, names: Sequence[Did], work: Work[T]) -> T:
    """Like `call.write`, in the first name's cell. The work finds the others with `homes.split`."""

    async def act() -> T:
        return await write_at(call, names[0], await locate(call, names), work)

    return await (directed(act) if names else call.write(work))


async def write_at(call: Call, leader: Did, cells: Cells, work: Work[T]) -> T:
    """Invariant: the call commits only in the leading name's cell. That never changes, so all its tries meet there."""
    call.refused_early |= leader not in cells

    async def presented(tx: Tx) -> T:
        claims.rely_on(tx, cells)
        outcome = await work(tx)
        if leader not in cells and await claims.ask(tx, [leader], claiming=False):
            raise Elsewhere(f"{leader} has been made meanwhile. It is safe to try again.")
        return outcome

    at, subject = cells.get(leader, 0), -1 - abs(key_of(leader)) // 2 if call.grid.cells and leader in cells else 0
    return await spread_collections.finished(call.context.db.cell(at), subject, presented, partial(call.write, at=at))
