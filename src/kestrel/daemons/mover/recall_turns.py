"""A mover's part in the lines of datasets that are to be recalled to stores that have a capacity."""

import asyncio
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from functools import partial

from kestrel.catalogue.lifecycle import recall_lines
from kestrel.catalogue.lifecycle.recall_lines import Turn, Wish
from kestrel.daemons.mover.room import Room
from kestrel.decisions.scheduling.flows import Backlog
from kestrel.decisions.scheduling.recall_order import Verdict
from kestrel.model.files import File
from kestrel.model.stores import Store
from kestrel.model.tasks import Later, Urgency
from kestrel.model.transfers import Reserved, Ticket
from kestrel.runner.batcher import Batcher
from kestrel.runner.context import Context

# Seconds in which rules that came together enter the line, so that the oldest goes first: other movers', and our own.
GATHERING, LONGEST_GATHERING = 0.25, 5.0
SOONEST, LATEST = 0.5, 60.0  # Seconds until a dataset that waits asks again.
RENEW_EVERY = 60.0


class RecallTurns:
    def __init__(self, context: Context, backlog: Backlog, room: Room) -> None:
        self._db, self._backlog, self._room = context.db, backlog, room
        self._enter: Batcher[Collection[Wish], None] = Batcher(self._enter_all)
        self._reviews: dict[int, Batcher[None, dict[int, Turn]]] = {}
        self._approaching: dict[asyncio.Future[None], int] = {}
        self._reserved: dict[int, Reserved] = {}  # By store, as of the last look.

    @contextmanager
    def approach(self, store: int) -> Iterator[asyncio.Future[None]]:
        """Surrounds the preparing of a request. Those that are quicker wait until this one has entered the line."""
        self._approaching[entered := asyncio.get_running_loop().create_future()] = store
        try:
            yield entered
        finally:
            del self._approaching[entered]
            entered.cancel()

    def reserved_at(self, store: int) -> Reserved | None:
        return self._reserved.get(store)

    async def ask(
        self, wanted: list[tuple[Ticket, File]], entered: asyncio.Future[None]
    ) -> tuple[dict[int, Later], set[Wish]]:
        """For files of one flow: why some must wait, and the datasets that may go.

        A file waits only if it has a dataset in the line, and none that may go.
        """
        store = self._db.grid.stores.get(wanted[0][0].store) if wanted else None
        if not store or store.limit is None or store.tape:
            return {}, set()
        if not (ticket := wanted[0][0]).rule or ticket.urgency == Urgency.REPAIR:
            return {}, set()
        files = [file for _, file in wanted]
        if not (
            wishes := await self._db.read(partial(recall_lines.wishes, rule=ticket.rule, store=store.id, files=files))
        ):
            return {}, set()
        await self._enter(asked := {one for own in wishes.values() for one in own})
        entered.set_result(None)
        company = [one for one, bound_for in self._approaching.items() if bound_for == store.id]
        await asyncio.sleep(GATHERING)
        await asyncio.wait(company, timeout=LONGEST_GATHERING)
        turns = await self._review(store.id)
        going = {one for one in asked if (turn := turns.get(one.dataset)) and turn.verdict is Verdict.GO}
        held = {
            file: min(lined, key=lambda id_: (turns[id_].verdict is Verdict.FULL, turns[id_].ahead, id_))
            for file, own in wishes.items()
            if going.isdisjoint(own) and (lined := [one.dataset for one in own if one.dataset in turns])
        }
        waiting = list(set(held.values()))
        reasons = await asyncio.gather(*(self._why_not(ticket, store, id_, turns[id_]) for id_ in waiting))
        why = dict(zip(waiting, reasons, strict=True))
        return {file: why[dataset] for file, dataset in held.items()}, going

    async def _why_not(self, ticket: Ticket, store: Store, dataset: int, turn: Turn) -> Later:
        if turn.verdict is Verdict.FULL or (store.cache and not turn.ahead):
            others = reserved.bytes if store.cache and (reserved := self.reserved_at(store.id)) else 0
            refusal = await self._room.ask(ticket, -dataset, turn.needs + others)
            if turn.verdict is Verdict.FULL:
                return refusal
        return Later(f"Its dataset waits for room at {store.name}.", delay=min(LATEST, SOONEST * (1 + turn.ahead)))

    async def _enter_all(self, asked: list[Collection[Wish]]) -> list[None]:
        await self._db.cell(0).run(partial(recall_lines.enter, asked=[one for some in asked for one in some]))
        return [None] * len(asked)

    def _review(self, store: int) -> asyncio.Future[dict[int, Turn]]:
        async def review(askers: list[None]) -> list[dict[int, Turn]]:
            turns = await self._db.cell(0).run(partial(recall_lines.review, store=store))
            going = {dataset: turn.needs for dataset, turn in turns.items() if turn.reserves}
            waiting = (
                (rule, id_) for id_, turn in turns.items() if turn.verdict is Verdict.WAIT for rule in turn.rules
            )
            self._reserved[store] = Reserved(frozenset(going), sum(going.values()), frozenset(waiting))
            return [turns] * len(askers)

        if store not in self._reviews:
            self._reviews[store] = Batcher(review)
        return self._reviews[store](None)

    async def renew(self, recalling: Iterable[Wish]) -> None:
        """A dataset keeps its place for however long the tape takes."""
        if asked := set(recalling):
            await self._enter(asked)

    async def follow(self) -> None:
        """Learns what is reserved at the stores to which this mover has copies, which may be for any mover's."""
        grid, stores = self._db.grid, set[int]()
        if grid.tapes and (limited := {id_ for id_, one in grid.stores.items() if one.limit is not None}):
            stores = limited.intersection(key.store for key in self._backlog.flows)
        if stores and self._db.cell(0).silent:
            return
        stores = stores and stores & await self._db.cell(0).peek(recall_lines.stores_with_lines)
        self._reserved = {store: one for store, one in self._reserved.items() if store in stores}
        await asyncio.gather(*map(self._review, stores))
