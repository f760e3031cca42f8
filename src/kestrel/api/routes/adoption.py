"""Registering files that already lie at a store."""

from typing import Annotated
from uuid import UUID

import msgspec

from kestrel.api.call import Call
from kestrel.api.merging import attempt
from kestrel.api.replies import Failure
from kestrel.api.routes.uploads import Md5, Size
from kestrel.api.table import Input, Who, route
from kestrel.catalogue import accounts
from kestrel.catalogue.adoption import Existing
from kestrel.catalogue.files import MOST_HELD
from kestrel.catalogue.uploads import Upload
from kestrel.model.errors import KestrelError
from kestrel.model.names import parse_adler32, parse_did
from kestrel.verification.adoption import adopt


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


class Adopted(msgspec.Struct):
    did: str
    new: bool
    error: Failure | None


@route("POST", "/v1/registrations", Who.ADMIN)
async def register_existing(call: Call, body: Adoption) -> list[Adopted]:
    """Checks each file's size and checksum at the store, and lists it only then. A repeat does no harm."""
    store, author = await call.store(body.store), call.author
    if name := body.account:
        author = author._replace(account=(await call.read(lambda tx: accounts.require(tx, [name])))[name].id)

    def existing(file: ExistingFile) -> Existing:
        did, dataset = parse_did(file.did), parse_did(file.dataset) if file.dataset else None
        md5 = bytes.fromhex(file.md5) if file.md5 else None
        upload = Upload(did, file.bytes, parse_adler32(file.adler32), store.name, author, dataset, md5, file.guid)
        return Existing(upload, file.path)

    given = [attempt(existing, file) for file in body.files]
    made = iter(await adopt(call.context, store, [one for one in given if isinstance(one, Existing)]))
    outcomes = [one if isinstance(one, KestrelError) else next(made) for one in given]
    return [
        Adopted(file.did, outcome is True, Failure.of(outcome) if isinstance(outcome, KestrelError) else None)
        for file, outcome in zip(body.files, outcomes, strict=True)
    ]
