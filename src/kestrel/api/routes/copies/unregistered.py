"""Lists and deletes what Rucio's client has written and nobody has registered."""

from collections.abc import AsyncIterator
from functools import partial
from typing import Annotated

from msgspec import Struct

from kestrel.api.call import Call
from kestrel.api.inputs import MANY
from kestrel.api.table import Input, Who, nothing, route
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.interleaving import interleaved
from kestrel.catalogue.lifecycle import early_paths
from kestrel.catalogue.names import homes
from kestrel.catalogue.people import accounts
from kestrel.model.cells import home_of
from kestrel.model.errors import InvalidObject
from kestrel.model.grid import Grid
from kestrel.model.names import incarnation_of

PAGE = 1000


class Writer(Input):
    account: str


class Unwanted(Writer):
    paths: Annotated[list[str], MANY]


class Write(Struct):
    did: str
    store: str
    path: str
    bytes: int


def _described(grid: Grid, found: list[early_paths.Unregistered]) -> list[Write]:
    known = (one for one in found if one.store in grid.stores)
    return [Write(str(one.did), grid.stores[one.store].name, one.path, one.bytes) for one in known]


async def _own_account(call: Call, name: str) -> int:
    account = await call.read(lambda tx: accounts.named(tx, name))
    call.caller.require_owner(account.id, f"the writes of {name}")
    return account.id


@route("GET", "/v1/unregistered", Who.OWNER)
async def list_unregistered_writes(call: Call, query: Writer) -> AsyncIterator[list[Write]]:
    """Those that Kestrel has seen at their stores. It first looks after ten seconds."""
    account = await _own_account(call, query.account)

    async def of_cell(db: Database) -> AsyncIterator[list[Write]]:
        after = (0, 0)
        while found := await db.read(partial(early_paths.page, account=account, after=after, size=PAGE)):
            yield _described(db.grid, found)
            after = found[-1].key

    async for some in interleaved(call.context.db, of_cell):
        yield some


@route(
    "POST",
    "/v1/unregistered/delete",
    Who.OWNER,
    adds=nothing,
    repeats="A path is given out once, and its deletion has no undo.",
)
async def delete_unregistered_writes(call: Call, body: Unwanted) -> None:
    """There is no undo. A path that is not among the account's unregistered writes is passed over."""
    account, cells = await _own_account(call, body.account), {}
    for path in body.paths:
        if not (key := incarnation_of(path)):
            raise InvalidObject(f"{path!r} is no path that Kestrel has given out.")
        if home_of(key[0]) in (call.grid.cells or [0]):
            cells[key] = home_of(key[0])
    for cell, keys in homes.by_cell(cells).items():
        await call.write(partial(early_paths.give_up, keys=keys, account=account), at=cell)
