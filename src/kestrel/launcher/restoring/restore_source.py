"""`kestrel restore`, from either kind of folder. A continuous backup is first turned into a dump of the moment."""

import math
import shutil
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, contextmanager
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import NamedTuple

import asyncpg

from kestrel.decisions.nodes.backups import Cut
from kestrel.launcher.archive import replay
from kestrel.launcher.archive.folder import Series, series_in
from kestrel.launcher.archive.source import Kinship, follow_on, primary
from kestrel.launcher.database import root_password
from kestrel.launcher.directory import Directory, cell_folder
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.locks import locked
from kestrel.launcher.restoring import backup
from kestrel.launcher.restoring.comparison import Comparison, compare_after_swap
from kestrel.launcher.restoring.restore import Circumstances, staged_beside
from kestrel.launcher.restoring.restoring_cells import Fellowship
from kestrel.model.errors import KestrelError

_UNSEEN = (
    "This cluster cannot know what was undone or revoked after the backup's end. So erasures will be called off{}. "
    "If you know that nothing was, interrupt this and add --trust-backup."
)


class Restored(NamedTuple):
    moment: datetime | None
    replaced: str | None  # None if the catalogue had been dropped.
    comparison: Comparison
    awaited: Sequence[int] = ()  # The cells that other machines have yet to restore.


class _Dump(NamedTuple):
    folder: Path | None  # None for a cell that is newer than the backup.
    given: Circumstances
    moment: datetime | None = None
    notes: Sequence[str] = ()


async def restore(
    plan: Plan,
    directory: Directory,
    folder: Path,
    to: datetime | None = None,
    say: Callable[[str], None] = print,
    trusted: bool = False,
    cells: Sequence[int] = (),
) -> Restored:
    """Of these `cells`, or of all, it restores those that have a node here. All are loaded before any is swapped in."""
    if not plan.catalogue or not (plan.founding or plan.cells):
        raise LaunchError("Restore on a machine that has a catalogue node.")
    await (fellows := Fellowship(plan.groups(directory), cells, plan.added)).look()
    moments, notes, swaps, replaced = [], list[str](), [], None
    older: dict[int, str] | None = None  # The cells that cell 0's backup lists. If all go back, any other is emptied.
    named = fellows.whole and fellows.several and _series_in(folder) == [Series(folder)]
    async with AsyncExitStack() as stack:
        for cell in fellows.here:
            here, own = directory.at(cell), cell_folder(folder, cell)
            if fellows.several:
                say(f"Cell {cell} ...")
            if cell and fellows.whole and older is None and not _reaches_back(own, to):
                older = await _cells_at(plan, here, folder, to, say)
            if named and cell and older and cell in older:
                own = _series_of(cell_folder(folder.parents[1], cell), older[cell], to)
            if older is not None and cell not in older:
                dump = _Dump(
                    None, Circumstances(trusted), notes=[f"Cell {cell} is newer than the backup, and is empty."]
                )
            else:  # One cell's own folder may be named.
                source = folder if fellows.fellows == [cell] and not own.exists() else own
                dump = await stack.enter_async_context(_dumped(plan, here, source, to, say, trusted))
            swaps.append(await stack.enter_async_context(staged_beside(plan, here, dump.folder, dump.given, fellows)))
            if not cell and fellows.whole and fellows.several and dump.folder:
                older = await backup.cells_in(dump.folder)
            moments.append(dump.moment)
            notes += dump.notes
        await fellows.announce()
        for swap in reversed(swaps):
            name, more = await swap()
            replaced, notes = name or replaced, notes + more
    moment, url = min(filter(None, moments), default=None), plan.database_url(directory)
    notes += await root_password.hand_over(url, directory)
    if awaited := await fellows.awaited():
        return Restored(moment, replaced, Comparison(notes, Counter(), None), awaited)
    comparison = await compare_after_swap(url, directory)
    comparison.notes[:0] = notes
    return Restored(moment, replaced, comparison)


def _series_in(folder: Path) -> list[Series]:
    try:
        return series_in(folder)
    except OSError as error:
        raise LaunchError(f"{folder} cannot be read: {error}") from None


def _series_of(folder: Path, system: str, to: datetime | None) -> Path:
    """In a cell's folder, the one that goes with the series that was named for cell 0."""
    own = [series.root for series in _series_in(folder) if series.system == system and _reaches_back(series.root, to)]
    return own[-1] if own else folder


def _reaches_back(folder: Path, to: datetime | None) -> bool:
    if not (found := _series_in(folder)):
        return folder.exists()
    return any(not to or span.base.at <= to for series in found for span in series.contents().spans)


