"""Finds DIDs by name and metadata."""

import ast
from collections.abc import AsyncIterator

import msgspec

from kestrel.api import name_cells
from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.names import metadata, search
from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.metadata import KEPT_BY_RUCIO, Condition, condition


class SearchQuery(Input):
    type: str = "collection"
    filters: str = "[]"  # A Python literal, such as [{'name': 'run*', 'length.gt': '1'}].
    long: bool = False
    recursive: bool = False


@route("GET", "/dids/{scope}/dids/search", Who.USER, unbounded=True)
async def search_dids(call: Call, scope: str, query: SearchQuery) -> AsyncIterator[list[search.Hit] | list[str]]:
    """The items of `filters` are alternatives. Without `long`, only names are sent.

    An unknown scope has no matches: Rucio's client searches for each name of a download, and stops at any error.
    """
    wanted = search.Search(scope, query.type, _alternatives(query.filters), query.recursive)
    columns = {one.key for conditions in wanted.alternatives for one in conditions} & KEPT_BY_RUCIO
    columns -= wanted.keys_of_reads
    if unknown := columns and columns.difference(*await call.everywhere(lambda tx: metadata.keys_in_use(tx, columns))):
        raise UnsupportedOperation(f"Kestrel does not keep {min(unknown)!r} as Rucio does, and no data has that key.")
    named = call.grid.cells and wanted.only_names
    cells = set((await name_cells.locate(call, wanted.only_names)).values()) if named else None
    if query.long:
        async for page in search.pages(call.context.db, wanted, cells):
            yield page
    else:
        async for names in search.names(call.context.db, wanted, cells):
            yield names


def _alternatives(text: str) -> list[list[Condition]]:
    try:
        filters = msgspec.convert(ast.literal_eval(text), list[dict[str, object]])
    except (ValueError, TypeError, SyntaxError, RecursionError, MemoryError, msgspec.ValidationError):
        raise InvalidObject("`filters` must be a list of dictionaries, such as [{'name': 'run*'}].") from None
    return [[condition(*pair) for pair in one.items()] for one in filters]
