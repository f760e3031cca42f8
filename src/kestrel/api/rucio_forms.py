"""How Rucio spells values."""

from datetime import UTC, datetime
from email.utils import format_datetime
from typing import Annotated

import msgspec

from kestrel.api.inputs import MANY
from kestrel.api.table import Input
from kestrel.model.names import Did
from kestrel.model.timeline import WallTime
from kestrel.net.clock import clock


def rucio_date(moment: datetime | None) -> str | None:
    return None if moment is None else rucio_wall_date(clock.to_wall(moment))


def rucio_wall_date(date: WallTime) -> str:
    return format_datetime(date.astimezone(UTC)).replace("+0000", "UTC")


def rucio_value(text: str) -> str | bool:
    """An attribute's value. Kestrel keeps all as text."""
    return {"true": True, "false": False}.get(text.lower(), text)


def rucio_id(id_: int) -> str:
    """Rucio's ids are UUIDs, written as 32 hexadecimal digits."""
    return f"{id_:032x}"


def rucio_adler32(value: int | None) -> str | None:
    """The client compares it as text, so the leading zeros matter."""
    return None if value is None else f"{value:08x}"


class Named(msgspec.Struct, gc=False):
    """A DID. Scripts pass on whole lines of listings in its place, so other fields are let through."""

    scope: str
    name: str

    @property
    def did(self) -> Did:
        return Did(self.scope, self.name)


class Names(Input):
    dids: Annotated[list[Named], MANY]
