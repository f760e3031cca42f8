"""What anyone may ask of the service itself."""

import asyncio
from datetime import datetime
from typing import Any

import msgspec

import kestrel
from kestrel.api import openapi
from kestrel.api.call import Call
from kestrel.api.table import Who, all_routes, route
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.settings import RESTORED_AT, TOKEN_ISSUER
from kestrel.runner.context import Context
from kestrel.storage import tokens

READY_WITHIN = 2.0


class Version(msgspec.Struct):
    version: str


class Ready(Version, omit_defaults=True):
    restored_at: datetime | None = None  # By this a restored cluster tells itself from the one that it came from.


class Discovery(msgspec.Struct):
    issuer: str
    jwks_uri: str


@route("GET", "/ping", Who.PUBLIC)
@route("GET", "/health", Who.PUBLIC)
async def ping(call: Call) -> Version:
    """Answers while the process runs, even if the catalogue is away."""
    return Version(kestrel.__version__)


@route("GET", "/ready", Who.PUBLIC)
async def ready(call: Call) -> Ready:
    """Answers 200 if the catalogue can commit, and 503 if not."""
    try:
        grid = await asyncio.wait_for(call.current_grid(), READY_WITHIN)
    except TimeoutError:
        raise ServiceUnavailable("The catalogue is not answering.") from None
    return Ready(kestrel.__version__, grid[RESTORED_AT])


@route("GET", "/.well-known/openid-configuration", Who.PUBLIC)
async def discovery(call: Call) -> Discovery:
    """Tells stores where the keys of our storage tokens are."""
    issuer = call.grid[TOKEN_ISSUER]
    return Discovery(issuer, f"{issuer.rstrip('/')}/.well-known/jwks.json")


@route("GET", "/.well-known/jwks.json", Who.PUBLIC)
async def public_keys(call: Call) -> dict[str, Any]:
    return tokens.jwks(tokens.SigningKey(key.id, key.private_pem) for key in call.grid.keys)


def _description(context: Context) -> dict[str, Any]:
    return openapi.describe(all_routes())


@route("GET", "/openapi.json", Who.PUBLIC)
async def description(call: Call) -> dict[str, Any]:
    return call.shared(_description)
