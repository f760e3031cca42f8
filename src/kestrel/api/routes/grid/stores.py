"""Stores, as Rucio's RSEs: their settings and their address."""

import re
from collections.abc import AsyncIterator
from typing import Any, Literal
from urllib.parse import urlsplit

import msgspec

from kestrel.api.call import Call
from kestrel.api.inputs import refuse_options
from kestrel.api.rucio_forms import rucio_date, rucio_id
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.accounting import reports
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import addresses, store_removal, stores
from kestrel.catalogue.views import measures
from kestrel.model import read_urls
from kestrel.model.errors import Duplicate, NotFound, UnsupportedOperation
from kestrel.model.stores import Store
from kestrel.model.sums import folded
from kestrel.net.clock import clock

# With this profile the client asks us for each path and for a signed URL, and writes straight to the final name.
IMPLEMENTATION = "rucio.rse.protocols.webdav.NoRename"
# Older clients lack that class. Their own WebDAV would rename its upload, which no token of ours allows.
OLD_IMPLEMENTATION = "rucio.rse.protocols.gfal.NoRename"
_OLD_CLIENT = re.compile(rb"rucio-clients/([12]?[0-9]|3[0-6])\.")
_EVERY_OPERATION = {"read": 1, "write": 1, "delete": 1}


class Protocol(Input, kw_only=True):
    scheme: str
    hostname: str
    port: int | None = None
    prefix: str
    impl: str | None = None
    domains: dict[str, dict[str, int | None]] | None = None
    extended_attributes: dict[str, Any] | None = None


class RseInfo(msgspec.Struct):
    id: str
    rse: str
    rse_type: str
    availability_read: bool
    availability_write: bool
    availability_delete: bool
    protocols: list[Protocol]
    deterministic: bool = True
    volatile: bool = False
    staging_area: bool = False
    verify_checksum: bool = True
    lfn2pfn_algorithm: str = "kestrel"
    sign_url: str = "kestrel"
    domain: tuple[str, ...] = ("lan", "wan")


class RseSettings(Input):
    rse_type: Literal["DISK", "TAPE", "disk", "tape"] | None = None
    availability_read: bool | None = None
    availability_write: bool | None = None
    availability_delete: bool | None = None
    deterministic: bool = True
    volatile: bool = False
    staging_area: bool = False

    def changes(self) -> dict[str, bool]:
        refuse_options(self, "volatile", "staging_area")
        if not self.deterministic:
            raise UnsupportedOperation("Kestrel chooses every path, so it does not support deterministic=False.")
        fields = {
            "tape": None if self.rse_type is None else self.rse_type.upper() == "TAPE",
            "can_read": self.availability_read,
            "can_write": self.availability_write,
            "can_delete": self.availability_delete,
        }
        return {name: value for name, value in fields.items() if value is not None}


class RseChange(RseSettings):
    attributes: dict[str, str | None] = msgspec.field(default_factory=dict)  # Null removes one. The others stay.


class RseFilter(Input):
    expression: str | None = None


class ExportQuery(Input):
    distance: bool = False


class Export(msgspec.Struct):
    rses: dict[str, RseInfo]


class ProtocolFilter(Input):
    """Each protocol serves both domains. Only the first writes and deletes."""

    protocol_domain: str | None = None
    operation: str | None = None
    default: bool = False


class UsageFilter(Input):
    source: str = "rucio"
    per_account: bool = False


class AccountUsage(msgspec.Struct):
    account: str
    files: int
    used: int
    percentage: float = 0  # Of the store's. Accounts that lock the same replicas add up to over 100.


class RseUsage(msgspec.Struct):
    rse: str
    source: str
    files: int
    used: int
    free: int | None
    total: int
    updated_at: str | None
    account_usages: list[AccountUsage] | msgspec.UnsetType = msgspec.UNSET


