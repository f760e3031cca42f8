"""Finds where other rules keep copies of their own, so that a rule which must leave a store does not merge with one."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from datetime import datetime
from functools import partial
from uuid import UUID

from kestrel.catalogue.copies import packing
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.names import members
from kestrel.decisions import draining
from kestrel.decisions.draining import Departure
from kestrel.decisions.placement import Unit
from kestrel.model.errors import Lengthy
from kestrel.model.files import Lock
from kestrel.model.grid import Grid
from kestrel.model.rules import Rule

SQL = statements_beside(__file__)

MOST_READ = 20_000  # Files. Of a larger rule, the first few of each dataset are read, and a survey has the rest.
SURVEYED_AT_ONCE = 5000
MOST_PAIRS = 50_000  # Of a unit and another rule on its files. They are looked up during the turn.
MOVING = 100  # Among the singletons.

Movers = frozenset[int | UUID]  # Rules. One that an erasure has ended has no id.


class Unsurveyed(Exception):
    """The rule cannot choose where to go before a `survey`."""

    def __init__(self, rule: Rule) -> None:
        self.rule = rule


def draining_stores(grid: Grid) -> set[int]:
    return {id_ for id_, store in grid.stores.items() if store.draining}


def note_departures(tx: Tx, leaving: Iterable[tuple[int, int]]) -> None:
    """Each is a rule and a draining store. Once its lock there has gone, nothing else shows whose copy it shared."""
    tx.defer(SQL.note_departures, leaving)


async def departures(tx: Tx, lock_sets: Iterable[frozenset[Lock]]) -> dict[int, Departure]:
    """By rule."""
    ids = {lock.rule for locks in set(lock_sets) for lock in locks}
    return {rule: Departure(store, began) for rule, store, began in await tx.rows(SQL.departures, ids)}


async def take_turns(tx: Tx) -> None:
    """Rules that leave a store at once would else all choose the same other, none seeing the others' choice."""
    await tx.lock(Gate.SINGLETON, [MOVING])


async def of_leaver(tx: Tx, rule: Rule, units: Collection[int]) -> dict[int, set[int]]:
    """`taken`, for all the stores that the rule must leave."""
    return await taken(tx, rule, units, _left(rule, tx.grid))


def _left(rule: Rule, grid: Grid) -> set[int]:
    return draining_stores(grid).union(rule.avoid if rule.redirected else ())


def may_be_leaving(rule: Rule, grid: Grid) -> bool:
    return bool(rule.came_back or _left(rule, grid) & grid.index.matching(rule.terms.expression))


