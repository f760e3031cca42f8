"""Look-ups that name their schemes, as a job does that reads over root://."""

from msgspec import structs

from kestrel.api.call import Call
from kestrel.api.reads.sources import AVAILABLE, Chooser, Source, read_until, signed_for_reading
from kestrel.catalogue.copies.lookups import Listed
from kestrel.model import read_urls
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.grid import Grid
from kestrel.model.stores import Store
from kestrel.storage.tokens import can_be_lent


class SchemeChooser(Chooser):
    """Gives each replica once for each of its store's addresses in `schemes`, so perhaps not at all."""

    schemes: tuple[str, ...] = ()

    def choose(self, grid: Grid, files: list[Listed]) -> list[tuple[Listed, list[Source]]]:
        return [
            (file, [each for source in sources for each in self._at_each_address(source)])
            for file, sources in super().choose(grid, files)
        ]

    def _at_each_address(self, source: Source) -> list[Source]:
        return [
            structs.replace(source, url=read_urls.url_under(root, source.path))
            for root in read_urls.roots_in(source.store, self.schemes, source.path)
        ]

    def url(self, source: Source) -> str:
        if not self.signed_for or source.state != AVAILABLE:
            return source.url
        return signed_like(source.url, self.call, source.store, source.path, self.signed_for)


def signed_like(url: str, call: Call, store: Store, path: str, seconds: float) -> str:
    """A URL for reading, in the scheme of `url`. It is made from the store's address, so no token goes astray."""
    scheme = read_urls.scheme_of(url)
    roots = read_urls.roots_in(store, [scheme], path)
    if (
        scheme in read_urls.OWN_SCHEMES
        or not roots
        or (scheme in read_urls.XROOTD_SCHEMES and not can_be_lent(store, path))
    ):
        return signed_for_reading(call, store, path, seconds)
    if scheme not in read_urls.XROOTD_SCHEMES:
        return read_urls.url_under(roots[0], path)
    token = call.context.signer().token(store, "read", [path], read_until(call, seconds))
    return f"{read_urls.url_under(read_urls.secured(store, roots[0]), path)}?authz=Bearer%20{token}"


def in_schemes(chooser: Chooser, schemes: list[str] | str) -> Chooser:
    """Schemes that no store can have are passed over, as in Rucio. It is an error if all are such."""
    asked = schemes.split(",") if isinstance(schemes, str) else schemes
    possible = (*read_urls.OWN_SCHEMES, *read_urls.SCHEMES)
    if not (known := tuple(dict.fromkeys(scheme for scheme in asked if scheme in possible))):
        raise UnsupportedOperation(
            f"Kestrel does not support the schemes {','.join(asked)[:100]}, only {', '.join(possible)}."
        )
    return SchemeChooser(**structs.asdict(chooser), schemes=known)