def _protocols(call: Call, store: Store) -> list[Protocol]:
    url = urlsplit(store.url)
    if not url.hostname:
        return []
    domains: dict[str, dict[str, int | None]] = {domain: {**_EVERY_OPERATION} for domain in ("lan", "wan")}
    port = url.port or (80 if url.scheme == "http" else 443)
    impl = OLD_IMPLEMENTATION if _OLD_CLIENT.match(call.request.headers.get(b"user-agent", b"")) else IMPLEMENTATION
    own = Protocol(scheme="https", hostname=url.hostname, port=port, prefix=url.path, impl=impl, domains=domains)
    return [own, *(_for_reading(url, priority) for priority, url in enumerate(read_urls.in_use(store), start=2))]


def _for_reading(address: str, priority: int) -> Protocol:
    url = urlsplit(address)
    module = "xrootd" if url.scheme in read_urls.XROOTD_SCHEMES else "posix" if url.scheme == "file" else "gfal"
    return Protocol(
        scheme=url.scheme,
        hostname=url.hostname or "localhost",
        port=url.port or 0,
        prefix=url.path,
        impl=f"rucio.rse.protocols.{module}.Default",
        domains={domain: {"read": priority, "write": None, "delete": None} for domain in ("lan", "wan")},
    )


def _info(call: Call, store: Store) -> RseInfo:
    now = clock.now()
    switches = store.readable(now), store.writable(now), store.can_delete
    return RseInfo(rucio_id(store.id), store.name, "TAPE" if store.tape else "DISK", *switches, _protocols(call, store))


@route("GET", "/rses", Who.USER)
async def list_rses(call: Call, query: RseFilter) -> AsyncIterator[list[RseInfo]]:
    grid = await call.current_grid()
    ids = grid.index.checked(query.expression) if query.expression else grid.stores
    yield sorted((_info(call, grid.stores[id_]) for id_ in ids), key=lambda info: info.rse)


@route("GET", "/export", Who.USER)
async def export_rses(call: Call, query: ExportQuery) -> Export:
    """Rucio's client reads this before it declares a hundred replicas bad."""
    refuse_options(query, "distance")
    return Export({store.name: _info(call, store) for store in (await call.current_grid()).stores.values()})


@route("GET", "/rses/{rse}", Who.USER)
async def show_rse(call: Call, rse: str) -> RseInfo:
    return _info(call, await call.store(rse))


@route("POST", "/rses/{rse}", Who.ADMIN, status=201)
async def add_rse(call: Call, rse: str, body: RseSettings) -> None:
    """The store is switched off until a protocol gives it an address."""

    async def work(tx: Tx) -> None:
        if rse in await stores.hold(tx):
            raise Duplicate(f"The store {rse} exists already.")
        await stores.save(tx, {rse: body.changes() | addresses.SWITCHED_OFF})

    refuse_options(body, "availability_read", "availability_write", "availability_delete")
    await call.change_grid(work)


@route("PUT", "/rses/{rse}", Who.ADMIN, status=201)
async def change_rse(call: Call, rse: str, body: RseChange) -> None:
    async def work(tx: Tx) -> None:
        await addresses.change(tx, rse, body.changes())
        if body.attributes:
            await stores.change_attributes(tx, rse, body.attributes)

    await call.change_grid(work)


@route("DELETE", "/rses/{rse}", Who.ADMIN, repeats="Its last step notes that the call is done.")
async def remove_rse(call: Call, rse: str) -> None:
    """Refused while it has replicas, or a rule has chosen it."""
    await store_removal.remove(call.context.db, rse, lambda work: call.change_grid(work, long=True), call.numbered_try)


@route("GET", "/rses/{rse}/protocols", Who.USER)
async def list_protocols(call: Call, rse: str, query: ProtocolFilter) -> list[Protocol]:
    protocols = _protocols(call, await call.store(rse))
    return protocols[:1] if query.default or query.operation not in (None, "read") else protocols


