"""A rule as Rucio's client expects to see it."""

from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from typing import NamedTuple

import msgspec

from kestrel.api.call import Call
from kestrel.api.cells import rule_cells
from kestrel.api.rucio_forms import rucio_date, rucio_id
from kestrel.catalogue.db.database import Database, side_by_side
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.db.read_ahead import read_ahead
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import readings, rule_listings
from kestrel.catalogue.policy.approvals import Waiting
from kestrel.catalogue.policy.readings import Reading
from kestrel.model.cells import home_of
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import NOTIFICATIONS, Progress, Reason, Rule, shown_state
from kestrel.net.clock import clock


class RuleInfo(msgspec.Struct, kw_only=True):
    id: str
    account: str
    scope: str
    name: str
    did_type: str
    rse_expression: str
    copies: int
    state: str
    error: str | None
    locks_ok_cnt: int
    locks_replicating_cnt: int
    locks_stuck_cnt: int
    bytes: int
    grouping: str
    weight: str | None
    source_replica_expression: str | None
    activity: str
    priority: int
    locked: bool
    purge_replicas: bool
    comments: str | None
    subscription_id: str | None
    expires_at: str | None
    created_at: str | None
    updated_at: str | None
    stuck_at: str | None
    wish: str  # Ours, as are the next five: every clause, in words.
    erases: bool
    heirs: list[str]  # The stores that it has been given in the place of drained ones.
    paused: bool
    rebalancing: list[str]  # The stores that a rebalance is moving it off.
    tapes: int | None  # How many of its copies are on tape. None if each dataset or file keeps its own.
    ignore_account_limit: bool = False
    ignore_availability: bool = False
    notification: str = "NO"
    eol_at: None = None
    child_rule_id: None = None
    meta: str | None = None


class Seen(NamedTuple):
    """All that a rule's home can say of it."""

    reading: Reading
    grid: Grid
    account: str
    did: Did
    did_type: str


async def see(tx: Tx, rules: Sequence[Rule]) -> list[Seen]:
    """A rule that has gone meanwhile is left out, as is one of another home."""
    if not rules:
        return []
    found = await readings.at_home(tx, rules, deep=False)
    owners = await accounts.names_of(tx, (rule.account for rule in rules))
    subjects = await rule_listings.subjects(tx, (rule.did for rule in rules))
    return [
        Seen(one, tx.grid, owners[one.rule.account], *subjects[one.rule.did])
        for one in found
        if one.rule.did in subjects
    ]


async def completed(call: Call, seen: Sequence[Seen]) -> list[tuple[Rule, RuleInfo]]:
    whole = await rule_cells.whole(call, (one.reading for one in seen))
    return [
        (one.reading.rule, _info(one.reading.rule, now.progress, *one[1:]))
        for one in seen
        if (now := whole.get(one.reading.rule.uuid))
    ]


async def describe(call: Call, rules: Sequence[Rule]) -> list[tuple[Rule, RuleInfo]]:
    """For rules that were read at their homes. They keep their order."""
    groups: dict[int, list[Rule]] = {}
    for rule in rules:
        groups.setdefault(home_of(rule.id), []).append(rule)
    answers = await side_by_side(call.read(partial(see, rules=own), at=cell) for cell, own in groups.items())
    seen = {one.reading.rule.id: one for answer in answers for one in answer}
    return await completed(call, [seen[rule.id] for rule in rules if rule.id in seen])


async def listed(
    call: Call, pages_of: Callable[[Database], rule_listings.Pages], cells: Sequence[int] | None = None
) -> AsyncIterator[list[RuleInfo]]:
    """The rules that the cells give as their own, the oldest first."""

    async def described(db: Database) -> AsyncIterator[list[tuple[Rule, RuleInfo]]]:
        async for page in read_ahead(pages_of(db)):
            yield await describe(call, page)

    async for page in interleaved(call.context.db, described, lambda one: clock.to_wall(one[0].created_at), cells):
        yield [info for _, info in page]


def of_waiting(grid: Grid, one: Waiting) -> RuleInfo:
    """It has no end yet, since its lifetime counts from its approval."""
    times = one.asked_at, one.asked_at
    rule = Rule(0, one.uuid, one.subject, one.account, one.asked.terms, None, None, *times, None, None, None)
    return _info(rule, Progress.of_waiting(one.excuse(grid)), grid, one.account_name, one.did, one.did_type)


def _info(rule: Rule, now: Progress, grid: Grid, account: str, did: Did, did_type: str) -> RuleInfo:
    terms = rule.terms
    heirs = {store for move in rule.moves for stores in move.to.values() for store in stores}
    left = (move.source or 0 for move in rule.moves if move.reason is Reason.REBALANCE)
    return RuleInfo(
        id=rule.uuid.hex,
        account=account,
        scope=did.scope,
        name=did.name,
        did_type=did_type,
        rse_expression=terms.expression,
        copies=terms.copies,
        state=shown_state(now.state, paused=rule.paused),
        error=now.error,
        locks_ok_cnt=now.ok,
        locks_replicating_cnt=now.replicating,
        locks_stuck_cnt=now.stuck,
        bytes=now.bytes,
        grouping=terms.grouping,
        weight=terms.weight,
        source_replica_expression=terms.source_expression,
        activity=terms.activity,
        priority=terms.priority,
        locked=terms.locked,
        purge_replicas=terms.purge,
        comments=terms.comment,
        notification=NOTIFICATIONS[terms.notify],
        meta=terms.meta,
        ignore_availability=terms.ignore_availability,
        subscription_id=None if rule.subscription is None else rucio_id(rule.subscription),
        expires_at=rucio_date(rule.expires_at),
        created_at=rucio_date(rule.created_at),
        updated_at=rucio_date(rule.updated_at),
        wish=rule.wish(grid.timeline),
        erases=rule.erases,
        heirs=sorted(grid.stores[id_].name for id_ in heirs.intersection(rule.stores or heirs) - grid.closed),
        paused=rule.paused,
        rebalancing=sorted(grid.stores[id_].name for id_ in left if id_ in grid.stores),
        tapes=terms.tapes,
        stuck_at=rucio_date(rule.stuck_since),
    )
