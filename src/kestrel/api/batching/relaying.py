"""Hands small writes to the machine's registrars, by their cell. So batches stay full, and no look-up waits behind one.

Any process can do any call, so a wrong guess of the cell only costs time. See journal/full-batches.md.
"""

from contextlib import suppress
from random import random
from typing import Any

from kestrel.api.call import Call
from kestrel.catalogue.names import homes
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
                place = (cells.index(cell) + random()) / len(cells) if cell in cells else cell * _SCATTER
                return call.siblings.at(place, call.read_at)
    except ServiceUnavailable:
        raise
    except KestrelError:  # The handler says what is wrong with the call.
        pass
    return None
