"""Finds the files of whole lists of look-ups, with one statement for each cell in a round. See journal/finders.md.

Only a file that its cell has shown is an answer, and each reading begins after its names were asked for. So the way
to the cell needs no proof, and it does not matter which process goes it.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextvars import Context as Variables
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import NamedTuple

from kestrel.api.batching import pooling
from kestrel.api.call import Call
from kestrel.api.cells.families import Families
from kestrel.catalogue.copies import lookups
from kestrel.catalogue.copies.lookups import Listed
from kestrel.catalogue.db.connections import for_everyone
from kestrel.catalogue.db.directory import LIKELY
from kestrel.model.directory import key_of
from kestrel.model.names import Did
from kestrel.runner.batcher import LANES
from kestrel.runner.context import Context
from kestrel.runner.pace import TICK, pressure

PATIENCE = 2.0  # These are in seconds. After that, a name is sought by its own call.
STEP = 0.005  # For which a round waits for the directory, and then for the cells. The late ones join a later round.
SPREAD = 0.002  # Of the lists of one tick.
MOST_NAMES = 1000  # In a statement.

Name = tuple[str, str]  # It is quicker to send than a Did.


class News(NamedTuple):
    found: list[tuple[int, int, list[Listed]]]  # A cell, the oldest version of its grid that will do, and its files.
    missed: list[Name]  # That proves nothing.
    late: dict[Name, int]  # With the cell that is being waited for.
    ticket: int  # To ask for more. With the last, it is 0.


@dataclass(eq=False, slots=True)
class _Search:
    ticket: int
    until: float
    open: dict[Name, int | None]  # With the cell, once that is known.
    found: dict[tuple[int, int], list[Listed]] = field(default_factory=lambda: defaultdict(list))
    missed: list[Name] = field(default_factory=list)
    located: set[Name] = field(default_factory=set)  # The others' cells are guessed.
    asked: asyncio.Future[News] | None = None
    placed_at: float = math.inf  # When a name last got its cell, unless that has been told.

    @property
    def has_news(self) -> bool:
        return bool(self.found or self.missed or not self.open)


Wanted = dict[Name, list[_Search]]


class _Stage:
    """What waits for each cell, and the statements that are under way there."""

    def __init__(self, ask: Callable[[int, Wanted], Awaitable[None]], wake: Callable[[], None]) -> None:
        self._ask, self._wake = ask, wake
        self.waiting: dict[int, Wanted] = defaultdict(dict)
        self._running: dict[int, set[asyncio.Task[None]]] = defaultdict(set)

    def add(self, cell: int, name: Name, searches: Iterable[_Search]) -> None:
        self.waiting[cell].setdefault(name, []).extend(searches)

    def can_begin(self) -> bool:
        return any(len(self._running[cell]) < LANES for cell in self.waiting)

    async def step(self) -> None:
        begun, now = [], time.monotonic()
        for cell in list(self.waiting):
            due = [(name, searches) for name, searches in self.waiting.pop(cell).items() if searches[-1].until > now]
            while due and len(running := self._running[cell]) < LANES:
                begun.append(task := asyncio.create_task(self._run(cell, dict(due[:MOST_NAMES]))))
                running.add(task)
                del due[:MOST_NAMES]
            if due:
                self.waiting[cell] = dict(due)
        if begun:
            await asyncio.wait(begun, timeout=STEP)

    async def _run(self, cell: int, wanted: Wanted) -> None:
        try:
            await self._ask(cell, wanted)
        except Exception:  # Each call meets that again by itself, and is told why.
            for name, searches in wanted.items():
                _give_up(name, searches)
        finally:
            self._running[cell].discard(asyncio.current_task())
            self._wake()


def _give_up(name: Name, searches: list[_Search]) -> None:
    for search in searches:
        search.open.pop(name, None)
        search.missed.append(name)


class Finder:
    def __init__(self, context: Context) -> None:
        self._db, self._families = context.db, Families(context)
        self._keepers, self._cells = _Stage(self._locate, self._wake), _Stage(self._read, self._wake)
        self._searches: dict[int, _Search] = {}
        self._tickets = count(1)
        self._rounds: asyncio.Task[None] | None = None
        self._woken, self._began_at = False, 0.0

    def __call__(self, question: list[Name] | int) -> asyncio.Future[News]:
        """For these names, or for the ticket of the last news."""
        asked: asyncio.Future[News] = asyncio.get_running_loop().create_future()
        if not (search := self._searches.get(question) if isinstance(question, int) else self._begin(question)):
            asked.set_result(News([], [], {}, 0))
            return asked
        search.asked = asked
        if search.has_news:
            self._tell(search)
        return asked

    def _begin(self, names: list[Name]) -> _Search:
        search = _Search(next(self._tickets), (now := time.monotonic()) + PATIENCE, dict.fromkeys(names))
        self._searches[search.ticket], directory, only = search, self._db.directory, [search]
        for name in search.open:
            if (cell := directory.hint(did := Did(*name))) is None and (cell := self._families.cell_of(did)) is None:
                self._keepers.add(directory.keeper_of(did), name, only)
            else:
                search.open[name], search.placed_at = cell, now
                self._cells.add(cell, name, only)
        self._wake()
        return search

    def _wake(self) -> None:
        self._woken = True
        self._rounds = self._rounds or asyncio.create_task(self._go_round(), context=Variables())

    async def _go_round(self) -> None:
        try:
            with for_everyone(queue=False):
                while self._woken:
                    if self._keepers.waiting or self._cells.waiting:
                        rest = self._began_at + pressure.level * (TICK - SPREAD) - time.monotonic()
                        await asyncio.sleep(max(rest, pressure.level * SPREAD))
                        self._began_at = time.monotonic()
                        self._tell_all()
                    await self._keepers.step()
                    await self._cells.step()
                    self._woken = self._keepers.can_begin() or self._cells.can_begin()
                    self._tell_all()
        finally:
            self._rounds = None

    def _tell_all(self) -> None:
        now = time.monotonic()
        for search in list(self._searches.values()):
            if search.until < now:
                search.open.clear()
            if search.has_news or search.placed_at < now - STEP:
                self._tell(search)
            if search.until < now:
                self._searches.pop(search.ticket, None)

    def _tell(self, search: _Search) -> None:
        if not (asked := search.asked):
            return
        found = [(*where, files) for where, files in search.found.items()]
        late = {name: cell for name, cell in search.open.items() if cell is not None}
        news = News(found, search.missed, late, search.ticket if search.open else 0)
        search.found.clear()
        search.asked, search.missed, search.placed_at = None, [], math.inf
        if not search.open:
            del self._searches[search.ticket]
        if not asked.done():
            asked.set_result(news)

    async def _locate(self, keeper: int, wanted: Wanted) -> None:
        directory, dids = self._db.directory, list(map(Did._make, wanted))
        await directory.cells(claiming=False)
        db, keys = self._db.cell(keeper), list(map(key_of, dids))
        rows = await db.either(
            lambda: db.peek(lambda tx: tx.rows(LIKELY, keys)), lambda connection: connection.fetch(LIKELY, keys)
        )
        now = time.monotonic()
        for did, (name, searches), (cell,) in zip(dids, wanted.items(), rows, strict=True):
            if cell is None and keeper:  # Cell 0's own rows stand for its claims.
                _give_up(name, searches)
                continue
            if cell is not None:
                self._families.note(did, cell)
                if self._families.cell_of(did) is None:
                    directory.note({did: cell})
            self._cells.add(cell or 0, name, searches)
            for search in searches:
                search.open[name], search.placed_at = cell or 0, now
                search.located.add(name)

    async def _read(self, cell: int, wanted: Wanted) -> None:
        db, directory, dids = self._db.cell(cell), self._db.directory, list(map(Did._make, wanted))
        [found] = await db.look_up(lambda tx: lookups.by_name(tx, [dids]))
        where = cell, db.grid.same_since or db.grid.version
        for file in found.files:
            for search in wanted.pop(name := (file.scope, file.name)):
                search.found[where].append(file)
                search.open.pop(name, None)
        for did in found.collections.values():
            _give_up(did, wanted.pop(did))
        for name, searches in wanted.items():
            directory.forget([did := Did(*name)])
            _give_up(name, [search for search in searches if name in search.located])
            for search in (search for search in searches if name in search.open):
                search.open[name] = None
                self._keepers.add(directory.keeper_of(did), name, [search])


_FINDING = pooling.offered("finding", Finder)


async def news_of(call: Call, names: list[Name]) -> AsyncIterator[News]:
    """From the machine's finder, or else from this process. It ends early if the finder fails midway."""
    if (helper := call.siblings.finder()) and (news := await _FINDING(helper, names)):
        ask: Callable[[int], Awaitable[News | None]] = partial(_FINDING, helper)
    else:
        ask, news = call.shared(Finder), await call.shared(Finder)(names)
    while news:
        yield news
        news = await ask(news.ticket) if news.ticket else None
