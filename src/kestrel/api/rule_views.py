"""A rule as Rucio's client expects to see it."""

from collections.abc import Sequence

import msgspec

from kestrel.api.rucio_forms import rucio_date, rucio_id
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import progress, rule_listings
from kestrel.model.grid import Grid
from kestrel.model.names import Did
from kestrel.model.rules import Progress, Rule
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
    wish: str  # Ours, as are the next two: every clause, in words.
    erases: bool
    heirs: list[str]  # The stores that it has been given in the place of drained ones.
    ignore_account_limit: bool = False
    ignore_availability: bool = False
    notification: str = "NO"
    eol_at: None = None
    child_rule_id: None = None
    meta: None = None


async def describe(tx: Tx, rules: Sequence[Rule]) -> list[RuleInfo]:
    """A rule that has gone meanwhile is left out."""
    if not rules:
        return []
    states = await progress.of(tx, [rule.id for rule in rules])
    owners = await accounts.names_of(tx, (rule.account for rule in rules))
    subjects = await rule_listings.subjects(tx, (rule.did for rule in rules))
    return [
        _info(rule, tx.grid, states[rule.id], owners[rule.account], *subjects[rule.did])
        for rule in rules
        if rule.id in states and rule.did in subjects
    ]


def _info(rule: Rule, grid: Grid, now: Progress, account: str, did: Did, did_type: str) -> RuleInfo:
    terms = rule.terms
    heirs = {store for move in rule.moves for stores in move.to.values() for store in stores}
    return RuleInfo(
        id=rule.uuid.hex,
        account=account,
        scope=did.scope,
        name=did.name,
        did_type=did_type,
        rse_expression=terms.expression,
        copies=terms.copies,
        state=now.state,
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
        subscription_id=None if rule.subscription is None else rucio_id(rule.subscription),
        expires_at=rucio_date(rule.expires_at),
        created_at=rucio_date(rule.created_at),
        updated_at=rucio_date(rule.updated_at),
        wish=rule.wish(clock.timeline),
        erases=rule.erases,
        heirs=sorted(grid.stores[id_].name for id_ in heirs.intersection(rule.stores or heirs) - grid.closed),
        stuck_at=rucio_date(rule.stuck_since),
    )
