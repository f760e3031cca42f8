"""Dumps, which arrive in parts."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta

from kestrel.api.call import Call
from kestrel.api.inputs import read_body
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.audit import dumps, findings
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.audit import LARGEST_PART, Dump

Id = Annotated[int, Meta(ge=0, le=2**62)]
Count = Annotated[int, Meta(ge=0, le=10**7)]


class NewDump(Input):
    store: str
    name: Annotated[str, Meta(max_length=300)] = ""  # The file's, which may give its time.
    taken_at: Annotated[datetime, Meta(tz=True)] | None = None
    prefix: Annotated[str, Meta(max_length=2000)] | None = None


class Ending(Input):
    parts: Count


@route("POST", "/v1/dumps", Who.ADMIN, status=201)
async def begin_dump(call: Call, body: NewDump) -> Dump:
    store = await call.store(body.store)

    async def work(tx: Tx) -> Dump:
        return await dumps.get(tx, await dumps.begin(tx, store.id, body.name, body.taken_at, body.prefix))

    return await call.write(work)


@route("PUT", "/v1/dumps/{dump}/parts/{number}", Who.ADMIN, raw=True)
async def add_dump_part(call: Call, dump: Id, number: Count) -> None:
    """The body is the next bytes of the file, up to 8 MiB. Parts count from 0."""
    data = await read_body(call.request, LARGEST_PART)
    await call.write(lambda tx: dumps.add_part(tx, dump, number, data))


@route("POST", "/v1/dumps/{dump}/finish", Who.ADMIN)
async def finish_dump(call: Call, dump: Id, body: Ending) -> Dump:
    return await call.write(lambda tx: dumps.finish(tx, dump, body.parts))


@route("GET", "/v1/dumps/{dump}", Who.USER)
async def get_dump(call: Call, dump: Id) -> Dump:
    return await call.read(lambda tx: dumps.get(tx, dump))


@route("GET", "/v1/audit/{store}/dumps", Who.USER)
async def list_dumps(call: Call, store: str) -> list[Dump]:
    """The latest thousand, newest first."""
    return await call.read(lambda tx: findings.recent_dumps(tx, tx.grid.store_named(store).id))


@route("POST", "/v1/audit/{store}/collect", Who.ADMIN)
async def collect_dump(call: Call, store: str) -> None:
    """Has an auditor fetch the store's newest dump now."""
    await call.write(lambda tx: dumps.want_collection(tx, tx.grid.store_named(store).id))
