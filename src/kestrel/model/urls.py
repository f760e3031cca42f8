"""The one reading of a URL at a store. Stores take doubled slashes for single ones, and sites write both."""

import re
from typing import NamedTuple
from urllib.parse import unquote, urlsplit

LOOPBACK = re.compile(r"localhost|127(\.[0-9]{1,3}){3}|\[::1\]")


class Place(NamedTuple):
    host: str  # With its port.
    path: str


def single_slashes(path: str) -> str:
    return re.sub("//+", "/", path)


def place_of(url: str) -> Place:
    """Every spelling of one place gives the same. A signature is dropped, and what is no URL is nowhere."""
    try:
        parts = urlsplit(url)
        return Place(f"{(parts.hostname or '').rstrip('.')}:{parts.port or 443}", single_slashes(unquote(parts.path)))
    except ValueError:
        return Place("", "")


def path_in(name: str) -> str:
    """Of a URL, or of a path as a site lists it."""
    return place_of(name).path if re.match(r"\w+://", name) else single_slashes(name)