async def _cells_at(
    plan: Plan, directory: Directory, folder: Path, to: datetime | None, say: Callable[[str], None]
) -> dict[int, str]:
    """On a machine that does not restore cell 0. A backup that is merely missing must not empty a cell."""
    say(f"{folder} has no backup of cell {directory.cell} from then. Cell 0's is read, to see what it knows of it.")
    if not _series_in(folder):
        async with _dumped(plan, directory, folder, to, say, trusted=False):
            backup.verify(folder)
            return await backup.cells_in(folder)
    with _workplace(directory) as work:
        await replay.dump(folder, to, work / "dump", plan.sizing, say)
        return await backup.cells_in(work / "dump")


@asynccontextmanager
async def _dumped(
    plan: Plan, directory: Directory, folder: Path, to: datetime | None, say: Callable[[str], None], trusted: bool
) -> AsyncIterator[_Dump]:
    if not (found := _series_in(folder)):
        if to:
            raise LaunchError(f"{folder} is no continuous backup, so there is no moment to choose. Leave --to out.")
        yield _Dump(folder, Circumstances(trusted))
        return
    await replay.catch_up(folder, to)
    chosen = replay.choices(folder, to)[0].series  # It refuses what cannot be done.
    beside = series_in(chosen.root.parents[1]) or found  # A series that is named need not be the folder's last.
    ends = {one: [*one.cuts()] for one in beside if one == chosen or one.number > chosen.number}
    ends = dict(sorted(ends.items(), key=lambda one: max((cut.at.timestamp() for cut in one[1]), default=math.inf)))
    unseen = await _unseen(admin_url := plan.groups(directory)[directory.cell].admin_url, chosen, ends)
    if unseen and not trusted:
        say(_UNSEEN.format("" if directory.cell else ", and only root will be able to sign in"))
    with _workplace(directory) as work:
        moment = await replay.dump(folder, to, work / "dump", plan.sizing, say)
        later, notes, read = list[Path](), [], dict[Series, list[Cut]]({one: [] for one in beside if unseen})
        for series in [one for one in unseen[:-1] if ends[one]] + unseen[-1:]:  # The last may be a trial's.
            try:
                if series != chosen or (to and moment < replay.last_moment(series.root)):
                    # Only the backup knows what was revoked, spared and written after that moment.
                    say("This cluster has not seen the backup's latest moment, so that is read too, to compare with.")
                    dump = work / f"later{len(later) or ''}"
                    await replay.dump(series.root, replay.last_moment(series.root), dump, plan.sizing, say)
                    later.append(dump)
                reached = replay.last_moment(series.root)  # Another copy may have the WAL that this one lacks.
                read[series] = [cut for cut in ends[series] if cut.at <= reached]
            except KestrelError as error:
                notes = [f"The backup's latest moment could not be read, so what was lost is not known: {error}"]
        say("Loading it beside the running catalogue ...")
        given = Circumstances(trusted, bool(unseen), later, partial(_note_read, read) if admin_url else None)
        yield _Dump(work / "dump", given, moment, notes)


async def _note_read(read: dict[Series, list[Cut]], loaded: bool, admin: asyncpg.Connection) -> None:
    """Cuts that were replayed, but reached no database here, stay unseen."""
    await follow_on({series: cuts if loaded else () for series, cuts in read.items()}, admin)


async def _unseen(admin_url: str | None, chosen: Series, ends: dict[Series, list[Cut]]) -> list[Series]:
    """Those that go further than any catalogue on this server has been.

    One that branched off, as a trial's does, is no later state of a series that outlasted it, or still goes on here.
    """
    branches = set(filter(chosen.went_on_beside, ends.keys() - {chosen}))
    end = max((cut.at for cut in ends[chosen]), default=None)
    left = [series for series in ends if not (series in branches and end and series.ended_before(end))]
    if not admin_url:
        return left
    async with primary(admin_url) as source:
        if branches and await source.kinship(chosen) is Kinship.OWN:
            left = [series for series in left if series not in branches]
        return [series for series in left if not await source.has_seen(series, ends[series])]


@contextmanager
def _workplace(directory: Directory) -> Iterator[Path]:
    work = directory.home / "restoring"
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(work.with_suffix(".lock"), wait=False))
        except BlockingIOError:
            raise LaunchError("Another restore is running on this machine.") from None
        shutil.rmtree(work, ignore_errors=True)  # One that was killed.
        work.mkdir(0o700)
        stack.callback(shutil.rmtree, work, ignore_errors=True)
        yield work
