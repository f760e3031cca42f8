"""A file's GUID, by which PanDA and others name their inputs."""

import secrets
from uuid import UUID

from kestrel.model.errors import InvalidObject


def new_guid(seconds: float) -> UUID:
    """Of version 7, which begins with the time. So new entries of its index lie together, on pages that are cached."""
    return UUID(int=int(seconds * 1000) << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))


def parse_guid(value: object) -> UUID:
    try:
        return UUID(str(value))
    except ValueError:
        raise InvalidObject(f"{str(value)[:100]!r} is not a GUID: it has 32 hexadecimal digits.") from None
