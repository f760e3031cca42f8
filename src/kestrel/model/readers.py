"""What Kestrel and a site's reader say to each other, and what a reader must know to start."""

import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

import msgspec

from kestrel.model.errors import InvalidObject

READER = "reader"  # The role.
LOCAL = "local"  # In a grid file, in place of a reader's URL: `kestrel up` is to run one.
READ_PATH, ALIVE_PATH = "/read", "/alive"
HEADER = "Kestrel-Reader"  # On a reader's requests, so that a site can tell them in its logs.
PULSE = 5.0  # Seconds between the empty lines with which a reader shows that it is still at work.
MOST_READERS = 16  # Of one store.
_URL = re.compile(r"https://([A-Za-z0-9.-]+|\[[0-9a-fA-F:]+\])(?::(\d{1,5}))?")


class Order(msgspec.Struct, forbid_unknown_fields=True):
    """It has neither the size nor any checksum, so a reader cannot be right without the bytes."""

    nonce: str
    url: str  # Signed for this one path.
    marker: str = ""  # The signed URL of a folder that must show first, over the same connection.
    md5: bool = False
    plain: bool = False  # The store may redirect to a data server without TLS.


class Finding(msgspec.Struct):
    nonce: str
    status: int  # The store's, or 0 if it gave none.
    bytes: int = 0
    adler32: int = 0
    md5: str = ""
    problem: str = ""  # Unless the whole file was read.


def checked_urls(store: str, urls: Iterable[str]) -> tuple[str, ...]:
    found = tuple(dict.fromkeys(url.removesuffix("/") for url in urls))
    for url in found:
        if url == LOCAL:
            raise InvalidObject(f"Store {store}: only `kestrel up --grid` starts a {LOCAL} reader. Give one's URL.")
        if not (address := _URL.fullmatch(url)) or int(address[2] or 0) > 65535:
            raise InvalidObject(f"Store {store}: a reader needs a URL of the form https://HOST:PORT.")
    if len(found) > MOST_READERS:
        raise InvalidObject(f"Store {store} can have at most {MOST_READERS} readers.")
    return found


@dataclass(frozen=True, slots=True)
class ReaderConfig:
    store_urls: str  # Of the stores that it may read, with spaces between.
    callers: str  # The file of the authority whose certificates may give it orders. No other counts.
    tls_cert: str
    tls_key: str
    ca_file: str | None = None  # Trusted for stores, beside the system's authorities.
    listen: str = "0.0.0.0:8444"  # Several processes may share it.

    @classmethod
    def from_environment(cls, environ: Mapping[str, str]) -> "ReaderConfig":
        keys = {name: f"KESTREL_{name.upper()}" for name in cls.__dataclass_fields__}
        given = {name: environ[key] for name, key in keys.items() if environ.get(key, "").strip()}
        if lacking := [keys[name] for name in ("store_urls", "callers", "tls_cert", "tls_key") if name not in given]:
            raise InvalidObject(f"A reader needs {', '.join(lacking)}. See docs/readers.md.")
        config = cls(**given)
        if not all(re.match(r"https?://[^/]", url) for url in config.roots):
            raise InvalidObject(
                "KESTREL_STORE_URLS takes the URLs that `kestrel store show` gives, with spaces between."
            )
        if not re.fullmatch(r".+:\d{1,5}", config.listen) or config.address[1] > 65535:
            raise InvalidObject("KESTREL_LISTEN takes an address and a port, such as 0.0.0.0:8444.")
        return config

    @property
    def roots(self) -> tuple[str, ...]:
        return tuple(re.sub("^davs:", "https:", url).rstrip("/") + "/" for url in self.store_urls.split())

    @property
    def address(self) -> tuple[str, int]:
        host, _, port = self.listen.rpartition(":")
        return host.strip("[]"), int(port)
