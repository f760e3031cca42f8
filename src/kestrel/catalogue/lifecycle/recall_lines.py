"""The datasets that are to be recalled to each store that has a capacity. Cell 0 keeps the lines.

They only order work: each copy takes its own room when it begins. What a dataset still needs is read from the counters.
Invariant: only a dataset that is in the line waits, and only while something ahead of it moves.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from datetime import timedelta
from functools import partial
from typing import NamedTuple

from kestrel.catalogue.copies import space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.catalogue.lifecycle import tape_folders
from kestrel.decisions.scheduling import recall_order
from kestrel.decisions.scheduling.recall_order import Place, Space, Verdict
from kestrel.model.files import File
from kestrel.model.settings import RELOCATE_AFTER
from kestrel.model.timeline import WallTime
from kestrel.model.transfers import Waiting

SQL = statements_beside(__file__)

MEASURED = 200  # Of those that wait, at each look. The others count with what they last needed.
LAPSE = timedelta(hours=1)  # Since a mover last asked for a dataset, or had a request open for it.
REMEMBERED, PACED_BY = timedelta(days=7), timedelta(days=1)


class Wish(NamedTuple):
    store: int
    dataset: int
    rule: int
    since: WallTime  # The rule's, as is the next.
    ends: WallTime | None


class Turn(NamedTuple):
    verdict: Verdict
    needs: int
    ahead: int  # Datasets that wait before it.
    rules: list[int]
    reserves: bool


class _Row(NamedTuple):
    dataset: int
    rule: int
    files: int
    needs: int
    cells: list[int]  # In which it lacks files.
    granted: float | None
    idle: timedelta  # For how long it has waited while the line stood still.
    stalled: bool
    lapsed: bool


class _Line(NamedTuple):
    rows: list[_Row]
    changed: list[_Row]
    ended: list[_Row]
    places: list[Place]
    space: Space


async def wishes(tx: Tx, rule: int, store: int, files: Collection[File]) -> dict[int, list[Wish]]:
    """By file that the rule wants there: its datasets beneath the rule. The line drops those placed elsewhere."""
    if not (dates := await tx.row(SQL.grouping_rule, rule)):
        return {}
    since, ends = (moment and tx.grid.timeline.to_wall(moment) for moment in dates)
    bound = [f for f in files if any((one.rule, one.store, one.leaving) == (rule, store, False) for one in f.locks)]
    datasets = await tape_folders.all_datasets(tx, [(rule, file) for file in bound])
    whole = {one.id: Wish(store, one.id, rule, since, ends) for one in datasets.values() if one.beneath}
    return {file.id: own for file in bound if (own := [whole[id_] for id_ in file.datasets if id_ in whole])}


async def enter(tx: Tx, asked: Collection[Wish]) -> None:
    await tx.lock(Gate.RECALL_LINE, {one.store for one in asked})
    await tx.for_all(SQL.enter, {one[:3]: one for one in asked}.values())


async def stores_with_lines(tx: Tx) -> set[int]:
    return set(await tx.column(SQL.stores))


async def review(tx: Tx, store: int) -> dict[int, Turn]:
    """Reserves room for those whose turn has come. By dataset."""
    await tx.lock(Gate.RECALL_LINE, [store])
    if not (line := await _read(tx, store)):
        await tx.execute(SQL.dissolve, store)
        return {}
    verdicts, turns, ahead, overtaken, in_order = recall_order.decide(line.places, line.space), {}, 0, False, False
    granted, rules = [], defaultdict(list)
    for row in line.rows:
        rules[row.dataset].append(row.rule)
    for one in line.places:
        reserves = (verdict := verdicts[one.dataset]) is Verdict.GO and not one.stalled
        turns[one.dataset] = Turn(verdict, one.needs, ahead, rules[one.dataset], reserves)
        ahead += verdict is Verdict.WAIT
        overtaken |= verdict is Verdict.FULL
        if verdict is Verdict.GO and one.granted is None:
            granted.append(one)
            in_order |= not overtaken
    await tx.for_all(SQL.measured, [(store, *row[:4], " ".join(map(str, row.cells))) for row in line.changed])
    await tx.for_all(SQL.end, [(store, *row[:2]) for row in line.ended])
    room = recall_order.unreserved(line.places, line.space)
    in_order &= not any(one.stalled for one in line.places)
    await tx.execute(SQL.note_room, store, room - sum(one.needs for one in granted), bool(granted), in_order, room)
    await tx.for_all(SQL.grant, [(store, one.dataset, one.needs) for one in granted])
    return turns


async def forget(tx: Tx) -> None:
    await tx.execute(SQL.forget, REMEMBERED)


async def waiting(tx: Tx, rule: int) -> list[Waiting]:
    """At each store, what the rule has that waits for its turn."""
    found = []
    for store in await tx.column(SQL.stores_of_rule, rule):
        if not (line := await _read(tx, store)):
            continue
        verdicts = recall_order.decide(line.places, line.space)
        held_up = [one for one in line.places if verdicts[one.dataset] is Verdict.WAIT]
        own = {row.dataset: row for row in line.rows if row.rule == rule and verdicts[row.dataset] is Verdict.WAIT}
        if not own:
            continue
        first = next(place for place, one in enumerate(held_up) if one.dataset in own)
        going = sum(one.needs for one in line.places if verdicts[one.dataset] is Verdict.GO and not one.stalled)
        short = going + sum(one.needs for one in held_up[: first + 1]) - line.space.free
        pace, ends = await tx.value(SQL.pace, store, PACED_BY), await tx.rows(SQL.ends, store)
        seconds = recall_order.seconds_until(short, pace, [(after, size) for after, size in ends])
        files, size = sum(row.files for row in own.values()), sum(row.needs for row in own.values())
        found.append(Waiting(store, len(own), files, size, first, max(short, 0), seconds))
    return found


async def _read(tx: Tx, store: int) -> _Line | None:
    if not (known := tx.grid.stores.get(store)) or known.limit is None:
        return None
    stored = await tx.rows(SQL.line, store, LAPSE, tx.grid[RELOCATE_AFTER])
    pairs = [(row[0], row[1]) for n, row in enumerate(stored) if n < MEASURED or row["due"]]
    each = await tx.in_each(partial(_measure, store=store, pairs=pairs))
    all_answered = len(each) == max(1, len(tx.grid.cells))
    sums: dict[tuple[int, int], list[int]] = defaultdict(lambda: [0, 0, 0])
    lacking: dict[tuple[int, int], set[int]] = defaultdict(set)
    for cell, (_, lacks) in each.items():
        for dataset, rule, *figures in lacks:
            lacking[dataset, rule] |= {cell} if figures[0] > 0 else set()
            sums[dataset, rule] = [a + b for a, b in zip(sums[dataset, rule], figures, strict=True)]
    used, arriving, leaving = (sum(totals[n] for totals, _ in each.values()) for n in range(3))
    if not all_answered:
        used = max(used, known.limit - (await space.free_at(tx, [store]))[store])
    rows, changed, ended, measured = [], [], [], set(pairs)
    for row in (_Row(*row[:-1]) for row in stored):
        (files, needs, wanted), cells = sums[row[:2]], lacking[row[:2]]
        if row[:2] not in measured or not each.keys() >= set(row.cells):
            files, needs, wanted, cells = max(files, row.files), max(needs, row.needs), True, cells | set(row.cells)
        if row.lapsed or not wanted or not files:
            ended.append(row)
            continue
        stalled = row.stalled and files >= row.files
        rows.append(new := row._replace(files=files, needs=needs, cells=sorted(cells), stalled=stalled))
        changed += [new] if new != row else []
    places = _places(rows, tx.grid[RELOCATE_AFTER])
    free = known.limit - used
    if sum(one.needs for one in places) > free:
        owed = sum(one.needs for one in places if one.granted is not None)
        leaving += max(0, await tx.value(SQL.recalled, store) - owed)
    return _Line(rows, changed, ended, places, Space(known.limit, free, arriving, leaving))


def _places(rows: list[_Row], patience: timedelta | None) -> list[Place]:
    """Rules that want one dataset share the place of the oldest."""
    alike: Mapping[int, list[_Row]] = defaultdict(list)
    for row in rows:
        alike[row.dataset].append(row)
    return [
        Place(
            dataset,
            max(row.needs for row in own),
            min((row.granted for row in own if row.granted is not None), default=None),
            patience is None or any(row.idle < patience for row in own),
            {row.stalled for row in own if row.granted is not None} == {True},
        )
        for dataset, own in alike.items()
    ]


async def _measure(tx: Tx, store: int, pairs: list[tuple[int, int]]) -> tuple[list[int], list[tuple[int, ...]]]:
    [(totals, lacks)] = await tx.rows(SQL.measure, store, [one for one, _ in pairs], [one for _, one in pairs])
    return totals, lacks
