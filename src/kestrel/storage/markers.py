"""A store's marker is a folder that Kestrel made under its root. A store that lacks it has lost its mount."""

import secrets
from typing import NamedTuple


def new_marker() -> str:
    return f".kestrel-{secrets.token_hex(8)}"


class Roll(NamedTuple):
    """The marker's URLs at the servers that answered."""

    marker: str
    shown: list[str]
    lacking: list[str]