def _share_of(units: int) -> int:
    return max(1, MOST_READ // max(1, units))


def read_in_part(units: Collection[Unit]) -> set[int]:
    """Those of which only some files are read, if these are asked about together."""
    return {unit.id for unit in units if unit.files > _share_of(len(units))}


async def survey(db: Database, rule: Rule) -> None:
    """Reads all the rule's files, in many transactions, and records for each dataset what `taken` would find."""
    known: set[int] = set()
    while True:  # A drain that begins meanwhile may move rules that were taken to stay.
        known |= draining_stores(db.grid)
        await _survey(db, rule)
        await db.refresh_grid()
        if draining_stores(db.grid) <= known:
            return


async def _survey(db: Database, rule: Rule) -> None:
    began, found = await db.read(Tx.now), dict[int, set[int]]()
    again: dict[int, dict[Movers, int]] = defaultdict(dict)  # By dataset and the rules that a file stands for.
    datasets = await db.read(lambda tx: tx.column(SQL.beneath, rule.did))
    async for pairs in members.pairs(db, datasets, SURVEYED_AT_ONCE):
        moving = await db.read(partial(_about_to_move, rule=rule, files={file for _, file in pairs}))
        for dataset, file in pairs:
            if file in moving and len(again[dataset]) < _share_of(len(again)):
                again[dataset][moving[file]] = file
        read = partial(_taken, id_=rule.id, uuid=rule.uuid, units=(), left=_left(rule, db.grid), files=pairs)
        for dataset, stores in (await db.read(read)).items():
            found.setdefault(dataset, set()).update(stores)
    rows = [
        (dataset, array_text(stores), array_text(again[dataset].values()))
        for dataset, stores in found.items()
        if stores or again[dataset]
    ]
    for start in range(0, len(rows), SURVEYED_AT_ONCE):
        await db.run(partial(_note_survey, rule=rule.id, began=began, rows=rows[start : start + SURVEYED_AT_ONCE]))
    await db.run(lambda tx: tx.execute(SQL.end_survey, rule.id, began))


async def _about_to_move(tx: Tx, rule: Rule, files: Collection[int]) -> dict[int, Movers]:
    """By file: the other rules that may choose a store for a separate copy before this one does.

    They have one at a draining store, or an undo may bring them back, or a drain may have sent them to a full store.
    """
    drains, found = draining_stores(tx.grid), dict[int, Movers]()
    rows = await tx.rows(SQL.locks, list(files), 0, False, [], [])
    locking = {lock.rule async for row in tx.paced(rows) for lock in packing.unpack_locks(row["locks"])}
    redirected = set(await tx.column(SQL.redirected, locking))
    async for packed, _, former, ids in tx.paced(rows):
        locks = packing.unpack_locks(packed)
        own = {lock.store for lock in locks if lock.rule == rule.id}
        apart = (lock for lock in locks if lock.store not in own)
        live = (lock.rule for lock in apart if lock.store in drains or lock.rule in redirected)
        if moving := frozenset((*live, *(of for of, _, _ in former if of != rule.uuid))):
            found |= dict.fromkeys(ids, moving)
    return found


async def _note_survey(tx: Tx, rule: int, began: datetime, rows: Sequence[tuple[int, str, str]]) -> None:
    await tx.execute(SQL.note_survey, rule, began, *zip(*rows, strict=True))


async def surveyed_in_all(tx: Tx, rule: Rule) -> set[int]:
    files = await tx.column(SQL.all_to_read_again, rule.id, MOST_READ)
    since = await _taken(tx, rule.id, rule.uuid, files, _left(rule, tx.grid))
    return set(await tx.column(SQL.surveyed_in_all, rule.id)).union(*since.values())


async def taken(
    tx: Tx, rule: Rule, units: Collection[int], left: Collection[int], *, briefly: bool = False
) -> dict[int, set[int]]:
    """For each unit of which the rule has a copy at a store in `left`. Other rules' choices count like their locks.

    So do the former locks of rules that an erasure has ended, its own included if it has come back.
    With `briefly` it raises Lengthy, rather than keep the turn from other rules for long.
    """
    if not (units and (left or rule.came_back)):
        return {}
    if briefly and len(units) > MOST_READ:
        raise Lengthy("It has too many datasets.")
    found = await _taken(tx, rule.id, rule.uuid, units, left, briefly=briefly)
    surveyed = await tx.rows(SQL.surveyed, rule.id, list(units))
    again = {file for _, _, files in surveyed for file in files}  # Their other rules may have moved since.
    since = await _taken(tx, rule.id, rule.uuid, again, left, briefly=briefly) if again else {}
    for unit, stores, files in surveyed:
        found.setdefault(unit, set()).update(stores, *(since.get(file, ()) for file in files))
    return found


async def contested(tx: Tx, rule: Rule, units: Collection[int]) -> dict[int, dict[int, float]]:
    """For units with no copy to go by: the stores that the rule's `draining.rivals` have chosen."""
    rows = await tx.rows(SQL.chosen_by_rivals, list(units), rule.id, False) if units else ()
    return {unit: dict.fromkeys(stores, 1.0) for unit, stores in rows}


async def chosen_by_unlike(tx: Tx, rule: Rule, units: Collection[int]) -> dict[int, set[int]]:
    """`taken`, for units with no files: the stores that rules with other clauses have chosen."""
    if not units:
        return {}
    await take_turns(tx)
    return {unit: set(stores) for unit, stores in await tx.rows(SQL.chosen_by_rivals, list(units), rule.id, True)}


async def of_returning(
    tx: Tx, uuid: UUID, units: Collection[int], had: Collection[int], left: Collection[int]
) -> dict[int, set[int]]:
    """`taken`, for a rule that is about to be stated again. It `had` these units at stores of which some are `left`."""
    return await _taken(tx, 0, uuid, units, left, had=had)


async def _taken(
    tx: Tx,
    id_: int,
    uuid: UUID,
    units: Collection[int],
    left: Collection[int],
    *,
    had: Collection[int] = (),
    files: Sequence[tuple[int, int]] = (),
    briefly: bool = False,
    has_turn: bool = False,
) -> dict[int, set[int]]:
    """`files` are read besides the first of the `units`. Each comes after its dataset."""
    named = [dataset for dataset, _ in files], [file for _, file in files]
    rows = await tx.rows(SQL.locks, list(units), _share_of(len(units)), bool(had), *named)
    gone = await departures(tx, (packing.unpack_locks(row["locks"]) for row in rows))
    found: dict[int, set[int]] = {}
    pairs_found = 0
    others: dict[int, set[int]] = defaultdict(set)
    async for packed, older, former, ids in tx.paced(rows):
        before = {*had, *(store for of, stores, _ in former if of == uuid for store in stores)}
        known = [*packing.unpack_locks(packed)]
        known += draining.as_locks(stores for of, stores, back in former if of != uuid and not back)
        # One that is back may have chosen other stores, and have no locks to show it yet.
        known += (Lock(back, store, 0) for of, stores, back in former if of != uuid and back for store in stores)
        known += (Lock(id_, store, 0) for store in before)
        closed = {*left, *(store for store in before if store not in tx.grid.stores)}
        if (locks := draining.beside(known, id_, closed, gone, dict.fromkeys(older))) is None:
            continue
        own = {lock.store for lock in known if lock.rule == id_}
        live = {lock.rule for lock in locks if lock.rule > 0}
        strangers = {other for other in live if other not in gone or gone[other].store not in own}
        for unit in ids:
            found.setdefault(unit, set()).update(lock.store for lock in locks if lock.store > 0)
            others[unit].update(strangers)
        if briefly and (pairs_found := pairs_found + len(ids) * len(strangers)) > MOST_PAIRS:
            raise Lengthy("It has too many neighbours.")
    if pairs := [(unit, other) for unit, ids in others.items() for other in ids]:
        await take_turns(tx)
        chosen = await tx.for_all(SQL.chosen, pairs)
        if units and not has_turn and not all(stores for _, stores in chosen):
            # Only its locks show what a rule has chosen file by file, and it may have had its turn meanwhile.
            return await _taken(tx, id_, uuid, units, left, had=had, briefly=briefly, has_turn=True)
        for unit, stores in chosen:
            found[unit].update(stores or ())
    return found
