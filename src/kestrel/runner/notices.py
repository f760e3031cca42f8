"""Tells every other cluster at a store to stop deleting. `successors` is their side of it. See journal/markers.md."""

import asyncio
import ssl
from contextlib import suppress
from datetime import datetime

import msgspec

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.grid import Grid
from kestrel.model.markers import is_marker, notice_for
from kestrel.model.settings import FORMER_API, PREDECESSOR, RESTORED_AT
from kestrel.model.stores import Store
from kestrel.net.client import Http
from kestrel.net.wire import HttpError
from kestrel.storage.driver import Driver
from kestrel.storage.errors import Failure, OffMarker, StorageError

_DEAF_VERSIONS = ("0.1.", "0.2.", "0.3.")  # They look for no notice.
_PATIENCE = 5.0  # Seconds.


class _Ping(msgspec.Struct):
    version: str
    restored_at: datetime | None = None


async def serve_notices(db: Database, driver: Driver, store: Store) -> bool:
    """Beside every marker there that is not this cluster's. Returns False, and leaves none, if its own has one.

    Its own must be there already. So of two clusters that do this at once, at least one sees the other.
    """
    names = {entry.name for entry in await driver.list_folder(store, "") or ()}
    if notice_for(store.marker or "") in names:
        return False
    others = {*filter(is_marker, names), *store.former_markers} - {store.marker or ""}
    if others := {marker for marker in others if notice_for(marker) not in names}:
        others -= await db.cell(0).read(_own_markers)  # One storage may have been added under two names.
    for notice in map(notice_for, others):
        try:
            await driver.pass_marker_on(store, store.marker or "", notice)
        except StorageError:  # A data server that is away gets it with the rest of the claim.
            if not await driver.has_folder(store, notice):
                raise
    return True


def is_read_only(store: Store, error: StorageError) -> bool:
    """By its refusal of a folder. The backup's cluster has the same keys, so it can delete nothing there either."""
    refusals = (Failure.DENIED, Failure.OTHER) if store.can_delete else (Failure.DENIED, Failure.OTHER, Failure.FULL)
    return not store.can_write and error.kind in refusals and not isinstance(error, OffMarker)


async def _own_markers(tx: Tx) -> set[str]:
    return {name for store in tx.grid.stores.values() for name in (store.marker, store.next_marker) if name}


async def _ask(url: str, path: str) -> _Ping | None:
    """Its certificate is not checked: its authority may be unknown here, and an answer can only make us wait."""
    http = Http(None)
    http.tls.check_hostname, http.tls.verify_mode = False, ssl.CERT_NONE
    try:
        with suppress(HttpError, TimeoutError, msgspec.DecodeError):
            async with asyncio.timeout(_PATIENCE):
                with await http.send("GET", url.rstrip("/") + path, {}, _PATIENCE, follow=False) as reply:
                    return msgspec.json.decode(await reply.read(1024), type=_Ping)
        return None
    finally:
        await http.close()


async def require_no_trial(db: Database) -> None:
    """Before its first claim. It is a trial while the backup's cluster works on, unless that is this very one."""
    for url in db.grid[PREDECESSOR].split():
        if not (answer := await _ask(url, "/ready")):
            continue
        await db.refresh_grid()
        if db.grid[PREDECESSOR] and answer.restored_at != db.grid[RESTORED_AT]:
            raise UnsupportedOperation(
                f"This restore is a trial, and takes no new file or store: the backup's cluster works on at {url}. "
                "To put this one in its place, stop that one, or run: kestrel deletion resume"
            )


async def require_no_deaf_predecessor(grid: Grid) -> None:
    """One that cannot be reached is as silent as one that has stopped, so that takes the operator's word."""
    if not (url := grid[FORMER_API]):
        return
    if not (answer := await _ask(url, "/ping")):
        raise UnsupportedOperation(
            f"The cluster that the backup came from does not answer at {url}, but may still run, and its version heeds "
            f"no claim on the stores. Once it is stopped for good, say so: kestrel settings set {FORMER_API.key}="
        )
    if (version := answer.version).startswith(_DEAF_VERSIONS):
        raise UnsupportedOperation(
            f"The cluster that the backup came from still answers at {url}. Its version, {version}, heeds no claim "
            "on the stores, and would delete what this one keeps. Stop it for good on all its machines, and try again."
        )
