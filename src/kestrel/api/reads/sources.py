"""Where a reader can get a file, best first."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import chain
from operator import attrgetter
from random import random
from typing import Generic, TypeVar

from msgspec import Struct

from kestrel.api.batching.merging import Merged
from kestrel.api.batching.sheaves import Sheaf
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.cells.families import Families
from kestrel.api.cells.name_cells import Cells
from kestrel.api.reads import finding
from kestrel.api.reads.cache_uses import CacheUses
from kestrel.api.reads.read_notes import ReadNotes
from kestrel.catalogue.copies import lookups
from kestrel.catalogue.copies.lookups import Listed
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids, homes, parts
from kestrel.decisions.traffic.reading import Viewpoints
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.expressions import of_fair_length
from kestrel.model.grid import Grid
from kestrel.model.names import Did, replica_path
from kestrel.model.settings import API_URL_LIFE
from kestrel.model.stores import Store
from kestrel.net.clock import clock
from kestrel.net.server import Response
from kestrel.storage.signposts import signpost
from kestrel.storage.tokens import can_be_lent, url_of

log = logging.getLogger(__name__)

Body = TypeVar("Body")
AVAILABLE = "available"
# Files worked on before other calls get a turn: about a millisecond's worth.
FILES_A_TURN = 125
SIGNED_A_TURN = 10
GUESS_PATIENCE = 2.0  # Seconds for a cell that the call may not need at all.
LONGEST_SITE = 1000  # No site has so long a name, and views are remembered by it.
_GRIDS_KEPT = 64  # Each cell has its own, with the stores' health as it has found it.
_ORDER = attrgetter("order")
_UNAVAILABLE = 1e9  # Added to a rank.


async def _by_name(tx: Tx, calls: list[list[Did]]) -> list[tuple[list[Listed], dict[int, Did]]]:
    return [(found.files, found.collections) for found in await lookups.by_name(tx, calls)]


_BY_NAME = Merged(_by_name, writes=False, weigh=len, queue=False, pooled_as="replicas")


class Source(Struct, gc=False):
    store: Store
    state: str  # A ReplicaState, or lookups.HIDDEN or WANTED.
    path: str
    url: str  # Unsigned.
    order: float


Reply = tuple[Response, bytes]  # With `Chooser.read_of`.


async def count_reads(call: Call, reads: list[bytes]) -> None:
    """Before they are answered."""
    if any(reads):
        await asyncio.shield(call.shared(ReadNotes).note((one, call.caller.id) for one in reads if one))


async def find(call: Call, names: Iterable[Did]) -> lookups.Found:
    """As in Rucio, unknown names are passed over. It is an error only if no name is known."""
    wanted = list(dict.fromkeys(names))
    if not call.grid.cells:
        found = await _in_cell(call, wanted, 0)
    if call.grid.cells:  # That read may have been the first to show it.
        found = await (_find_one(call, wanted[0]) if len(wanted) == 1 else _find_in_cells(call, wanted))
    if wanted and not (found.files or found.collections):
        raise dids.missing(wanted[0])
    return found


async def answer_each(
    sheaf: Sheaf[Body], name_in: Callable[[Body], Did | None], reply: Callable[[Call, Body, Grid, Listed], Reply]
) -> None:
    """Answers the calls that name one file, if that is in the first cell where it is sought."""
    named = {call: name for call, body in sheaf.bodies.items() if (name := name_in(body))}
    if len(named) < len(sheaf.bodies):
        sheaf.hand_back(sheaf.bodies.keys() - named)
    if first := next(iter(named), None):
        await _Seeking(sheaf, first, named, reply).run()


class _Seeking(Struct, Generic[Body]):
    sheaf: Sheaf[Body]
    first: Call  # It stands for all, in what they share.
    named: dict[Call, Did]
    reply: Callable[[Call, Body, Grid, Listed], Reply]

    async def run(self) -> None:
        if not self.first.grid.cells:
            return await self._in_cell(self.named, 0)
        waiting: dict[finding.Name, list[Call]] = defaultdict(list)
        for call, did in self.named.items():
            if did.scope.isprintable() and did.name.isprintable():  # Else it could fail a whole statement.
                waiting[did.scope, did.name].append(call)
            else:
                self.sheaf.hand_back([call])
        behind: dict[int, dict[Call, Did]] = defaultdict(dict)  # This process has an older grid of these cells.
        db, sheaf = self.first.context.db, self.sheaf
        with suppress(TimeoutError):
            async with asyncio.timeout(finding.PATIENCE):
                async for news in finding.news_of(self.first, list(waiting)):
                    found: list[tuple[Call, Grid, Listed]] = []
                    for cell, since, files in news.found:
                        calls = [(call, file) for file in files for call in waiting.pop((file.scope, file.name), ())]
                        if cell in db.grid.cells and since <= (grid := db.cell(cell).grid).version:
                            found += [(call, grid, file) for call, file in calls]
                        else:
                            behind[cell].update((call, self.named[call]) for call, _ in calls)
                    self._answer(found)
                    for name in news.missed:
                        sheaf.hand_back(waiting.pop(name, ()))
                    for name, cell in news.late.items():  # They make room in the line that all cells share.
                        sheaf.hand_back([call for call in waiting.get(name, ()) if not call.reaches(cell)])
        sheaf.hand_back(chain(*waiting.values()))
        if behind:
            await side_by_side(self._on_a_guess(asked, at) for at, asked in behind.items() if at in db.grid.cells)

    async def _in_cell(self, asked: dict[Call, Did], cell: int) -> None:
        files, _ = await _BY_NAME.for_list(self.first, list(set(asked.values())), cell)
        grid, found = self.first.context.db.cell(cell).grid, {(file.scope, file.name): file for file in files}
        self._answer([(call, grid, found[name]) for call, name in asked.items() if name in found])

    def _answer(self, found: list[tuple[Call, Grid, Listed]]) -> None:
        sheaf, reply = self.sheaf, self.reply
        answers, reads = {}, []
        for call, grid, file in found:
            if (body := sheaf.bodies.get(call)) is not None:
                try:
                    response, read = reply(call, body, grid, file)
                except KestrelError:
                    sheaf.hand_back([call])
                    continue
                if read:
                    answers[call] = response
                    reads.append((read, call.caller.id))
                else:
                    sheaf.answer(call, response)
        if reads:
            sheaf.answer_after(self.first.shared(ReadNotes).note(reads), answers)

    async def _on_a_guess(self, asked: dict[Call, Did], cell: int) -> None:
        with suppress(ServiceUnavailable, TimeoutError):
            async with asyncio.timeout(GUESS_PATIENCE):
                if cell in self.first.context.others or not cell:
                    await self._in_cell(asked, cell)
        self.sheaf.hand_back(asked)


async def _in_cell(call: Call, names: list[Did], cell: int) -> lookups.Found:
    files, collections = await _BY_NAME.one(call, names, cell)
    return lookups.Found(call.context.db.cell(cell).grid, files, collections)


async def _find_one(call: Call, name: Did) -> lookups.Found:
    """A file is in one cell only, so finding it needs no directory. A collection found on a guess may be a part."""
    directory, families = call.context.db.directory, call.shared(Families)
    if (cell := directory.hint(name)) is None or cell not in call.grid.cells:
        if (likely := families.cell_of(name)) is not None and call.reaches(likely):
            with suppress(ServiceUnavailable, TimeoutError):
                async with asyncio.timeout(GUESS_PATIENCE):
                    if (found := await _in_cell(call, [name], likely)).files:
                        directory.note({name: likely})
                        return found
        if (cell := (await name_cells.locate(call, [name])).get(name)) is None:
            return lookups.Found(call.grid, [], {})
        families.note(name, cell)
    try:
        found = await _in_cell(call, [name], cell)
    except ServiceUnavailable:
        directory.forget([name])
        raise
    return found if found.files else await _find_in_cells(call, [name])


async def _find_in_cells(call: Call, wanted: list[Did]) -> lookups.Found:
    grids: list[Grid] = []

    async def look(cells: Cells) -> dict[Did, Listed | int]:
        seen: dict[Did, Listed | int] = {}
        for one in await side_by_side(_in_cell(call, own, at) for at, own in homes.by_cell(cells).items()):
            grids.append(one.grid)
            seen.update((Did(file.scope, file.name), file) for file in one.files)
            seen.update((did, id_) for id_, did in one.collections.items())
        return seen

    found = await name_cells.seek(call, wanted, look)
    files = [one for did in wanted if isinstance(one := found.get(did), Listed)]
    tops = {one: did for did in wanted if isinstance(one := found.get(did), int)}
    grid = max(grids, key=attrgetter("revision"), default=call.grid)
    if tops and any(await _IS_SPREAD.together(call, list(tops))):
        return lookups.Found(grid, files, tops, await parts.where(call.context.db, tops))
    return lookups.Found(grid, files, tops, homes.by_cell({id_: home_of(id_) for id_ in tops}))


async def _is_spread(tx: Tx, ids: list[int]) -> list[bool]:
    spread = await parts.listed(tx, ids)
    return [id_ in spread for id_ in ids]


_IS_SPREAD: Merged[int, bool] = Merged(_is_spread, writes=False, cell_of=home_of)


async def at_their_cells(
    files: list[Listed], read: Callable[[list[Listed], int], Awaitable[list[Listed]]]
) -> list[Listed]:
    """What `read` makes of each cell's files, in their order."""
    groups = homes.by_cell({place: home_of(file.id) for place, file in enumerate(files)})
    answers = await side_by_side(read([files[place] for place in own], at) for at, own in groups.items())
    found = {file.id: file for answer in answers for file in answer}
    return [found[file.id] for file in files if file.id in found]


