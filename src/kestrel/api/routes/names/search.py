"""Finds DIDs by name and metadata."""

import ast
from collections.abc import AsyncIterator

import msgspec

from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.names import metadata, search
from kestrel.model.errors import InvalidObject, KeyNotFound, UnsupportedOperation
from kestrel.model.metadata import BUILT_IN, FALSE_UNLESS_SET, KEPT_BY_RUCIO, WORKED_OUT_BY_RUCIO, Condition, condition


class SearchQuery(Input):
    type: str = "collection"
    filters: str = "[]"  # A Python literal, such as [{'name': 'run*', 'length.gt': '1'}].
    name: str | None = None  # A condition of each alternative that has none on the name.
    long: bool = False
    recursive: bool = False
    known_keys: bool = False  # If nothing matches, a key that no data has is refused.


@route("GET", "/dids/{scope}/dids/search", Who.USER, unbounded=True)
async def search_dids(call: Call, scope: str, query: SearchQuery) -> AsyncIterator[list[search.Hit] | list[str]]:
    """The items of `filters` are alternatives. Without `long`, only names are sent.

    An unknown scope has no matches: Rucio's client searches for each name of a download, and stops at any error.
    """
    wanted = search.Search(scope, query.type, _alternatives(query.filters, query.name), query.recursive)
    keys = {one.key for conditions in wanted.alternatives for one in conditions} - {*BUILT_IN, *wanted.keys_of_reads}
    keys -= FALSE_UNLESS_SET
    if unknown := keys & WORKED_OUT_BY_RUCIO:
        raise UnsupportedOperation(f"Kestrel does not keep {min(unknown)!r} as Rucio does, so it cannot search by it.")
    if unknown := await _unused(call, keys & KEPT_BY_RUCIO):
        raise UnsupportedOperation(f"Kestrel does not keep {min(unknown)!r} as Rucio does, and no data has that key.")
    named = call.grid.cells and wanted.only_names
    cells = set((await name_cells.locate(call, wanted.only_names)).values()) if named else None
    pages: AsyncIterator[list[search.Hit] | list[str]]
    db, found = call.context.db, False
    pages = search.pages(db, wanted, cells) if query.long else search.names(db, wanted, cells)
    async for page in pages:
        found = found or bool(page)
        if found or not query.known_keys:
            yield page
    if query.known_keys and not found:
        if unknown := await _unused(call, keys):
            raise KeyNotFound(f"No data has the metadata key {min(unknown)!r}, so nothing matches.")
        yield []


async def _unused(call: Call, keys: set[str]) -> set[str]:
    return keys and keys.difference(*await call.everywhere(lambda tx: metadata.keys_in_use(tx, keys)))


def _alternatives(text: str, name: str | None) -> list[list[Condition]]:
    try:
        filters = msgspec.convert(ast.literal_eval(text), list[dict[str, object]])
    except (ValueError, TypeError, SyntaxError, RecursionError, MemoryError, msgspec.ValidationError):
        raise InvalidObject("`filters` must be a list of dictionaries, such as [{'name': 'run*'}].") from None
    filters = [{"name": name} | one for one in filters or [{}]] if name else filters
    return [[condition(*pair) for pair in one.items()] for one in filters]
