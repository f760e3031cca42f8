"""When a verified upload is out of a power cut's reach, and which copy is to bring that about."""

from collections.abc import Container, Iterator, Mapping
from datetime import timedelta
from enum import IntEnum
from functools import lru_cache
from ipaddress import ip_address
from itertools import chain, combinations
from urllib.parse import urlsplit

from msgspec.structs import replace

from kestrel.decisions.files import transitions
from kestrel.decisions.placing.hindrances import is_sound
from kestrel.decisions.stores.store_habits import saves_copies
from kestrel.decisions.uploads import attempts, uploading
from kestrel.model.attempts import Evidence, Stage
from kestrel.model.events import Event
from kestrel.model.files import File, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.settings import GUARD_STORES, TRUST_TWO_SITES
from kestrel.model.stores import Store

TO_BEGIN = timedelta(seconds=2)  # The time that the first copy has to begin. Each further one has three times as long.
MOST_GUARDS = 8
LEFT_FREE = 0.05  # Of a store's capacity, which guard copies leave to rules.
RUN = 8  # Bits. Files that were registered together mostly get the same store, and so share their tasks.


class Worth(IntEnum):
    """Of a copy of an upload that is settling."""

    NONE = 0
    SHELTERS = 1  # One power cut cannot lose both. Its client goes on waiting.
    SAVES = 2


def after_copy(file: File, source: Replica, copy: Replica, grid: Grid) -> list[Event]:
    """Lists a copy that has just been made and verified, and its source, if that saves them. Returns the events.

    Invariant: a file is first listed only once a copy is synced or has settled. With `upload.trust_two_sites` it is
    enough that one copy shows it at two sites at once. An earlier check is not, since a power cut may have followed it.
    """
    if not source.attempt:
        return []
    if source.is_open:  # Its sealed copy was checked while this one was made. No copy has shown that to another site.
        sealed = (one for one in file.settling if uploading.record_of(one).client == source.incarnation)
        saved = list(sealed) if file.available else []
    elif file.still(source) and (
        file.available or (grid[TRUST_TWO_SITES] and apart(grid.stores[source.store], grid.stores[copy.store]))
    ):
        saved = [one for one in file.settling if one.incarnation in (source.incarnation, copy.incarnation)]
    else:
        return []
    events = []
    for replica in saved:
        attempt = uploading.take(file, replica, attempts.Saved(), grid)
        if replica.incarnation in (one.incarnation for one in file.available):
            events.append(Event(arrival(attempt.copied), file.id, store=replica.store))
    return events


def needs_new_copy(file: File) -> bool:
    """It is unsaved, and a copy that was written at some earlier time cannot save it."""
    return bool(file.unsaved) and not file.available


def was_to_save(file: File, copy: Replica) -> bool:
    """Of a mover's unfinished copy. Only such a one is ever synced. See `transitions.begin`."""
    return needs_new_copy(file) or copy.read_at is not None


def cannot_wait(file: File, store: int, grid: Grid) -> bool:
    """Whether a copy that was queued as a repair still is one, and so passes a pause. One copy saves an upload."""
    if needs_new_copy(file):
        begun = {one.store for one in file.replicas if one.state is ReplicaState.COPYING}
        worth = {id_: max(_worth(file, one, grid.stores[id_], grid) for one in file.unsaved) for id_ in (store, *begun)}
        return worth.pop(store) > max([_secured(file, grid), *worth.values()])
    if any(one.state is ReplicaState.BAD and one.store not in file.holders for one in file.replicas):
        return True
    return len(file.holders) < 2 or not grid.dead.isdisjoint({*file.holders, *(lock.store for lock in file.locks)})


def forget_losses(file: File) -> None:
    """Once a store has shown its bytes. See `uploading.never_seen`."""
    for replica in file.replicas:
        if replica.attempt and replica.stage is Stage.LOST and (file.available or file.settling):
            failed = replace(replica.attempt, stage=Stage.FAILED, evidence=Evidence.SEEN)
            file.change(replica, attempt=failed if replica.is_unregistered_write else None)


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
    """Whether a copy at another store may save it before it has settled."""
    wanted = (grid.stores[id_] for id_ in _wanted_at(file, grid))
    return any(_worth(file, replica, store, grid) is Worth.SAVES for store in chain(wanted, fit_to_guard(grid)))


def lacks_guard(file: File, replica: Replica, grid: Grid) -> bool:
    """A store might take a copy that is worth more than any which is about to begin or under way in good time."""
    return len(uploading.record_of(replica).guards) < MOST_GUARDS and any(_untried(file, replica, grid))


