"""Says back what a rule means, including what it will erase and when."""

from itertools import repeat
from uuid import UUID

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures, forecast, orders
from kestrel.catalogue.erasure.forecast import MOST_NAMED, UNSEARCHED
from kestrel.catalogue.names import dids, parts
from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause
from kestrel.model.erasure import WHAT_GOES
from kestrel.model.files import DidKind
from kestrel.model.grid import Grid
from kestrel.model.rules import RuleRequest
from kestrel.model.scratch_marks import but_for_scratch
from kestrel.model.settings import ERASURE_WINDOW, SCRATCH
from kestrel.model.units import format_duration
from kestrel.net.clock import clock


async def understood(tx: Tx, request: RuleRequest, *, waits: bool = False) -> list[str]:
    lines, now = [], clock.wall()
    for one, lifetime in zip(request.terms.clauses, request.clause_lifetimes or repeat(None), strict=False):
        copies = f"{one.copies} {'copy' if one.copies == 1 else 'copies'} at {one.expression}"
        ends = "" if lifetime is None else f"for {format_duration(lifetime)}, until {now + lifetime:%F %R} UTC"
        lines.append(", ".join(filter(None, (copies, one.apartness, ends))) + ".")
    if len(lines) > 1:
        lines.append(f"That is {request.terms.copies} copies in all, each at a store of its own.")
    others = await other_orders(tx, request, waits=waits)
    if request.lifetime is None:
        return [
            *lines,
            "The rule has no end of its own." if others else "The rule never ends, and erases nothing.",
            *others,
        ]
    ends = f"The rule ends in {format_duration(request.lifetime)}, on {now + request.lifetime:%F %R} UTC"
    lines.append(f"{ends}{', unless it is still locked' * request.terms.locked}.")
    if not request.erases:
        stays = f"the last copy of each file stays{but_for_scratch(tx.grid.settings[SCRATCH.key])}"
        return lines + (others or [f"Nothing is erased then: spare copies go, and {stays}."])
    return lines + await _erasure(tx, request, request.uuid) + others


def scratch_notes(grid: Grid) -> list[str]:
    """For a rule that is given an end."""
    but = but_for_scratch(grid.settings[SCRATCH.key])
    return [f"When it ends, the last copy of each file stays{but}."] if but else []


async def other_orders(tx: Tx, request: RuleRequest, *, waits: bool = False) -> list[str]:
    """What will erase the rule's data, or some of it, whatever the rule says. One that `waits` lacks its approval."""
    if not (entry := (await dids.find_part(tx, [request.did])).get(request.did)):
        return []
    [threats] = (await forecast.threats(tx, [entry.id])).values()
    whole = True
    for part in () if entry.kind is DidKind.FILE else await parts.of(tx, entry.id):
        below = await forecast.beneath(part, entry.id, MOST_NAMED + 1)
        threats, whole = threats + below.threats, whole and below.whole

    def said(one: forecast.Threat, to_come: bool) -> str:
        own = one.on == entry.id and not request.terms.locked
        ends = own and to_come and ending.would_end(one.order, request.account, 0, request.by_upload)
        effect = "That erasure ends this rule too" if ends else "This rule holds that erasure up only while it lasts"
        effect = "Until it is approved, this rule does NOT hold that erasure up" if waits else effect
        return f"But {one.name} is to be ERASED ({one.order.cause}). {effect}. To cancel it: {one.remedy}"

    to_come = await orders.to_come(tx, entry.id) if threats else set()
    called_off = Cause.WITH_DATASET, Cause.SCRATCH  # By any rule, once it is one.
    lasting = (one for one in threats if waits or not (one.final or one.order.cause in called_off))
    lines = [said(one, bool(one.rule) or one.order.serial in to_come) for one in lasting if one.rule != request.uuid]
    lines = list(dict.fromkeys(lines))
    if len(lines) > MOST_NAMED:
        return [*lines[:MOST_NAMED], "There are more. See: kestrel erase --list"]
    return lines if whole else [*lines, UNSEARCHED]


async def _erasure(tx: Tx, request: RuleRequest, rule: UUID) -> list[str]:
    entry = (await dids.find_part(tx, [request.did]))[request.did]
    erases, ends, waits_for = await erasures.foresee(tx, entry, request.account, rule)
    if not erases:
        return [f"It erases nothing, since the account does not own {entry.did}. Only the rule's spare copies go."]
    window = format_duration(tx.grid[ERASURE_WINDOW])
    return [
        f"Then the {entry.kind} {entry.did} is ERASED, with {window} in which to undo it. {WHAT_GOES[entry.kind]}",
        *(f"That also ends {one}, which the upload made." for one in ends),
        *(f"The erasure waits for {one}, if that is still there." for one in waits_for[:10]),
        *([f"It waits for {len(waits_for) - 10:,} more rules."] if len(waits_for) > 10 else []),
        "Extending the rule moves the date, and removing it cancels the erasure.",
    ]
