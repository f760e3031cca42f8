"""The start and end of a copy, whose path is committed and fenced before any byte moves, and the upkeep of its task."""

from collections import defaultdict
from collections.abc import Callable, Collection
from datetime import datetime
from enum import Enum, auto
from typing import NamedTuple

from kestrel.catalogue.copies import files, loose_paths, space
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import detours, full_ways, tape_folders, temporary
from kestrel.catalogue.lifecycle.detours import Detours
from kestrel.catalogue.lifecycle.tape_folders import Folders
from kestrel.catalogue.queues import backlog, leases, links, tasks, traffic
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.decisions.files import transitions
from kestrel.decisions.files.consequences import needs
from kestrel.decisions.stores.store_kinds import trust_in
from kestrel.decisions.traffic.link_caps import Take
from kestrel.decisions.uploads import saving
from kestrel.model.attempts import guard_rule
from kestrel.model.events import Event
from kestrel.model.files import NOBODY, File, Lock, Replica, ReplicaState
from kestrel.model.grid import Grid
from kestrel.model.settings import PATIENCE
from kestrel.model.tasks import STUCK_AFTER, Job, Later, Queue, Urgency
from kestrel.model.transfers import WHOLE, Portion, Reserved, Ticket

SQL = statements_beside(__file__)

LOOK_AGAIN = 5.0  # Seconds.

Requeued = dict[Queue, dict[int, int]]


class Request(NamedTuple):
    ticket: Ticket
    file: int
    source: int
    back_at: datetime | None = None  # When that source was last seen to end an outage.
    # Why it should wait for a better source, if it should. It is told the stops to which the file is being sent.
    hold_back: Callable[[File, Collection[Lock]], Later | None] | None = None
    paused: bool = False  # Its rule or its activity is.
    stalled: bool = False  # Its link's copies have long been sent in vain, though none has failed.
    reserved: Reserved | None = None  # At its store.


class Transfer(NamedTuple):
    file: File
    replica: Replica
    orphaned: bool  # An earlier attempt whose result was never recorded. It must be checked, never written again.


class NoRoom(NamedTuple):
    bytes: int


class Capped(NamedTuple):
    seconds: float


class Ending(Enum):
    VERIFIED = auto()  # Its size and checksum are right.
    SYNCED = auto()  # And its store says that a power cut can no longer lose it.
    ADOPTED = auto()  # Verified, but it was written at some earlier time, and its checksum may be as old.
    FAILED = auto()
    HOLLOW = auto()  # It failed, and left a file with no bytes.
    ABSENT = auto()  # It failed, and left nothing.
    UNUSED = auto()  # No store was ever told of its path.


_SOUND = (Ending.VERIFIED, Ending.SYNCED, Ending.ADOPTED)


class Result(NamedTuple):
    file: int
    replica: Replica
    ending: Ending
    detail: str | None
    source: Replica | None = None  # What a verified copy was made from, which it has shown to be sound.
    began: datetime | None = None  # No byte of the source was read before this.
    link: traffic.Key | None = None  # What it counts for: as a copy, or as a failed attempt whose error is the detail.


Answer = Transfer | NoRoom | Capped | bool | None


async def advance(
    tx: Tx, mover: int, steps: list[Request | Result], take_share: Take | None = None
) -> list[Answer | Later]:
    """Begins some copies and ends others, under one hold.

    For a result, the answer says whether the attempt was still open. For a request, None means that the ticket has no
    more to do with the file. A mover has one copy of a file to a store at a time, so any open attempt is an orphan.
    """
    stores = {step.ticket.store for step in steps if isinstance(step, Request)} & tx.grid.stores.keys()
    requeued: Requeued = defaultdict(dict)
    diverted: Requeued = defaultdict(dict)
    answers: list[Answer | Later] = []
    carried: dict[traffic.Key, traffic.Totals] = defaultdict(traffic.Totals)
    made: list[temporary.Made] = []
    async with files.hold(tx, [step.file for step in steps]) as held:
        ours = await leases.held(tx, mover, stores) if stores else {}
        room = await space.hold_room(tx, _needs(held, steps, ours) if tx.grid.cells else dict.fromkeys(ours, 0))
        folders = await _tape_folders(tx, held, steps) if any(tx.grid.stores[id_].tape for id_ in ours) else {}
        ways, capped = await Detours.read(tx, held.values()), steps if tx.grid.network.has_caps else ()
        asked = ((step.source, step.ticket.store) for step in capped if isinstance(step, Request))
        take_share = take_share if tx.grid.cells else None
        credit = await links.hold_credit(tx, () if take_share else asked)
        take = take_share or credit.take
        for step in steps:
            if isinstance(step, Result):
                answers.append(was_open := _end(tx, held.get(step.file), step))
                if was_open and step.source and step.began and step.ending in (Ending.VERIFIED, Ending.SYNCED):
                    made.append(temporary.Made(held[step.file], step.replica, step.source, step.began))
                if was_open and step.link:
                    failure = None if step.ending in _SOUND else step.detail or "The copy failed."
                    carried[step.link].count(held[step.file].bytes, failure)
            elif ours.get(step.ticket.store) == step.ticket.portion:
                stuck = step.ticket.attempts >= STUCK_AFTER and step.ticket.blamed == step.ticket.store
                if (stuck or step.stalled) and step.file in held:
                    ways.give_way(held[step.file], step.ticket, stuck=stuck, stalled=step.stalled)
                answers.append(_begin(tx, held.get(step.file), step, room, requeued, folders, ways, take))
                # Neither a task with many failing sources gets a review, nor one that waits for a stop near its tape.
                if (step.ticket.attempts or step.ticket.store in tx.grid.tapes) and step.file in held:
                    _divert(held[step.file], step.ticket, ways, diverted)
            else:
                answers.append(Later("Another mover has taken the store over.", delay=0))
    traffic.note(tx, carried)
    temporary.note_made(tx, made)
    await links.save_credit(tx, credit)
    await tasks.enqueue(tx, requeued)
    await tasks.enqueue(tx, await detours.not_yet_queued(tx, diverted))
    return answers


