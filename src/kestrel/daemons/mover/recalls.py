"""Brings files back from tape before they are copied. A request holds one rule's files, which tend to share tapes."""

import asyncio
import logging
import random
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable
from functools import partial

from kestrel.catalogue.copies import space
from kestrel.catalogue.lifecycle import replicas, transfers
from kestrel.catalogue.lifecycle.recall_lines import Wish
from kestrel.catalogue.queues import health, links, recalls
from kestrel.daemons.mover import temporary_copies
from kestrel.daemons.mover.pins import Pins
from kestrel.daemons.mover.recall_claims import RecallClaims
from kestrel.daemons.mover.recall_turns import RecallTurns
from kestrel.daemons.mover.reviews import files_left
from kestrel.daemons.mover.room import Room
from kestrel.decisions.scheduling.flows import Backlog, Flow, OpenTask
from kestrel.decisions.scheduling.libraries import Libraries, Rations
from kestrel.decisions.scheduling.scheduler import TICK, Scheduler
from kestrel.decisions.scheduling.stalls import Stall, Stalls
from kestrel.decisions.stores.store_habits import habits_of
from kestrel.decisions.traffic import pacing, spreading
from kestrel.decisions.traffic.fairness import FairQueue, cost_of, path_of
from kestrel.decisions.traffic.routing import Obstacle
from kestrel.model.files import File, ReplicaState
from kestrel.model.links import NEAR
from kestrel.model.settings import RECALLS_AT_ONCE, RELOCATE_AFTER
from kestrel.model.tasks import Later
from kestrel.model.transfers import Ticket
from kestrel.model.units import format_duration
from kestrel.runner.context import Context
from kestrel.runner.wakeups import wait_for
from kestrel.runner.worker import looker, outcome_of
from kestrel.storage.errors import StorageError
from kestrel.verification.stagings import Stagings

log = logging.getLogger(__name__)

REQUEST_FILES = 500
FIRST_POLL, LONGEST_POLL = 0.1, 30.0
LONGEST_BLINDNESS = 3600.0  # Seconds for which polls may fail before that is told as the files' failure.
LONGEST_OUTAGE, OUTAGE_LOOK = 900.0, 0.5
PINNED_IN_OUTAGE = 10.0  # Seconds of its destination's outage for which a request keeps the files that arrive.
WITHDRAWN = Later("Its recall was withdrawn.", delay=0)
UNUSED = Later("Its recall waits until its destination takes copies again.", delay=0)
RATIONED = Later("Its recall waits until its destination has taken what is in the buffer.", delay=0)
ELSEWHERE = Later("It is to come from another tape store.", delay=0)


def least_pause(age: float) -> float:
    """Between polls at a store that looks up each file. So files that are on disk already are not kept waiting."""
    return min(LONGEST_POLL, max(1.0, age / 4))


