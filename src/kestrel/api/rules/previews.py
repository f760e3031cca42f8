"""A preview names the state that it saw, and a change that gives this name is made in no other.

The name is a digest of what people have stated, and not of what daemons do meanwhile.
"""

from hashlib import blake2b

import msgspec

from kestrel.api.rules.rule_wording import other_orders
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, subjects
from kestrel.catalogue.erasure.erasures import Erasure
from kestrel.catalogue.names import dids
from kestrel.catalogue.policy import rule_listings
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.names import Did
from kestrel.model.rules import Rule, RuleRequest
from kestrel.model.settings import ERASURE_WINDOW, SCRATCH


def outdated() -> UnsupportedOperation:
    return UnsupportedOperation(
        "The rule, its data or an erasure has changed since the preview. Nothing was changed. Look at it again.",
        outdated=True,
    )


def require_same(seen: str | None, now: str) -> None:
    if seen not in (None, now):
        raise outdated()


def _name(tx: Tx, *facts: object) -> str:
    settings = tx.grid.settings[SCRATCH.key], tx.grid[ERASURE_WINDOW]
    return blake2b(msgspec.json.encode((settings, facts), order="deterministic"), digest_size=16).hexdigest()


async def of_new_rule(tx: Tx, request: RuleRequest) -> str:
    """What else will erase its data, and what its own "delete after" would do."""
    if not (entry := (await dids.find_part(tx, [request.did])).get(request.did)):
        return _name(tx)
    erases, ends, _ = await erasures.foresee(tx, entry, request.account, request.uuid)
    return _name(tx, entry.id, erases, sorted(ends), sorted(await other_orders(tx, request)))


async def of_rule(tx: Tx, rule: Rule) -> str:
    """Take the rule first."""
    did, _ = (await rule_listings.subjects(tx, [rule.did]))[rule.did]
    around = await of_new_rule(tx, RuleRequest(did, rule.account, rule.terms, uuid=rule.uuid))
    return _name(tx, rule.account, rule.terms, rule.expires_at, rule.clause_ends, rule.erases, rule.paused, around)


async def of_erasure(tx: Tx, did: Did, erasure: Erasure) -> str:
    """In the transaction that has just ordered it: what goes, the rules that end, and those that it waits for."""
    id_ = (await dids.find_part(tx, [did]))[did].id
    staying = sorted(rule.uuid for rule in (await subjects.load(tx, [id_]))[id_].rules)
    return _name(tx, id_, erasure.account, erasure.files, erasure.bytes, sorted(erasure.ended_rules), staying)
