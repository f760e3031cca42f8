"""Turns a dump into suspicions. Nothing is believed until the store has been asked.

Lost replicas are looked for at once. For dark files it is compared again when its grace period is over.

The first finding is recorded only when the whole dump has been read and compared. Recording one twice does no harm,
so another auditor simply starts again.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import closing
from functools import partial
from itertools import filterfalse
from pathlib import Path
from typing import TypeVar

from kestrel.catalogue.audit import dark, dumps, probes
from kestrel.catalogue.audit.dumps import Tally
from kestrel.catalogue.copies import files
from kestrel.catalogue.copies.paths import of_unknown_cells
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import parts
from kestrel.daemons.auditor.comparing import Comparison, Counts
from kestrel.daemons.auditor.fetching import ReplicaExport, fetch_dump
from kestrel.daemons.auditor.reading import DumpReader
from kestrel.daemons.auditor.refusing import refusing_if_unfit
from kestrel.daemons.auditor.scratch import scratch_folder
from kestrel.model.audit import UNFINISHED, Dump, DumpState, is_data_path, is_reserved
from kestrel.model.errors import InvalidObject, NotFound
from kestrel.model.files import ReplicaState
from kestrel.model.stores import Store
from kestrel.model.tasks import Job
from kestrel.runner.context import Context
from kestrel.verification.checks import fault_of

T = TypeVar("T")

MANY_MISSING = 10_000  # With more, and over a twentieth of the store, a sample is probed first.
SAMPLE = 300
CELLS_AT_ONCE = 3  # More would only wait for the comparison, and take its memory.
MANY_DIFFERING = 100  # With more, and over half of the lines, the column is something else.
MISREADABLE, BESIDE_OBJECTS = "Paths that a server might misread", "Unfinished writes under the key of an object"


async def judge(context: Context, store: Store) -> None:
    async def choose(tx: Tx) -> Dump | None:
        return await dumps.start_judging(tx, store.id) or await dumps.next_to_search(tx, store.id)

    if not (dump := await context.db.run(choose)):
        return
    async with refusing_if_unfit(context.db, dump):
        with scratch_folder() as folder, closing(Comparison(folder)) as comparison:
            await Judgement(context, store, dump, comparison).make(folder)


class Judgement:
    def __init__(self, context: Context, store: Store, dump: Dump, comparison: Comparison) -> None:
        self._context, self._db = context, context.db
        self._store, self._dump, self._comparison = store, dump, comparison
        self._notes = [dump.note] if dump.note else []
        self._exporting = asyncio.Semaphore(CELLS_AT_ONCE)

    async def make(self, folder: Path) -> None:
        async with asyncio.TaskGroup() as group:
            reading = group.create_task(self._read_dump(folder / "dump"))
            group.create_task(self._db.everywhere(partial(self._export, folder)))
        digest, first_paths = reading.result()
        counts = await asyncio.to_thread(self._comparison.compare)
        if first_paths and not counts.files:
            raise InvalidObject(f"No path starts with /{self._dump.prefix}. One of them is {first_paths[-1][:300]!r}.")
        missing, differing = self._dump.missing or 0, self._dump.differing or 0
        if not self._dump.searched:
            await self._suspect_missing(counts)
            missing, differing = counts.missing, await self._suspect_differing(counts)
        tally = Tally(counts.files, missing, differing, counts.unlisted)
        if self._dump.state is DumpState.WAITING:
            return await self._db.run(lambda tx: dumps.note_search(tx, self._dump, tally, self._notes))
        await self._sight_unlisted(tally, digest)
        await self._db.run(lambda tx: dumps.conclude(tx, self._dump, digest, tally, self._notes), long=True)

    async def _export(self, folder: Path, cell: Database) -> None:
        async with self._exporting:
            await ReplicaExport(cell, self._dump, self._comparison, folder).run()

    async def _read_dump(self, file: Path) -> tuple[str, list[str]]:
        digest = await fetch_dump(self._db, self._dump, file)
        reader = await asyncio.to_thread(DumpReader, file)
        first_paths = await asyncio.to_thread(self._comparison.first_paths, reader)
        await asyncio.to_thread(self._comparison.add_dump, reader, self._dump.prefix or "")
        file.unlink()
        return digest, first_paths

    async def _suspect_missing(self, counts: Counts) -> None:
        if counts.missing > max(MANY_MISSING, counts.matched / 20) and not await self._sample_shows_loss():
            self._notes.append(f"{dumps.INCOMPLETE}: of {SAMPLE} replicas that it lacks, the store has lost none.")
        else:
            await self._suspect(self._comparison.missing(), Job.CHECK, "lacks it")

    async def _sample_shows_loss(self) -> bool:
        ids = await asyncio.to_thread(next, self._comparison.missing(SAMPLE))
        found = await self._db.everywhere(lambda cell: cell.read(lambda tx: files.look(tx, ids)))
        sample = (file for own in found.values() for file in own.values())
        replicas = [(file, replica) for file in sample for replica in file.at(self._store.id, ReplicaState.AVAILABLE)]
        for _ in range(2):  # The store may have come back just after the first.
            outcomes = await asyncio.gather(
                *(fault_of(self._context, *one) for one in replicas), return_exceptions=True
            )
            answers = [one for one in outcomes if not isinstance(one, BaseException)]
            if any(answers) or 2 * len(answers) >= len(outcomes):
                return any(answers)
            await self._context.driver.require_mount(self._store)  # If it is away, the dump is judged again later.
        return True  # It is there, and does not serve these.

    async def _suspect_differing(self, counts: Counts) -> int:
        """These are really read, because the store may answer a check from its cache."""
        plausible = max(MANY_DIFFERING, counts.matched / 2)
        believed = {"size": counts.other_size <= plausible, "checksum": counts.other_checksum <= plausible}
        self._notes += [f"Its {what}s were ignored: most differ." for what, kept in believed.items() if not kept]
        return await self._suspect(self._comparison.differing(**believed), Job.PROBE, "gives another size or checksum")

    async def _suspect(self, pages: Iterator[list[int]], job: Job, finding: str) -> int:
        dump = self._dump

        async def add(tx: Tx, ids: list[int]) -> None:
            for there, own in (await parts.by_home(tx, ids, int)).items():
                await probes.add_for_dump(there, own, dump.store, job, finding, dump.id)

        return await self._record(pages, add)

    async def _sight_unlisted(self, tally: Tally, digest: str) -> None:
        dump = self._dump
        moments = await asyncio.to_thread(self._comparison.newest_shown)
        shown = max((self._db.cell(cell).grid.timeline.to_wall(at) for cell, at in moments.items()), default=None)
        await self._db.run(lambda tx: dumps.note_newest(tx, dump, digest, shown))
        twin = await self._db.read(lambda tx: dumps.twin_of(tx, dump, digest))
        # A quiet store really does give the same list twice. This one has gained replicas that the list does not show.
        if twin and tally.missing > (twin.missing or 0):
            self._notes.append(f"{dumps.REPEATED} {twin.id} again, so it says nothing new about dark files.")
            return
        newest = await self._db.read(lambda tx: dumps.is_newest(tx, dump))
        await self._record(self._dark_paths(), lambda tx, paths: dark.sight(tx, dump, paths, newest=newest))
        if newest:
            await self._db.run(partial(self._while_judging, partial(dark.reset_unseen, dump=dump)), long=True)

    def _dark_paths(self) -> Iterator[list[str]]:
        """Invariant: each unlisted path, but for Kestrel's own folders, is among these or is counted in a note."""
        unknown: Counter[int] = Counter()
        odd, examples = Counter[str](), dict[str, str]()
        for page in self._comparison.unlisted():
            strangers = of_unknown_cells(self._db.grid, page)
            unknown.update(strangers.values())
            plain = list(filter(is_data_path, page))
            for path in filterfalse(is_reserved, set(page).difference(plain, strangers)):
                odd[kind := BESIDE_OBJECTS if path.endswith(UNFINISHED) else MISREADABLE] += 1
                examples[kind] = path.removesuffix(UNFINISHED)
            yield [path for path in plain if path not in strangers]
        self._notes += [f"{kind} are left alone: {odd[kind]:,}, such as {examples[kind][:300]!r}." for kind in odd]
        if unknown:
            self._notes.append(
                f"Files of cells that this catalogue lacks, such as cell {min(unknown)}, "
                f"are left alone: {unknown.total():,}."
            )

    async def _record(self, pages: Iterator[list[T]], save: Callable[[Tx, list[T]], Awaitable[None]]) -> int:
        count = 0
        while (page := await asyncio.to_thread(lambda: next(pages, None))) is not None:
            await self._db.run(partial(self._while_judging, lambda tx: save(tx, page)))
            count += len(page)
        return count

    async def _while_judging(self, work: Callable[[Tx], Awaitable[None]], tx: Tx) -> None:
        if not await dumps.is_still(tx, self._dump.id, self._dump.state):
            raise NotFound(f"Dump {self._dump.id} has been dealt with by another auditor.")
        await work(tx)