def _divert(file: File, ticket: Ticket, ways: Detours, diverted: Requeued) -> None:
    for stop in ways.stops(file):
        if stop.rule == ticket.rule and (queue := _queue_of(file, ticket, ways)):
            diverted[queue._replace(store=stop.store)][file.id] = file.bytes


def _needs(held: files.Held, steps: list[Request | Result], stores: Collection[int]) -> dict[int, int]:
    needs = dict.fromkeys(stores, 0)
    for step in steps:
        if isinstance(step, Request) and step.ticket.store in needs and step.file in held:
            needs[step.ticket.store] += held[step.file].bytes
    for store, reserved in {s.ticket.store: s.reserved for s in steps if isinstance(s, Request)}.items():
        if reserved and store in needs:
            needs[store] += reserved.bytes
    return needs


async def _tape_folders(tx: Tx, held: files.Held, steps: list[Request | Result]) -> Folders:
    requests = [step for step in steps if isinstance(step, Request) and step.ticket.store in tx.grid.tapes]
    return await tape_folders.for_copies(tx, [(s.ticket.rule, held[s.file]) for s in requests if s.file in held])


def _end(tx: Tx, file: File | None, result: Result) -> bool:
    if not (file and (replica := file.still(result.replica))):
        return False
    if result.ending is Ending.ADOPTED and saving.needs_new_copy(file):
        _give_up(tx, file, replica, passed=True)
    elif result.ending in _SOUND:
        store, synced = tx.grid.stores[replica.store], result.ending is Ending.SYNCED
        admitted = transitions.admit_when_saved(file, replica, store, synced=synced, copied=True)
        if result.ending is Ending.ADOPTED and admitted.state is ReplicaState.AVAILABLE:
            file.change(admitted, read_at=None)  # So it is read before it bears witness.
        copied = Event("replica.copied", file.id, None, replica.store, result.detail)
        if not admitted.attempt:  # One that settles is announced when it is listed.
            tx.events.append(copied)
        source = result.source and file.still(result.source)
        if result.source and admitted.state is not ReplicaState.LEFTOVER:
            listed = saving.after_copy(file, result.source, admitted, tx.grid)
            tx.events += [copied if one.store == copied.store else one for one in listed]
        # At a tape store, only the buffer was read.
        if source and source.state is ReplicaState.AVAILABLE and not tx.grid.stores[source.store].tape:
            transitions.note_reading(file, source, tx.grid.stores[source.store], result.began)
    elif result.ending is Ending.FAILED:
        _give_up(tx, file, replica)
    elif result.ending is Ending.HOLLOW:
        file.change(_give_up(tx, file, replica), read_at=None)  # So it takes no room while it waits for a witness.
    elif result.ending is Ending.ABSENT:
        file.forget(replica)
        loose_paths.watch_copy(tx, file, replica)
        if not trust_in(tx.grid.stores[replica.store]).knows_absence:
            loose_paths.watch_forgotten(tx, file, replica, tx.grid[PATIENCE])
    else:
        file.forget(replica)
    return True


