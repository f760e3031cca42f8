"""Reads what a batch of new rules is planned from, in as few statements as the batch allows."""

from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from kestrel.catalogue.copies import files
from kestrel.catalogue.db.questions import ask_together
from kestrel.catalogue.db.transaction import Away, Tx
from kestrel.catalogue.names import dids, parts
from kestrel.catalogue.policy import planning, quotas, room, rule_homes
from kestrel.catalogue.policy.stating import repeats
from kestrel.decisions.placing.placement import Stores, Unit
from kestrel.decisions.quota.budget import Budget
from kestrel.model.files import DidKind, File
from kestrel.model.rules import Grouping, RuleRequest

MOST_IN_ALL, BRIEFLY_IN_ALL = 2 * planning.MOST_UNITS, 25_000  # Collections beneath the DIDs of one transaction.


class Manner(NamedTuple):
    """See `rules.add`."""

    dry_run: bool
    briefly: bool
    anyhow: bool
    reworded: bool
    draining: bool


@dataclass(slots=True)
class Batch:
    requests: list[RuleRequest]
    keys: list[repeats.Key]
    targets: dids.Entries
    held: Mapping[int, File]  # The targets that are files.
    too_wide: set[int]  # To be planned in this manner.
    too_many: set[int]  # Together with the targets before them.
    earlier: repeats.Earlier
    units: dict[int, list[Unit]]
    budgets: dict[int, Budget]
    space: room.Room
    few: Collection[int]  # The collections with few enough units to look for rules that ask the same.
    same: dict[tuple[int, str], Stores]  # By unit and clauses: where those have it.


async def read(tx: Tx, requests: list[RuleRequest], manner: Manner, left: dict[int, Budget] | None) -> Batch | None:
    """None if every target has parts in other cells, and that is too lengthy."""
    targets = await dids.find_steady(tx, (request.did for request in requests))
    taken = await rule_homes.stated_elsewhere(tx, (r.uuid for r in requests if r.did in targets))
    async with files.hold(tx, (entry.id for entry in targets.values() if entry.kind is DidKind.FILE)) as held:
        pass
    keys = [repeats.key_of(request, targets.get(request.did)) async for request in tx.paced(requests)]
    spread: set[int] = set()
    if manner.briefly and tx.grid.cells:  # Or all the batch would cross, and wait for any cell that one of them needs.
        spread = await parts.spread_among(tx, [one.id for one in targets.values() if one.kind is not DidKind.FILE])
        if all(key.did in spread for key in keys):
            return None
    else:
        tx.expect_parts()
    containers = [one.id for one in targets.values() if one.kind is DidKind.CONTAINER and one.id not in spread]
    too_wide, too_many = await _oversized(tx, containers, manner)
    too_wide |= spread

    asked = repeats.ask(tx, keys)
    beneath = planning.units_beneath(tx, {entry.id for entry in targets.values()} - too_wide - too_many)
    budgets_of = quotas.budgets_within_reach if manner.anyhow else quotas.budgets  # An undo waits for no further cell.
    allowed = budgets_of(tx, (request.account for request in requests))
    # Beside others, the units of containers would cost the catalogue kilobytes each until the last had been read.
    await ask_together(asked, allowed, *([] if containers else [beneath]))
    earlier = await repeats.Earlier.read(tx, keys, await asked, anyhow=manner.anyhow)
    earlier.stated |= taken
    if tx.grid.cells:  # A duplicate is told so without asking any part.
        new = {key.did for key in keys if key.did and earlier.may_be_new(key)}
        beneath = planning.units_beneath(tx, new - too_wide - too_many)
    units, budgets, space = await beneath, await allowed, await room.read(tx, [one.id for one in targets.values()])
    if manner.dry_run:
        with suppress(Away):  # Then this cell's allowance must do.
            await quotas.complete(tx, budgets.values())
    if left is not None:
        left |= budgets | {account: budget for account, budget in left.items() if budget.uncounted is None}
        budgets = left

    few = {id_: some for id_, some in units.items() if id_ not in held and len(some) <= planning.MANY_UNITS}
    choosing = (key for key, request in zip(keys, requests, strict=True) if request.terms.grouping is not Grouping.NONE)
    same = await planning.chosen_by_the_same(
        tx, {(unit.id, key.clauses) for key in choosing for unit in few.get(key.did, ())}
    )
    return Batch(requests, keys, targets, held, too_wide, too_many, earlier, units, budgets, space, few, same)


async def _oversized(tx: Tx, containers: list[int], manner: Manner) -> tuple[set[int], set[int]]:
    """Those that are too wide by themselves, and those that are too many together."""
    most = planning.MANY_UNITS if manner.briefly else planning.MOST_UNITS
    widths = await planning.widths(tx, containers, most)
    too_wide = {id_ for id_, width in widths.items() if width > most}
    too_many = set() if manner.anyhow else _beyond(widths, too_wide, BRIEFLY_IN_ALL if manner.briefly else MOST_IN_ALL)
    if tx.crossing and len(tx.crossing.members) > 1:
        tx.require_time(sum(widths[id_] for id_ in widths.keys() - too_wide - too_many))
    return too_wide, too_many


def _beyond(widths: Mapping[int, int], refused: Collection[int], most: int) -> set[int]:
    """The containers that come after `most` collections."""
    ids = [id_ for id_ in widths if id_ not in refused]
    return {id_ for id_, total in zip(ids, accumulate(map(widths.__getitem__, ids)), strict=True) if total > most}
