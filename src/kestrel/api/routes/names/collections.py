"""Samples of collections, and the stores that hold them whole."""

from functools import partial

from kestrel.api.batching.subjects import ENTRIES
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.lifecycle import collections, spread_collections
from kestrel.catalogue.names import completeness
from kestrel.catalogue.names.completeness import Holding
from kestrel.decisions.files.births import Birth
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.files import DidKind
from kestrel.model.names import Did, checked_did
from kestrel.model.units import parse_positive


class Sample(Input):
    input_scope: str
    input_name: str
    output_scope: str
    output_name: str
    nbfiles: int | str

    @property
    def count(self) -> int:
        return parse_positive(str(self.nbfiles))


@route(
    "POST",
    "/dids/sample",
    Who.OWNER,
    status=201,
    adds=lambda body: min(body.count, collections.MOST_CHILDREN),
    unbounded=True,
)
async def make_sample(call: Call, body: Sample) -> None:
    """A new dataset of that many random files, or of all if there are fewer."""
    source, target = Did(body.input_scope, body.input_name), checked_did(body.output_scope, body.output_name)
    work = partial(spread_collections.sample, source=source, target=target, count=body.count, author=call.author)

    async def act() -> None:
        await name_cells.write_at(call, target, await name_cells.claim(call, [Birth(target, source)]), work)

    await name_cells.directed(act)


@route("GET", "/v1/collections/{scope}/{name}/stores", Who.USER, unbounded=True)
async def list_holdings(call: Call, scope: str, name: str) -> list[Holding]:
    """The stores that have some of a dataset or container, those that have all of it first."""
    entry = await ENTRIES.one(call, Did(scope, name))
    if entry.kind is DidKind.FILE:
        raise UnsupportedOperation(f"{entry.did} is a file. To see its stores: kestrel replica list {entry.did}")
    return await completeness.of(call.context.db, entry.id)
