"""Says back what a rule means, including what it will erase and when."""

from itertools import repeat
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.names import dids
from kestrel.model.erasure import WHAT_GOES
from kestrel.model.rules import RuleRequest
from kestrel.model.settings import ERASURE_WINDOW
from kestrel.model.units import format_duration
from kestrel.net.clock import clock


async def understood(tx: Tx, request: RuleRequest) -> list[str]:
    lines, now = [], clock.wall()
    for one, lifetime in zip(request.terms.clauses, request.clause_lifetimes or repeat(None), strict=False):
        copies = f"{one.copies} {'copy' if one.copies == 1 else 'copies'} at {one.expression}"
        ends = "" if lifetime is None else f"for {format_duration(lifetime)}, until {now + lifetime:%F %R} UTC"
        lines.append(", ".join(filter(None, (copies, one.apartness, ends))) + ".")
    if len(lines) > 1:
        lines.append(f"That is {request.terms.copies} copies in all, each at a store of its own.")
    if request.lifetime is None:
        return [*lines, "The rule never ends, and erases nothing."]
    ends = f"The rule ends in {format_duration(request.lifetime)}, on {now + request.lifetime:%F %R} UTC"
    lines.append(f"{ends}{', unless it is still locked' * request.terms.locked}.")
    if not request.erases:
        return [*lines, "Nothing is erased then: spare copies go, and the last copy of each file stays."]
    return lines + await _erasure(tx, request, request.uuid)


async def _erasure(tx: Tx, request: RuleRequest, rule: UUID) -> list[str]:
    entry = (await dids.find_part(tx, [request.did]))[request.did]
    erases, ends, waits_for = await erasures.foresee(tx, entry, request.account, rule)
    if not erases:
        return [f"Nothing is erased then, since the account does not own {entry.did}. Only the rule's spare copies go."]
    window = format_duration(tx.grid[ERASURE_WINDOW])
    return [
        f"Then the {entry.kind} {entry.did} is ERASED, with {window} in which to undo it. {WHAT_GOES[entry.kind]}",
        *(f"That also ends {one}, which the upload made." for one in ends),
        *(f"The erasure waits for {one}, if that is still there." for one in waits_for[:10]),
        *([f"It waits for {len(waits_for) - 10:,} more rules."] if len(waits_for) > 10 else []),
        "Extending the rule moves the date, and removing it cancels the erasure.",
    ]
