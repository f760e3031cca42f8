"""Registering files that already lie at a store."""

import asyncio
from collections.abc import AsyncIterator
from dataclasses import replace
from typing import Annotated
from uuid import UUID

import msgspec

from kestrel.api.batching.merging import attempt
from kestrel.api.call import Call
from kestrel.api.replies import Failure
from kestrel.api.routes.copies.uploads import Md5, Size
from kestrel.api.table import EACH_FILE_ONCE, Input, Who, route
from kestrel.api.uploads.registering import registrar_at
from kestrel.catalogue.audit import findings
from kestrel.catalogue.copies.files import MOST_HELD
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.names import dids, homes, md5s
from kestrel.catalogue.people import accounts
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.audit import DarkState, did_in_path
from kestrel.model.errors import AccountNotFound, KestrelError, ServiceUnavailable
from kestrel.model.names import Did, parse_adler32, parse_did
from kestrel.model.stores import Store
from kestrel.storage.errors import StorageError
from kestrel.verification.adoption import adopt, note_refusal


class ExistingFile(Input):
    did: str
    path: str  # Under the store's root.
    bytes: Size
    adler32: str
    md5: Md5 | None = None
    guid: UUID | None = None
    dataset: str | None = None


class Adoption(Input):
    store: str
    files: Annotated[list[ExistingFile], msgspec.Meta(max_length=MOST_HELD)]
    account: str | None = None  # The owner of the files that are new.
    refused: bool = False  # The caller has files there that it could not send. They then count as refused too.
    imported: bool = False  # They are taken over from another catalogue, so no quota refuses them.


class Adopted(msgspec.Struct):
    did: str
    new: bool
    error: Failure | None


class Unlisted(msgspec.Struct):
    did: str | None  # If Kestrel wrote the path, for just these bytes.
    path: str
    bytes: int
    adler32: str


@route("POST", "/v1/registrations", Who.OWNER, adds=lambda body: len(body.files), repeats=EACH_FILE_ONCE)
async def register_existing(call: Call, body: Adoption) -> list[Adopted]:
    """Checks each file's size and checksum at the store, and lists it only then. A repeat does no harm."""
    store, author = await call.store(body.store), call.author
    if body.imported or body.account not in (None, call.caller.account):
        call.caller.require_admin()
    registrar = await registrar_at(call, store)
    if name := body.account:
        try:
            author = author._replace(account=(await call.read(lambda tx: accounts.named(tx, name))).id)
        except AccountNotFound:
            await note_refusal(call.context, store)
            raise

    def existing(file: ExistingFile) -> Existing:
        did, dataset = parse_did(file.did), parse_did(file.dataset) if file.dataset else None
        md5 = bytes.fromhex(file.md5) if file.md5 else None
        upload = Upload(did, file.bytes, parse_adler32(file.adler32), store.name, author, dataset, md5, file.guid)
        upload = replace(upload, afresh=not body.imported, guid_binds=bool(file.guid) and not body.imported)
        return registrar.existing(replace(upload, numbered=call.numbered_try), file.path)

    given = [attempt(existing, file) for file in body.files]
    if body.refused or any(isinstance(one, KestrelError) for one in given):
        await note_refusal(call.context, store)
    call.stand_aside()
    made = iter(await adopt(call.context, store, [one for one in given if isinstance(one, Existing)], call.write))
    outcomes = [one if isinstance(one, KestrelError) else next(made) for one in given]
    return [
        Adopted(file.did, outcome is True, Failure.of(outcome) if isinstance(outcome, KestrelError) else None)
        for file, outcome in zip(body.files, outcomes, strict=True)
    ]


class Md5Standing(msgspec.Struct):
    unchecked: bool


@route("GET", "/v1/md5/{scope}/{name}", Who.USER)
async def md5_standing(call: Call, scope: str, name: str) -> Md5Standing:
    """Whether the file's MD5 was only stated at its registration. Bytes that differ from it may then be right."""

    async def look(tx: Tx, names: list[Did]) -> dict[Did, bool]:
        return {did: await md5s.is_unchecked(tx, entry.id) for did, entry in (await dids.find_part(tx, names)).items()}

    return Md5Standing(any((await homes.read(call.context.db, [Did(scope, name)], look)).values()))


@route("GET", "/v1/audit/{store}/manifest", Who.ADMIN)
async def describe_dark_files(call: Call, store: str) -> AsyncIterator[list[Unlisted]]:
    """The dark files that could be registered, with the size and checksum that their store gives now."""
    where, unfound = await call.store(store), 0
    for state in (DarkState.SUSPECTED, DarkState.CONFIRMED, DarkState.HELD, DarkState.CONDEMNED):
        async for page in findings.pages(call.context.db, findings.dark_page, UUID(int=0), where.id, state):
            try:
                found = await _still_there(call, where, [file.path for file in page])
            except StorageError as error:
                raise ServiceUnavailable(str(error)) from None
            unfound += len(page) - len(found)
            yield found
    if unfound and not trust_in(where).knows_absence:
        raise ServiceUnavailable(
            f"The list is not whole: {store} does not find {unfound:,} of its dark files, and a data server may be "
            "away. If they are really gone, a new dump will show that."
        )


async def _still_there(call: Call, store: Store, paths: list[str]) -> list[Unlisted]:
    """A file is left out only if it is not found before and after the store shows its mount."""

    async def again(path: str) -> Unlisted | None:
        async with call.context.driver.mounted(store):
            return await _unlisted(call, store, path)

    found = await asyncio.gather(*(_unlisted(call, store, path) for path in paths))
    if missing := [path for path, one in zip(paths, found, strict=True) if not one]:
        await call.context.driver.require_mount(store)
        found += await asyncio.gather(*map(again, missing))
    return [one for one in found if one]


async def _unlisted(call: Call, store: Store, path: str) -> Unlisted | None:
    if not (facts := await call.context.driver.facts_of_stranger(store, path)):
        return None
    did = did_in_path(path, facts.bytes, facts.adler32)
    return Unlisted(str(did) if did else None, path, facts.bytes, f"{facts.adler32:08x}")