def _begin(
    tx: Tx,
    file: File | None,
    request: Request,
    room: dict[int, int],
    requeued: Requeued,
    folders: Folders,
    ways: Detours,
    take: Take,
) -> Transfer | NoRoom | Capped | Later | None:
    ticket = request.ticket
    if file is None:
        return None
    for replica in file.at(ticket.store, ReplicaState.COPYING):
        return Transfer(file, replica, orphaned=True)
    if not (queue := _queue_of(file, ticket, ways)):
        return None
    if request.paused and queue.urgency is Urgency.REPAIR and not saving.cannot_wait(file, ticket.store, tx.grid):
        requeued[queue._replace(urgency=Urgency.BULK)][file.id] = file.bytes
        return None
    link = tx.grid.network[request.source, ticket.store]
    failing = ticket.attempts >= STUCK_AFTER and ticket.blamed != ticket.store
    if request.source not in queue.sources or (
        (failing or tx.grid.network.has_caps) and not set(queue.sources) <= set(ticket.sources)
    ):
        requeued[queue][file.id] = file.bytes
        return None
    store = tx.grid.stores[ticket.store]
    if not store.writable(file.seen_at):  # The mover chose this copy by a grid that may be half a second old.
        return Later(f"{store.name} is not open for writing now.", delay=1)
    if later := resting(tx.grid, file, ticket, request.back_at):
        return later
    if link.off:
        return Later("Its link has been switched off.", delay=1)
    stops = ways.stops(file)
    if request.hold_back and (later := request.hold_back(file, stops)):
        return later
    if ticket.store in room and not space.fits(file, store, room[ticket.store]):
        return space.UNCOUNTED if room[ticket.store] == space.UNKNOWN and not store.cache else NoRoom(file.bytes)
    if ticket.store in room and not store.cache and _takes_reserved(file, request, room[ticket.store]):
        return Later(f"{store.name} keeps its room for datasets that are being recalled.", delay=LOOK_AGAIN)
    if link.caps and (seconds := take(link.caps, file.bytes)):
        return Capped(seconds)
    if ticket.store in room:
        room[ticket.store] -= file.bytes
        ways.begun[ticket.store] += file.bytes
    for source in file.at(request.source, ReplicaState.AVAILABLE):
        if space.stale_use(file, source):
            file.change(source, cached_at=file.seen_at)
    if stops:
        file.locks |= {
            Lock(stop.rule, stop.store, NOBODY, leaving=True) for stop in _unlocked(file, stops, ticket.store)
        }
    folder = folders.get((ticket.rule, file.id)) if store.tape else None
    return Transfer(file, transitions.begin(file, ticket.store, ReplicaState.COPYING, folder=folder), orphaned=False)


def _takes_reserved(file: File, request: Request, room: int) -> bool:
    reserved, ticket = request.reserved, request.ticket
    if not reserved or ticket.urgency == Urgency.REPAIR or not reserved.datasets.isdisjoint(file.datasets):
        return False
    waits = any((ticket.rule, dataset) in reserved.waiting for dataset in file.datasets)
    return waits or (reserved.bytes > 0 and file.bytes > max(0, room - reserved.bytes))


def _unlocked(file: File, stops: Collection[Lock], store: int) -> list[Lock]:
    locking = {lock.rule for lock in file.locks if lock.store == store}
    return [stop for stop in stops if stop.store == store and stop.rule not in locking]


def resting(grid: Grid, file: File, ticket: Ticket, back_at: datetime | None) -> Later | None:
    """A destination that is itself at fault is left to its breaker."""
    rest = transitions.rest_between_copies(file, ticket.store, grid.down, back_at)
    if ticket.blamed == ticket.store or not rest:
        return None
    reason = f"What its failed copies left at {grid.stores[ticket.store].name} cannot be deleted yet."
    return Later(reason, delay=min(rest.total_seconds(), LOOK_AGAIN))


def _queue_of(file: File, ticket: Ticket, ways: Detours) -> Queue | None:
    """Where the file belongs now, if the ticket's rule still needs it copied, and it can be."""
    sources = file.sources
    if sources and ticket.store not in sources and not file.at(ticket.store, ReplicaState.ARCHIVING):
        for lock in file.locks:
            if lock.rule == ticket.rule and lock.store == ticket.store and not lock.leaving:
                return Queue(Job.COPY, ticket.store, Urgency(ticket.urgency), lock.rule, lock.account, None, sources)
        guards = (store for one in file.unsaved if one.attempt for store in one.attempt.guards)
        if ticket.rule == guard_rule(file.owner) and ticket.store in guards:
            return Queue(Job.COPY, ticket.store, Urgency.REPAIR, ticket.rule, file.owner, None, sources)
        for stop in ways.stops(file):
            if (stop.rule, stop.store) == (ticket.rule, ticket.store):
                return Queue(Job.COPY, ticket.store, Urgency(ticket.urgency), stop.rule, stop.account, None, sources)
    return None


