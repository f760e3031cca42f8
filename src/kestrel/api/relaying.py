"""Hands small uploads to those of the machine's API processes that serve their cell, so that batches stay full.

Any process can do any call, so a wrong guess of the cell only costs time. See journal/cells-under-load.md.
"""

from contextlib import suppress
from random import random
from typing import Any

from kestrel.api.call import Call
from kestrel.catalogue.names import homes
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.net.siblings import Helper, Relayed, Siblings


async def helper_for(call: Call, body: Any, siblings: Siblings) -> Helper | None:
    """The cells that take births have equal stretches of the line of processes."""
    if call.route.cell and not (siblings.alone or isinstance(call.request, Relayed)):
        try:
            if len(cells := await homes.in_use(call.context.db)) > 1:
                with suppress(ValueError):
                    return siblings.at((cells.index(await call.route.cell(call, body)) + random()) / len(cells))
        except ServiceUnavailable:
            raise
        except KestrelError:  # The handler says what is wrong with the call.
            pass
    return None
