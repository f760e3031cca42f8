"""Tries a store out."""

from dataclasses import replace

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import ONLY_CHECKS, Input, Who, route
from kestrel.catalogue.grid import stores
from kestrel.decisions.stores.store_habits import needs_trial
from kestrel.model.errors import Conflict
from kestrel.model.stores import Store
from kestrel.storage.errors import Failure, OffMarker, StorageError


class Trial(Input):
    peer: str | None = None  # A store to copy to and from. Without one, the store copies from itself.


class Outcome(msgspec.Struct):
    name: str
    problem: str | None
    untried: str | None = None  # Why the step could not be tried. That is no failure.


@route("POST", "/v1/stores/{rse}/test", Who.ADMIN, repeats=ONLY_CHECKS)
async def try_store(call: Call, rse: str, body: Trial) -> list[Outcome]:
    """Writes, reads, copies and deletes a few small files in a folder of their own.

    A store that fails gets no new rules until it passes. One that fails only with its peer is not held to that.
    """
    peer = await call.store(body.peer) if body.peer else None
    store, driver = await call.store(rse), call.context.driver
    try:
        store, lacking = await _with_marker(call, store)
        if isinstance(lacking, OffMarker) and store.marked_by_site:
            return [Outcome("marker", str(lacking))]
        own = checks = await driver.test(store, peer)
        if peer and any(check.problem for check in checks):
            own = await driver.test(store)
        passed = not any(check.problem for check in own)
        found = await driver.abilities(store) if passed and needs_trial(store) else None
    except StorageError as error:
        raise Conflict(f"{error} The test has no result. Try again later.") from None
    failure = next((f"{check.name}: {check.problem}" for check in own if check.problem), None)
    await call.change_grid(lambda tx: stores.note_test(tx, store, failure))
    if found:
        await call.change_grid(lambda tx: stores.note_abilities(tx, store, found))
    marker = Outcome("marker", str(lacking) if lacking else None)
    return [*(Outcome(*check) for check in checks), marker]


async def _with_marker(call: Call, store: Store) -> tuple[Store, StorageError | None]:
    """And why it shows none. It is then tried out without, since the other checks may say more."""
    driver = call.context.driver
    try:
        if not await driver.has_marker(store := await call.context.new_markers(driver, store)):
            message = f"It lacks its marker. Once its disk is mounted, make the empty folder {store.url}{store.marker}"
            raise OffMarker(message, store=store.id, kind=Failure.OTHER)
        return store, None
    except StorageError as error:
        if error.kind is Failure.BUSY:
            raise
        return replace(store, marker=None, next_marker=None), error
