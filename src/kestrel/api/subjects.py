"""The merged reads by which routes find the file or collection that a call is about."""

from kestrel.api.merging import Merged, attempt
from kestrel.api.rucio_forms import rucio_date, rucio_wall_date
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids, listings
from kestrel.model.errors import KestrelError
from kestrel.model.files import File
from kestrel.model.names import Did


async def files_by_id(tx: Tx, ids: list[int]) -> list[File | None]:
    found = await files.look(tx, ids)
    return [found.get(id_) for id_ in ids]


async def _entries(tx: Tx, names: list[Did]) -> list[dids.Entry | KestrelError]:
    found = await dids.find(tx, names)
    return [attempt(found.__getitem__, name) for name in names]


async def _descriptions(tx: Tx, names: list[Did]) -> list[listings.Description | KestrelError]:
    found = await dids.find(tx, names)
    described = await listings.describe(tx, [entry.id for entry in found.values()])
    still = dids.Entries((name, entry) for name, entry in found.items() if entry.id in described)
    return [attempt(lambda name: described[still[name].id], name) for name in names]


def date_made(one: listings.Description) -> str | None:
    return rucio_wall_date(one.created_in_rucio) if one.created_in_rucio else rucio_date(one.created_at)


FILES: Merged[int, File | None] = Merged(files_by_id, writes=False)
ENTRIES: Merged[Did, dids.Entry] = Merged(_entries, writes=False)
DESCRIPTIONS: Merged[Did, listings.Description] = Merged(_descriptions, writes=False)
