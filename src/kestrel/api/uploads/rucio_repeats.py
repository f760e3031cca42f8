"""Tells repeats by Rucio's upload client, which numbers no call and keeps no record of an earlier run."""

import hashlib
from functools import partial
from urllib.parse import unquote

from kestrel.api.call import Call
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import signed_uploads
from kestrel.catalogue.names import dids, homes
from kestrel.model.cells import home_of
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.names import Did

_CLIENT_HEADERS = (b"x-rucio-auth-token", b"authorization", b"x-rucio-script", b"x-forwarded-for")


def _is_upload_command(call: Call) -> bool:
    """The client sends the first two words of its command line, without `--legacy`."""
    return call.request.headers.get(b"x-rucio-script", b"").rpartition(b"/")[2] == b"rucio::upload"


def _keeps_its_connection(call: Call) -> bool:
    """Behind a proxy, a connection's last call may have been another client's, or there may be none."""
    headers = call.request.follows[1]
    return all(headers.get(name) == call.request.headers.get(name) for name in _CLIENT_HEADERS)


def _client(call: Call) -> bytes:
    return hashlib.sha256(b"\n".join(call.request.headers.get(name, b"") for name in _CLIENT_HEADERS)).digest()


async def note_scope_listing(call: Call, account: str) -> None:
    """The Python class does not name itself, but lists its account's scopes just before it asks for the file."""
    if account == call.caller.account and not (_is_upload_command(call) or _keeps_its_connection(call)):
        await call.context.db.run(partial(signed_uploads.note_listing, client=_client(call)))


async def hide_unfinished(call: Call, id_: int, did: Did) -> None:
    """An upload states the rule of a file with no dataset only if it hears that the file is new."""
    kept = _keeps_its_connection(call)
    listed = kept and unquote(call.request.follows[0]).rstrip("/") == f"/accounts/{call.caller.account}/scopes"
    surely = listed or _is_upload_command(call)

    if kept and not surely:
        return
    has_listed, cell = partial(signed_uploads.has_listed, client=_client(call)), home_of(id_)

    async def is_unfinished(tx: Tx) -> bool:
        return bool(surely or cell or await has_listed(tx)) and await signed_uploads.lacks_rule(tx, id_, call.caller.id)

    # Listings are noted in cell 0, which is asked last if the file is another's.
    if await call.read(is_unfinished, at=cell) and (surely or not cell or await call.read(has_listed)):
        raise DataIdentifierNotFound(f"The upload of {did} was never finished, so it is to be registered again.")


async def stores_to_claim(call: Call, id_: int) -> list[int]:
    """An upload that registers afterwards makes no claim, and states no MD5, if it now finds the file at its store."""
    follows_metadata = _keeps_its_connection(call) and call.request.follows[0].endswith("/meta")
    if not (follows_metadata or _is_upload_command(call)):
        return []
    return await call.read(lambda tx: signed_uploads.unclaimed(tx, id_, call.caller.id), at=home_of(id_))


async def repeats_uploads_attachment(call: Call, dataset: Did, members: list[Did]) -> bool:
    """The client sends it again if its answer is lost, and in each repeat. A refusal would fail a sound upload."""

    async def look(tx: Tx, names: list[Did]) -> dict[Did, bool]:
        found = await dids.find_part(tx, [dataset, *names])
        return {
            name: await signed_uploads.may_be_for(tx, found[name].id, call.caller.id, found[dataset].id)
            for name in names
            if name in found and dataset in found
        }

    if len(members) != 1 or b"x-kestrel-try" in call.request.headers:
        return False
    return any((await homes.read(call.context.db, members, look)).values())
