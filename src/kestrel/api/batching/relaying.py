"""Hands small writes to the machine's registrars, by their cell. So batches stay full, and no look-up waits behind one.

Any process can do any call, so a wrong guess of the cell only costs time. See journal/full-batches.md.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from contextlib import suppress
from random import random
from typing import Any

from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.catalogue.names import homes
from kestrel.decisions.files.births import Birth
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.net.siblings import Helper, Relayed

_SCATTER = 0.6180339887  # Its multiples lie evenly between 0 and 1.


def may_relay(call: Call) -> bool:
    """With no registrars, the API's own processes divide the cells between them."""
    siblings = call.siblings
    wanted = siblings.has_registrars or (bool(call.grid.cells) and not siblings.alone)
    return wanted and not isinstance(call.request, Relayed)


async def helper_for(call: Call, arguments: dict[str, Any]) -> Helper | None:
    """The cells that take births have equal stretches of the line of processes."""
    assert call.route.cell
    if not call.grid.cells:
        return call.siblings.at(random(), call.read_at)
    try:
        if len(cells := await homes.in_use(call.context.db)) > 1 or call.siblings.has_registrars:
            with suppress(ValueError):
                cell = await call.route.cell(call, **arguments)
                if cell in call.grid.cells:
                    await call.line_up(cell)
                return call.siblings.at(_place_of(cell, cells), call.read_at)
    except ServiceUnavailable:
        raise
    except KestrelError:  # The handler says what is wrong with the call.
        pass
    return None


async def helpers_for(
    bodies: Mapping[Call, Any], home: Callable[[Any], Birth | int] | None
) -> dict[Helper | None, list[Call]]:
    """Like `helper_for`, for a list. It leaves out the calls whose cells it cannot tell or reach at once."""
    first, read_at = next(iter(bodies)), min(call.read_at for call in bodies)
    if not first.grid.cells:
        return {first.siblings.at(random(), read_at): list(bodies)}
    if len(cells := await homes.in_use(first.context.db)) < 2 and not first.siblings.has_registrars:
        return {None: list(bodies)}
    wanted: dict[Call, Birth | int] = {}
    for call, body in bodies.items() if home else ():
        with suppress(KestrelError):
            wanted[call] = home(body)  # type: ignore[misc]
    births = [one for one in wanted.values() if isinstance(one, Birth)]
    guessed = await name_cells.briefly(name_cells.guess_all(first, births)) if births else {}
    by_cell: dict[int, list[Call]] = defaultdict(list)
    for call, one in wanted.items():
        if (cell := one if isinstance(one, int) else guessed.get(one.did)) in first.grid.cells and call.reaches(cell):
            by_cell[cell].append(call)
    shares: dict[Helper | None, list[Call]] = defaultdict(list)
    for cell, calls in by_cell.items():
        shares[first.siblings.at(_place_of(cell, cells), read_at)] += calls
    return shares


def _place_of(cell: int, in_use: list[int]) -> float:
    return (in_use.index(cell) + random()) / len(in_use) if cell in in_use else cell * _SCATTER
