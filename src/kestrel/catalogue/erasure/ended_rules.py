"""What an erasure remembers of the rules that it ends, and how they are stated again."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from datetime import datetime

import asyncpg
import msgspec

from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import progress, rules, twins
from kestrel.model.erasure import EndedRule
from kestrel.model.errors import KestrelError
from kestrel.model.events import Event
from kestrel.model.names import Did
from kestrel.model.rules import CameBack, Progress, Rule, RuleRequest, RuleState

SQL = statements_beside(__file__)

MOST_PLACEMENTS = 100_000  # In one transaction. Other datasets go back to wherever their copies are.

Placements = dict[int, tuple[int, ...]]


async def end(tx: Tx, taken: Collection[asyncpg.Record]) -> dict[int, list[EndedRule]]:
    """Ends these rules, and returns by DID what an undo needs of them."""
    ended: dict[int, list[EndedRule]] = defaultdict(list)
    if not (ids := [row["id"] for row in taken]):
        return ended
    states = await progress.of(tx, ids)
    moving = {row["id"]: row["account"] for row in taken if _may_be_moving(rules.from_row(row), states[row["id"]])}
    # Only the files know where a rule that is moving still has locks. Its account's totals show where it may.
    paying = {row[0]: row[1] for row in await tx.for_all(SQL.paying_at, {(account,) for account in moving.values()})}
    for row in taken:
        rule = rules.from_row(row)
        earlier = rule.came_back.leaving if rule.came_back else ()
        leaving = tuple({*earlier, *(paying[rule.account] if rule.id in moving else ())})
        ended[rule.did].append(EndedRule.of(rule, by_upload=row["by_upload"], leaving=leaving))
    await tx.execute(SQL.keep_placements, ids, MOST_PLACEMENTS)
    await rules.end(tx, ids, "rule.erased")
    return ended


def _may_be_moving(rule: Rule, state: Progress) -> bool:
    """It is not met, has been changed or placed again, and may have an old copy."""
    return state.state is not RuleState.OK and rule.updated_at != rule.created_at and bool(state.ok or state.pending)


async def restate(tx: Tx, cancelled: Sequence[asyncpg.Record], person: str | None) -> tuple[list[str], list[str]]:
    """Returns the ids of those that are back, and why each other one is not."""
    placed: dict[object, Placements] = defaultdict(dict)
    for rule, dataset, stores in await tx.for_all(SQL.take_placements, ((row["did"],) for row in cancelled)):
        placed[rule][dataset] = tuple(stores)
    wanted = []
    for id_, ended, now, name, _ in cancelled:
        due = [one for one in msgspec.convert(ended, list[EndedRule]) if not one.expires_at or one.expires_at > now]
        chosen = {one.uuid: set(one.stores or ()).union(*placed[one.uuid].values()) for one in due}
        for one in due if name else ():
            taken = set[int]().union(*(stores for uuid, stores in chosen.items() if uuid != one.uuid))
            unknown = (other for other in due if other is not one and not chosen[other.uuid])
            rivals = tuple(clause for other in unknown for clause in other.terms.clauses)
            came_back = CameBack(one.leaving, tuple(sorted(taken)), rivals)
            wanted.append((id_, _request(Did(*name), one, now, person, came_back, placed[one.uuid])))
    restored, refused = [], []
    requests = [request for _, request in wanted]
    await tx.for_all(SQL.free_rule_ids, ((request.uuid,) for request in requests))
    # A refusal would cost the copies that were kept for this. And the ended rules' locks may still use the quota.
    for (id_, request), outcome in zip(wanted, await twins.bring_back(tx, requests), strict=True):
        if isinstance(outcome, KestrelError):
            refused.append(f"{request.terms.wish}: {outcome.message}")
            tx.events.append(Event("rule.refused", id_, request.uuid, detail=refused[-1]))
        else:
            restored.append(outcome.uuid.hex)
    return restored, refused


def _request(
    did: Did, ended: EndedRule, now: datetime, person: str | None, came_back: CameBack, placements: Placements
) -> RuleRequest:
    return RuleRequest(
        did,
        ended.account,
        ended.terms,
        ended.expires_at - now if ended.expires_at else None,
        ended.uuid,
        ended.subscription,
        person,
        by_upload=ended.by_upload,
        clause_lifetimes=tuple(end - now if end else None for end in ended.clause_ends or ()) or None,
        came_back=came_back,
        stores=ended.stores,
        placements=placements,
    )