class Recalls:
    """Admits requests fairly, while each tape store has room for more."""

    def __init__(self, context: Context, scheduler: Scheduler, room: Room) -> None:
        self._context, self._backlog, self._breakers = context, scheduler.backlog, context.breakers
        self._scheduler, self._room, self._stalls = scheduler, room, Stalls()
        self._look = looker(context)
        self._queues: dict[int, FairQueue[Flow]] = defaultdict(FairQueue)
        self._running: dict[asyncio.Task[None], tuple[_Request, int, int]] = {}  # With the account, and the files.
        self.stagings, self.claims = Stagings(context), RecallClaims(context)
        self.turns = RecallTurns(context, scheduler.backlog, room)
        self._libraries, self._rations = Libraries(), Rations()
        self._shared: dict[int, int] = {}  # With several cells: our part of `transfer.recalls`, by store.
        self.wake = asyncio.Event()

    def offer(self, flow: Flow) -> None:
        if flow.standing and flow.route.tape:
            self._queues[flow.route.sources[0]].add(path_of(flow.standing, flow))
            self.wake.set()

    def needs(self) -> dict[int, tuple[int, bool]]:
        """By tape store: the files that are being recalled, and whether more are waiting."""
        each = {store: (self._open_at(store).total(), bool(queue)) for store, queue in self._queues.items()}
        return {store: need for store, need in each.items() if any(need)}

    def share(self, shared: dict[int, int]) -> None:
        if shared != self._shared:
            self._shared = shared
            self.wake.set()

    async def admit(self) -> None:
        grid, now = self._context.db.grid, time.monotonic()
        self._watch_destinations(now)
        if not self._running and not any(self._queues.values()):
            self._libraries.rest()
        for store, queue in self._queues.items():
            if not queue:
                continue
            most = self._shared.get(store, 0) if grid.cells else grid[RECALLS_AT_ONCE]
            counts, passed_over = self._open_at(store), []
            while queue and counts.total() < most:
                flow = queue.head()
                stall = self._stalls.at.get((store, flow.key.store))
                if not (flow.waiting and flow.standing and _recalls_from(flow, store)):
                    queue.pop()
                elif (
                    (stall and now < stall.next_trial)
                    or self._has_its_ration((store, flow.key.store), now)
                    or not pacing.fits(counts[flow.standing.account], counts.total(), most)
                ):
                    passed_over.append(path_of(flow.standing, flow))
                    queue.pop()
                else:
                    ration = 1 if stall else self._rations.of((store, flow.key.store), now)
                    tickets = self._backlog.take(flow, min(ration or REQUEST_FILES, self._largest(store), most // 8))
                    queue.charge(sum(cost_of(ticket.bytes, ticket.size) for ticket in tickets))
                    counts[flow.standing.account] += sum(ticket.size for ticket in tickets)
                    self._start(store, flow.standing.account, flow, tickets)
            for path in passed_over:
                queue.add(path)

    async def renew_turns(self) -> None:
        await self.turns.renew(wish for request, _, _ in self._running.values() for wish in request.granted)

    def _largest(self, store: int) -> int:
        """Files in one request."""
        known = self._context.db.grid.stores.get(store)
        return min(REQUEST_FILES, (known and self._context.tape.most_files(known)) or REQUEST_FILES)

    def _has_its_ration(self, link: tuple[int, int], now: float) -> bool:
        """It asks again when half is used up, since each request may cost a mount."""
        ration = self._rations.of(link, now)
        return ration is not None and 2 * self._open_on(link) > ration

    def _open_on(self, link: tuple[int, int]) -> int:
        return sum(request.size for request, _, _ in self._running.values() if request.link == link)

    async def share_buffers(self) -> None:
        """A destination whose files linger in a buffer, while others wait there, gives back some and asks for less."""
        now, by_link = time.monotonic(), defaultdict(list)
        for request, _, _ in self._running.values():
            by_link[request.link].append(request)
        slow = {
            link: requests
            for link, requests in by_link.items()
            if any(self._rations.lingers(link[0], request.lingered(now)) for request in requests)
        }
        if not slow:
            return
        awaited = await self._context.db.read(partial(recalls.awaited, tapes={tape for tape, _ in slow}))
        for link, requests in slow.items():
            others = sum(files for (tape, store), files in awaited.items() if tape == link[0] and store != link[1])
            if keep := self._rations.judge(link, sum(len(request.staged) for request in requests), others, now):
                for request in sorted(requests, key=lambda request: -len(request.staged)):
                    if request.size > keep:
                        request.cut_short()
                        self._scheduler.give_back(request.flow, set(request.staged[keep:]), RATIONED)
                    keep = max(0, keep - request.size)

    def _watch_destinations(self, now: float) -> None:
        """Invariant: a link on which no copy gets on keeps only its trials pinned, whatever is wrong with it."""
        stalls, fruitless_since = self._stalls, self._scheduler.fruitless_since
        for link in [link for link, stall in stalls.at.items() if fruitless_since(*link) != stall.since]:
            stalls.end(link, now)
        for request, _, _ in self._running.values():
            _, store = link = request.link
            if (staged := request.staged_since) is None or (tried := fruitless_since(*link)) is None:
                continue
            if request.trial and link in stalls.at:
                stalls.at[link].waited = max(stalls.at[link].waited, now - staged)
            elif link in stalls.at:
                request.give_back()
            elif now - max(staged, tried) > stalls.patience(link, now) and not self._is_checking(store):
                log.warning("No copy gets on from store %d to store %d, so what was recalled is released.", *link)
                stalls.at[link] = Stall(tried)
                request.give_back()

    def _is_checking(self, store: int) -> bool:
        return any(copy.unchecked and copy.lane.store == store for copy in self._scheduler.copies.values())

    def _open_at(self, store: int) -> Counter[int]:
        """Files, by account. Requests that sit out an outage or a stall are left out, or all others would wait."""
        counts = Counter[int]()
        for request, account, size in self._running.values():
            idle = request.flow.route.obstacle is Obstacle.CLOSED or request.link in self._stalls.at
            if request.store == store and not idle:
                counts[account] += size
        return counts

    def _start(self, store: int, account: int, flow: Flow, tickets: list[Ticket]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            del self._running[task]
            if request.trial:
                self._stalls.end_trial(request.link, time.monotonic())
            self.wake.set()

        shunned = tuple(sorted({*flow.key.shunned, *self._unproven(flow, store)}))
        flow = self._backlog.refile(flow, tickets, flow.key._replace(shunned=shunned), time.monotonic())
        request = _Request(self._context, self.stagings, self.claims, self._rations, self._backlog, flow, store)
        if ration := self._rations.of(request.link, time.monotonic()):
            request.most = ration - self._open_on(request.link)
        if (largest := self._largest(store)) < REQUEST_FILES:  # One task may have more.
            request.most = min(largest, request.most or largest)
        request.unopened = min(request.most or REQUEST_FILES, sum(ticket.size for ticket in tickets))
        if request.link in self._stalls.at:
            request.trial = True
            self._stalls.begin_trial(request.link, time.monotonic())
        task = asyncio.create_task(self._recall(request, flow, tickets))
        self._running[task] = request, account, sum(ticket.size for ticket in tickets)
        task.add_done_callback(ended)

    def _unproven(self, flow: Flow, store: int) -> list[int]:
        """The sick sources whose return is no reason to withdraw a recall at `store`.

        The breaker of one that fails its copies resets as soon as none tries it, and another tape would be no quicker.
        """
        stores = self._backlog.grid.stores
        sick = [one for id_ in flow.key.sources if id_ != store and (one := stores.get(id_)) and one.sick_reading_since]
        if store in flow.key.shunned or stores[store].sick_reading_since:  # It is the last resort itself.
            return []
        return [one.id for one in sick if one.tape or not (one.down or health.crawls(one))]

    async def _recall(self, request: "_Request", flow: Flow, tickets: list[Ticket]) -> None:
        with self.turns.approach(flow.key.store) as entered:
            later = await outcome_of(self._prepare(request, flow, tickets, entered))
        if tickets:  # They could not be opened.
            await asyncio.sleep(1)
        if later := later or await outcome_of(request.follow()):
            self._breakers.doubt(request.store)
        request.abandon(later or WITHDRAWN)
        await outcome_of(request.end())
        self._backlog.hand_back(flow, tickets)

    async def _prepare(
        self, request: "_Request", flow: Flow, tickets: list[Ticket], entered: asyncio.Future[None]
    ) -> None:
        """Files that are no longer wanted, have reached a disk meanwhile, or would find no room are not recalled."""
        left = await self._context.db.run(lambda tx: files_left(tx, self._backlog, [(flow, t) for t in tickets]))
        ids = [id_ for ids in left.values() for id_ in ids]
        found = dict(zip(ids, await asyncio.gather(*map(self._look, ids)), strict=True))
        wanted = {t.id: [file for id_ in left[t.id] if (file := found[id_])] for t in tickets}
        refused = self._share_out(request, tickets, wanted)
        pairs = [(ticket, file) for ticket in tickets for file in wanted[ticket.id] if file.id not in refused]
        waiting, request.granted = await self.turns.ask([pair for pair in pairs if not _has_begun(*pair)], entered)
        refused |= waiting
        refused |= await self._refusals(request, [pair for pair in pairs if pair[1].id not in refused])
        refused |= await request.claim([pair for pair in pairs if pair[1].id not in refused and pair[1].bytes])
        recalled = [file for _, file in pairs if file.id not in refused and file.bytes]
        await temporary_copies.declare(self._context, flow, request.store, recalled)
        request.unopened = 0
        while tickets:
            ticket = tickets.pop()
            if opened := self._backlog.open(flow, ticket, left[ticket.id]):
                for id_ in left[ticket.id]:
                    file = found[id_]
                    there = file.at(request.store, ReplicaState.AVAILABLE) if file and file.bytes else []
                    if there and id_ in refused:
                        self._backlog.finish(opened, id_, refused[id_])
                    else:
                        request.add(opened, id_, file.path(there[0]) if file and there else None)

    def _share_out(self, request: "_Request", tickets: list[Ticket], wanted: dict[int, list[File]]) -> dict[int, Later]:
        """Takes out the tickets that other libraries are to serve. Returns such files of the tickets that stay."""
        flow, refused = request.flow, dict[int, Later]()
        among = flow.route.libraries
        for ticket in list(tickets) if len(among) > 1 and flow.alive else ():
            chosen = {}
            for file in wanted[ticket.id]:
                chosen[file.id] = self._libraries.choose(file, among)
                if not ticket.shared_out:
                    self._libraries.give(chosen[file.id], file)
            ticket.shared_out = True
            if chosen and request.store not in chosen.values():
                tickets.remove(ticket)
                key = flow.key._replace(library=min(chosen.values()))
                self._backlog.hand_back(self._backlog.refile(flow, [ticket], key, time.monotonic()), [ticket])
            else:
                refused |= {id_: ELSEWHERE for id_, library in chosen.items() if library != request.store}
        return refused

    async def _refusals(self, request: "_Request", wanted: list[tuple[Ticket, File]]) -> dict[int, Later]:
        """Why some of these files are not recalled now.

        A cache makes room first. For that it may have to read a witness on tape, which our pins would keep waiting.
        """
        grid, id_, refused = self._context.db.grid, request.flow.key.store, dict[int, Later]()
        if not (store := grid.stores.get(id_)):
            return refused
        needs = {id_: sum(file.bytes for _, file in wanted)}
        free = {} if store.limit is None else await self._context.db.read(lambda tx: space.free_for(tx, needs))
        if request.trial:
            random.shuffle(wanted)  # So that one bad file does not fail every trial.
        asked: dict[int, Awaitable[Later]] = {}
        for position, (ticket, file) in enumerate(wanted):
            if request.trial and position > len(refused):
                refused[file.id] = UNUSED
            elif request.most and position - len(refused) - len(asked) >= request.most:
                refused[file.id] = RATIONED
            elif _has_begun(ticket, file):
                pass
            elif resting := transfers.resting(grid, file, ticket, self._backlog.back_at.get(request.store)):
                refused[file.id] = resting
            elif free.get(id_) == space.UNKNOWN:
                refused[file.id] = space.UNCOUNTED
            elif id_ in free and space.fits(file, store, free[id_]):
                free[id_] -= file.bytes
            elif id_ in free and file.id not in asked:
                asked[file.id] = self._room.ask(ticket, file.id, file.bytes)
        return refused | dict(zip(asked, await asyncio.gather(*asked.values()), strict=True))

    def close(self) -> None:
        self.stagings.close()
        for task in self._running:
            task.cancel()


def _has_begun(ticket: Ticket, file: File) -> bool:
    """Whether its copy has its path and its room."""
    return bool(file.at(ticket.store, ReplicaState.COPYING))


def _recalls_from(flow: Flow, store: int) -> bool:
    return flow.alive and flow.route.tape and flow.route.sources == (store,)


class _Request:
    """One stage request. Each file is copied as soon as it is on disk and then released, as the buffer may be small."""

    def __init__(
        self,
        context: Context,
        stagings: Stagings,
        claims: RecallClaims,
        rations: Rations,
        backlog: Backlog,
        flow: Flow,
        store: int,
    ) -> None:
        self._context, self._backlog, self.flow, self.store = context, backlog, flow, store
        self.link, self.trial = (store, flow.key.store), False
        self.staged_since: float | None = None  # Since when it has had files on disk without a break.
        self.most: int | None = None  # Files, if its link is rationed or its store takes only so many.
        self.granted: set[Wish] = set()
        self.unopened = 0  # About how many it will have, until they are added.
        self._claims, self._claimed, self._rations = claims, set[int](), rations
        self._staged_at: dict[int, float] = {}  # By file, oldest first.
        self._advanced_at, self._has_had_any = time.monotonic(), False
        self._tasks: set[OpenTask] = set()
        self._given_back = False
        self._pins = Pins(context, stagings, store)
        self._closed_since: float | None = None
        self._awaited: dict[str, list[tuple[OpenTask, int]]] = defaultdict(list)  # By path.
        self._staged: dict[int, str] = {}  # The paths of the files that are on disk and not yet copied.
        self._failing_since: float | None = None
        self._changed = asyncio.Event()

    @property
    def size(self) -> int:
        return self.unopened + len(self._awaited) + len(self._staged)

    @property
    def staged(self) -> list[int]:
        return list(self._staged)

    def lingered(self, now: float) -> float:
        return now - next(iter(self._staged_at.values()), now)

    async def claim(self, wanted: list[tuple[Ticket, File]]) -> dict[int, Later]:
        """Returns the files that are left to the recall for another store. One that is nearer gets a head start.

        A store that would pass the files on dearly, or not at all, first waits a moment for other rules.
        """
        grid, store, now = self._context.db.grid, self.link[1], time.monotonic()
        allowed = self.flow.standing.source_expression if self.flow.standing else None
        alone, shared, left, cost = {}, {}, set(), grid.network[self.link].cost
        servers: set[int] = set()
        for ticket, file in {file.id: (ticket, file) for ticket, file in wanted}.values():
            if (cost > NEAR or store in grid.tapes) and now - ticket.known_since < spreading.GATHERING:
                left.add(file.id)
            elif not (peers := spreading.wanting(grid, file, store, allowed)):
                alone[file.id] = file
            elif now - ticket.known_since < spreading.HEAD_START and any(
                grid.network[self.store, peer].cost < cost or grid.stores[store].tape for peer in peers
            ):
                left.add(file.id)
            else:
                shared[file.id] = file
                servers.update(peers)
        self._claimed = alone.keys() | shared.keys()
        left |= await self._claims.take(self.link, alone.values(), shared.values(), servers)
        for id_ in left:
            self._drop_claim(id_)
        why = "It is being recalled for another store, and will come from there."
        return {
            f.id: Later(why, delay=spreading.look_again_in(2 + now - t.known_since)) for t, f in wanted if f.id in left
        }

    def _drop_claim(self, file: int) -> None:
        if file in self._claimed:
            self._claimed.remove(file)
            self._claims.drop(file, self.link[1])

    def cut_short(self) -> None:
        """It asks for no more than has arrived."""
        if self._awaited:
            self.abandon(RATIONED)
            self._pins.must_ask = True
            self._changed.set()

    def add(self, opened: OpenTask, file: int, path: str | None) -> None:
        """Without a path there is nothing to wait for."""
        opened.on_finish, opened.recalled_at = self._finished, self.store
        opened.keeps_pins = not self.trial  # A trial ends, so that its rule shows why.
        self._tasks.add(opened)
        if path:
            self._awaited[path].append((opened, file))
        else:
            self._backlog.make_ready(opened, file)

    def _finished(self, file: int) -> None:
        self._drop_claim(file)
        if path := self._staged.pop(file, None):
            del self._staged_at[file]
            self._advanced_at = time.monotonic()
            self._pins.done_with(path)
            self._changed.set()
            if not self._staged:
                self.staged_since = None

    def give_back(self) -> None:
        self._given_back, self.staged_since = True, None
        self._backlog.drop(self.flow, self._tasks, UNUSED)
        self._changed.set()

    async def follow(self) -> None:
        """For as long as it takes. A failed call is only made again, so the files keep their place in the queue."""
        if not self._awaited:
            return
        slow = habits_of(self._context.db.grid.stores[self.store]).slow_tape_api
        await self._ask()
        began, pause, pins = time.monotonic(), FIRST_POLL, self._pins
        while not self._given_back and (self._staged or (self._awaited and await self._still_wanted())):
            self._changed.clear()
            self._backlog.note_use(self.flow)
            if pins.must_ask:  # First, or the room that is released would go to files that we have given up.
                await outcome_of(self._ask())
            released = await pins.release()
            arrived = bool(self._awaited) and await self._poll()
            await self._leave_if_fruitless()
            longest = LONGEST_POLL if slow else min(LONGEST_POLL, pins.brief / 6)
            pause = FIRST_POLL if arrived or released else min(longest, pause * 1.3)
            least = least_pause(time.monotonic() - began) if slow else FIRST_POLL
            await pins.keep(max(least, pause))
            await asyncio.sleep(least)
            await wait_for(self._changed, max(0, pause - least))
        if self._staged:
            await asyncio.sleep(2 * TICK)  # Their copies are stopped first, or they would blame the tape store.
            while self._staged:
                pins.done_with(self._staged.popitem()[1])

    async def _leave_if_fruitless(self) -> None:
        """Trips the link's breaker, so that the status shows it and any other source is preferred."""
        db, patience = self._context.db, self._context.db.grid[RELOCATE_AFTER]
        if patience is None or self._staged or not self._awaited or self.link in db.grid.network.broken:
            return
        if (
            time.monotonic() - max(self._advanced_at, self._rations.served_at.get(self.store, 0))
            > patience.total_seconds()
        ):
            error = f"{db.grid.stores[self.store].name} has brought no file from tape in {format_duration(patience)}."
            await outcome_of(db.run(partial(links.trip, ends=self.link, error=error, of_recall=True)))

    async def _still_wanted(self) -> bool:
        """It sits out a short outage of either end.

        In a longer one of the destination it goes on, so that files are released as they arrive and block no buffer.
        """
        flow = self.flow
        while flow.alive and flow.route.obstacle is Obstacle.CLOSED:
            self._closed_since = self._closed_since or time.monotonic()
            down, lasted = self._backlog.grid.down, time.monotonic() - self._closed_since
            if lasted > LONGEST_OUTAGE or not (self.store in down or flow.key.store in down):
                return False
            if self.store not in down and lasted > PINNED_IN_OUTAGE:
                return True
            self._backlog.note_use(flow)
            await self._pins.keep(OUTAGE_LOOK)
            await asyncio.sleep(OUTAGE_LOOK)
        self._closed_since = None
        return _recalls_from(flow, self.store)

    async def _ask(self) -> None:
        tasks = {opened.ticket.id for waiters in self._awaited.values() for opened, _ in waiters}
        await self._pins.ask(self._awaited, lambda tx, id_: transfers.note_recall(tx, tasks, self.store, id_))

    async def _poll(self) -> bool:
        store = self._context.db.grid.stores[self.store]
        try:
            ended = await self._pins.poll(self._awaited)
        except StorageError as failure:
            self._note_failed_poll(failure)
            return False
        self._failing_since = None
        if ended is None:
            raise Later(f"{store.name} has forgotten the recall.", delay=1)
        failed = []
        for path, state in ended.items():
            for opened, file in self._awaited.pop(path):
                if error := state.error:
                    failed.append((file, store.id))
                    self._backlog.finish(
                        opened, file, Later(f"{store.name} cannot recall it: {error}", blamed=store.id)
                    )
                else:
                    self._staged[file] = path
                    self._note_arrival(file)
                    self._backlog.make_ready(opened, file)
        if failed:
            await self._context.db.run(lambda tx: replicas.suspect(tx, failed))
        return bool(ended)

    def _note_arrival(self, file: int) -> None:
        now = self._rations.served_at[self.store] = time.monotonic()
        if not self._has_had_any:
            self._has_had_any = True
            self._rations.note_delay(self.store, now - self._advanced_at)
        self._staged_at.setdefault(file, now)
        self.staged_since = self.staged_since or now
        self._claims.staged(file, self.link[1])

    def _note_failed_poll(self, error: StorageError) -> None:
        self._context.breakers.doubt(self.store)
        if self._failing_since is None:
            self._failing_since = time.monotonic()
            log.warning("A recall goes on, though it cannot be followed now: %s", error)
        elif time.monotonic() - self._failing_since > LONGEST_BLINDNESS and not self._staged:
            self._pins.leave_queued()
            raise error  # So that the rule shows it.

    def abandon(self, why: Later) -> None:
        while self._awaited:
            for opened, file in self._awaited.popitem()[1]:
                self._backlog.finish(opened, file, why)

    async def end(self) -> None:
        for file in list(self._claimed):
            self._drop_claim(file)
        await self._pins.end()
