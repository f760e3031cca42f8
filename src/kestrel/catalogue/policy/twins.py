"""States rules that nobody is there to state again, although their account has a rule of the same text: a twin."""

from dataclasses import replace
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rules
from kestrel.model.errors import DuplicateRule, KestrelError
from kestrel.model.rules import RuleRequest

Outcomes = list[rules.Accepted | KestrelError]


async def add_unless_met(tx: Tx, requests: list[RuleRequest], *, briefly: bool = False) -> Outcomes:
    """DuplicateRule is then the outcome only where the same subscription made the twin, and made it as good.

    Their expressions were accepted earlier, and may name stores that have gone since.
    """
    return await _add(tx, requests, returning=False, reworded=True, briefly=briefly)


async def bring_back(tx: Tx, requests: list[RuleRequest]) -> Outcomes:
    """Each gets its own id again. No twin stands in, since its owner may have meant it as a stopgap, and remove it."""
    return await _add(tx, requests, returning=True, reworded=False)


async def _add(
    tx: Tx, requests: list[RuleRequest], *, returning: bool, reworded: bool, briefly: bool = False
) -> Outcomes:
    if not requests:
        return []
    outcomes = await rules.add(tx, requests, anyhow=returning, reworded=reworded, briefly=briefly)
    twins = {n: UUID(str(one.details["rule"])) for n, one in enumerate(outcomes) if isinstance(one, DuplicateRule)}
    if twins and not returning:
        found = await rules.get(tx, twins.values())
        twins = {n: id_ for n, id_ in twins.items() if not (id_ in found and found[id_].fulfils(requests[n]))}
    again = [replace(requests[n], terms=requests[n].terms.reworded()) for n in twins]
    for n, outcome in zip(
        twins, await _add(tx, again, returning=returning, reworded=True, briefly=briefly), strict=True
    ):
        outcomes[n] = outcome
    return outcomes
