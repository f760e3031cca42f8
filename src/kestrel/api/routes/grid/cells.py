"""Lists the catalogue's cells, and opens or closes one for births."""

from functools import partial

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.cells import census, opening
from kestrel.model.errors import NotFound


class CellChange(Input):
    births: bool


@route("GET", "/v1/cells", Who.ADMIN)
async def list_cells(call: Call) -> list[census.CellReport]:
    return await census.take(call.context.db)


@route("PUT", "/v1/cells/{name}", Who.ADMIN)
async def change_cell(call: Call, name: str, body: CellChange) -> None:
    if name not in map(str, (await call.current_grid()).cells or [0]):
        raise NotFound(f"There is no cell {name!r}. See: kestrel cell list")
    if body.births:
        await opening.require_daemons(call.context.db, await call.reach(int(name)))
    await call.change_grid(partial(opening.set_births, cell=int(name), births=body.births))
