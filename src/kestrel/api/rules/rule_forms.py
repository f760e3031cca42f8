"""A new rule as Rucio's client asks for it."""

from typing import Any

import msgspec

from kestrel.api.call import Call
from kestrel.api.inputs import LARGEST_BODY, refuse_options
from kestrel.api.table import Input
from kestrel.catalogue.people import accounts
from kestrel.model.errors import RequestTooLarge
from kestrel.model.names import Did
from kestrel.model.rules import (
    DEFAULT_ACTIVITY,
    DEFAULT_PRIORITY,
    Clause,
    Grouping,
    Notify,
    RuleRequest,
    Terms,
    meta_text,
)
from kestrel.model.units import format_size, lifetime_of


class RucioRule(Input, kw_only=True):
    copies: int
    rse_expression: str
    account: str | None = None
    lifetime: float | None = None
    grouping: Grouping | None = None
    weight: str | None = None
    source_replica_expression: str | None = None
    activity: str | None = None
    priority: int | None = None
    locked: bool | None = None
    purge_replicas: bool | None = None
    comment: str | None = None
    notify: Notify | None = None
    asynchronous: bool | None = None  # Locks always follow the answer.
    ask_approval: bool | None = None
    ignore_availability: bool | None = None
    split_container: bool | None = None
    delay_injection: int | None = None
    meta: Any = None

    def terms(self) -> Terms:
        refuse_options(self, "split_container", "delay_injection")
        return Terms(
            (Clause(self.copies, self.rse_expression),),
            self.grouping or Grouping.DATASET,
            self.weight,
            self.source_replica_expression,
            self.activity or DEFAULT_ACTIVITY,
            DEFAULT_PRIORITY if self.priority is None else self.priority,
            bool(self.locked),
            bool(self.purge_replicas),
            self.comment,
            self.notify or "N",
            meta_text(self.meta),
            ignore_availability=bool(self.ignore_availability),
        )

    async def requests(self, call: Call, dids: list[Did]) -> list[RuleRequest]:
        if len(dids) * len(msgspec.json.encode(self.terms())) > LARGEST_BODY:  # Each rule keeps a copy of its terms.
            raise RequestTooLarge(
                f"Written out for each of {len(dids):,} DIDs, these rules would pass {format_size(LARGEST_BODY)}. "
                "State them in parts, or state one rule on a dataset."
            )
        account, terms, lifetime = await payer(call, self.account), self.terms(), lifetime_of(self.lifetime)
        who, ask = call.caller.person, bool(self.ask_approval)
        return [
            RuleRequest(did, account, terms, lifetime, actor=who, asker=asker(call), ask_approval=ask) for did in dids
        ]


def asker(call: Call) -> str | None:
    """See `RuleRequest.asker`."""
    return None if call.caller.admin else call.caller.account


async def payer(call: Call, account: str | None) -> int:
    """The account that a new rule belongs to. Only an administrator may name another than their own."""
    if account is None or account == call.caller.account:
        return call.caller.id
    call.caller.require_admin()
    return (await call.read(lambda tx: accounts.named(tx, account))).id
