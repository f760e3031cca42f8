"""What an import from Rucio needs beyond the ordinary routes."""

from collections.abc import AsyncIterator
from functools import partial
from itertools import chain
from typing import Annotated, Any, Literal
from uuid import UUID

import msgspec

from kestrel.api.batching.merging import attempt, without_refusals
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.replies import Failure
from kestrel.api.routes.copies.adoption import Adopted
from kestrel.api.rules.dry_runs import write_or_try
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.admin import imported
from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import restore
from kestrel.catalogue.lifecycle import collections
from kestrel.catalogue.names import claims, dids, homes
from kestrel.catalogue.people import accounts
from kestrel.catalogue.restoring import refilling
from kestrel.decisions.files.births import Birth
from kestrel.model.errors import DataIdentifierAlreadyExists, KestrelError
from kestrel.model.files import DidKind
from kestrel.model.names import Did, parse_did
from kestrel.model.timeline import WallTime


class ImportedCollection(Input):
    did: str
    kind: Literal["dataset", "container"]
    account: str
    monotonic: bool = False


class Pause(Input):
    finished: bool = False


@route("POST", "/v1/import/pause", Who.ADMIN)
async def pause_for_import(call: Call, body: Pause) -> None:
    """Stops all expiry, erasure and deletion. Once the import has finished, for a delete token's life at least."""
    await call.change_grid(restore.finish_import if body.finished else restore.begin_import)


class Taken(Input):
    thing: Annotated[str, msgspec.Meta(max_length=2000)]
    value: Annotated[str, msgspec.Meta(max_length=10_000)]


class Members(Input):
    parent: str
    members: Annotated[list[str], msgspec.Meta(max_length=MOST_HELD)]


@route("GET", "/v1/import/values", Who.ADMIN)
async def list_imported_values(call: Call) -> AsyncIterator[list[Taken]]:
    """Attributes, limits, lifetimes and the like, as an import last found them in Rucio."""
    after = ""
    while rows := await call.read(partial(imported.page, after=after)):
        yield [Taken(*row) for row in rows]
        after = rows[-1][0]


@route("POST", "/v1/import/values", Who.ADMIN)
async def note_imported_values(call: Call, body: Annotated[list[Taken], msgspec.Meta(max_length=MOST_HELD)]) -> None:
    await call.write(lambda tx: imported.note(tx, {one.thing: one.value for one in body}))


@route("GET", "/v1/import/moves", Who.ADMIN)
async def list_moves_of_dates(call: Call) -> list[float]:
    """The seconds by which a date to come has moved since each outage or jump of the clock. No person changed it so."""

    async def moves(tx: Tx) -> list[float]:
        return [move.total_seconds() for move in tx.grid.timeline.moves()]

    return list(chain(*await call.everywhere(moves)))


@route("POST", "/v1/import/lags", Who.ADMIN)
async def list_lags(call: Call, body: Annotated[list[str], msgspec.Meta(max_length=MOST_HELD)]) -> list[float]:
    """For each DID, the seconds by which its cell's clock is behind the time of day. Empty text stands for cell 0."""

    async def lag(tx: Tx) -> tuple[int, float]:
        return tx.grid.cell, tx.grid.timeline.lag.total_seconds()

    names = [parse_did(text) if text else None for text in body]
    cells, lags = await name_cells.locate(call, filter(None, names)), dict(await call.everywhere(lag))
    return [lags[cells.get(name, 0) if name else 0] for name in names]


@route("POST", "/v1/import/detached", Who.ADMIN)
async def list_detached(call: Call, body: Members) -> list[str]:
    """Those of the members that were detached from the parent here, as far as the history goes back."""
    parent, members = parse_did(body.parent), list(map(parse_did, body.members))

    async def look(tx: Tx, names: list[Did]) -> dict[Did, None]:
        return dict.fromkeys(await refilling.detached(tx, parent, names))

    return sorted(map(str, await homes.read(call.context.db, members, look)))


@route("POST", "/v1/import/collections", Who.ADMIN)
async def import_collections(
    call: Call, body: Annotated[list[ImportedCollection], msgspec.Meta(max_length=MOST_HELD)]
) -> list[Adopted]:
    """Makes empty collections for their owners. One that its owner has already is no error.

    Subscriptions do not see them, since Rucio's have, and their rules are imported too.
    """

    async def create(tx: Tx, one: ImportedCollection) -> bool:
        did, kind = parse_did(one.did), DidKind(one.kind)
        author = call.author._replace(account=(await accounts.named(tx, one.account)).id)
        if entry := (await dids.find_part(tx, [did])).get(did):
            if entry.kind is not kind:
                raise DataIdentifierAlreadyExists(f"The name {did} is taken by a {entry.kind}.")
            if entry.owner != author.account:
                raise DataIdentifierAlreadyExists(f"{did} is {one.account}'s in Rucio, and another's in Kestrel.")
            if one.monotonic and not entry.monotonic:
                await collections.set_status(tx, did, author, monotonic=True)
            return False
        new = collections.NewCollection(did, kind, author, one.monotonic, offered=False)
        without_refusals(await collections.create_each(tx, [new]))
        return True

    async def create_each(tx: Tx, own: list[ImportedCollection]) -> list[Adopted]:
        claims.present(tx, cells)
        outcomes = []
        for one in own:
            try:
                outcomes.append(Adopted(one.did, await create(tx, one), None))
            except KestrelError as refusal:
                outcomes.append(Adopted(one.did, False, Failure.of(refusal)))
        return outcomes

    parsed = [attempt(parse_did, one.did) for one in body]
    names = [did for did in parsed if isinstance(did, Did)]
    valid = [one for one, did in zip(body, parsed, strict=True) if isinstance(did, Did)]
    cells = await name_cells.claim(call, list(map(Birth, names)))

    async def work(tx: Tx) -> list[Adopted]:
        made = iter(await homes.each(tx, valid, lambda one: parse_did(one.did), create_each))
        return [
            next(made) if isinstance(did, Did) else Adopted(one.did, False, Failure.of(did))
            for one, did in zip(body, parsed, strict=True)
        ]

    return await name_cells.write(call, names, work)


class Described(Input):
    did: str
    metadata: dict[str, Any]
    created_at: Annotated[WallTime, msgspec.Meta(tz=True)] | None = None
    guid: UUID | None = None  # For a file that has none.


class Descriptions(Input):
    dids: Annotated[list[Described], msgspec.Meta(max_length=1000)]
    dry_run: bool = False


@route("POST", "/v1/import/descriptions", Who.ADMIN)
async def import_descriptions(call: Call, body: Descriptions) -> list[imported.Refusal]:
    """Gives DIDs their metadata and their dates. A key that was changed here since an import took it is refused."""
    wanted = {parse_did(one.did): imported.Description(one.metadata, one.created_at, one.guid) for one in body.dids}

    async def work(tx: Tx) -> list[imported.Refusal]:
        return [
            refusal
            for there, own in (await homes.split(tx, wanted, lambda did: did)).items()
            for refusal in await imported.describe(there, {did: wanted[did] for did in own}, call.author)
        ]

    return await write_or_try(call, work, dry_run=body.dry_run)
