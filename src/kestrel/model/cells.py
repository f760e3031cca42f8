"""The catalogue may be several databases, its cells. See docs/cells.md."""

from typing import NamedTuple
from urllib.parse import quote, unquote, urlsplit

ID_BITS = 48  # A cell draws the ids of its files, collections and rules from its own number shifted by this.


class Cell(NamedTuple):
    id: int
    servers: str  # As in a URL: HOST:PORT, with commas.
    database: str
    system: str = ""  # If given, a server with another system identifier is not used.
    births: bool | None = False  # Whether new names may be born here. None until an added cell is first opened.
    directory: bool = False  # Whether it holds a share of the directory of names.

    @classmethod
    def at(cls, number: int, url: str) -> "Cell":
        parts = urlsplit(url)
        return cls(number, parts.netloc.rpartition("@")[2], unquote(parts.path[1:]))

    def url(self, of_another: str) -> str:
        """All cells take the same user, password and certificates."""
        parts = urlsplit(of_another)
        login, at, _ = parts.netloc.rpartition("@")
        return parts._replace(netloc=f"{login}{at}{self.servers}", path=f"/{quote(self.database)}").geturl()


def home_of(id_: int) -> int:
    """The cell in which a file, a collection or a rule was born."""
    return id_ >> ID_BITS