@lru_cache(maxsize=_GRIDS_KEPT)
def _viewpoints(grid: Grid) -> Viewpoints:
    return Viewpoints(grid.stores)


class _Views(dict[int, tuple[Store, float, bool] | None]):
    """Each store that readers have asked about, with its rank and whether its reading is switched on."""

    def __init__(self, grid: Grid, where: str | None, site: str | None, switched_off_too: bool) -> None:
        where = where and of_fair_length(where)
        self._allowed = (grid.index.at_present(where) or grid.index.checked(where)) if where else grid.index.everything
        self._grid, self._ranks, self._switched_off_too = grid, _viewpoints(grid).ranks(site), switched_off_too

    def __missing__(self, id_: int) -> tuple[Store, float, bool] | None:
        view = None
        if id_ in self._allowed:
            store = self._grid.stores[id_]
            view = store, float(self._ranks[id_]), store.can_read or self._switched_off_too
        self[id_] = view
        return view


_views = lru_cache(maxsize=32 * _GRIDS_KEPT)(_Views)


class Chooser(Struct):
    """Picks and orders replicas for one reader."""

    call: Call
    where: str | None
    site: str | None
    all_states: bool = False
    switched_off_too: bool = False
    signed_for: float | None = None
    wanted_too: bool = False

    async def pages(self, found: lookups.Found) -> AsyncIterator[list[tuple[Listed, list[Source]]]]:
        async for grid, files in lookups.pages(self.call.context.db, found, with_replicas=True):
            if self.wanted_too:
                files = await at_their_cells(files, self._with_wanted)
            step = SIGNED_A_TURN if self.signed_for else FILES_A_TURN
            chosen = []
            for start in range(0, len(files), FILES_A_TURN):
                chosen += self.choose(grid, files[start : start + FILES_A_TURN])
                await asyncio.sleep(0)
            await count_reads(self.call, [self.read_of(*one) for one in chosen])
            for start in range(0, len(chosen), step):
                yield chosen[start : start + step]
                await asyncio.sleep(0)

    def read_of(self, file: Listed, chosen: list[Source]) -> bytes:
        """The packed datasets for which that answer counts as a read."""
        return file.datasets if chosen and (self.signed_for or not self.all_states) else b""

    async def _with_wanted(self, files: list[Listed], at: int) -> list[Listed]:
        return await self.call.read(partial(lookups.with_wanted, files=files), at=at)

    def choose(self, grid: Grid, files: list[Listed]) -> list[tuple[Listed, list[Source]]]:
        views, all_states = (
            _views(grid, self.where, self.site and self.site[:LONGEST_SITE], self.switched_off_too),
            self.all_states,
        )
        chosen, now = [], clock.of(grid.cell).now
        for file in files:
            sources = []
            for id_, state, incarnation, path in file.replicas:
                if not (view := views[id_]):
                    continue
                store, rank, readable = view
                if state == AVAILABLE and readable and not (store.downtimes and store.in_downtime(now())):
                    if store.cache:
                        self.call.shared(CacheUses, home_of(file.id)).note(file.id)
                elif all_states:
                    state, rank = lookups.HIDDEN if state == AVAILABLE else state, rank + _UNAVAILABLE
                else:
                    continue
                if path:
                    url = url_of(store, path)
                else:  # Our own paths need no escaping.
                    path = replica_path(file.scope, file.name, file.id, incarnation)
                    url = store.url + path
                # Stores that are as good take turns at being first, which spreads the readers of a popular file.
                sources.append(Source(store, state, path, url, rank + random()))
            sources.sort(key=_ORDER)
            chosen.append((file, sources))
        return chosen

    def offered(self, chosen: list[Source]) -> list[Source]:
        """Without the stores that are down, if a disk that is well has the file. They come last in any case."""
        best = chosen[0] if len(chosen) > 1 and not self.all_states else None
        if not best or best.store.tape or best.store.sick_reading_since or not chosen[-1].store.sick_reading_since:
            return chosen
        return [source for source in chosen if not source.store.down]

    def url(self, source: Source) -> str:
        """Only an available replica is ever signed for."""
        if not self.signed_for or source.state != AVAILABLE:
            return source.url
        return signed_for_reading(self.call, source.store, source.path, self.signed_for)


def _life(call: Call, seconds: float) -> float:
    return min(seconds, call.grid[API_URL_LIFE].total_seconds())


def read_until(call: Call, seconds: float) -> float:
    return clock.seconds() + _life(call, seconds)


def granted(call: Call, seconds: int) -> int:
    """The lifetime to tell a caller who asked for one. PanDA's pilot asks for a day, and a refusal would fail it."""
    if (life := int(_life(call, seconds))) < seconds:
        _tell_operator(life)
    return life


@lru_cache(maxsize=1)  # So it is said once.
def _tell_operator(life: int) -> None:
    log.warning("A client asked for URLs that last longer than %s allows, and got %d s.", API_URL_LIFE.key, life)


def signed_for_reading(call: Call, store: Store, path: str, seconds: float) -> str:
    """A reader follows any redirect. So where that may lead to plain http, the API reads for it, and does not."""
    if store.redirects_plain or not can_be_lent(store, path):
        signer = call.context.signer()
        return signpost(signer.issuer, store, path, read_until(call, seconds), signer.key.private_pem)
    return call.context.driver.sign(store, "read", path, read_until(call, seconds))
