"""Takes calls about rules to their cells. With one cell, nothing is asked before the work itself."""

import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from functools import partial
from typing import TypeVar
from uuid import UUID

from kestrel.api.batching.merging import Merged
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.rules.dry_runs import write_or_try
from kestrel.catalogue.db.database import CELL_PATIENCE, Work, side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import uploads
from kestrel.catalogue.names import dids, homes
from kestrel.catalogue.names.claims import Elsewhere
from kestrel.catalogue.policy import readings, rule_homes, rules
from kestrel.catalogue.policy.progress import NOT_THERE, summed
from kestrel.catalogue.policy.readings import Reading
from kestrel.model.cells import home_of
from kestrel.model.directory import mark_of
from kestrel.model.errors import RuleNotFound, ServiceUnavailable
from kestrel.model.names import Did
from kestrel.model.rules import Progress, Rule
from kestrel.runner.pace import Patience

T = TypeVar("T")
Ask = Callable[[list[UUID], int], Awaitable[Mapping[UUID, T]]]  # What a cell has, as their home, of these rules.

PATIENCE = CELL_PATIENCE  # For a change that is being committed.
UNFINISHED = "A change to several cells is unfinished in cell {}. It is safe to try again."
GAINED_A_CELL = "The catalogue has gained a cell. It is safe to try again."


def no_rule(id_: UUID) -> RuleNotFound:
    return RuleNotFound(f"There is no rule {id_.hex}.")


async def find(call: Call, ids: list[UUID], ask: Ask[T]) -> Mapping[UUID, T]:
    """What their homes answer. A rule that is left out is certainly not there."""
    if not call.grid.cells:
        answer = await ask(ids, 0)
        if not call.grid.cells:  # The read has brought the grid up to date.
            return answer

    async def at(cells: Mapping[UUID, int]) -> dict[UUID, T]:
        answers = await side_by_side(ask(some, cell) for cell, some in homes.by_cell(cells).items())
        return {id_: value for answer in answers for id_, value in answer.items()}

    db = call.context.db
    likely = {id_: cell for id_ in ids if (cell := mark_of(id_)) is not None} | db.directory.hints(ids)
    found = await at(likely | await name_cells.locate(call, {*ids} - likely.keys()))
    if missed := {*ids} - found.keys():
        found |= await at(await rule_homes.locate(db, missed))
    return found


async def about(call: Call, did: Did, look: Callable[[Tx, dids.Entry], Awaitable[T]]) -> T:
    """What `look` reads at the DID's home."""

    async def there(tx: Tx, names: list[Did]) -> dict[Did, T]:
        return {name: await look(tx, entry) for name, entry in (await dids.find_part(tx, names)).items()}

    for found in (await homes.read(call.context.db, [did], there)).values():
        return found
    raise dids.missing(did)


async def change(call: Call, name: Did | UUID, work: Work[T], *, dry_run: bool = False) -> T:
    """Like `Call.change`, by the name of the DID, which may have been erased, or by the id of a rule on it."""
    alone = not call.grid.cells
    subject = 0 if alone else await _subject(call, name)

    async def at_home(tx: Tx) -> T:
        if alone and tx.grid.cells:
            raise Elsewhere(GAINED_A_CELL)
        return await work(tx)

    try:
        if dry_run:
            return await write_or_try(call, at_home, dry_run=True, at=home_of(subject))
        return await call.change(subject, at_home)
    except Elsewhere:
        if not alone:
            raise
    return await change(call, name, work, dry_run=dry_run)


async def _subject(call: Call, name: Did | UUID) -> int:
    async def taken(tx: Tx, names: list[Did]) -> dict[Did, int]:
        return {did: known.id for did, known in (await uploads.known_names(tx, names)).items()}

    db = call.context.db
    found = await (rule_homes.subjects(db, [name]) if isinstance(name, UUID) else homes.read(db, [name], taken))
    for id_ in found.values():
        return id_
    raise no_rule(name) if isinstance(name, UUID) else dids.missing(name)


async def finish_stating(call: Call, ids: Collection[UUID]) -> None:
    """For rules that a call has found stated already. Whoever did that may have died before each part had them."""
    if ids and call.grid.cells:
        db = call.context.db
        groups = homes.by_cell({did: home_of(did) for did in (await rule_homes.subjects(db, ids)).values()})
        await side_by_side(db.cell(cell).finish_crossings(dids) for cell, dids in groups.items())


