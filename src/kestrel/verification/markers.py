"""Looks after each store's marker folder. It shows that the store has its mount, and that no other store is there."""

import asyncio
import logging
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import markers, settings
from kestrel.decisions.store_habits import is_redirector
from kestrel.decisions.store_kinds import trust_in
from kestrel.model.files import DISCARDED, File, Replica
from kestrel.model.markers import SEEN_FOR, notice_for
from kestrel.model.settings import DELETION_PAUSED, RESTORED_AT, TAKEN_OVER_AT
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.storage.errors import StorageError
from kestrel.verification.overlaps import ends_with, one_copy

log = logging.getLogger(__name__)

ROLL_EVERY, RETRY = 60.0, 5.0  # Seconds.


async def mark_new_stores(context: Context) -> None:
    """Those whose marker Kestrel makes. `RollCall` looks for the others'."""
    known = context.db.grid.stores.values()
    await asyncio.gather(*(_mark(context, one) for one in known if one.awaits_marker and not one.marked_by_site))


async def _mark(context: Context, store: Store) -> None:
    try:
        await context.new_markers(context.driver, store)
    except StorageError as error:
        log.info("%s has no marker folder yet: %s", store.name, error)


class RollCall:
    """Looks for the markers that sites make, and records which of a cluster's data servers show theirs."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._called: dict[tuple[int, str], float] = {}

    async def step(self) -> None:
        await asyncio.gather(*map(self._call, filter(self._is_due, self._context.db.grid.stores.values())))

    def _is_due(self, store: Store) -> bool:
        if not store.in_use or not (store.marked_by_site if store.awaits_marker else is_redirector(store)):
            return False
        last = self._called.get((store.id, store.url))
        return last is None or time.monotonic() - last >= (RETRY if store.awaits_marker else ROLL_EVERY)

    async def _call(self, store: Store) -> None:
        context = self._context
        try:
            if store.awaits_marker:
                await context.new_markers(context.driver, store)
            else:
                roll = await context.driver.call_roll(store)
                if not set(roll.shown) <= set(store.marked_at) or tuple(roll.lacking) != store.unmarked:
                    await grid_changes.note(context.db, partial(markers.note_servers, store=store, roll=roll))
        except StorageError as error:
            log.debug("%s does not show its marker: %s", store.name, error)
        self._called[store.id, store.url] = time.monotonic()


class Renewal:
    """After a restore, replaces the markers on which the backup's cluster relies. Each step can be repeated.

    It waits until the operator lets this cluster delete, so a restore that is only tried out claims no store.
    A take-over is never a trial, and does not wait.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._removed_at: dict[tuple[int, str, tuple[str, ...]], float] = {}

    async def step(self) -> None:
        grid = self._context.db.grid
        if grid[DELETION_PAUSED] and not (grid[TAKEN_OVER_AT] and grid[TAKEN_OVER_AT] == grid[RESTORED_AT]):
            return
        known = self._context.db.grid.stores.values()
        await asyncio.gather(*(self._renew(one) for one in known if one.former_markers and one.marker and one.in_use))

    async def _renew(self, store: Store) -> None:
        try:
            await (self._make_next(store) if store.marker in store.former_markers else self._remove_former(store))
        except StorageError as error:
            log.info("the marker of %s is not yet renewed: %s", store.name, error)

    async def _make_next(self, store: Store) -> None:
        context, renewed = self._context, replace(store, marker=store.next_marker)
        await self._pass_on(renewed)
        if await context.driver.has_marker(renewed):
            await grid_changes.note(context.db, partial(markers.note_shown, store=store))

    async def _pass_on(self, store: Store) -> None:
        """The former marker shows that the mount is there, so even at a cluster this needs no word from the site."""
        for former in store.former_markers if store.can_write else ():
            with suppress(StorageError):  # A data server that is away gets it later.
                await self._context.driver.pass_marker_on(store, former, store.marker or "")

    async def _remove_former(self, store: Store) -> None:
        """They count as gone only once no deletion that rested on them can land."""
        context, key = self._context, (store.id, store.url, store.former_markers)
        if key not in self._removed_at:
            await self._pass_on(store)
            await context.driver.require_mount(store)
            try:
                for former in store.former_markers if store.can_write else ():
                    await context.driver.pass_marker_on(store, store.marker or "", notice_for(former))
            finally:
                for former in store.former_markers if store.can_delete else ():
                    await context.driver.remove_marker(store, former)
            if store.lost_markers:  # The mount that is away may have one.
                return
            await context.driver.require_mount(store)
            self._removed_at[key] = time.monotonic()
        landing = await context.db.read(settings.token_life) + trust_in(store).token_overrun
        if time.monotonic() - self._removed_at[key] > SEEN_FOR + landing.total_seconds():
            await grid_changes.note(context.db, partial(markers.forget_former, store=store))


async def require_own_bytes(context: Context, file: File, doomed: Replica, alike: Iterable[File]) -> None:
    """Raises unless its bytes differ from those of every good copy, of its file and of those with paths `alike`.

    Paths that Kestrel wrote always do. For others the markers must show it.
    """
    stores = context.db.grid.stores
    place = stores[doomed.store], file.path(doomed)
    twins = [one for one in alike if one.id != file.id and (one.bytes, one.adler32) == (file.bytes, file.adler32)]
    for owner, other in ((one, replica) for one in (file, *twins) for replica in one.replicas):
        if other.store == doomed.store or other.state in DISCARDED or not (doomed.path or other.path):
            continue
        store, path = stores[other.store], owner.path(other)
        if not (ends_with(path, place[1]) or ends_with(place[1], path)):
            continue
        if store.down or await one_copy(context.driver, place, (store, path)) is not False:
            raise Later(f"The copy of {owner.did} at {store.name} may lie on the same storage.", blamed=store.id)
