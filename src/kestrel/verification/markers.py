"""Looks after each store's marker folder. It shows that the store has its mount, and that no other store is there."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import replace
from functools import partial
from math import inf

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import markers, settings
from kestrel.decisions.stores.store_habits import is_redirector
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.files import DISCARDED, File, Replica
from kestrel.model.markers import SEEN_FOR, has_begun_claim, notice_for, who_replaced
from kestrel.model.settings import DELETION_PAUSED, RESTORED_AT, TAKEN_OVER_AT
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.runner.context import Context
from kestrel.runner.notices import is_read_only, require_no_deaf_predecessor, require_no_trial, serve_notices
from kestrel.storage.errors import Failure, StorageError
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

    A restore that is only tried out claims no store. Once it takes new files it is no trial: it makes its own markers
    and leaves its notices, which stop the other's deletions. The former markers go when the operator lets it delete,
    or at once after a take-over. A store's switches make no difference, since either cluster can change its own.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._removed_at: dict[tuple[int, str, tuple[str, ...]], float] = {}
        self._served: set[tuple[str, str | None]] = set()  # URLs and markers.
        self._failed: dict[int, tuple[float, StorageError]] = {}
        self._excused: set[int] = set()  # Stores that take files although they refuse the notice.
        self._turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def step(self) -> None:
        grid = self._context.db.grid
        due = [one for one in self._unclaimed() if one.contested or not self._late_failure(one)]
        if not grid[DELETION_PAUSED] or (grid[TAKEN_OVER_AT] and grid[TAKEN_OVER_AT] == grid[RESTORED_AT]):
            await self._each(self._renew, due)
        elif self._has_begun():
            await self._each(self._give_notice, due)

    def owes_notice(self, store: Store) -> bool:
        if store.id in self._excused and (failure := self._late_failure(store)) and is_read_only(store, failure):
            return False
        return not self._is_served(store) and bool(store.former_markers or self._first_to_claim())

    async def require_notice(self, store: Store) -> None:
        """Before it takes a new file, which is dark to the backup's cluster."""
        await require_no_deaf_predecessor(self._context.db.grid)
        if self._first_to_claim():
            await require_no_trial(self._context.db)
        [failure] = await self._each(self._give_notice, [store])
        if failure and not (is_read_only(store, failure) and await self._tell_elsewhere(store, failure)):
            raise ServiceUnavailable(
                f"{store.name} takes no new file until the cluster that the backup came from is told to stop deleting. "
                f"{failure}"
            )
        if failure:
            self._excused.add(store.id)
        await self._each(self._give_notice, self._first_to_claim())

    async def _tell_elsewhere(self, store: Store, refusal: StorageError) -> bool:
        """Whether another store has the notice, or has had it. If none could, only a denial keeps the other out."""
        grid = self._context.db.grid
        others = [one for one in grid.stores.values() if one.id != store.id and one.can_write]
        if not grid[DELETION_PAUSED] and any(one.bears_witness for one in others):
            return True
        if not (others := [one for one in others if one.contested]):
            return refusal.kind is Failure.DENIED
        return any(map(self._is_served, others)) or not all(await self._each(self._give_notice, others))

    def _unclaimed(self) -> list[Store]:
        return [one for one in self._context.db.grid.stores.values() if one.former_markers and one.marker and one.url]

    def _has_begun(self) -> bool:
        return has_begun_claim(self._context.db.grid.stores.values())

    def _first_to_claim(self) -> list[Store]:
        """A first file at a store that is new or read-only ends the trial too."""
        is_trial = self._context.db.grid[DELETION_PAUSED] and not self._has_begun()
        return [one for one in self._unclaimed() if one.contested] if is_trial else []

    def _is_served(self, store: Store) -> bool:
        return store.marker not in store.former_markers and (store.url, store.marker) in self._served

    def _late_failure(self, store: Store) -> StorageError | None:
        when, error = self._failed.get(store.id, (-inf, None))
        return error if time.monotonic() - when < ROLL_EVERY else None

    async def _each(self, step: Callable[[Store], Awaitable[None]], stores: list[Store]) -> list[StorageError | None]:
        async def failure(store: Store) -> StorageError | None:
            try:
                await step(store)
            except StorageError as error:
                log.info("the marker of %s is not yet renewed: %s", store.name, error)
                self._failed[store.id] = time.monotonic(), error
                return error
            return None

        return await asyncio.gather(*map(failure, stores))

    async def _give_notice(self, store: Store) -> None:
        """Its own marker comes first, or it would take the notice for a successor's."""
        context, earlier = self._context, self._late_failure(store)
        async with self._turns[store.id]:
            if (failure := self._late_failure(store)) and failure is not earlier:  # Of the try that it waited for.
                raise failure
            if store.awaits_marker:
                await context.new_markers(context.driver, store)
            if (store := context.db.grid.stores.get(store.id, store)).marker in store.former_markers:
                await self._make_next(store)
                await context.db.refresh_grid()
            if self._is_served(store := context.db.grid.stores.get(store.id, store)):
                return
            await context.driver.require_mount(store)
            if store.marker in store.former_markers:
                raise StorageError(f"{store.name} does not show its new marker.", store=store.id, kind=Failure.OTHER)
            if not await serve_notices(context.db, context.driver, store):
                raise StorageError(who_replaced(store), store=None, kind=Failure.BUSY)
            await context.driver.require_mount(store)
            self._served.add((store.url, store.marker))

    async def _renew(self, store: Store) -> None:
        await (self._make_next(store) if store.marker in store.former_markers else self._remove_former(store))

    async def _make_next(self, store: Store) -> None:
        context, renewed = self._context, replace(store, marker=store.next_marker)
        failure = await self._pass_on(renewed)
        if await context.driver.has_marker(renewed):
            await grid_changes.note(context.db, partial(markers.note_shown, store=store))
        elif failure:
            raise failure

    async def _pass_on(self, store: Store) -> StorageError | None:
        """The former marker shows that the mount is there, so even at a cluster this needs no word from the site."""
        failure = None
        for former in store.former_markers:
            try:
                await self._context.driver.pass_marker_on(store, former, store.marker or "")
            except StorageError as error:  # A data server that is away gets it later.
                failure = error
        return failure

    async def _remove_former(self, store: Store) -> None:
        """They count as gone only once no deletion that rested on them can land."""
        context, key = self._context, (store.id, store.url, store.former_markers)
        if key not in self._removed_at:
            await self._pass_on(store)
            await context.driver.require_mount(store)
            try:
                await self._give_notice(store)
                for former in store.former_markers:
                    await context.driver.pass_marker_on(store, store.marker or "", notice_for(former))
            except StorageError as error:
                if not is_read_only(store, error):  # Else its site has renamed the marker.
                    raise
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
