"""The queued copies at a mover's stores, in memory. The catalogue has the truth, so this may be lost at any time."""

import asyncio
import heapq
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import NamedTuple

from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.queues import tasks, transfers
from kestrel.catalogue.queues.tasks import Remainder
from kestrel.decisions.fairness import Path, path_of
from kestrel.decisions.routing import Obstacle, Route, route
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.settings import RESTORED_AT
from kestrel.model.tasks import Later
from kestrel.model.transfers import Standing, Ticket
from kestrel.net.clock import clock
from kestrel.runner.batcher import batched_writes
from kestrel.runner.context import Context
from kestrel.runner.worker import remainder_of

READ_AHEAD = 50  # Files that a flow keeps ready, beyond twice those in flight.
SAMPLED = 20  # Tasks.
MOST_SEEN = 200_000  # Replicas. Forgetting one only costs another look at its file.
FIRST_REVIEW = 1.0
UNSAVED_DELAY = 1.0  # After which a task whose result could not be saved is looked at again.
REROUTED = Later("Its route has changed.", delay=0)


class FlowKey(NamedTuple):
    store: int
    rule: int | None
    urgency: int
    sources: tuple[int, ...]


@dataclass(eq=False, slots=True)
class Flow:
    """One rule's copies to one store from one set of sources. It runs or waits as a whole."""

    key: FlowKey
    standing: Standing | None
    route: Route
    account: int  # That had the rule when the flow began.
    gone: bool  # Its rule has ended and released its locks.
    waiting: deque[Ticket] = field(default_factory=deque)
    ready: deque[tuple["Opened", int]] = field(default_factory=deque)  # Files that can start at once.
    opened: set["Opened"] = field(default_factory=set)
    tickets: int = 0  # In any stage.
    running: int = 0
    resumes_at: float = 0.0
    review_at: float = 0.0
    review_every: float = FIRST_REVIEW
    alive: bool = True  # False once its store has gone to another mover.

    @property
    def share(self) -> tuple[int, int]:
        return self.key.urgency, self.standing.account if self.standing else self.account

    @property
    def bytes_left(self) -> float:
        """Of the files that have yet to start. It is exact towards the end, where that matters."""
        sample = [ticket.bytes for ticket in islice(self.waiting, SAMPLED)]
        waiting = sum(sample) * len(self.waiting) / len(sample) if sample else 0
        return waiting + sum(max(0, opened.bytes_left) for opened in self.opened)

    @property
    def mean_size(self) -> float:
        """Of the files that are next."""
        ticket = self.ready[0][0].ticket if self.ready else self.waiting[0] if self.waiting else None
        return ticket.bytes / max(ticket.size, 1) if ticket else 0

    @property
    def length(self) -> int:
        """About how many files have yet to start."""
        return len(self.ready) + (len(self.waiting) * self.waiting[0].size if self.waiting else 0)


@dataclass(eq=False, slots=True)
class Opened:
    """A ticket whose files have been handed out."""

    flow: Flow
    ticket: Ticket
    unfinished: int
    bytes_left: int  # Of its files that have yet to start.
    left: dict[int, Later] = field(default_factory=dict)
    on_finish: Callable[[int], None] | None = None  # Told of each file.