@route("POST", "/rses/{rse}/protocols/{scheme}", Who.ADMIN, status=201)
async def add_protocol(call: Call, rse: str, scheme: str, body: Protocol) -> None:
    """With https or davs, gives the store its address, and its switches then count. Others are for reading only.

    Kestrel tells clients which implementation to use, whatever `impl` says.
    """
    refuse_options(body, "extended_attributes")
    if scheme not in read_urls.OWN_SCHEMES:
        return await _add_read_url(call, rse, scheme, body)
    if body.domains and not all(body.domains.get("wan", {}).get(operation) for operation in _EVERY_OPERATION):
        raise UnsupportedOperation("A store's https protocol must allow read, write and delete in the domain wan.")
    url = f"https://{body.hostname}:{body.port or 443}/{body.prefix.strip('/')}"

    async def work(tx: Tx) -> None:
        if (known := (await stores.hold(tx)).get(rse)) and known.url:
            raise Duplicate(f"{rse} has the address {known.url}, and a store has only one. Remove that first.")
        await addresses.give(tx, rse, url)

    await call.change_grid(work)


async def _add_read_url(call: Call, rse: str, scheme: str, body: Protocol) -> None:
    if scheme not in read_urls.SCHEMES:
        known = ", ".join((*read_urls.OWN_SCHEMES, *read_urls.SCHEMES))
        raise UnsupportedOperation(f"Kestrel does not support the scheme {scheme!r}, only {known}.")
    if any(rank for ranks in (body.domains or {}).values() for use, rank in ranks.items() if use != "read"):
        raise UnsupportedOperation(f"A {scheme} protocol can only be for reading. Kestrel writes and copies by https.")
    url = read_urls.address(scheme, body.hostname, body.port, body.prefix)

    async def work(tx: Tx) -> None:
        tx.grid.store_named(rse)
        known = (await stores.hold(tx))[rse].read_urls
        if scheme in map(read_urls.scheme_of, known):
            raise Duplicate(f"{rse} has a {scheme} address already. Remove that first.")
        await stores.change(tx, rse, read_urls=(*known, url))

    await call.change_grid(work)


@route("DELETE", "/rses/{rse}/protocols/{scheme}", Who.ADMIN)
@route("DELETE", "/rses/{rse}/protocols/{scheme}/{hostname}", Who.ADMIN)
@route("DELETE", "/rses/{rse}/protocols/{scheme}/{hostname}/{port}", Who.ADMIN)
async def remove_protocol(call: Call, rse: str, scheme: str, hostname: str = "", port: int = 0) -> None:
    """Removing its https protocol switches the store off. Its replicas stay in the catalogue."""
    wanted = "https" if scheme in read_urls.OWN_SCHEMES else scheme

    async def work(tx: Tx) -> None:
        tx.grid.store_named(rse)
        store = (await stores.hold(tx))[rse]
        if not any(
            one.scheme == wanted and hostname.lower() in ("", one.hostname) and port in (0, one.port)
            for one in _protocols(call, store)
        ):
            raise NotFound(f"{rse} has no such protocol.")
        if wanted == "https":
            await addresses.take_away(tx, rse)
        elif scheme not in map(read_urls.scheme_of, store.read_urls):
            raise UnsupportedOperation(f"The {scheme} protocol of {rse} comes with its {scheme[:-1]} one. Remove that.")
        else:
            await stores.change(tx, rse, read_urls=[u for u in store.read_urls if read_urls.scheme_of(u) != scheme])

    await call.change_grid(work)


@route("GET", "/rses/{rse}/usage", Who.USER)
async def show_rse_usage(call: Call, rse: str, query: UsageFilter) -> AsyncIterator[list[RseUsage]]:
    store = await call.store(rse)
    each = [own[store.id] for own in await call.everywhere(lambda tx: measures.stored(tx, [store.id]))]
    files, _, used = map(sum, zip(*each, strict=True))
    free = None if store.limit is None else store.limit - used
    usage = RseUsage(rse, "rucio", files, used, free, store.limit or used, rucio_date(clock.now()))
    if query.per_account:
        cells = await call.everywhere(lambda tx: reports.accounts_at(tx, store.id))
        paying = folded(([AccountUsage(*row) for row in own] for own in cells), "account", files=sum, used=sum)
        for one in paying:
            one.percentage = round(100 * one.used / used, 2) if used else 0
        usage.account_usages = sorted(paying, key=lambda one: (-one.used, one.account))
    yield [usage] if query.source == usage.source else []