def left_alone_for(file: File, store: int, grid: Grid) -> timedelta:
    """For how long an upload that has just been verified there needs nobody to look at it. Most are saved by then."""
    replica = next((one for one in file.settling if one.store == store), None)
    if not replica or file.available or lacks_guard(file, replica, grid):
        return timedelta()
    return min(TO_BEGIN, grid.stores[store].settling)


def choose_guard(
    file: File, replica: Replica, grid: Grid, free: Mapping[int, int], crowded: Container[int]
) -> Store | None:
    """Of those with room whose copy is worth most, the nearest. `free` has the stores with a capacity."""
    home = grid.stores[replica.store].attributes.get("continent")
    roomy = (
        store
        for store in _untried(file, replica, grid)
        if store.id not in free or free[store.id] - file.bytes >= LEFT_FREE * (store.limit or 0)
    )

    def rank(one: Store) -> tuple[int, bool, bool, int, bool, bool, int]:
        return (
            -_worth(file, replica, one, grid),
            _is_held_up(file, one.id, grid),
            one.id in grid.scratch_stores,
            grid.network[replica.store, one.id].cost,
            one.id in crowded,
            one.attributes.get("continent") != home,
            hash((file.id >> RUN, one.id)),
        )

    return min(roomy, key=rank, default=None)


def refuges(file: File, upload: Replica, grid: Grid) -> list[Store]:
    """For an upload that cannot be sealed at its own store. The least tried come first."""
    sound = (one for one in fit_to_guard(grid) if one.id != upload.store and is_sound(one, file.seen_at))
    return sorted(sound, key=lambda one: len(file.at(one.id, ReplicaState.LEFTOVER)))


def _is_held_up(file: File, store: int, grid: Grid) -> bool:
    """Whether its links there fail or stand still. They may yet work, so such a store is the last choice."""
    return grid.network.is_idle(file.sources, store) or all(grid.network.is_cut(id_, store) for id_ in file.sources)


def _wanted_at(file: File, grid: Grid) -> set[int]:
    guards = {id_ for one in file.unsaved for id_ in uploading.record_of(one).guards if id_ in grid.stores}
    return guards | {lock.store for lock in file.locks if lock.store > 0 and not lock.leaving}


def _worth(file: File, replica: Replica, store: Store, grid: Grid) -> Worth:
    """Of a copy that is made there now."""
    home, now = grid.stores[replica.store], file.seen_at
    if not (is_sound(store, now) and home.readable(now)) or file.verified(store.id) or store.overlaps(home):
        return Worth.NONE
    if grid.network.has_cuts and all(grid.network[id_, store.id].off for id_ in file.sources):
        return Worth.NONE
    if saves_copies(store):
        return Worth.SAVES
    return Worth.NONE if not apart(store, home) else Worth.SAVES if grid[TRUST_TWO_SITES] else Worth.SHELTERS


def _secured(file: File, grid: Grid) -> Worth:
    """What the copies that it has are worth."""
    pairs = combinations([grid.stores[one.store] for one in file.replicas if one.state is ReplicaState.ARCHIVING], 2)
    return Worth.SHELTERS if any(apart(*pair) for pair in pairs) else Worth.NONE


def _expected(file: File, replica: Replica, grid: Grid) -> Iterator[Worth]:
    """Of the copies that are about to begin, or under way in good time."""
    waited = (file.seen_at - (replica.read_at or file.seen_at)) / 3 ** len(uploading.record_of(replica).guards)
    for id_ in _wanted_at(file, grid):
        if file.at(id_, ReplicaState.COPYING) and not _is_held_up(file, id_, grid):
            hopeful = waited < TO_BEGIN + transitions.time_to_write(file)
        else:
            hopeful = waited < TO_BEGIN and not file.at(id_, ReplicaState.LEFTOVER)
        if hopeful:
            yield _worth(file, replica, grid.stores[id_], grid)


def fit_to_guard(grid: Grid) -> Iterator[Store]:
    """The stores that may take a guard copy: disks from which it will go again, and that evict nothing for it."""
    for id_ in grid.index.at_present(expression) if (expression := grid[GUARD_STORES]) else ():
        store = grid.stores[id_]
        if store.takes_rules and store.can_read and store.can_delete and not (store.tape or store.cache):
            yield store


def _untried(file: File, replica: Replica, grid: Grid) -> Iterator[Store]:
    wanted, best = _wanted_at(file, grid), max([_secured(file, grid), *_expected(file, replica, grid)])
    others = (store for store in (fit_to_guard(grid) if best < Worth.SAVES else ()) if store.id not in wanted)
    return (store for store in others if _worth(file, replica, store, grid) > best)