class Backlog:
    def __init__(self, context: Context) -> None:
        self._db = context.db
        self.on_ready: Callable[[Flow], None] = lambda flow: None
        self.on_tape: Callable[[Flow], None] = lambda flow: None
        self.stores: set[int] = set()
        self.flows: dict[FlowKey, Flow] = {}
        self.by_rule: dict[int | None, set[Flow]] = defaultdict(set)
        self.hindered: set[Flow] = set()
        self.hungry: set[Flow] = set()  # Their next tickets lack their files.
        self.changed_rules: set[int] = set()  # They have become hindered, or are no longer.
        self.used_rules: set[int | None] = set()  # They have had copies since their standings were last read.
        self.hunger, self.to_review = asyncio.Event(), asyncio.Event()
        self._links: dict[tuple[int, int, int], Counter[int]] = defaultdict(Counter)  # By store, urgency and account.
        self._parts: Counter[tuple[int, int | None, int]] = Counter()  # Flows by store, rule and urgency.
        self._known: dict[int, Flow] = {}  # By task.
        self._seen: dict[tuple[int, int], float] = {}  # By store and file: a time after which it was found there.
        self._postponed: list[tuple[float, int, Ticket]] = []
        self._settle = batched_writes(context.db, self._save)
        self._restored_at = context.db.grid[RESTORED_AT]

    def confirm(self, tx: Tx, flows: Iterable[Flow] = ()) -> None:
        """Call it before changing a task. After a restore, its id may name more files or another task altogether."""
        if tx.grid[RESTORED_AT] != self._restored_at or not all(flow.alive for flow in flows):
            raise ServiceUnavailable("The mover's backlog is out of date, and will be read again.")

    def forget_if_restored(self) -> None:
        if self._db.grid[RESTORED_AT] != self._restored_at:
            self.give_up(set(self.stores))
            self._restored_at = self._db.grid[RESTORED_AT]

    async def review(self, tx: Tx, taken: Collection[tuple[Flow, Ticket]]) -> dict[int, list[int]]:
        self.confirm(tx, (flow for flow, _ in taken))
        return await transfers.review(tx, [ticket for _, ticket in taken])

    async def _save(self, tx: Tx, results: list[tuple[Flow, Remainder]]) -> list[None]:
        self.confirm(tx)
        await tasks.settle(tx, 0, [remainder for flow, remainder in results if flow.alive])
        return [None] * len(results)

    def knows(self, ticket: Ticket) -> bool:
        return ticket.id in self._known

    def add(self, tickets: Iterable[Ticket], standings: dict[int, Standing]) -> None:
        """Tickets that are known already are ignored, so a task may be read any number of times."""
        gained = set()
        for ticket in tickets:
            if ticket.id in self._known or ticket.store not in self.stores:
                continue
            key = FlowKey(ticket.store, ticket.rule, ticket.urgency, ticket.sources)
            flow = self._known[ticket.id] = self.flows.get(key) or self._new_flow(key, standings.get(key.rule or 0))
            flow.tickets += 1
            ticket.known_since = time.monotonic()
            self._queue(flow, ticket)
            gained.add(flow)
        for flow in gained:
            self.feed(flow)

    def _new_flow(self, key: FlowKey, standing: Standing | None) -> Flow:
        account, gone = standing.account if standing else 0, key.rule is not None and standing is None
        flow = self.flows[key] = Flow(key, standing, Route(), account, gone)
        self._links[key.store, key.urgency, account].update(key.sources)
        self._parts[key[:3]] += 1
        self.by_rule[key.rule].add(flow)
        self.reroute(flow)
        return flow

    def path(self, flow: Flow) -> Path:
        """Its place in a link's fair queue."""
        key = flow.key
        assert flow.standing
        links = len(self._links[key.store, key.urgency, flow.account])
        return path_of(flow.standing, flow, links, self._parts[key[:3]] * len(key.sources))

    def _queue(self, flow: Flow, ticket: Ticket) -> None:
        if ticket.wait > 0:
            heapq.heappush(self._postponed, (time.monotonic() + ticket.wait, ticket.id, ticket))
        else:
            flow.waiting.append(ticket)

    def release_due(self, now: float) -> None:
        while self._postponed and self._postponed[0][0] <= now:
            ticket = heapq.heappop(self._postponed)[2]
            self._known[ticket.id].waiting.append(ticket)
            self.feed(self._known[ticket.id])

    def hasten(self, stores: set[int]) -> None:
        """What failed at these stores need not sit out its back-off, now that they are well."""
        self._postponed = sorted(
            (0 if ticket.store in stores or ticket.blamed in stores else due, id_, ticket)
            for due, id_, ticket in self._postponed
        )

    def reroute(self, flow: Flow) -> None:
        """Call it when the grid or the rule has changed."""
        old, new = flow.route, route(self._db.grid, clock.now(), flow.key.store, flow.key.sources, flow.standing)
        flow.route = new
        if new.obstacle is not old.obstacle:
            if flow.key.rule and flow.tickets:
                self.changed_rules.add(flow.key.rule)
            waits = new.obstacle in (Obstacle.CLOSED, Obstacle.SICK)
            flow.review_at, flow.review_every = time.monotonic() + waits * FIRST_REVIEW, FIRST_REVIEW
            (self.hindered.add if new.obstacle else self.hindered.discard)(flow)
            if new.obstacle and not waits:
                self.to_review.set()
        if (new.sources, new.tape) != (old.sources, old.tape) and (new.tape or not new.sources):
            self.put_back(flow, REROUTED)
        self.feed(flow)

    def feed(self, flow: Flow) -> None:
        """Keeps a few of the flow's files ready, and tells the scheduler of them."""
        if not flow.route.sources or not flow.alive:
            return
        if flow.route.tape:
            if flow.waiting:
                self.on_tape(flow)
        else:
            self.read_ahead(flow)
        if flow.ready:
            self.on_ready(flow)

    def read_ahead(self, flow: Flow) -> None:
        while flow.waiting and len(flow.ready) < READ_AHEAD + 2 * flow.running and not flow.route.tape:
            if (files := flow.waiting[0].files) is None:
                self.hungry.add(flow)
                self.hunger.set()
                return
            if opened := self.open(flow, flow.waiting.popleft(), files):
                flow.ready.extend((opened, file) for file in files)

    def open(self, flow: Flow, ticket: Ticket, files: Collection[int]) -> Opened | None:
        """For a ticket taken from `waiting`. Each of its files must then be finished."""
        if not files:
            self.retire(flow, ticket)
            return None
        flow.opened.add(opened := Opened(flow, ticket, len(files), ticket.bytes))
        return opened

    def note_present(self, store: int, file: int, asked_at: float) -> None:
        """A transaction that began after `asked_at` has left the file verified at the store."""
        if len(self._seen) >= MOST_SEEN:
            self._seen = dict(islice(self._seen.items(), MOST_SEEN // 2, None))
        self._seen[store, file] = asked_at

    def is_done(self, ticket: Ticket, file: int) -> bool:
        """Many rules may each have a task for one copy. If that is lost after it was found, new tasks are queued."""
        return self._seen.get((ticket.store, file), 0.0) > ticket.known_since

    def make_ready(self, opened: Opened, file: int) -> None:
        flow = opened.flow
        if self.is_done(opened.ticket, file):
            self.finish(opened, file, None)
        elif flow.alive and flow.route.sources and (opened.on_finish or not flow.route.tape):
            flow.ready.append((opened, file))
            self.on_ready(flow)
        else:
            self.finish(opened, file, REROUTED)

    def put_back(self, flow: Flow, why: Later) -> None:
        while flow.ready:
            self.finish(*flow.ready.popleft(), why)

    def finish(self, opened: Opened, file: int, later: Later | None) -> None:
        if later:
            opened.left[file] = later
        if opened.on_finish:
            opened.on_finish(file)
        opened.unfinished -= 1
        if opened.unfinished or not opened.flow.alive:
            return
        flow, ticket = opened.flow, opened.ticket
        flow.opened.discard(opened)
        remainder = remainder_of(ticket.id, ticket.attempts, opened.left)
        if len(remainder.files) == ticket.size and not remainder.failures:  # Waiting is not worth a write.
            return self._postpone(flow, ticket, remainder.delay, remainder.blamed)
        try:
            self._settle((flow, remainder)).add_done_callback(partial(self._settled, flow, ticket, remainder))
        except ServiceUnavailable:
            self._postpone(flow, ticket, UNSAVED_DELAY, None)

    def _settled(self, flow: Flow, ticket: Ticket, remainder: Remainder, saving: asyncio.Future[None]) -> None:
        if saving.exception():
            self._postpone(flow, ticket, UNSAVED_DELAY, None)
        elif remainder.files:
            ticket.keep(remainder.files)
            ticket.attempts += remainder.failures
            self._postpone(flow, ticket, remainder.delay, remainder.blamed)
        else:
            self.retire(flow, ticket)

    def _postpone(self, flow: Flow, ticket: Ticket, delay: float, blamed: int | None) -> None:
        if flow.alive:
            ticket.wait, ticket.blamed = delay, blamed or ticket.blamed
            self._queue(flow, ticket)
            asyncio.get_running_loop().call_soon(self.feed, flow)  # Not now: its files may be being put back.

    def retire(self, flow: Flow, ticket: Ticket) -> None:
        """For a ticket whose task is gone."""
        if flow.alive:
            del self._known[ticket.id]
            flow.tickets -= 1
            if not flow.tickets:
                self._forget(flow)

    def _forget(self, flow: Flow) -> None:
        flow.alive = False
        del self.flows[key := flow.key]
        self._links[key.store, key.urgency, flow.account] -= Counter(key.sources)
        if not self._links[key.store, key.urgency, flow.account]:
            del self._links[key.store, key.urgency, flow.account]
        self._parts[key[:3]] -= 1
        if not self._parts[key[:3]]:
            del self._parts[key[:3]]
        self.hindered.discard(flow)
        self.by_rule[flow.key.rule].remove(flow)
        if not self.by_rule[flow.key.rule]:
            del self.by_rule[flow.key.rule]

    def give_up(self, stores: set[int]) -> None:
        self.stores -= stores
        for flow in [flow for flow in self.flows.values() if flow.key.store in stores]:
            self._forget(flow)
            self.put_back(flow, Later("Another mover has taken the store over.", delay=0))
        self._known = {id_: flow for id_, flow in self._known.items() if flow.alive}
        self._postponed = sorted(entry for entry in self._postponed if entry[1] in self._known)
