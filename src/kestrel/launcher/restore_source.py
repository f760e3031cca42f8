"""`kestrel restore`, from either kind of folder. A continuous backup is first turned into a dump of the moment."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import NamedTuple

import asyncpg

from kestrel.decisions.backups import Cut
from kestrel.launcher.archive import replay
from kestrel.launcher.archive.folder import Series, series_in
from kestrel.launcher.archive.source import follow_on, primary
from kestrel.launcher.comparison import Comparison, compare_after_swap
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.locks import locked
from kestrel.launcher.plan import Plan
from kestrel.launcher.restore import Circumstances, swap_in
from kestrel.launcher.restore import restore as restore_dump
from kestrel.model.errors import KestrelError

_UNSEEN = (
    "This cluster cannot know what was undone or revoked after the backup's end. So erasures will be called off, and "
    "only root will be able to sign in. If you know that nothing was, interrupt this and add --trust-backup."
)


class Restored(NamedTuple):
    moment: datetime | None
    replaced: str | None  # None if the catalogue had been dropped.
    comparison: Comparison


async def restore(
    plan: Plan, directory: Directory, folder: Path, to: datetime | None, say: Callable[[str], None], trusted: bool
) -> Restored:
    try:
        found = series_in(folder)
    except OSError as error:
        raise LaunchError(f"{folder} cannot be read: {error}") from None
    if not found:
        if to:
            raise LaunchError(f"{folder} is no continuous backup, so there is no moment to choose. Leave --to out.")
        return Restored(None, *await restore_dump(plan, directory, folder, Circumstances(trusted)))
    if not plan.catalogue or not plan.founding:
        raise LaunchError("Restore on a machine that has a catalogue node.")
    await replay.catch_up(folder, to)
    chosen = replay.choices(folder, to)[0].series  # It refuses what cannot be done.
    beside = series_in(chosen.root.parents[1]) or found  # A series that is named need not be the folder's last.
    ends = {one: [*one.cuts()] for one in beside if one == chosen or one.number > chosen.number}
    unseen = await _unseen(admin_url := plan.catalogue.admin_url(directory), ends)
    if unseen and not trusted:
        say(_UNSEEN)
    with _workplace(directory) as work:
        moment = await replay.dump(folder, to, work / "dump", plan.sizing, say)
        later, notes, read = None, [], dict[Series, list[Cut]]({one: [] for one in beside if unseen})
        for last in unseen[-1:]:
            try:
                if last != chosen or (to and moment < replay.last_moment(last.root)):
                    # Only the backup knows what was revoked, spared and written after that moment.
                    say("This cluster has not seen the backup's latest moment, so that is read too, to compare with.")
                    await replay.dump(last.root, replay.last_moment(last.root), work / "later", plan.sizing, say)
                    later = work / "later"
                reached = replay.last_moment(last.root)  # Another copy may have the WAL that this one lacks.
                read[last] = [cut for cut in ends[last] if cut.at <= reached]
            except KestrelError as error:
                notes = [f"The backup's latest moment could not be read, so what was lost is not known: {error}"]
        say("Loading it beside the running catalogue ...")
        given = Circumstances(trusted, bool(unseen), later, partial(_note_read, read) if admin_url else None)
        replaced, more = await swap_in(plan, directory, work / "dump", given)
    comparison = await compare_after_swap(plan.database_url(directory), directory)
    comparison.notes[:0] = notes + more
    return Restored(moment, replaced, comparison)


async def _note_read(read: dict[Series, list[Cut]], loaded: bool, admin: asyncpg.Connection) -> None:
    """Cuts that were replayed, but reached no database here, stay unseen."""
    await follow_on({series: cuts if loaded else () for series, cuts in read.items()}, admin)


async def _unseen(admin_url: str | None, ends: dict[Series, list[Cut]]) -> list[Series]:
    """Those that go further than any catalogue on this server has been."""
    if not admin_url:
        return list(ends)
    async with primary(admin_url) as source:
        return [series for series, cuts in ends.items() if not await source.has_seen(series, cuts)]


@contextmanager
def _workplace(directory: Directory) -> Iterator[Path]:
    work = directory.root / "restoring"
    with ExitStack() as stack:
        try:
            stack.enter_context(locked(work.with_suffix(".lock"), wait=False))
        except BlockingIOError:
            raise LaunchError("Another restore is running on this machine.") from None
        shutil.rmtree(work, ignore_errors=True)  # One that was killed.
        work.mkdir(0o700)
        stack.callback(shutil.rmtree, work, ignore_errors=True)
        yield work
