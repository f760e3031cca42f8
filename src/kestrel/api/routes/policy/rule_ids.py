"""Short forms of rule ids."""

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.policy import rule_ids


class Prefix(Input):
    prefix: str


class WholeId(msgspec.Struct):
    id: str


@route("GET", "/v1/rule-id", Who.USER)
async def complete_rule_id(call: Call, query: Prefix) -> WholeId:
    """The id of the one rule that starts with these digits."""
    return WholeId((await rule_ids.complete(call.context.db, query.prefix)).hex)
