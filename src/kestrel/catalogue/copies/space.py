"""Room at stores. A replica counts from the moment its path is recorded until its deletion is confirmed.

A failed upload at whose path nothing was seen does not, since it costs no quota.

With several cells, only `free_for` and `hold_room` are exact. The others know the other cells' bytes some seconds late.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from datetime import timedelta
from functools import partial

from kestrel.catalogue.copies import cold, files
from kestrel.catalogue.db import allowances
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Away, Gate, Tx
from kestrel.catalogue.queues.aside import WHOLE, Share
from kestrel.decisions.deletion.dooming import AS_SOURCE, RECALLING, SETTLING
from kestrel.decisions.deletion.sparing import spare, waiting_rules
from kestrel.model.cells import home_of
from kestrel.model.events import Event
from kestrel.model.files import EVICTED, File, Replica, ReplicaState
from kestrel.model.funds import Claim, Fund
from kestrel.model.settings import DELETION_PAUSED
from kestrel.model.stores import Store
from kestrel.model.tasks import Later
from kestrel.net.clock import clock

SQL = statements_beside(__file__)

EVICTED_AT_ONCE = 500
MOST_EXAMINED = 5000  # Cached replicas. While their home is down, all of a large cache would be read for each copy.
PUT_BACK_AFTER = timedelta(minutes=10)
WAITED_FOR = timedelta(seconds=10)  # A store that is busy or fails, before other replicas are given up instead.
SOON = timedelta(seconds=10)  # A deletion that is due by then is room.
UNDELETABLE = 0.1  # Of what a cache holds. If it fails to delete more, the next replicas would probably fare no better.
OVERDRAFT = 0.01  # Of a store's capacity.
COLDER = 1.25  # A cell evicts its own replicas, unless another's have been unused for so many times as long.
UNKNOWN = -(2**62)  # In place of a store's free bytes, while a cell is silent that may have those that are needed.
UNCOUNTED = Later("A cell is not answering, so it is not known whether the store has room.", delay=5)
USE_PRECISION = timedelta(seconds=10)  # A popular file's last use is not written for each read.


async def hold_room(tx: Tx, needs: Mapping[int, int], *, surely: bool = False) -> dict[int, int]:
    """Like `free_for`, for work that takes the room. Until it ends, no other copy to those stores begins here."""
    if not (limited := [id_ for id_ in needs if tx.grid.stores[id_].limit is not None]):
        return {}
    await tx.lock(Gate.SPACE, limited)
    return await free_for(tx, needs, surely=surely)


async def free_for(tx: Tx, needs: Mapping[int, int], *, surely: bool = False) -> dict[int, int]:
    """The free bytes of those stores that have a capacity. They are exact, or else at least what is needed there.

    They may be UNKNOWN. With `surely`, that raises Away.
    """
    free = await free_at(tx, list(needs))
    if not tx.grid.cells:
        return free
    own = await allowances.balances(tx, [Fund.of_store(tx.grid.stores[id_]) for id_ in free])
    short = {fund for fund, one in own.items() if one.allowance is None or one.unused < needs[-fund.payer]}
    for member in tx.crossing.members if tx.crossing else ():
        if member is not tx:  # It may be counting on our allowance.
            short.update(own.keys() & member.spending.claims.keys())
    others = await tx.elsewhere(partial(allowances.balances, funds=short), leaving_out_silent=True) if short else {}
    silent = sorted(tx.grid.cells.keys() - {tx.grid.cell, *others})
    beyond = await allowances.beyond_reach(tx, short, others) if short and silent else {}
    for fund, balance in own.items():
        id_, claim = -fund.payer, Claim()
        if fund not in short:
            free[id_] = max(free[id_], balance.unused)
        elif not silent:
            claim = Claim(others_had=(theirs := sum(one[fund].drawn for one in others.values())))
            free[id_] = (fund.whole or 0) - balance.drawn - theirs
        else:
            free[id_] = (
                (fund.whole or 0) - beyond[fund] - balance.drawn - sum(one[fund].drawn for one in others.values())
            )
            if free[id_] < needs[id_] or 0 in silent:
                if surely:
                    raise Away(silent[0])
                free[id_] = UNKNOWN
        tx.spending.claims[fund] = claim
    return free


async def free_at(tx: Tx, stores: list[int]) -> dict[int, int]:
    """The free bytes of those that have a capacity."""
    limits = {id_: size for id_ in stores if (one := tx.grid.stores.get(id_)) and (size := one.limit) is not None}
    return {id_: limits[id_] - used for id_, used in await tx.rows(SQL.used, list(limits))}


async def crowded(tx: Tx, stores: list[int]) -> set[int]:
    """Those at which files are arriving in a quarter of the slots, so that more may be slow. Cells count alike."""
    share, known = 4 * max(1, len(tx.grid.cells)), tx.grid.stores
    return {id_ for id_, arriving in await tx.rows(SQL.arriving, stores) if share * arriving >= known[id_].max_inbound}


def fits(file: File, store: Store, room: int) -> bool:
    if file.bytes <= max(room, 0):
        return True
    return (allowed := overdraft(file, store)) is not None and room >= -allowed


def overdraft(file: File, store: Store) -> int | None:
    """A bad replica keeps its room until it is replaced. So its replacement may overdraw, or neither could move."""
    return int(OVERDRAFT * (store.limit or 0)) if file.at(store.id, ReplicaState.BAD) else None


async def written(tx: Tx, stores: Collection[int]) -> dict[int, int]:
    """The bytes at each store, without those that are only on their way."""
    return dict(map(tuple, await tx.rows(SQL.written, list(stores)))) if stores else {}


async def outlook(tx: Tx, store: int) -> tuple[int, int]:
    """For a store that has a capacity: its free bytes, and those queued for deletion that wait for no other store."""
    [(used, going)] = await tx.rows(SQL.outlook, store, list(_unreadable(tx) - {store}))
    return (tx.grid.stores[store].limit or 0) - used, going


async def make_room(tx: Tx, store: int, sizes: Collection[int], *, refused: bool = False) -> set[int]:
    """Gives up a cache's least recently used datasets, until files of these sizes fit or are about to.

    Returns the sizes for which room is on its way.
    What is being deleted counts as free, so slow deletes do not empty the cache.
    A deletion that waits for more than a settling does not.
    If the cache itself has `refused` them, its books are ignored.
    """
    cache = tx.grid.stores[store]
    if (cache.limit is None and not refused) or not await tx.try_lock(Gate.EVICTION, store):
        return set(sizes)
    closed = _unreadable(tx) - {store}
    queued = await tx.in_each(partial(_queued, store=store, closed=closed))
    going = sum(size for size, _, _ in queued.values())
    if (free := 0 if refused else (await free_for(tx, {store: sum(sizes)}))[store]) == UNKNOWN:
        free = 0  # What the cells that answer give up, they may use again.
    for cell, (_, put_off, _) in queued.items():
        if put_off and (short := sum(sizes) - free - going) > 0:
            going += await _put_off(await tx.at(cell), store, put_off, short, on_disk=refused)
    if sum(sizes) <= (room := free + going):
        return set(sizes)
    if tx.grid[DELETION_PAUSED] or tx.grid.protected or not cache.can_delete:
        return set()
    if max(sizes) > room and not refused:  # Nothing is given up for a file that would not fit even then.
        reach = room + await _cached_bytes(tx, store, max(sizes) - room, closed)
        sizes = [size for size in sizes if size <= reach]
    if not sizes or sum(sizes) <= room:
        return set(sizes)
    for cell in await _coldest_first(tx, store):
        failing = queued[cell][2] if cell in queued else [store]
        if store not in failing and await _evict(await tx.at(cell), store, sum(sizes) - room, closed.union(failing)):
            return set(sizes)
    return set(sizes) if going else set()


async def _queued(tx: Tx, store: int, closed: set[int]) -> tuple[int, list[int], list[int]]:
    bearable = int(UNDELETABLE * (await written(tx, [store]))[store])
    [(going, put_off, failing)] = await tx.rows(
        SQL.evicting, store, [*closed], AS_SOURCE, bearable, WAITED_FOR, SOON, f"{SETTLING}|{RECALLING}"
    )
    return going, put_off, failing


async def _put_off(tx: Tx, store: int, ids: list[int], enough: int, *, on_disk: bool) -> int:
    """The bytes that these files are about to free."""
    going = 0
    while ids and going < enough:
        page, ids = ids[:EVICTED_AT_ONCE], ids[EVICTED_AT_ONCE:]
        going += sum(_freed(file, store, on_disk=on_disk) for file in (await files.look(tx, page)).values())
    return going


async def _cached_bytes(tx: Tx, store: int, enough: int, closed: set[int]) -> int:
    each = await tx.in_each(lambda there: there.value(SQL.cached_bytes, store, enough, list(closed), MOST_EXAMINED))
    return sum(map(int, each.values()))


async def _coldest_first(tx: Tx, store: int) -> list[int]:
    """The cells that may have something to evict."""
    if not tx.grid.cells:
        return [tx.grid.cell]
    each = await tx.in_each(lambda there: there.value(SQL.longest_unused, store))
    ages, judged = {cell: age for cell, age in each.items() if age is not None}, set[int]()
    while True:  # No dataset is colder than its cell's coldest file, so few cells' datasets need be read.
        order = sorted(ages, key=lambda cell: ages[cell] * (COLDER if cell == tx.grid.cell else 1), reverse=True)
        if len(order) < 2 or order[0] in judged:
            return order
        judged.add(order[0])
        ages[order[0]] = await cold.longest_unused(tx, order[0], store, EVICTED_AT_ONCE)


async def can_shrink_below(tx: Tx, store: int, size: int) -> bool:
    """Whether a cache would hold less than that, if it gave up all that it can."""
    if (excess := (await written(tx, [store]))[store] - size + 1) <= 0:
        return True
    return excess <= await _cached_bytes(tx, store, excess, _unreadable(tx) - {store})


def _freed(file: File, store: int, *, on_disk: bool) -> int:
    """By its deletions that are near. What a failed copy left takes its size in the books, but maybe none on disk."""
    near = (r for r in spare(file) if r.store == store and not (r.keep_until and r.keep_until > file.seen_at + SOON))
    return file.bytes * sum(bool(r.verified_at or (r.read_at and not on_disk)) for r in near)


async def _evict(tx: Tx, store: int, short: int, closed: set[int]) -> bool:
    """Replicas that lack a witness now are passed over, and those that would then have to be recalled go last."""
    oldest, page, in_use = await cold.find(tx, store, EVICTED_AT_ONCE)
    cells = _by_cell(tx, oldest)
    found = await tx.in_each(lambda there: files.look(there, cells.get(there.grid.cell, ())))
    seen = {id_: file for own in found.values() for id_, file in own.items()}
    unwanted, sources, passed_over = list[File](), list[File](), list[File]()
    for file in (seen[id_] for id_ in oldest if id_ in seen):
        others = set(file.holders) - {store}
        if others and others <= closed:
            passed_over.append(file)
        elif others and waiting_rules(file) and all(tx.grid.stores[id_].tape for id_ in others - closed):
            being_read = any(replica.state is ReplicaState.COPYING for replica in file.replicas)
            (passed_over if being_read else sources).append(file)
        else:
            unwanted.append(file)
    # If they fill the page, they go to the back, so that the next call sees those behind them.
    blocked = sum(file.bytes for file in unwanted) < short and bool(page)
    blocking = [file for file in passed_over + sources if blocked and file.id in page]
    put_back = {f.id for f in blocking for r in f.available if r.store == store and _unused_for(PUT_BACK_AFTER, f, r)}
    chosen = []
    for file in unwanted if put_back or in_use or (blocked and unwanted) else unwanted + sources:
        if short > 0:
            chosen.append(file.id)
            short -= file.bytes
    used = in_use | dict.fromkeys(put_back, timedelta())
    for cell, ids in sorted(_by_cell(tx, [*used, *chosen]).items()):
        await _give_up(await tx.at(cell), store, ids, used)
    return bool(chosen or used)


def _by_cell(tx: Tx, ids: Collection[int]) -> dict[int, list[int]]:
    found = defaultdict(list)
    for id_ in ids:
        found[home_of(id_) if tx.grid.cells else tx.grid.cell].append(id_)
    return found


async def _give_up(tx: Tx, store: int, ids: Collection[int], but: Mapping[int, timedelta]) -> None:
    """Those in `but` count as used so long ago instead."""
    async with files.hold(tx, ids) as held:
        for file in held.values():
            for replica in file.at(store, ReplicaState.AVAILABLE):
                if replica.cached and file.id in but:
                    file.change(replica, cached_at=file.seen_at - but[file.id])
                elif replica.cached and file.change(replica, cached_at=EVICTED) in spare(file):
                    tx.events.append(Event("replica.evicted", file.id, store=store))


def _unreadable(tx: Tx) -> set[int]:
    """The stores whose copies can bear no witness now."""
    now = clock.of(tx.grid.cell).now()
    return {one.id for one in tx.grid.stores.values() if one.down or not (one.readable(now) and one.bears_witness)}


async def release_from_former_caches(tx: Tx, share: Share = WHOLE) -> bool:
    """Leaves to the reaper what stores kept while they were caches. Returns whether there may be more."""
    plain = [store.id for store in tx.grid.stores.values() if not store.cache]
    ids = [id_ for (id_,) in await share.take(tx, SQL.cached_at, plain, EVICTED_AT_ONCE)]
    async with files.hold(tx, ids) as held:
        for file in held.values():
            for replica in file.replicas:
                if replica.cached_at and not tx.grid.stores[replica.store].cache:
                    file.change(replica, cached_at=None)
    return len(ids) == EVICTED_AT_ONCE


def stale_use(file: File, replica: Replica) -> bool:
    return _unused_for(USE_PRECISION, file, replica)


def _unused_for(time: timedelta, file: File, replica: Replica) -> bool:
    return replica.cached_at is not None and replica.cached and file.seen_at - replica.cached_at > time


async def note_uses(tx: Tx, ids: Collection[int]) -> None:
    """Somebody has asked where to read these files, so their cached replicas are the last to go."""
    async with files.hold(tx, ids) as held:
        for file in held.values():
            for replica in file.replicas:
                if stale_use(file, replica):
                    file.change(replica, cached_at=file.seen_at)
