"""Tokens with which a job reads files at a store, under their unsigned URLs. Each has room for a few dozen."""

import math
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing
from datetime import UTC, datetime
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.inputs import MANY
from kestrel.api.reads import sources
from kestrel.api.table import Input, Who, route
from kestrel.decisions.stores.read_scopes import ReadScopes
from kestrel.decisions.stores.store_habits import is_s3
from kestrel.model.errors import ReplicaNotFound, UnsupportedOperation
from kestrel.model.names import parse_did
from kestrel.storage.tokens import can_be_lent, scope_root


class Reading(Input):
    dids: Annotated[list[str], MANY]
    store: str


class ReadToken(msgspec.Struct):
    token: str
    until: str
    files: int
    missing: int  # Files that the store does not have.
    exact: bool = True  # It opens those files, and nothing else.


class Batch(msgspec.Struct):
    token: str
    until: str
    urls: dict[str, str]  # By DID.
    missing: int  # Files that the store does not have, since the batch before.


@route("POST", "/v1/downloads/token", Who.USER, unbounded=True)
async def make_read_token(call: Call, body: Reading) -> ReadToken:
    """It is for the files that the store has now, and lasts for `api.url_life`."""
    async with aclosing(_batches(call, body)) as batches:
        first = await anext(batches)
        if await anext(batches, None):
            raise UnsupportedOperation(
                f"These files are too many to name in one token, which has room for {len(first.urls)} of them. "
                "`kestrel replica token --split` and POST /v1/downloads/tokens give several."
            )
    return ReadToken(first.token, first.until, len(first.urls), first.missing)


@route("POST", "/v1/downloads/tokens", Who.USER, unbounded=True)
async def make_read_tokens(call: Call, body: Reading) -> AsyncIterator[list[Batch]]:
    """As many as the files need, each with the URLs that it reads."""
    async with aclosing(_batches(call, body)) as batches:
        async for batch in batches:
            yield [batch]


async def _batches(call: Call, body: Reading) -> AsyncGenerator[Batch]:
    """At least one."""
    store = await call.store(body.store)
    if is_s3(store) or store.tape or store.redirects_plain:
        why = "takes no tokens" if is_s3(store) else "is a tape" if store.tape else "redirects to plain http"
        raise UnsupportedOperation(f"{store.name} {why}. Use `kestrel replica urls`, or kestrel:// URLs.")
    scopes, urls, missing = ReadScopes(scope_root(store)), dict[str, str](), 0

    def signed() -> Batch:
        until = sources.read_until(call, math.inf)
        token = call.context.signer().token(store, "read", scopes.paths, until)
        return Batch(token, datetime.fromtimestamp(int(until), UTC).isoformat(), urls, missing)

    found = await sources.find(call, map(parse_did, body.dids))
    async for page in sources.Chooser(call, f"rse={store.name}", None).pages(found):
        for file, chosen in page:
            if not chosen:
                missing += 1
                continue
            if not can_be_lent(store, chosen[0].path):
                raise UnsupportedOperation(f"No token can name the path of {file.scope}:{file.name} at {store.name}.")
            while not scopes.add(chosen[0].path):
                yield signed()
                scopes, urls, missing = ReadScopes(scope_root(store)), {}, 0
            urls[f"{file.scope}:{file.name}"] = chosen[0].url
    if not urls:
        raise ReplicaNotFound(f"{store.name} has none of these files, or cannot be read now.")
    yield signed()
