"""A store's further addresses. Jobs read through them, and Kestrel itself reads no file there."""

import re
from collections.abc import Iterable, Sequence
from urllib.parse import quote

from kestrel.model.errors import InvalidObject
from kestrel.model.stores import Store

OWN_SCHEMES = ("https", "davs")  # Those of the store's own URL.
XROOTD_SCHEMES = ("root", "roots", "xroot", "xroots")  # The others cannot carry a token in the URL.
SCHEMES = (*XROOTD_SCHEMES, "dcap", "gsidcap", "gsiftp", "http", "file")

# The path may hold a whole URL, as it does at a cache: root://cache//root://origin//data/.
_URL = re.compile(r"(\w+)://((?:[A-Za-z0-9.-]+|\[[0-9a-fA-F:]+\])(?::(\d{1,5}))?)?(/[A-Za-z0-9._~+=:/-]{0,1000})?")


def scheme_of(url: str) -> str:
    return url.partition(":")[0]


def address(scheme: str, hostname: str, port: int | None, prefix: str) -> str:
    """From the parts of one of Rucio's protocols."""
    host = "" if scheme == "file" else f"{hostname}:{port}" if port else hostname
    return f"{scheme}://{host}/{prefix.lstrip('/')}"


def checked(name: str, urls: Iterable[str]) -> tuple[str, ...]:
    """Each in its one spelling, ending in a slash."""
    by_scheme: dict[str, str] = {}
    for url in urls:
        if not (address := _URL.fullmatch(url)) or address[1] not in SCHEMES:
            raise InvalidObject(
                f"Store {name}: {url[:200]!r} is no read address. Write it as root://HOST:PORT//PATH/, "
                f"with one of the schemes {', '.join(SCHEMES)}."
            )
        scheme, host, port, path = address.groups("")
        if bool(host) == (scheme == "file") or int(port or 0) > 65535 or {".", ".."} & set(path.split("/")):
            form = "file:///PATH/" if scheme == "file" else f"{scheme}://HOST:PORT/PATH/"
            raise InvalidObject(f"Store {name}: the read address {url[:200]!r} must have the form {form}.")
        if scheme in by_scheme:
            raise InvalidObject(f"Store {name} may have only one {scheme} address.")
        # XRootD takes a path after a single slash for a relative one.
        start = "//" if scheme in XROOTD_SCHEMES else "/"
        by_scheme[scheme] = f"{scheme}://{host}{start}" + f"{path.strip('/')}/".lstrip("/")
    return tuple(by_scheme.values())


def roots_in(store: Store, schemes: Sequence[str], path: str = "") -> list[str]:
    """The store's addresses that have these schemes, in their order, and under which the path can be spelt."""
    if "?" in path:  # XRootD would end it there, and open another file.
        schemes = [scheme for scheme in schemes if scheme not in XROOTD_SCHEMES]
    # A door that is asked for in both its schemes would be signed into the same URL twice.
    repeats = {secured(store, url) for url in store.read_urls if scheme_of(url) in schemes} - set(store.read_urls)
    known = dict.fromkeys(OWN_SCHEMES, store.url) | {scheme_of(url): url for url in in_use(store) if url not in repeats}
    return list(dict.fromkeys(known[scheme] for scheme in schemes if scheme in known))


def url_under(root: str, path: str) -> str:
    """XRootD and the file system take a path as it is, and would not decode an escape."""
    return root + (path if scheme_of(root) in (*XROOTD_SCHEMES, "file") else quote(path))


def secured(store: Store, url: str) -> str:
    """The same place in the scheme by which XRootD's client insists on TLS."""
    scheme = scheme_of(url)
    return f"{scheme}s{url.removeprefix(scheme)}" if scheme in ("root", "xroot") and not store.without_tls else url


def in_use(store: Store) -> list[str]:
    """Its own addresses, and then those of its signed URLs. Rucio's client needs a protocol for each scheme."""
    stated = set(map(scheme_of, store.read_urls))
    signed = (secured(store, url) for url in store.read_urls)
    return [*store.read_urls, *(url for url in signed if scheme_of(url) not in stated)]
