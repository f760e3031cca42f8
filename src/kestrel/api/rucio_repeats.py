"""Tells repeats by Rucio's upload client, which numbers no call and keeps no record of an earlier run."""

from urllib.parse import unquote

from kestrel.api.call import Call
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import signed_uploads
from kestrel.catalogue.names import dids
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.names import Did

_CLIENT_HEADERS = (b"x-rucio-auth-token", b"authorization", b"x-rucio-script", b"x-forwarded-for")


def _is_upload_command(call: Call) -> bool:
    """The client sends the first two words of its command line, without `--legacy`."""
    return call.request.headers.get(b"x-rucio-script", b"").rpartition(b"/")[2] == b"rucio::upload"


def _is_from_an_upload(call: Call) -> bool:
    """The Python class does not name itself, but has just listed its account's scopes, on the same connection.

    Behind a proxy, that connection's last call may have been another client's.
    """
    path, headers = call.request.follows
    listed = unquote(path).rstrip("/") == f"/accounts/{call.caller.account}/scopes"
    itself = listed and all(headers.get(name) == call.request.headers.get(name) for name in _CLIENT_HEADERS)
    return _is_upload_command(call) or itself


async def hide_unfinished(call: Call, id_: int, did: Did) -> None:
    """An upload states the rule of a file with no dataset only if it hears that the file is new."""
    if _is_from_an_upload(call) and await call.read(lambda tx: signed_uploads.lacks_rule(tx, id_, call.caller.id)):
        raise DataIdentifierNotFound(f"The upload of {did} was never finished, so it is to be registered again.")


async def repeats_uploads_attachment(call: Call, dataset: Did, members: list[Did]) -> bool:
    """The client sends it again if its answer is lost, and in each repeat. A refusal would fail a sound upload."""

    async def look(tx: Tx) -> bool:
        found = await dids.find(tx, [dataset, *members])
        return await signed_uploads.may_be_for(tx, found[members[0]].id, call.caller.id, found[dataset].id)

    return len(members) == 1 and not call.numbered_try and await call.read(look)
