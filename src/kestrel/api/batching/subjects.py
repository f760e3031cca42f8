"""The merged reads by which routes find the file or collection that a call is about."""

from collections.abc import Iterable

from kestrel.api.batching.merging import Merged
from kestrel.api.call import Call
from kestrel.api.cells.name_cells import MergedByName
from kestrel.api.rucio_forms import rucio_date, rucio_wall_date
from kestrel.catalogue.copies import files
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids, listings, parts
from kestrel.catalogue.names.listings import Description
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError
from kestrel.model.files import File
from kestrel.model.grid import Grid
from kestrel.model.names import Did


async def files_by_id(tx: Tx, ids: list[int]) -> list[File | None]:
    found = await files.look(tx, ids, last=True)
    return [found.get(id_) for id_ in ids]


def _born_here(tx: Tx, found: dids.Entries) -> dict[Did, dids.Entry]:
    """A hint from before a restore may lead to a part."""
    return {name: entry for name, entry in found.items() if parts.is_home(tx, entry.id)}


async def _entries(tx: Tx, names: list[Did]) -> list[dids.Entry | None]:
    return list(map(_born_here(tx, await dids.find_last(tx, set(names))).get, names))


async def _descriptions(tx: Tx, names: list[Did]) -> list[Description | None]:
    found = _born_here(tx, await dids.find_part(tx, names))
    described = await listings.describe_at_home(tx, [entry.id for entry in found.values()])
    return [described.get(found[name].id) if name in found else None for name in names]


class _Descriptions(MergedByName[Description]):
    async def each(self, call: Call, names: Iterable[Did]) -> list[Description | KestrelError]:
        found = await super().each(call, names)
        whole = await listings.summed(call.context.db, (one for one in found if isinstance(one, Description)))
        return [whole[one.id] if isinstance(one, Description) else one for one in found]


def grid_of(call: Call, file: File) -> Grid:
    """Like `call.grid`, with the clock of the file's cell, and the stores' health as that has found it."""
    return call.context.db.cell(home_of(file.id)).grid


def date_made(one: Description) -> str | None:
    return rucio_wall_date(one.created_in_rucio) if one.created_in_rucio else rucio_date(one.created_at)


FILES: Merged[int, File | None] = Merged(files_by_id, writes=False, cell_of=home_of)
PARENTS: Merged[int, list[int]] = Merged(listings.parents_of_each, writes=False, cell_of=home_of)
ENTRIES: MergedByName[dids.Entry] = MergedByName(_entries)
DESCRIPTIONS = _Descriptions(_descriptions)