async def review(tx: Tx, tickets: Collection[Ticket]) -> dict[int, list[int]]:
    """Looks at tasks that cannot run: drops the files that need no copy, and moves those that have other sources.

    Those whose links are cut are also queued at the next store on their way round.
    Returns the files that are left in each task. A task that has not changed is not written.
    """
    found = await backlog.files_of(tx, (ticket.id for ticket in tickets))
    listed = {ticket.id: ticket.portion.pick(found[ticket.id]) for ticket in tickets if ticket.id in found}
    left: dict[int, list[int]] = {ticket.id: [] for ticket in tickets}
    requeued: Requeued = defaultdict(dict)
    lacks: dict[int, full_ways.Lack] = {}
    async with files.hold(tx, (id_ for ids in listed.values() for id_ in ids)) as held:
        ways, diverted = await Detours.read(tx, held.values()), defaultdict[Queue, dict[int, int]](dict)
        for ticket in tickets:
            for file in (held[id_] for id_ in listed.get(ticket.id, ()) if id_ in held):
                if ticket.rule is None and _is_passing(file, ticket.store, ways.stops(file)):
                    left[ticket.id].append(file.id)  # Its rule's task may go unseen.
                elif not (queue := _queue_of(file, ticket, ways)):
                    _give_up_unwanted(tx, file, ticket.store)
                elif queue.sources == ticket.sources:
                    left[ticket.id].append(file.id)
                    _divert(file, ticket, ways, diverted)
                    if full := ways.lack_of_room(file, ticket.rule, ticket.store):
                        lacks[ticket.id] = full_ways.Lack(full, file.bytes)
                else:
                    requeued[queue][file.id] = file.bytes
        stuck = await full_ways.note(tx, tickets, lacks)
        for ticket in tickets:
            for id_ in left[ticket.id]:
                ways.give_way(held[id_], ticket, stuck=ticket.id in stuck)
    await tasks.enqueue(tx, requeued)
    await tasks.enqueue(tx, await detours.not_yet_queued(tx, diverted))
    changed = [ticket for ticket in tickets if len(left[ticket.id]) < len(listed.get(ticket.id, ()))]
    await settle(tx, [(Remainder(ticket.id, left[ticket.id]), ticket.portion) for ticket in changed])
    tx.stirred.update(ticket.rule for ticket in changed if ticket.rule)
    return left


def _is_passing(file: File, store: int, stops: Collection[Lock]) -> bool:
    """A copy that has begun is finished, though the way on from there may have filled meanwhile."""
    stops = [*stops, *(lock for lock in file.locks if lock.at_stop)]
    return any(stop.store == store for stop in stops) and bool(file.at(store, ReplicaState.COPYING))


def _give_up_unwanted(tx: Tx, file: File, store: int) -> None:
    attempts = file.at(store, ReplicaState.COPYING)
    if attempts and not any(need.rule and need.store == store for need in needs(file)):
        for replica in attempts:
            _give_up(tx, file, replica)


def _give_up(tx: Tx, file: File, attempt: Replica, *, passed: bool = False) -> Replica:
    loose_paths.watch_copy(tx, file, attempt)
    return transitions.discard(file, attempt, passed=passed)


async def settle(tx: Tx, results: Collection[tuple[Remainder, Portion]]) -> None:
    """Each says what is left of one portion of a task. Tasks that are done go with the transaction's last writes."""
    shared = [remainder.task for remainder, portion in results if portion != WHOLE]
    listed = {row["id"]: row["files"] for row in await tx.rows(SQL.hold_tasks, shared)} if shared else {}
    remainders = [_with_others(*result, listed.get(result[0].task, ())) for result in results]
    await tasks.settle(tx, 0, [remainder for remainder in remainders if remainder.files])
    tx.defer(SQL.drop, [(remainder.task,) for remainder in remainders if not remainder.files])


def _with_others(ours: Remainder, portion: Portion, listed: Collection[int]) -> Remainder:
    if not listed:
        return ours
    done = set(portion.pick(listed)).difference(ours.files)
    return ours._replace(files=[id_ for id_ in listed if id_ not in done])


async def note_recall(tx: Tx, ids: Collection[int], store: int, request: str) -> None:
    """For their rule's explanation."""
    await tx.execute(SQL.note_recall, list(ids), store, request)


async def note_cut(tx: Tx, mover: int, cuts: list[tuple[int, int]]) -> list[int]:
    """An earlier mover left these copies, by task and file, unfinished. Returns how many have found each so."""
    noted = dict(map(tuple, await tx.rows(SQL.note_cut, mover, *map(list, zip(*cuts, strict=True)))))
    return [noted.get(task, []).count(file) for task, file in cuts]
