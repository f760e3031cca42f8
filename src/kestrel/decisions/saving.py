"""When a verified upload is out of a power cut's reach, and which copy is to bring that about."""

from collections.abc import Iterator, Mapping
from datetime import timedelta
from functools import lru_cache
from ipaddress import ip_address
from urllib.parse import urlsplit

from kestrel.decisions import attempts, transitions, uploading
from kestrel.model.attempts import Stage
from kestrel.model.events import Event
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.settings import GUARD_STORES
from kestrel.model.stores import Store

TO_BEGIN = timedelta(seconds=2)  # The time that the first copy has to begin. Each further one has three times as long.
MOST_GUARDS = 8
LEFT_FREE = 0.05  # Of a store's capacity, which guard copies leave to rules.
RUN = 8  # Bits. Files that were registered together mostly get the same store, and so share their tasks.


def after_copy(file: File, source: Replica, copy: Replica, grid: Grid) -> list[Event]:
    """Lists a copy that has just been made and verified, and its source, if that saves them. Returns the events.

    Invariant: a file is first listed only if one copy shows it at two sites at once, or it is synced, or settled.
    An earlier check counts for nothing, since a power cut may have followed it.
    """
    events = []
    if file.available or apart(grid.stores[source.store], grid.stores[copy.store]):
        for replica in (one for one in file.settling if one.incarnation in (source.incarnation, copy.incarnation)):
            attempt = uploading.take(file, replica, attempts.Saved(), grid)
            if replica.incarnation in (one.incarnation for one in file.available):
                events.append(Event(arrival(attempt.copied), file.id, store=replica.store))
    return events


def needs_new_copy(file: File) -> bool:
    """It is unsaved, and a copy that was written at some earlier time cannot save it."""
    return bool(file.settling) and not file.available


def cannot_wait(file: File, store: int, grid: Grid) -> bool:
    """Whether a copy that was queued as a repair still is one, and so passes a pause. One copy saves an upload."""
    if needs_new_copy(file):
        begun = {one.store for one in file.replicas if one.state is ReplicaState.COPYING}
        able = {id_ for id_ in (store, *begun) for one in file.settling if _can_save(file, one, grid.stores[id_], grid)}
        return able == {store}
    if any(one.state is ReplicaState.BAD and one.store not in file.holders for one in file.replicas):
        return True
    return len(file.holders) < 2 or not grid.dead.isdisjoint({*file.holders, *(lock.store for lock in file.locks)})


def forget_losses(file: File) -> None:
    """Once a store has shown its bytes. See `uploading.never_seen`."""
    for replica in file.replicas:
        if replica.stage is Stage.LOST and (file.available or file.settling):
            file.change(replica, attempt=None)


def apart(one: Store, other: Store) -> bool:
    """Whether no power cut should reach both. Unless both name their site, they must also be in different domains."""
    if one.site == other.site or one.overlaps(other):
        return False
    stated = "site" in one.attributes and "site" in other.attributes
    return stated or not (domain := _domain(one.url)) or domain != _domain(other.url)


@lru_cache(maxsize=10_000)
def _domain(url: str) -> str | None:
    """None on loopback, where a trial's stores play sites."""
    host = urlsplit(url).hostname or ""
    try:
        return None if ip_address(host).is_loopback else host
    except ValueError:
        return None if host == "localhost" else host.partition(".")[2] if host.count(".") > 1 else host


def arrival(copied: bool) -> str:
    return "replica.copied" if copied else "replica.uploaded"


def in_reach(file: File, replica: Replica, grid: Grid) -> bool:
    """Whether a copy at another site may save it before it has settled."""
    wanted = (grid.stores[id_] for id_ in _wanted_at(file, grid))
    return any(_can_save(file, replica, store, grid) for store in wanted) or any(_fit(file, replica, grid))


def lacks_guard(file: File, replica: Replica, grid: Grid) -> bool:
    """No copy that would save it is about to begin or under way in good time, and a store might take one."""
    guards = uploading.record_of(replica).guards
    waited = (file.seen_at - (replica.read_at or file.seen_at)) / 3 ** len(guards)
    for id_ in _wanted_at(file, grid):
        if file.at(id_, ReplicaState.COPYING):
            hopeful = waited < TO_BEGIN + transitions.time_to_write(file)
        else:
            hopeful = waited < TO_BEGIN and not file.at(id_, ReplicaState.LEFTOVER)
        if hopeful and not file.verified(id_) and _can_save(file, replica, grid.stores[id_], grid):
            return False
    return len(guards) < MOST_GUARDS and any(_untried(file, replica, grid))


def left_alone_for(file: File, store: int, grid: Grid) -> timedelta:
    """For how long an upload that has just been verified there needs nobody to look at it. Most are saved by then."""
    replica = next((one for one in file.settling if one.store == store), None)
    if not replica or file.available or lacks_guard(file, replica, grid):
        return timedelta()
    return min(TO_BEGIN, grid.stores[store].settling)


def choose_guard(file: File, replica: Replica, grid: Grid, free: Mapping[int, int]) -> Store | None:
    """The nearest that has room. `free` has the stores with a capacity."""
    home = grid.stores[replica.store].attributes.get("continent")
    roomy = (
        store
        for store in _untried(file, replica, grid)
        if store.id not in free or free[store.id] - file.bytes >= LEFT_FREE * (store.limit or 0)
    )
    return min(
        roomy, key=lambda one: (one.attributes.get("continent") != home, hash((file.id >> RUN, one.id))), default=None
    )


def _wanted_at(file: File, grid: Grid) -> set[int]:
    guards = {id_ for one in file.settling for id_ in uploading.record_of(one).guards if id_ in grid.stores}
    return guards | {lock.store for lock in file.locks if lock.store > 0 and not lock.leaving}


def _can_save(file: File, replica: Replica, store: Store, grid: Grid) -> bool:
    home, now = grid.stores[replica.store], file.seen_at
    sound = store.writable(now) and not (store.sick or store.awaits_marker or store.is_full(now))
    return sound and apart(store, home) and home.readable(now)


def _fit(file: File, replica: Replica, grid: Grid) -> Iterator[Store]:
    """The stores that may take its guard copy: disks from which it will go again, and that evict nothing for it."""
    for id_ in grid.index.at_present(expression) if (expression := grid[GUARD_STORES]) else ():
        store = grid.stores[id_]
        plain = store.takes_rules and store.can_read and store.can_delete and not (store.tape or store.cache)
        if plain and _can_save(file, replica, store, grid):
            yield store


def _untried(file: File, replica: Replica, grid: Grid) -> Iterator[Store]:
    wanted = _wanted_at(file, grid)
    return (store for store in _fit(file, replica, grid) if store.id not in wanted and not file.verified(store.id))
