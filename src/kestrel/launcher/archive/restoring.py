"""`kestrel restore`, from either kind of folder. A continuous backup is first turned into a dump of the moment."""

import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

from kestrel.launcher.archive import replay
from kestrel.launcher.archive.folder import series_in
from kestrel.launcher.archive.source import Kinship, primary
from kestrel.launcher.comparison import Comparison, compare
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
    admin_url, unseen = plan.catalogue.admin_url(directory), True
    if admin_url:
        async with primary(admin_url) as source:
            unseen = await source.kinship(found[-1]) is Kinship.FOREIGN
    await replay.catch_up(folder, to)
    replay.choices(folder, to)  # It refuses what cannot be done.
    if unseen and not trusted:
        say(_UNSEEN)
    with _workplace(directory) as work:
        moment = await replay.dump(folder, to, work / "dump", plan.sizing, say)
        later, notes = None, []
        if to and unseen and moment < (latest := replay.last_moment(folder)):
            # Only the backup knows what was revoked, spared and written after that moment.
            say("This cluster has not seen the backup's latest moment, so that is read too, to compare with.")
            try:
                await replay.dump(folder, latest, work / "later", plan.sizing, say)
                later = work / "later"
            except KestrelError as error:
                notes = [f"The backup's latest moment could not be read, so what was lost is not known: {error}"]
        say("Loading it beside the running catalogue ...")
        replaced, more = await swap_in(plan, directory, work / "dump", Circumstances(trusted, unseen, later))
    if admin_url and unseen:
        async with primary(admin_url) as source:
            for series in series_in(found[-1].root.parents[1]) or found:  # Its own may lie beside the one named.
                await source.inherit(series)
    comparison = await compare(plan.database_url(directory), directory)
    comparison.notes[:0] = notes + more
    return Restored(moment, replaced, comparison)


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
