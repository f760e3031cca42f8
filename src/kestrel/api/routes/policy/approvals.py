"""Lists the rules that wait for approval. Rucio's PUT /rules/{rule_id} approves or denies one."""

from collections.abc import AsyncIterator
from datetime import datetime
from itertools import chain

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.names import search
from kestrel.catalogue.policy import approvals
from kestrel.decisions.placing import approving
from kestrel.model.units import format_duration
from kestrel.net.clock import clock

PAGE = 500


class Choice(Input):
    mine: bool = False  # Only those that the caller may approve.


class Request(msgspec.Struct):
    id: str
    did: str
    account: str
    wish: str
    lifetime: str | None
    comment: str | None
    files: int  # What the DID holds now.
    bytes: int  # Of one copy.
    asked_at: datetime
    approvers: list[str]  # Beside the administrators.
    may_approve: bool  # The caller.


@route("GET", "/v1/approvals", Who.USER)
async def list_waiting_rules(call: Call, query: Choice) -> AsyncIterator[list[Request]]:
    """The oldest first."""
    found = sorted(chain(*await call.everywhere(approvals.find)), key=lambda one: clock.to_wall(one.asked_at))
    for start in range(0, len(found), PAGE):
        page = found[start : start + PAGE]
        sizes, shown = await search.describe(call.context.db, {one.subject for one in page}), []
        for one in page:
            terms, lifetime = one.asked.terms, one.asked.lifetime
            names = approving.approvers(call.grid, terms)
            may = call.caller.admin or call.caller.account in names
            if (size := sizes.get(one.subject)) and (may or not query.mine):
                asked = terms.wish, format_duration(lifetime) if lifetime else None, terms.comment
                who = one.uuid.hex, str(one.did), one.account_name
                shown.append(Request(*who, *asked, size.length, size.bytes, one.asked_at, names, may))
        yield shown
