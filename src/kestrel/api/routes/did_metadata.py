"""Shows the metadata of DIDs."""

from collections.abc import AsyncIterator
from typing import Any, Literal

from kestrel.api.call import Call
from kestrel.api.inputs import refuse_options
from kestrel.api.merging import DESCRIPTIONS
from kestrel.api.rucio_forms import Names, rucio_adler32, rucio_date
from kestrel.api.table import Input, Who, route
from kestrel.catalogue import listings
from kestrel.model.names import Did

Plugin = Literal["DID_COLUMN", "JSON", "ALL"]
Metadata = dict[str, Any]


class PluginChoice(Input):
    plugin: Plugin = "DID_COLUMN"


class ManyNames(Names):
    plugin: Plugin = "DID_COLUMN"
    inherit: bool = False


def _columns(one: listings.Description) -> Metadata:
    return {
        "scope": one.scope,
        "name": one.name,
        "did_type": one.type,
        "account": one.account,
        "is_open": one.open,
        "monotonic": one.monotonic,
        "length": one.length,
        "bytes": one.bytes,
        "adler32": rucio_adler32(one.adler32),
        "md5": one.md5.hex() if one.md5 else None,
        "guid": one.guid.hex if one.guid else None,
        "created_at": rucio_date(one.created_at),
    }


@route("GET", "/dids/{scope}/{name}/meta", Who.USER)
async def show_metadata(call: Call, scope: str, name: str, query: PluginChoice) -> Metadata:
    return _columns(await DESCRIPTIONS.one(call, Did(scope, name)))


@route("POST", "/dids/bulkmeta", Who.USER)
async def show_metadata_of_many(call: Call, body: ManyNames) -> AsyncIterator[list[Metadata]]:
    refuse_options(body, "inherit")
    yield [_columns(one) for one in await DESCRIPTIONS.together(call, [one.did for one in body.dids])]
