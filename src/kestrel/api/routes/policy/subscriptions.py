"""Subscriptions. As in Rucio, only administrators make them, since a filter runs on everyone's new data."""

from collections.abc import AsyncIterator
from typing import Any, Literal

import msgspec

from kestrel.api.call import Call
from kestrel.api.inputs import refuse_options
from kestrel.api.rucio_forms import rucio_date, rucio_id
from kestrel.api.rules import rule_views
from kestrel.api.rules.rule_views import RuleInfo
from kestrel.api.table import IN_STEPS, Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import rule_search, subscriptions
from kestrel.catalogue.policy.subscriptions import Standing
from kestrel.model.errors import InvalidObject, SubscriptionNotFound
from kestrel.model.subscriptions import Template
from kestrel.model.units import lifetime_of
from kestrel.net.server import Response, text

DAY = 86400


class Options(Input):
    filter: dict[str, Any] | None = None
    replication_rules: list[dict[str, Any]] | None = None
    comments: str | None = None
    priority: int | None = None
    state: Literal["A", "I", "ACTIVE", "INACTIVE"] | None = None
    lifetime: float | bool | None = None  # In days, as in Rucio. False is for none. 0 ends one that exists.
    retroactive: bool | None = None
    dry_run: bool | None = None

    def fields(self) -> dict[str, Any]:
        refuse_options(self, "dry_run")
        try:  # Rucio's users write numbers as text here.
            templates = msgspec.convert(self.replication_rules, list[Template] | None, strict=False)
        except msgspec.ValidationError as error:
            raise InvalidObject(f"Cannot accept replication_rules: {str(error)[:300]}. Nothing was changed.") from None
        given = {
            "filter": self.filter,
            "rules": templates,
            "comment": self.comments,
            "priority": self.priority,
            "active": self.state and self.state.startswith("A"),
            "lifetime": days if (days := self.lifetime) is None or days is False else lifetime_of(days * DAY),
            "retroactive": self.retroactive,
        }
        return {name: value for name, value in given.items() if value is not None}


class Order(Input):
    options: Options


class SubscriptionInfo(msgspec.Struct, kw_only=True):
    id: str
    account: str
    name: str
    state: str
    filter: str  # JSON, as are the rules.
    replication_rules: str
    policyid: int
    comments: str | None
    lifetime: str | None
    created_at: str | None
    updated_at: str | None
    wishes: list[str]  # What each of the rules means: copies, and an expression for their stores.
    catching_up: bool  # It is still being applied to existing data.
    waiting: int  # Collections whose rules are not all made.
    error: str | None
    unused_keys: list[str]  # Metadata keys of the filter that no data has yet.


@route("POST", "/subscriptions/{account}/{name}", Who.ADMIN, status=201, reply=str, repeats=IN_STEPS)
async def add_subscription(call: Call, account: str, name: str, body: Order) -> Response:
    """With `retroactive`, it is also applied to the collections that exist. The answer is its id, as bare text."""
    fields = body.options.fields()
    if not body.options.lifetime:  # Rucio's users give a new one 0 for none.
        fields["lifetime"] = False

    async def work(tx: Tx) -> int:
        return await subscriptions.add(tx, (await accounts.named(tx, account)).id, name, **fields)

    return text(201, rucio_id(await call.change_grid(call.as_step("add", int, work))))


async def _owner(tx: Tx, name: str) -> int:
    """A deleted account's subscriptions stay, as its rules do."""
    return ((await accounts.find(tx, [name])).get(name) or await accounts.named(tx, name)).id


@route("PUT", "/subscriptions/{account}/{name}", Who.ADMIN, status=201)
async def change_subscription(call: Call, account: str, name: str, body: Order) -> None:
    fields = body.options.fields()

    async def work(tx: Tx) -> None:
        old = await subscriptions.take(tx, await _owner(tx, account), name)
        await subscriptions.change(tx, old, **fields)

    await call.change_grid(work)


@route("DELETE", "/subscriptions/{account}/{name}", Who.ADMIN)
async def remove_subscription(call: Call, account: str, name: str) -> None:
    """The rules that it made stay."""

    async def work(tx: Tx) -> None:
        await subscriptions.remove(tx, await subscriptions.take(tx, await _owner(tx, account), name))

    await call.change_grid(work)


async def _find(call: Call, account: str | None, name: str | None) -> list[Standing]:
    async def work(tx: Tx) -> list[Standing]:
        return await subscriptions.listed(tx, await _owner(tx, account) if account else None, name)

    found = subscriptions.of_all(await call.everywhere(work))
    if name and not found:
        raise SubscriptionNotFound(f"There is no subscription {name[:100]!r}.")
    return found


async def _listed(call: Call, account: str | None = None, name: str | None = None) -> list[SubscriptionInfo]:
    return [
        SubscriptionInfo(
            id=rucio_id(one.id),
            account=owner,
            name=one.name,
            state="ACTIVE" if live else "INACTIVE",
            filter=msgspec.json.encode(one.filter).decode(),
            replication_rules=msgspec.json.encode(one.rules).decode(),
            policyid=one.priority,
            comments=one.comment,
            lifetime=rucio_date(one.expires_at),
            created_at=rucio_date(one.created_at),
            updated_at=rucio_date(one.updated_at),
            wishes=one.wishes,
            catching_up=one.next_did is not None,
            waiting=waiting,
            error=error,
            unused_keys=unused_keys,
        )
        for one, owner, waiting, error, unused_keys, live in await _find(call, account, name)
    ]


@route("GET", "/subscriptions", Who.USER)
async def list_subscriptions(call: Call) -> AsyncIterator[list[SubscriptionInfo]]:
    yield await _listed(call)


@route("GET", "/subscriptions/{account}", Who.USER)
async def list_subscriptions_of_account(call: Call, account: str) -> AsyncIterator[list[SubscriptionInfo]]:
    yield await _listed(call, account)


@route("GET", "/subscriptions/name/{name}", Who.USER)
async def list_subscriptions_named(call: Call, name: str) -> AsyncIterator[list[SubscriptionInfo]]:
    yield await _listed(call, None, name)


@route("GET", "/subscriptions/{account}/{name}", Who.USER)
async def show_subscription(call: Call, account: str, name: str) -> AsyncIterator[list[SubscriptionInfo]]:
    yield await _listed(call, account, name)


@route("GET", "/subscriptions/{account}/{name}/rules", Who.USER, unbounded=True)
async def list_rules_of_subscription(call: Call, account: str, name: str) -> AsyncIterator[list[RuleInfo]]:
    [(subscription, *_)] = await _find(call, account, name)
    made = await rule_search.matching(
        call.context.db, rule_search.Wanted(subscription.account, subscription=subscription.id)
    )
    async for page in rule_views.listed(call, made):
        yield page
