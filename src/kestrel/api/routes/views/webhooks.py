"""Webhooks. No answer has a secret, or the path of a URL."""

from functools import partial
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.views import webhooks
from kestrel.model.errors import InvalidObject
from kestrel.model.measures import Delivery, worst_deliveries

Kinds = Annotated[list[str], msgspec.Meta(max_length=200)]  # Kinds or nouns. None means all.


class NewWebhook(Input):
    url: str
    secret: str
    kinds: Kinds = msgspec.field(default_factory=list)
    from_start: bool = False  # It also gets the past events that are kept.


class WebhookChange(Input):
    url: str | None = None
    secret: str | None = None
    kinds: Kinds | None = None


class AddedWebhook(msgspec.Struct):
    id: str


@route("GET", "/v1/webhooks", Who.ADMIN)
async def list_webhooks(call: Call) -> list[Delivery]:
    """Each as it stands in the cell that is worst off."""
    return worst_deliveries(await call.everywhere(webhooks.standing))


@route("POST", "/v1/webhooks", Who.ADMIN, status=201, answer=AddedWebhook)
async def add_webhook(call: Call, body: NewWebhook) -> AddedWebhook:
    """It gets every event of its kinds that commits after this answer."""
    return AddedWebhook(await call.change_grid(partial(webhooks.add, **msgspec.structs.asdict(body))))


@route("PUT", "/v1/webhooks/{webhook}", Who.ADMIN)
async def change_webhook(call: Call, webhook: str, body: WebhookChange) -> None:
    """What is left out stays as it is, and so does its place in the feed."""
    if not (fields := {name: value for name, value in msgspec.structs.asdict(body).items() if value is not None}):
        raise InvalidObject("Give a URL, a secret or kinds.")
    await call.change_grid(partial(webhooks.change, id_=webhook, **fields))


@route("DELETE", "/v1/webhooks/{webhook}", Who.ADMIN)
async def remove_webhook(call: Call, webhook: str) -> None:
    await call.change_grid(partial(webhooks.remove, id_=webhook))