async def _at_home(tx: Tx, calls: list[list[UUID]]) -> list[dict[UUID, Reading]]:
    found = await rules.get(tx, {id_ for ids in calls for id_ in ids})
    known = {one.rule.uuid: one for one in await readings.at_home(tx, found.values())}
    return [{id_: known[id_] for id_ in ids if id_ in known} for ids in calls]


async def _in_part(tx: Tx, calls: list[list[Rule]]) -> list[dict[UUID, Progress | None]]:
    states = iter(await readings.in_part(tx, [rule for some in calls for rule in some]))
    return [{rule.uuid: next(states) for rule in some} for some in calls]


_POLLING = Patience(0.15, 0)  # Each reading takes several statements, and most come from programs that poll.
_AT_HOME: Merged[list[UUID], dict[UUID, Reading]] = Merged(
    _at_home, writes=False, weigh=len, reading=_POLLING, pooled_as="rules"
)
_IN_PART: Merged[list[Rule], dict[UUID, Progress | None]] = Merged(
    _in_part, writes=False, weigh=len, reading=_POLLING, pooled_as="parts"
)


async def read(call: Call, ids: list[UUID]) -> dict[UUID, Reading]:
    """The live ones among these rules, each with the progress of all its parts."""
    return await whole(call, (await find(call, ids, partial(_AT_HOME.one, call))).values())


async def whole(call: Call, at_homes: Iterable[Reading]) -> dict[UUID, Reading]:
    """Adds the progress of their parts. A rule that has ended meanwhile is left out."""
    found = {one.rule.uuid: one for one in at_homes}
    wanted: Mapping[UUID, Reading] = {id_: one for id_, one in found.items() if one.parts or not one.sure}
    differed: dict[UUID, object] = {}  # What each asked for when a part last had it otherwise.
    closed: set[UUID] = set()
    give_up = time.monotonic() + PATIENCE
    while wanted:
        states = await _in_parts(call, wanted.values())
        for id_, one in wanted.items():
            del found[id_]
            each = {home_of(one.rule.id): one.progress if one.sure else None} | states[id_]
            if shut := [cell for cell, state in each.items() if not state]:
                if time.monotonic() > give_up:
                    raise ServiceUnavailable(UNFINISHED.format(shut[0]), cell=shut[0])
            elif any(it is NOT_THERE for it in each.values()) and differed.get(id_) != readings.wish_of(one.rule):
                differed[id_] = readings.wish_of(one.rule)  # If the home has not changed, the part is really behind.
            elif one.nested and id_ not in closed and all(it and it.complete for it in each.values()):
                closed.add(id_)  # A file may have joined a part that was read before its dataset was closed.
            else:
                found[id_] = one._replace(progress=summed(*filter(None, each.values())))
        if not (again := [id_ for id_ in wanted if id_ not in found]):
            break
        call.require_caller()
        found |= (wanted := await find(call, again, partial(_AT_HOME.one, call)))
    return found


async def _in_parts(call: Call, at_homes: Iterable[Reading]) -> Mapping[UUID, dict[int, Progress | None]]:
    asked: dict[int, list[Rule]] = defaultdict(list)
    for one in at_homes:
        for cell in one.parts if one.sure else ():
            asked[cell].append(one.rule)
    await call.context.db.know_of(asked)
    answers = await side_by_side(_IN_PART.one(call, some, cell) for cell, some in asked.items())
    states: dict[UUID, dict[int, Progress | None]] = defaultdict(dict)
    for cell, answer in zip(asked, answers, strict=True):
        for id_, state in answer.items():
            states[id_][cell] = state
    return states


async def in_each_part(
    call: Call, id_: UUID, look: Callable[[Tx, Rule], Awaitable[T]]
) -> tuple[list[T], Progress | None]:
    """What `look` finds in each cell that has the rule, its home first. With several cells, also its whole progress."""

    async def there(tx: Tx) -> list[T]:
        return [await look(tx, rule) for rule in (await rules.get(tx, [id_])).values()]

    found, now = [[] if call.grid.cells else await call.read(there)], None
    if call.grid.cells:  # That read may have brought the news.
        if not (one := (await read(call, [id_])).get(id_)):
            raise no_rule(id_)
        now = one.progress
        found = await side_by_side(call.read(there, at=cell) for cell in (home_of(one.rule.id), *one.parts))
    if not found[0]:
        raise no_rule(id_)
    return [each for some in found for each in some], now
