"""One token with which a job reads a few dozen files at a store, under the unsigned URLs of its files."""

import math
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


@route("POST", "/v1/downloads/token", Who.USER, unbounded=True)
async def make_read_token(call: Call, body: Reading) -> ReadToken:
    """It is for the files that the store has now, and lasts for `api.url_life`."""
    store = await call.store(body.store)
    if is_s3(store) or store.tape or store.redirects_plain:
        why = "takes no tokens" if is_s3(store) else "is a tape" if store.tape else "redirects to plain http"
        raise UnsupportedOperation(f"{store.name} {why}. Use `kestrel replica urls`, or kestrel:// URLs.")
    scopes, files, missing = ReadScopes(scope_root(store)), 0, 0
    found = await sources.find(call, map(parse_did, body.dids))
    async for page in sources.Chooser(call, f"rse={store.name}", None).pages(found):
        for file, chosen in page:
            if chosen and not can_be_lent(store, chosen[0].path):
                raise UnsupportedOperation(f"No token can name the path of {file.scope}:{file.name} at {store.name}.")
            if chosen:
                scopes.add(chosen[0].path)
            files, missing = files + bool(chosen), missing + (not chosen)
    if not files:
        raise ReplicaNotFound(f"{store.name} has none of these files, or cannot be read now.")
    until = sources.read_until(call, math.inf)
    token = call.context.signer().token(store, "read", sorted(scopes.paths), until)
    return ReadToken(token, datetime.fromtimestamp(int(until), UTC).isoformat(), files, missing)
